package client_test

import (
	"context"
	"math"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const lockFile = os.O_RDONLY | os.O_CREATE

func exclusive(start, end uint64) client.Lock {
	return client.Lock{Kind: client.Exclusive, Start: start, End: end, Owner: 1}
}

func unlock(start, end uint64) client.Lock { return client.Lock{Start: start, End: end, Owner: 1} }

// locked reports whether client b finds a byte of "f" locked.
func (w *world) locked(at uint64) bool {
	w.t.Helper()
	f := w.open(w.b, "f", lockFile)
	conflict, err := f.TestLock(w.ctx, exclusive(at, at))
	w.ok(err)
	w.ok(f.Close(w.ctx))
	return conflict.Kind != client.Unlocked
}

func TestAFenceThatLosesALockStopsAllChangesUntilItsOwnerLetsGo(t *testing.T) {
	for name, letGo := range map[string]func(*world, *client.File){
		"by unlocking": func(w *world, f *client.File) {
			w.fails(f.SetLock(w.ctx, unlock(15, 19)), syscall.EIO)
			w.save(w.a, "g", []byte("x"))
			w.fails(f.SetLock(w.ctx, exclusive(10, 19)), syscall.EIO)
			w.fails(f.Close(w.ctx), syscall.EIO)
		},
		"by closing": func(w *world, f *client.File) { w.fails(f.Close(w.ctx), syscall.EIO) },
		"by exiting": func(w *world, f *client.File) { w.fails(f.Release(w.ctx), syscall.EIO) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				locked, unlocked := w.open(w.a, "f", lockFile), w.open(w.a, "g", lockFile)
				w.ok(locked.SetLock(w.ctx, exclusive(10, 19)))
				w.ok(unlocked.SetLock(w.ctx, exclusive(10, 19)))
				w.ok(unlocked.SetLock(w.ctx, unlock(10, 19)))
				w.fence(w.a)
				time.Sleep(2 * time.Second)
				w.fails(w.a.FS().WriteFile(w.ctx, "g", []byte("x")), syscall.EIO)
				w.equal("what holds it up", w.holdUps(), []string{"/f lost a lock, and its holder has yet to let go"})

				// Neither an error nor the end of a part keeps the owner from relying on the rest.
				w.fails(locked.SetLock(w.ctx, exclusive(10, 19)), syscall.EIO)
				w.fails(locked.Sync(w.ctx), syscall.EIO)
				w.fails(locked.SetLock(w.ctx, unlock(10, 14)), syscall.EIO)
				w.fails(w.a.FS().Unlink(w.ctx, "g"), syscall.EIO)

				letGo(w, locked)
				w.save(w.a, "g", []byte("x"))
				w.ok(unlocked.SetLock(w.ctx, exclusive(10, 19)))
				w.ok(unlocked.Close(w.ctx))
			})
		})
	}
}

func TestAnUnlockThatAFenceOvertakesLetsGo(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "f", lockFile)
		w.ok(f.SetLock(w.ctx, exclusive(0, 9)))
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{DropRequest: true} })
		unlocking := background(func() error { return f.SetLock(w.ctx, unlock(0, 9)) })
		time.Sleep(time.Second)
		w.fence(w.a)
		w.Net.SetHook(nil)
		w.fails(unlocking(), syscall.EIO)
		w.save(w.a, "g", nil)
	})
}

func TestACloseLeavesWhatItsOwnerHasLockedAgainThroughAnotherHandle(t *testing.T) {
	run(t, func(w *world) {
		earlier, later := w.open(w.a, "f", lockFile), w.open(w.a, "f", lockFile)
		w.ok(earlier.SetLock(w.ctx, exclusive(0, math.MaxInt64)))
		w.ok(later.SetLock(w.ctx, exclusive(10, 19)))
		w.ok(earlier.Close(w.ctx))
		w.equal("locked", []bool{w.locked(9), w.locked(10), w.locked(19), w.locked(20)}, []bool{false, true, true, false})
		w.ok(later.Close(w.ctx))
		w.equal("after both closes", w.locked(10), false)
	})
}

func TestACloseLeavesALockThatIsStillInTheLog(t *testing.T) {
	for name, granted := range map[string]bool{"granted": true, "refused": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				earlier, later := w.open(w.a, "f", lockFile), w.open(w.a, "f", lockFile)
				w.ok(earlier.SetLock(w.ctx, exclusive(0, 9)))
				if !granted {
					w.ok(w.open(w.b, "f", lockFile).SetLock(w.ctx, exclusive(15, 15)))
				}
				held := make(chan struct{})
				intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: held} })
				locking := background(func() error { return later.SetLock(w.ctx, exclusive(5, 19)) })
				time.Sleep(time.Millisecond)
				closing := background(func() error { return earlier.Close(w.ctx) })
				time.Sleep(time.Millisecond)
				close(held)
				w.equal("granted", locking() == nil, granted)
				w.ok(closing())
				w.equal("locked", []bool{w.locked(4), w.locked(5)}, []bool{false, granted})
			})
		})
	}
}

func TestALockThatIsGrantedAfterItsHandleWasClosedEnds(t *testing.T) {
	run(t, func(w *world) {
		f, held := w.open(w.a, "f", lockFile), make(chan struct{})
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: held} })
		brief, cancel := context.WithTimeout(w.ctx, 10*time.Millisecond)
		defer cancel()
		w.fails(f.SetLock(brief, exclusive(0, 9)), syscall.EINTR)
		w.ok(f.Close(w.ctx))
		close(held)
		time.Sleep(time.Second)
		w.equal("locked", w.locked(0), false)
	})
}
