package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// slowQuestions keeps the shards from hearing of each other's usage, so that each question about a quota takes 1 s.
func (w *world) slowQuestions() {
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		return simnet.Fate{DropRequest: call.Request.Method == wire.Usage.ID}
	})
}

// The write is larger than the session's allowance, so it needs a reservation, and that must outlast its questions.
func TestAWriteKeepsItsRoomAtTheStoresWhileItAsksAboutAQuota(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		f, _ := w.rivals(1024 * mib)
		w.slowQuestions()
		ctx, cancel := context.WithTimeout(w.ctx, 20*time.Second)
		defer cancel()
		w.ok(second(f.WriteAt(ctx, noise(1, 2*mib), 100*mib)))
		w.ok(f.Close(w.ctx))
	})
}

func TestAnnouncementsThatOverlapKeepNoLeaseThatIsRecalled(t *testing.T) {
	run(t, func(w *world) {
		w.twoShards()
		w.limit("/", 1<<40, 0)
		w.save(w.b, "f", nil)
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Quotas.ID {
				fate.HoldReply = after(time.Second)
			}
			return fate
		})
		var threads errgroup.Group
		var holes atomic.Int64
		var done atomic.Bool
		for range 4 {
			f := w.open(w.a, "f", os.O_WRONLY)
			threads.Go(func() (err error) {
				for err == nil && !done.Load() {
					_, err = f.WriteAt(w.ctx, []byte("a"), holes.Add(100*mib))
				}
				return errors.Join(err, f.Close(w.ctx))
			})
			time.Sleep(500 * time.Millisecond)
		}
		other := w.open(w.b, "f", os.O_WRONLY)
		waited := takes(func() { w.write(other, 0, []byte("b")) })
		done.Store(true)
		w.ok(threads.Wait())
		w.equal(fmt.Sprint("a wait of ", waited, " is short"), waited < 5*time.Second, true)
	})
}

// The file lives on by its other link, so a handle that is opened after the rollback may write it.
func TestNoWriteEntersUnderAVoidLeaseThatAnAnnouncementKeeps(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		w.mkdir(w.a, "shot/.snap/empty")
		w.limit("/", 1024*mib, 0)
		old := w.open(w.a, "shot/f", create)
		w.ok(second(w.a.Link(w.ctx, old.Node(), client.Place{Dir: client.Root, Name: "link"})))
		w.befall(wire.Acquire.ID, simnet.Fate{HoldReply: after(3 * time.Second)})
		growing := meanwhile(func() error { return old.Truncate(w.ctx, 100*mib) })
		w.ok(second(w.b.Rollback(w.ctx, client.Place{Dir: w.ref("shot")}, w.snapshotsOf("shot")[0], client.RestoreOptions{})))
		time.Sleep(time.Second)
		f := w.open(w.a, "link", os.O_WRONLY)
		w.write(f, 0, []byte("new"))
		w.ok(f.Close(w.ctx))
		w.fails(growing(), syscall.ESTALE)
		w.holds(w.b, "link", []byte("new"))
	})
}

func TestOfManyRivalsForTheSameRoomExactlyOneGetsIt(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.limit("/", 1024*mib, 0)
		var files []*client.File
		for i := range 8 {
			files = append(files, w.open(w.Connect(fmt.Sprint("render", i)), fmt.Sprint([]string{x, y}[i%2], "/", i), create))
		}
		start, reply := after(time.Second), after(2*time.Second)
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Acquire.ID {
				fate.HoldRequest, fate.HoldReply = start, reply
			}
			return fate
		})
		var rivals []func() error
		for _, f := range files {
			rivals = append(rivals, background(func() error { return f.Truncate(w.ctx, 600*mib) }))
		}
		w.within(10*time.Second, func() {
			for _, rival := range rivals {
				if err := rival(); err != nil {
					w.fails(err, syscall.EDQUOT)
				}
			}
		})
		w.equal("bytes in use", w.usedInRoot(), uint64(600*mib))
	})
}

func TestAFileStaysUnfinishedWhenItsAnnouncementEnds(t *testing.T) {
	run(t, func(w *world) {
		w.limit("/", 1024*mib, 0)
		f := w.open(w.a, "f", create)
		w.write(f, 100*mib, []byte("x"))
		time.Sleep(5 * time.Second)
		w.equal("while it is open", w.unfinished("f"), true)
		w.ok(f.Close(w.ctx))
		time.Sleep(time.Second)
		w.equal("once it is closed", w.unfinished("f"), false)
	})
}
