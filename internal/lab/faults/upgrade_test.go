//go:build heavy

package faults_test

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestPromisesHoldThroughAnUpgradeWithKills(t *testing.T) {
	report := tortureWith(t, labtest.NextBinary(t),
		"--old-release", labtest.Binary(t), "--rounds", "upgrade-kills", "--duration", "0", "--light", "--scenarios")
	if report.Checked[history.CheckedRounds("upgrade-kills")] != 1 || report.Checked[history.CheckedEmptied] != 1 {
		t.Error("the run did not come to its end")
	}
}
