package client_test

import (
	"context"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// holdUps returns what the timeline lists for stuck clients.
func (w *world) holdUps() (lines []string) {
	w.t.Helper()
	reply, err := wire.Sessions.Ask(w.ctx, w.Router, realm.Timeline, &pb.SessionsRequest{})
	w.ok(err)
	for _, state := range reply.Sessions {
		lines = append(lines, state.HoldUps...)
	}
	return lines
}

func (w *world) reset(session uint64) {
	w.t.Helper()
	w.ok(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, &pb.ResetRequest{Session: session})))
	time.Sleep(2 * time.Second)
}

func TestALossThatIsReleasedUnheardNeedsAReset(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		f, session := w.open(w.a, "shot/frame", create), w.a.Session()
		w.write(f, 0, []byte("lost"))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.fails(second(f.Write(w.ctx, client.Write{Data: []byte("more"), Relayed: true})), syscall.EIO)
		w.fails(f.Flush(w.ctx), syscall.EIO)
		w.fails(f.Release(w.ctx), syscall.EIO)
		w.within(0, func() { w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO) })
		time.Sleep(time.Minute)
		w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO)
		w.equal("what holds it up", w.holdUps(), []string{"/shot/frame lost writes, and was closed with no program told: it needs a reset"})
		w.reset(session)
		w.mkdir(w.a, "done")
	})
}

func TestAResetThatSucceedsReachesAClientThatIsSilentForAWhile(t *testing.T) {
	run(t, func(w *world) {
		f, session := w.open(w.a, "frame", create), w.a.Session()
		w.write(f, 0, []byte("lost"))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.Net.Isolate("a")
		time.Sleep(time.Second) // No heartbeat is on its way any more.
		_, err := wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, &pb.ResetRequest{Session: session})
		time.Sleep(10 * time.Second)
		w.Net.Heal()
		if time.Sleep(10 * time.Second); err == nil && w.a.Counters().Stuck {
			t.Error("the reset has succeeded, and the client is still stuck")
		}
	})
}

func TestAResetHasTakenEffectWhenItReturnsAndItsRepeatClearsNoLaterLoss(t *testing.T) {
	run(t, func(w *world) {
		first, other := w.open(w.a, "f", create), w.open(w.a, "g", create)
		request, page := &pb.ResetRequest{Session: w.a.Session()}, client.Write{Data: []byte("page"), WriteBack: true}
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.fails(second(first.Write(w.ctx, page)), syscall.EIO)
		time.Sleep(3 * time.Second)
		w.ok(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, request)))
		w.equal("stuck when the reset returns", w.a.Counters().Stuck, false)
		w.equal("what holds it up", len(w.holdUps()), 0)
		// There is nothing to reset now, and none is kept for what comes.
		w.fails(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, &pb.ResetRequest{Session: request.Session, Resets: 1})), syscall.ESRCH)

		w.fails(second(other.Write(w.ctx, page)), syscall.EIO)
		time.Sleep(3 * time.Second)
		w.ok(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, request)))
		time.Sleep(3 * time.Second)
		w.equal("stuck after the repeat", w.a.Counters().Stuck, true)
		request.Resets++
		w.ok(second(wire.Reset.Ask(w.ctx, w.Router, realm.Timeline, request)))
		w.equal("stuck after a second reset", w.a.Counters().Stuck, false)
	})
}

func TestALossThatFollowsTheReleaseNeedsAReset(t *testing.T) {
	run(t, func(w *world) {
		f := w.open(w.a, "frame", create)
		w.Net.Partition([]string{"a"}, sim.Names(w.Stores))
		w.write(f, 0, []byte("lost"))
		brief, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		w.fails(f.Release(brief), syscall.EINTR)
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO)
	})
}

func TestALossThatFollowsAnInterruptedCloseIsReported(t *testing.T) {
	mkdir := func(w *world) error { return w.a.FS().Mkdir(w.ctx, "done", 0o755) }
	for name, after := range map[string]func(*world){
		"by Sync": func(w *world) {
			w.fails(w.a.Sync(w.ctx), syscall.EIO)
			w.ok(mkdir(w))
			w.ok(w.a.Sync(w.ctx))
		},
		"by the client's Close": func(w *world) { w.fails(w.a.Close(w.ctx), syscall.EIO) },
		"by another handle's Sync": func(w *world) {
			w.fails(w.open(w.a, "frame", os.O_RDONLY).Sync(w.ctx), syscall.EIO)
		},
		"by a change, and by Sync too": func(w *world) {
			w.fails(mkdir(w), syscall.EIO)
			w.save(w.a, "frame", []byte("again"))
			w.fails(w.a.Sync(w.ctx), syscall.EIO)
			w.ok(w.a.Close(w.ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				interruptAClose(w)
				w.fence(w.a)
				time.Sleep(3 * time.Second)
				w.Net.Heal()
				after(w)
			})
		})
	}
}

