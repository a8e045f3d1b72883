package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// beginHole leaves a write() under way that ends at the given size, so that nothing commits it.
func (w *world) beginHole(f *client.File, size int64) error {
	return second(f.Write(w.ctx, client.Write{Data: []byte("x"), Offset: size - 1, More: true, Call: unfinished{}}))
}

// rivals returns a file of each client, on two shards under one quota.
func (w *world) rivals(limit uint64) (f, g *client.File) {
	x, y := w.twoShards()
	w.limit("/", limit, 0)
	return w.open(w.a, x+"/f", create), w.open(w.b, y+"/g", create)
}

func TestOneLongWriteCountsAgainstItsQuotaWhileItLasts(t *testing.T) {
	run(t, func(w *world) {
		f, g := w.rivals(100 * mib)
		piece := client.Write{Data: make([]byte, mib), More: true, Call: unfinished{}}
		for ; piece.Offset < 66*mib; piece.Offset += mib {
			w.ok(second(f.Write(w.ctx, piece)))
		}
		w.equal("bytes that count as used", w.usedInRoot(), uint64(0))
		w.fails(g.Truncate(w.ctx, 100*mib), syscall.EDQUOT)
		piece.More = false
		w.ok(second(f.Write(w.ctx, piece)))
		w.ok(errors.Join(f.Sync(w.ctx), g.Truncate(w.ctx, 33*mib)))
	})
}

func (w *world) usedInRoot() uint64 {
	quotas, err := w.b.Quotas(w.ctx, client.Root)
	w.ok(err)
	return quotas[0].UsedBytes
}

func TestManySmallHolesCountAgainstTheirQuotaBeforeTheirCommit(t *testing.T) {
	run(t, func(w *world) {
		f, g := w.rivals(1024 * mib)
		files := []*client.File{f}
		for i := range 9 {
			files = append(files, w.open(w.a, fmt.Sprint(i), create))
		}
		for _, f := range files {
			w.ok(w.beginHole(f, 60*mib))
		}
		w.fails(g.Truncate(w.ctx, (1024-600+64)*mib+1), syscall.EDQUOT)
		w.ok(g.Truncate(w.ctx, (1024-600)*mib))
	})
}

// Each client's last question waits until both have announced, so each sees the other.
func TestOfTwoSubtreesThatTryForTheSameRoomExactlyOneGetsIt(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.limit("/", 1024*mib, 0)
		var files []*client.File
		for _, mine := range []string{x, y} {
			top := w.ref(mine).Ino
			w.Net.SetHolder(mine, credential.Holder{Name: mine, Serial: top, Role: credential.Render, Subtrees: []realm.Ino{realm.Ino(top)}})
			files = append(files, w.open(w.Connect(mine), mine+"/f", create))
		}
		start, reply := after(time.Second), after(2*time.Second)
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Acquire.ID {
				fate.HoldRequest, fate.HoldReply = start, reply
			}
			return fate
		})
		one := background(func() error { return w.beginHole(files[0], 600*mib) })
		two := background(func() error { return w.beginHole(files[1], 600*mib) })
		first, second := one(), two()
		w.fails(errors.Join(first, second), syscall.EDQUOT)
		w.equal("one of them succeeded", first == nil || second == nil, true)
	})
}

func TestAnAnnouncedSizeOutlastsItsShardsLeader(t *testing.T) {
	run(t, func(w *world) {
		f, g := w.rivals(1024 * mib)
		w.ok(w.beginHole(f, 600*mib))
		for _, meta := range w.Metas {
			meta.Kill()
			meta.Start()
		}
		w.usedInRoot() // It waits for the count.
		w.fails(g.Truncate(w.ctx, 424*mib+1), syscall.EDQUOT)
		w.ok(g.Truncate(w.ctx, 424*mib))
	})
}

func TestAnAnnouncedSizeHoldsUpNobodyAndEndsWithItsSession(t *testing.T) {
	run(t, func(w *world) {
		f, g := w.rivals(1024 * mib)
		w.ok(w.beginHole(f, 600*mib))
		w.Net.Isolate("a")
		w.within(500*time.Millisecond, func() {
			w.ok(g.Truncate(w.ctx, 424*mib))
			w.fails(g.Truncate(w.ctx, 1024*mib), syscall.EDQUOT)
		})
		time.Sleep(2 * wire.FenceAfter)
		w.ok(g.Truncate(w.ctx, 1024*mib))
		w.Net.Heal()
	})
}

func TestAnAnnouncedSizeEndsWithItsWrite(t *testing.T) {
	run(t, func(w *world) {
		f, g := w.rivals(1024 * mib)
		w.ok(w.beginHole(f, 600*mib))
		w.ok(errors.Join(f.Truncate(w.ctx, 0), f.Sync(w.ctx), g.Truncate(w.ctx, 1024*mib)))
	})
}

// The announcement is served after its caller has given up, either before or after the next lease was granted.
func TestAnInterruptedAnnouncementKeepsNoRoom(t *testing.T) {
	for name, late := range map[string]bool{"answer": false, "request": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				f, g := w.rivals(1024 * mib)
				fate := simnet.Fate{HoldReply: after(time.Second)}
				if late {
					fate.HoldRequest = fate.HoldReply
				}
				w.befall(wire.Acquire.ID, fate)
				ctx, cancel := context.WithTimeout(w.ctx, 300*time.Millisecond)
				defer cancel()
				w.equal("it was interrupted", f.Truncate(ctx, 600*mib) != nil, true)
				w.ok(f.Truncate(w.ctx, 0))
				time.Sleep(2 * time.Second)
				w.ok(g.Truncate(w.ctx, 1024*mib))
			})
		})
	}
}

// Each announcement keeps the lease for a moment, and each write gives it up.
func TestTwoClientsThatAnnounceSizesOfOneFileBothGetOn(t *testing.T) {
	run(t, func(w *world) {
		w.limit("/", 2000*mib, 0)
		var writers []func() error
		for i, f := range []*client.File{w.open(w.a, "f", create), w.open(w.b, "f", os.O_WRONLY)} {
			writers = append(writers, background(func() (err error) {
				for round := 0; round < 10 && err == nil; round++ {
					_, err = f.WriteAt(w.ctx, []byte("x"), int64(2*round+i+1)*100*mib-1)
				}
				return errors.Join(err, f.Close(w.ctx))
			}))
		}
		w.within(5*time.Second, func() { w.ok(errors.Join(writers[0](), writers[1]())) })
		w.uses("/", 2000*mib, 1)
	})
}
