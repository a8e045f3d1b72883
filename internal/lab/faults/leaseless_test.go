//go:build heavy

package faults_test

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// That is how a mount works, unless its operator says otherwise.
func TestPromisesHoldWithoutReadLeases(t *testing.T) {
	report := torture(t, "--no-read-leases", "--untraced", "--duration", "40s")
	if len(report.Faults) < 3 || report.Checked[history.CheckedSnapshots] < 20 || report.Checked[history.CheckedLookups] == 0 {
		t.Error("too little happened for this to prove anything")
	}
}