func TestAnInterruptedCloseWhoseWritesArriveFailsNothing(t *testing.T) {
	run(t, func(w *world) {
		interruptAClose(w)
		w.Net.Heal()
		w.ok(w.a.Sync(w.ctx))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.mkdir(w.a, "done")
		w.ok(w.a.Close(w.ctx))
	})
}

// interruptAClose leaves client a cut off from the stores.
func interruptAClose(w *world) {
	f := w.open(w.a, "frame", create)
	w.Net.Partition([]string{"a"}, sim.Names(w.Stores))
	w.write(f, 0, []byte("pixels"))
	brief, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	w.fails(f.Close(brief), syscall.EINTR)
}

func TestTheLossOfAScratchFileNeedsNoReset(t *testing.T) {
	run(t, func(w *world) {
		f, reader := w.open(w.a, "scratch", create), w.open(w.a, "scratch", os.O_RDONLY)
		w.ok(w.a.FS().Unlink(w.ctx, "scratch"))
		w.write(f, 0, []byte("lost"))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.fails(f.Release(w.ctx), syscall.EIO)
		w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO)
		w.ok(reader.Release(w.ctx))
		w.mkdir(w.a, "done")
	})
}

// The kernel keeps stores through a mapping, so their loss can show long after the fence.
func TestARefusedWriteBackStopsALaterSessionUntilItIsHeardOf(t *testing.T) {
	run(t, func(w *world) {
		first, other, session := w.open(w.a, "f", create), w.open(w.a, "g", create), w.a.Session()
		page := client.Write{Data: []byte("page"), WriteBack: true}
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		later := w.open(w.a, "later", create)
		w.fails(second(first.Write(w.ctx, page)), syscall.EIO)
		time.Sleep(time.Minute)
		w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO)

		w.reset(session)
		w.fails(second(other.Write(w.ctx, page)), syscall.EIO)
		time.Sleep(3 * time.Second)
		w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO) // That reset was for the other file.
		w.fails(other.Sync(w.ctx), syscall.EIO)
		w.mkdir(w.a, "done")
		w.write(later, 0, []byte("its session has lasted"))
		w.ok(later.Close(w.ctx))
	})
}

// The kernel writes a page back through any one handle, whichever process has stored to it.
func TestAWriteBackThatIsLostWithItsSessionMustBeHeardOfByEachProcess(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "f", []byte("old!"))
		storer, carrier := w.open(w.a, "f", os.O_RDWR), w.open(w.a, "f", os.O_RDWR)
		spare := w.open(w.a, "f", os.O_RDWR)
		storer.MappedBy(1)
		carrier.MappedBy(2)
		spare.MappedBy(2)
		w.ok(second(carrier.Write(w.ctx, client.Write{Data: []byte("page"), WriteBack: true})))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.fails(carrier.Sync(w.ctx), syscall.EIO)
		w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO)
		w.fails(storer.Sync(w.ctx), syscall.EIO)
		w.mkdir(w.a, "done")
	})
}

// An exec keeps a process's id, and a later process can get it again.
func TestALaterProgramWithTheSameProcessIDDoesNotHearForTheStorer(t *testing.T) {
	for name, beforeTheFence := range map[string]bool{"it begins before the fence": true, "or after it": false} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				w.save(w.a, "f", []byte("old!"))
				openAs := func(process uint32) *client.File {
					f := w.open(w.a, "f", os.O_RDWR)
					f.MappedBy(process)
					return f
				}
				storer, carrier := openAs(1), openAs(2)
				w.ok(second(carrier.Write(w.ctx, client.Write{Data: []byte("page"), WriteBack: true})))
				var later *client.File
				if beforeTheFence {
					later = openAs(1)
				}
				w.fence(w.a)
				time.Sleep(3 * time.Second)
				w.fails(carrier.Sync(w.ctx), syscall.EIO)
				w.fails(storer.Release(w.ctx), syscall.EIO)
				w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO)

				if !beforeTheFence {
					later = openAs(1)
				}
				w.fails(second(later.Write(w.ctx, client.Write{Data: []byte("next")})), syscall.EIO)
				w.fails(w.a.FS().Mkdir(w.ctx, "done", 0o755), syscall.EIO)
			})
		})
	}
}

func TestAConfirmedWriteBackDoesNotKeepANewerHandleFromHearing(t *testing.T) {
	run(t, func(w *world) {
		page := client.Write{Data: []byte("page"), WriteBack: true}
		older := w.open(w.a, "f", os.O_CREATE|os.O_RDWR)
		older.MappedBy(1)
		w.ok(second(older.Write(w.ctx, page)))
		w.ok(older.Sync(w.ctx))
		newer := w.open(w.a, "f", os.O_RDWR)
		newer.MappedBy(1)
		w.ok(second(newer.Write(w.ctx, page)))
		w.fence(w.a)
		time.Sleep(3 * time.Second)
		w.fails(newer.Sync(w.ctx), syscall.EIO)
		w.mkdir(w.a, "done")
	})
}
