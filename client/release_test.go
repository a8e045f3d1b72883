package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A busy client replaces versions whose numbers it has not settled yet. They must not
// wait for a store's review, which may be a day away.
func TestVersionsThatAreReplacedAtOnceAreFreedPromptly(t *testing.T) {
	run(t, func(w *world) {
		busy, f, slow := w.open(w.a, "busy", create), w.open(w.a, "f", create), w.open(w.a, "slow", create)
		const slowBytes = 7
		first, last := make(chan struct{}), make(chan struct{})
		intercept(w, wire.Write, func(request *pb.WriteRequest, _ simnet.Call) simnet.Fate {
			if request.Length == slowBytes {
				return simnet.Fate{HoldRequest: last}
			}
			return simnet.Fate{HoldRequest: first}
		})
		var syncs sync.WaitGroup
		save := func(f *client.File, data []byte) {
			w.write(f, 0, data)
			syncs.Go(func() { w.ok(w.a.Sync(w.ctx)) })
			time.Sleep(time.Millisecond)
		}
		for i := range 100 { // More than are staged at once, so the next ones have no numbers yet.
			w.write(busy, i<<20, []byte("x"))
		}
		save(busy, []byte("x"))
		for i := range 2 {
			save(f, fmt.Append(nil, "take ", i))
		}
		save(slow, noise(1, slowBytes))
		close(first)
		time.Sleep(100 * time.Millisecond)
		close(last)
		syncs.Wait()
		w.ok(errors.Join(busy.Close(w.ctx), f.Close(w.ctx), slow.Close(w.ctx)))
		time.Sleep(10 * time.Second)
		w.ok(w.Tidy(w.ctx))
	})
}
