//go:build heavy

package sim

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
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

// logWatch notes how a meta has caught up.
type logWatch struct{ replayed, copied atomic.Bool }

func (l *logWatch) Write(line []byte) (int, error) {
	l.replayed.CompareAndSwap(false, bytes.Contains(line, []byte("replayed the archived log")))
	l.copied.CompareAndSwap(false, bytes.Contains(line, []byte("sending the whole state")))
	return len(line), nil
}

// The rack has the timeline's leader too. Its stores return after five minutes, and its meta after ten, by when the log that it lacks has been archived.
func TestARackWithAMetaCatchesUpFromTheLog(t *testing.T) {
	var log logWatch
	inWarehouse(t, Options{Shards: 1, Stores: 6, Place: inRacksOfTwo, OutAfter: placement.DefaultOutAfter, Log: &log}, func(w *warehouse) {
		w.writeFiles(200, 1)
		w.await(time.Minute, w.Tidy)
		for _, server := range []*Server{w.Metas[0], w.Stores[0], w.Stores[1]} {
			server.CutPower(1)
		}
		frames := w.renderFor(5 * time.Minute)
		w.Stores[0].Start()
		w.Stores[1].Start()
		w.await(time.Minute, w.StoresHealthy)
		if copied := w.status().Repaired; copied != frames {
			t.Errorf("%d copies were made, and the rack has missed %d", copied, frames)
		}
		for i := range 2000 { // That is twice the log that a group keeps unarchived.
			w.must(w.fs.Symlink(w.ctx, strings.Repeat("t", 4000), fmt.Sprint("/link", i)))
		}
		w.renderFor(5 * time.Minute)
		w.Metas[0].Start()
		w.renderFor(10 * time.Second)
		w.await(time.Minute, w.healthy)
		if !log.replayed.Load() || log.copied.Load() {
			t.Errorf("the meta got the archived log: %v, and a whole state: %v", log.replayed.Load(), log.copied.Load())
		}
	})
}
