//go:build heavy

package faults_test

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/history"
)

func TestPromisesHoldWhileDataIsCoded(t *testing.T) {
	report := torture(t, "--erasure", "--rounds", "storm,blackout", "--duration", "0")
	if report.Checked[history.CheckedSnapshots] == 0 || report.Checked[history.CheckedEmptied] == 0 {
		t.Error("too little happened for this to prove anything")
	}
}
