package client_test

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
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
