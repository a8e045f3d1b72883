package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A busy client replaces versions whose numbers it has not settled yet. They must not
// wait for a store's review, which may be a day away.
func TestVersionsThatAreReplacedAtOnceAreFreedPromptly(t *testing.T) {
	for name, dies := range map[string]bool{"it goes on": false, "it dies first": true} {
		t.Run(name, func(t *testing.T) { run(t, func(w *world) { w.replaceAtOnce(dies) }) })
	}
}

func (w *world) replaceAtOnce(dies bool) {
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
		syncs.Go(func() { _ = w.a.Sync(w.ctx) }) // The closes tell.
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
	if dies {
		for _, meta := range w.Metas {
			w.Net.Cut("a", meta.Name)
		}
		time.Sleep(6 * time.Second)
		w.fence(w.a)
		w.Net.Heal()
	}
	close(last)
	syncs.Wait()
	w.equal("lost", errors.Join(busy.Close(w.ctx), f.Close(w.ctx), slow.Close(w.ctx)) != nil, dies)
	w.holds(w.b, "f", []byte("take 1"))
	time.Sleep(10 * time.Second)
	w.ok(w.Tidy(w.ctx))
}

// If the release came first, and then the third copy, the word to keep it would be the last.
func TestAStoreHearsOfACommitBeforeItsRelease(t *testing.T) {
	runWith(t, sim.Options{Stores: 3}, func(w *world) {
		written, told := make(chan struct{}), make(chan struct{})
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			var notices pb.Notices
			switch {
			case call.To != w.Stores[0].Name:
			case call.Request.Method == wire.Write.ID:
				fate.HoldRequest = written
			case call.Request.Method == wire.Notify.ID && proto.Unmarshal(call.Request.Message, &notices) == nil && len(notices.Keep) > 0:
				fate.HoldRequest = told
			}
			return fate
		})
		w.save(w.a, "f", noise(1, 100))
		w.ok(w.a.FS().Truncate(w.ctx, "f", 0))
		time.Sleep(6 * time.Second)
		close(written)
		time.Sleep(100 * time.Millisecond)
		close(told)
		time.Sleep(10 * time.Second)
		w.ok(w.Tidy(w.ctx))
	})
}
