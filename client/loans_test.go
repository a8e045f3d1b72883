package client_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

func TestALoanIsRecalledBeforeItBecomesFalse(t *testing.T) {
	chmod := client.AttrChange{Mode: new(uint32(0o600))}
	for name, change := range map[string]func(*world){
		"another's write":   func(w *world) { w.save(w.b, "shot/frame", []byte("two")) },
		"its own write":     func(w *world) { w.write(w.open(w.a, "shot/frame", os.O_WRONLY), 0, []byte("two")) },
		"its own chmod":     func(w *world) { w.ok(w.a.FS().SetAttr(w.ctx, "shot/frame", chmod)) },
		"the session's end": func(w *world) { w.fence(w.a); time.Sleep(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runKeeping(t, func(w *world) {
				w.ownDir("shot", "frame")
				attr := w.stat(w.a, "shot/frame")
				var lent atomic.Uint64
				borrow := func(loan client.Loan) { lent.Store(loan.Dir) }
				w.a.OnRecall(func(dir uint64, _ bool) { lent.CompareAndSwap(dir, 0) })
				w.a.LendAttr(attr, borrow)
				w.equal("lent at first", lent.Load() != 0, true)
				change(w)
				w.equal("still lent", lent.Load() != 0, false)
				if w.a.Counters().SessionsLost == 0 {
					time.Sleep(2 * time.Second) // There is a lease again.
					w.stat(w.a, "shot/frame")
				}
				w.a.LendAttr(attr, borrow)
				w.equal("the old attributes are lent again", lent.Load() != 0, false)
			})
		})
	}
}

// A shard decides about each of a directory's two leases by itself, and the one on its contents covers all of its record.
func TestAMovedDirectorysNameIsLentInTheEnd(t *testing.T) {
	runWith(t, sim.Options{Shards: 3}, func(w *world) {
		w.a.OnRecall(func(uint64, bool) {})
		from := w.dirOnAnotherShard("next")
		w.save(w.b, from+"/frame", nil)
		dir := w.stat(w.a, from).Node
		time.Sleep(2 * time.Second)
		w.ok(w.b.FS().Rename(w.ctx, from, "shot", 0))
		for range 10 { // After some refusals a shard relents.
			_, err := w.a.Lookup(w.ctx, client.Place{Dir: dir, Name: "frame"})
			w.ok(err)
		}
		var isLent bool
		for range 10 {
			time.Sleep(time.Second)
			w.stat(w.a, "shot")
			w.a.LendName(client.Place{Dir: client.Root, Name: "shot"}, dir, func(client.Loan) { isLent = true })
		}
		w.equal("lent", isLent, true)
	})
}
