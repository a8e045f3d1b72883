package client_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// befall gives a fate to client a's next call of a method, on top of what the hook does already.
func (w *world) befall(method uint16, fate simnet.Fate) {
	once, others := make(chan simnet.Fate, 1), w.Net.Hook()
	once <- fate
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.From == "a" && call.Request.Method == method {
			select {
			case fate := <-once:
				return fate
			default:
			}
		}
		if others == nil {
			return simnet.Fate{}
		}
		return others(call)
	})
}

// quotaWithOld returns two empty files under a quota of 4 MiB, of which a third file uses 1 MiB.
func (w *world) quotaWithOld() (f, large *client.File) {
	w.mkdir(w.a, "shot")
	w.limit("shot", 4*mib, 0)
	w.save(w.b, "shot/old", noise(1, mib))
	return w.open(w.a, "shot/f", create), w.open(w.a, "shot/large", create)
}

func (w *world) removeOld() {
	w.ok(w.b.Remove(w.ctx, client.Place{Dir: w.ref("shot"), Name: "old"}, false))
}

// The lease is recalled during the question, and the answer that grants it again is overtaken by a commit.
func TestALateLeaseAfterAQuestionRefusesNoWriteThatFitsAQuota(t *testing.T) {
	run(t, func(w *world) {
		f, large := w.quotaWithOld()
		w.removeOld()
		w.write(f, 0, noise(2, mib))
		w.befall(wire.Quotas.ID, simnet.Fate{HoldRequest: after(time.Second)})
		w.befall(wire.Acquire.ID, simnet.Fate{HoldReply: after(2 * time.Second)})
		growing := meanwhile(func() error { return large.Truncate(w.ctx, 3*mib) })
		w.save(w.b, "shot/large", nil)
		w.ok(w.b.FS().Truncate(w.ctx, "shot/large", 0))
		time.Sleep(1400 * time.Millisecond)
		w.mkdir(w.a, "beside")
		w.ok(growing())
		w.fails(second(f.Append(w.ctx, []byte("x"))), syscall.EDQUOT)
	})
}

func TestACommitInFlightBesideAQuestionIsNotCountedTwiceInAQuota(t *testing.T) {
	run(t, func(w *world) {
		f, large := w.quotaWithOld()
		w.removeOld()
		w.write(f, 0, noise(2, mib))
		w.befall(wire.Quotas.ID, simnet.Fate{HoldRequest: after(time.Second)})
		w.befall(wire.Commit.ID, simnet.Fate{HoldReply: after(2 * time.Second)})
		growing := meanwhile(func() error { return large.Truncate(w.ctx, 3*mib) })
		w.ok(errors.Join(w.a.Sync(w.ctx), growing()))
		w.fails(second(f.Append(w.ctx, []byte("x"))), syscall.EDQUOT)
	})
}

func TestALateAnswerToAQuestionHidesNoRoomThatWasMadeInAQuota(t *testing.T) {
	run(t, func(w *world) {
		f, large := w.quotaWithOld()
		w.ok(errors.Join(f.Truncate(w.ctx, 3*mib), w.a.Sync(w.ctx), f.Truncate(w.ctx, 0)))
		w.removeOld()
		w.befall(wire.Quotas.ID, simnet.Fate{HoldReply: after(time.Second)})
		growing := meanwhile(func() error { return large.Truncate(w.ctx, 4*mib) })
		w.ok(errors.Join(w.a.Sync(w.ctx), growing()))
		w.fails(second(f.Append(w.ctx, []byte("x"))), syscall.EDQUOT)
	})
}

func TestATruncationInFlightMakesItsRoomInAQuotaOnlyOnce(t *testing.T) {
	run(t, func(w *world) {
		f, _ := w.quotaWithOld()
		old := w.open(w.a, "shot/old", os.O_WRONLY)
		w.ok(errors.Join(f.Truncate(w.ctx, 3*mib), w.a.Sync(w.ctx), f.Truncate(w.ctx, 0)))
		w.befall(wire.Commit.ID, simnet.Fate{HoldReply: after(time.Second)})
		syncing := meanwhile(func() error { return w.a.Sync(w.ctx) })
		w.fails(old.Truncate(w.ctx, 4*mib+1), syscall.EDQUOT)
		w.ok(errors.Join(syncing(), old.Truncate(w.ctx, 4*mib)))
	})
}

// repeatCommits gives client a the answer to a repeat of each commit, without the wait for a lost answer.
func (w *world) repeatCommits() {
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.From == "a" && call.Request.Method == wire.Commit.ID {
			_, _ = w.Net.Replay(w.ctx, call) // The client's own call meets any error too.
		}
		return simnet.Fate{}
	})
}

// The late answer is older than a new quota, and the answer to a commit in between has left the file out.
func TestALateAnswerCallsOffNoQuestionAboutANewQuota(t *testing.T) {
	for name, start := range map[string]func(w *world, f *client.File, x, y string, late simnet.Fate) (dir string, wait func() error){
		"to a question": func(w *world, f *client.File, x, _ string, late simnet.Fate) (string, func() error) {
			w.befall(wire.Quotas.ID, late)
			growing := meanwhile(func() error { return f.Truncate(w.ctx, 2*mib) })
			return x, func() error { w.fails(growing(), syscall.EDQUOT); return nil }
		},
		"in another lane": func(w *world, _ *client.File, x, y string, late simnet.Fate) (string, func() error) {
			w.befall(wire.Commit.ID, late)
			return y, meanwhile(func() error { return w.a.FS().Rename(w.ctx, x+"/f", y+"/f", 0) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				x, y := w.twoShards()
				w.limit("/", mib, 0)
				f := w.open(w.a, x+"/f", create)
				reply := make(chan struct{})
				dir, wait := start(w, f, x, y, simnet.Fate{HoldReply: reply})
				for _, name := range []string{"user.a", "user.b"} { // Too large for the answer to a repeat.
					w.ok(w.a.SetXattr(w.ctx, f.Node(), name, make([]byte, 63<<10), 0))
				}
				w.ok(w.b.SetQuota(w.ctx, w.stat(w.b, dir).Node, 100, 0))
				w.repeatCommits()
				w.write(f, 0, noise(1, 10))
				w.ok(w.a.Sync(w.ctx))
				close(reply)
				w.ok(wait())
				w.fails(second(f.Append(w.ctx, noise(2, 91))), syscall.EDQUOT)
				w.ok(second(f.Append(w.ctx, noise(3, 90))))
			})
		})
	}
}

// The answer leaves little room beyond the file's old size, and by then that size is gone.
func TestAFileThatIsShortenedDuringAQuestionMayStillFillItsQuota(t *testing.T) {
	run(t, func(w *world) {
		f, _ := w.quotaWithOld()
		w.ok(errors.Join(f.Truncate(w.ctx, 3*mib), w.a.Sync(w.ctx)))
		w.removeOld()
		w.befall(wire.Quotas.ID, simnet.Fate{HoldReply: after(time.Second)})
		growing := meanwhile(func() error { return f.Truncate(w.ctx, 4*mib) })
		w.ok(errors.Join(w.b.FS().Truncate(w.ctx, "shot/f", 0), growing()))
	})
}
