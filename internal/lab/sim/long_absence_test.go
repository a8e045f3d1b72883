//go:build heavy

package sim

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
)

func TestARackThatIsAwayForFiveMinutesCopiesOnlyWhatItMissed(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, Stores: 6, Place: inRacksOfTwo, OutAfter: placement.DefaultOutAfter}, func(w *warehouse) {
		w.writeFiles(200, 1)
		w.await(time.Minute, w.Tidy)
		w.Stores[0].CutPower(1)
		w.Stores[1].CutPower(1)
		frames := w.renderFor(5 * time.Minute)
		w.wantTrouble("after 600 s of silence")
		w.Stores[0].Start()
		w.Stores[1].Start()
		w.await(time.Minute, w.Tidy)
		if copied := w.status().Repaired; copied != frames {
			t.Errorf("%d copies were made, and the rack has missed %d", copied, frames)
		}
	})
}

func TestAStoreIsOutAfterTenMinutesWhoeverLeads(t *testing.T) {
	inWarehouse(t, Options{Shards: 1, OutAfter: placement.DefaultOutAfter}, func(w *warehouse) {
		w.writeFiles(40, 1)
		w.kill(w.Stores[0])
		time.Sleep(5 * time.Minute)
		w.restartTimelineLeader()
		time.Sleep(4*time.Minute + 45*time.Second)
		w.wantOut(false)
		time.Sleep(30 * time.Second)
		w.wantOut(true)
		w.await(time.Minute, w.repaired)
	})
}
