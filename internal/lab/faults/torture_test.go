package faults_test

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/faults"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	if err := faults.Check(); err != nil {
		labtest.Skip(t, "%v", err)
	}
	cmd := exec.Command(labtest.Binary(t), "torture", "--dir", labtest.Dir(t), "--duration", "40s", "--json")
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
	if len(report.Faults) < 3 || report.Checked[history.CheckedSnapshots] < 20 || report.Checked[history.CheckedRollbacks] < 3 {
		t.Error("too little happened for this to prove anything")
	}
	for _, what := range []string{history.CheckedRefusals, history.CheckedScheduled, history.CheckedOpenFrames, history.CheckedLinks} {
		if report.Checked[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}
