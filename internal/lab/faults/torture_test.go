package faults_test

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/faults"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/lab/margin"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// torture fails the test if a promise is broken.
func torture(t *testing.T, flags ...string) history.Report {
	t.Helper()
	return tortureWith(t, labtest.Binary(t), flags...)
}

func tortureWith(t *testing.T, program string, flags ...string) history.Report {
	t.Helper()
	if err := faults.Check(); err != nil {
		labtest.Skip(t, "%v", err)
	}
	cmd := exec.Command(program, append([]string{"torture", "--dir", labtest.Dir(t), "--json"}, flags...)...)
	cmd.Stderr = t.Output()
	output, err := cmd.Output()
	var report history.Report
	if err := json.Unmarshal(output, &report); err != nil {
		t.Fatalf("no report: %v", err)
	}
	margin.Note(t, "a call beside faulted clients", report.CalmWait.Length, history.CalmLimit)
	margin.Note(t, "a call beside faulted servers", report.MinorityWait.Length, history.MinorityLimit)
	var text strings.Builder
	report.Print(&text)
	if t.Log(&text); len(report.Violations) > 0 {
		t.Fatalf("The first is the %v", report.Violations[0]) // CI shows only the end.
	}
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func wantChecked(t *testing.T, report history.Report, all ...string) {
	t.Helper()
	for _, what := range all {
		if report.Checked[what] == 0 {
			t.Errorf("there were no %s", what)
		}
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	report := torture(t, "--untraced", "--duration", "40s")
	if len(report.Faults) < 3 || report.Checked[history.CheckedSnapshots] < 20 || report.Checked[history.CheckedRollbacks] < 3 {
		t.Error("too little happened for this to prove anything")
	}
	if report.Checked[history.CheckedFullRollbacks] < 3 {
		t.Error("too few full stages were rolled back")
	}
	wantChecked(t, report,
		history.CheckedRefusals, history.CheckedScheduled, history.CheckedOpenFrames, history.CheckedLinks,
		history.CheckedMappings, history.CheckedChildren, history.CheckedLookups, history.CheckedAfterQuiet, history.CheckedVia(history.ViaUser))
}

func TestWritersThatWakeAfterAFence(t *testing.T) {
	if report := torture(t, "--rounds", "wake", "--duration", "13s"); report.Faults[history.OperatorFence] == 0 {
		t.Error("no mount was fenced")
	}
}
