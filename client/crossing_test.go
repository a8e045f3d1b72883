package client_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestASaveDoesNotWaitForAnotherThreadsRenameAcrossShards(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.save(w.a, x+"/f", []byte("f"))
		decide := make(chan struct{})
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Decide.ID {
				fate.HoldRequest = decide
			}
			return fate
		})
		renaming := background(func() error { return w.a.FS().Rename(w.ctx, x+"/f", y+"/f", 0) })
		time.Sleep(100 * time.Millisecond) // Both shards have prepared.
		w.within(100*time.Millisecond, func() {
			w.save(w.a, x+"/g", []byte("g"))
			w.save(w.a, y+"/g", []byte("g"))
			w.ok(w.a.FS().Unlink(w.ctx, x+"/g"))
		})
		close(decide)
		w.ok(renaming())
		w.holds(w.b, y+"/f", []byte("f"))
	})
}

// The shard must remember both answers, whichever commit it carries out last.
func TestACommitIsRepeatedBesideOneOfTheOtherKind(t *testing.T) {
	for name, lostIsLocal := range map[string]bool{"local": true, "crossing": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				x, y := w.twoShards()
				w.save(w.a, x+"/moved", nil)
				w.save(w.a, x+"/removed", nil)
				calls := map[bool]func() error{
					true:  func() error { return w.a.FS().Unlink(w.ctx, x+"/removed") },
					false: func() error { return w.a.FS().Rename(w.ctx, x+"/moved", y+"/moved", 0) },
				}
				lost := false
				intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) (fate simnet.Fate) {
					fate.DropReply = !lost && request.Local == lostIsLocal
					lost = lost || fate.DropReply
					return fate
				})
				first := background(calls[lostIsLocal])
				time.Sleep(100 * time.Millisecond)
				w.within(100*time.Millisecond, func() { w.ok(calls[!lostIsLocal]()) })
				w.ok(first())
				w.fails(second(w.b.FS().Stat(w.ctx, x+"/removed")), syscall.ENOENT)
				w.holds(w.b, y+"/moved", nil)
			})
		})
	}
}
