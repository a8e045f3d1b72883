package faults_test

import (
	"encoding/json"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/faults"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// enough is the least that must have been checked for a pass to prove anything.
var enough = map[string]int{
	history.CheckedSnapshots: 20, history.CheckedRollbacks: 3,
	history.CheckedRefusals: 1, history.CheckedScheduled: 1, history.CheckedOpenFrames: 1, history.CheckedLinks: 1,
}

// A starved machine gets little done in one run. Further seeds then add to it, and have to pass too.
func TestPromisesHoldUnderFaults(t *testing.T) {
	if err := faults.Check(); err != nil {
		labtest.Skip(t, "%v", err)
	}
	var total history.Report
	for seed := 1; seed <= 3; seed++ {
		total.Add(torture(t, seed))
		proved := len(total.Faults) >= 3
		for what, least := range enough {
			proved = proved && total.Checked[what] >= least
		}
		if proved {
			return
		}
	}
	t.Errorf("too little happened for this to prove anything: %v", total.Checked)
}

func torture(t *testing.T, seed int) *history.Report {
	cmd := exec.Command(labtest.Binary(t), "torture", "--dir", labtest.Dir(t), "--duration", "40s", "--seed", strconv.Itoa(seed), "--json")
	cmd.Stderr = t.Output()
	output, err := cmd.Output()
	var report history.Report
	if err := json.Unmarshal(output, &report); err != nil {
		t.Fatalf("no report: %v", err)
	}
	var text strings.Builder
	report.Print(&text)
	if t.Log(&text); len(report.Violations) > 0 {
		t.Fatalf("The first is the %v", report.Violations[0]) // CI shows only the end.
	}
	if err != nil {
		t.Fatal(err)
	}
	return &report
}
