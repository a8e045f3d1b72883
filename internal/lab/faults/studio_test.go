//go:build heavy

package faults_test

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// These run side by side, after the others.

func TestPromisesHoldWithTLSPinsAndCoding(t *testing.T) {
	t.Parallel()
	report := torture(t, "--tls", "--tasks", "--erasure", "--wide", "--light", "--rounds", "storm,blackout,remount", "--duration", "0")
	wantChecked(t, report, history.CheckedSnapshots, history.CheckedRounds("remount"), history.CheckedEmptied)
}

func TestNobodyWaitsForASilentClient(t *testing.T) {
	t.Parallel()
	report := torture(t, "--rounds", "clients", "--duration", "0")
	wantChecked(t, report, history.CheckedDespite, history.CheckedRounds("clients"))
}

func TestWorkGoesOnWithoutAMetaAndAStore(t *testing.T) {
	t.Parallel()
	report := torture(t, "--rounds", "long-outage", "--duration", "0")
	wantChecked(t, report, history.CheckedSnapshots, history.CheckedRounds("long-outage"))
}
