package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// On these small stores an allowance is less than a write, as it is among thousands of sessions.

// stintRoom has the stores give client a nothing extra, and refuse some of its reservations.
func (w *world) stintRoom(refuse func(*pb.ReserveRequest) bool) {
	intercept(w, wire.Reserve, func(request *pb.ReserveRequest, _ simnet.Call) simnet.Fate {
		if request.Extra = 0; refuse(request) {
			request.Bytes = wire.MaxReservation + 1
		}
		message, _ := proto.Marshal(request)
		return simnet.Fate{Message: message}
	})
}

// piece writes one MiB of a write() that goes on.
func (w *world) piece(f *client.File, index int) error {
	return second(f.Write(w.ctx, client.Write{Data: noise(1, mib), Offset: int64(index) * mib, More: true, Patience: time.Minute}))
}

func TestAWriteThatNeedsRoomGoesOnSoonAfterAPartition(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f := w.open(w.a, "f", create)
		w.Net.Partition([]string{"a"}, sim.Names(w.Stores))
		written := background(func() error { return second(f.WriteAt(w.ctx, noise(1, 4*mib), 0)) })
		time.Sleep(28 * time.Second)
		w.Net.Heal()
		w.within(5*time.Second, func() { w.ok(written()) })
	})
}

func TestAReservationKeepsItsPlaceOnASlowLink(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f, g := w.open(w.a, "f", create), w.open(w.a, "g", create)
		asked := map[uint64]bool{}
		w.stintRoom(func(request *pb.ReserveRequest) bool {
			if request.Need == pb.ReserveRequest_NEW {
				asked[request.Number] = true
			}
			return false
		})
		w.Net.Throttle("a", mib/4)
		w.write(f, mib, noise(1, 2*mib))
		time.Sleep(time.Second)
		w.write(g, 0, noise(2, mib))
		w.Net.SetHook(nil)
		w.equal("reservations", len(asked), 2)
	})
}

func TestAClientThatNeedsRoomDoesNotRushFromOneOverloadedStoreToTheNext(t *testing.T) {
	cramped(t, 30, 16*mib, func(w *world) {
		f, overloaded, asked := w.open(w.a, "f", create), make(chan struct{}), map[string]bool{}
		intercept(w, wire.Reserve, func(_ *pb.ReserveRequest, call simnet.Call) simnet.Fate {
			asked[call.To] = true
			return simnet.Fate{HoldRequest: overloaded}
		})
		written := background(func() error { return second(f.WriteAt(w.ctx, noise(1, 4*mib), 0)) })
		time.Sleep(8 * time.Second)
		close(overloaded)
		w.ok(written())
		w.ok(f.Close(w.ctx))
		w.Net.SetHook(nil)
		if len(asked) > 15 {
			t.Errorf("it has called %d stores", len(asked))
		}
	})
}

// Each piece is refused at first, and finds room a little later.
func TestAWriteThatWaitsForRoomAgainAndAgainCostsNoFence(t *testing.T) {
	for _, wanted := range []string{"f", "other"} {
		t.Run(wanted, func(t *testing.T) {
			cramped(t, 3, 64*mib, func(w *world) {
				f, other := w.open(w.a, "f", create), w.open(w.a, "other", create)
				rival := w.open(w.b, wanted, create)
				var refusedAt time.Time
				w.stintRoom(func(request *pb.ReserveRequest) bool {
					if request.Need != pb.ReserveRequest_BEGUN {
						return false
					} else if time.Since(refusedAt) > 2200*time.Millisecond {
						refusedAt = time.Now()
					}
					return time.Since(refusedAt) < time.Second
				})
				w.write(other, 0, []byte("accepted"))
				w.ok(w.piece(f, 0))
				rivalled := background(func() error { return second(rival.Append(w.ctx, []byte("!"))) })
				for index := 1; index < 30 && w.piece(f, index) == nil; index++ {
					time.Sleep(250 * time.Millisecond)
				}
				w.ok(errors.Join(f.Close(w.ctx), other.Close(w.ctx), rivalled()))
				w.equal("sessions lost", w.a.Counters().SessionsLost, 0)
			})
		})
	}
}

// writeAsMount is File.Write with another way to seek room.
func (w *world) writeAsMount(f *client.File, write client.Write, holdsUpWriteBack bool, afterSeeking time.Duration) error {
	p := f.BeginWrite(write)
	err := p.Try(w.ctx)
	for ; errors.Is(err, client.ErrNeedsRoom); err = p.Try(w.ctx) {
		if err = p.SeekRoom(w.ctx, holdsUpWriteBack); err != nil {
			break
		}
		time.Sleep(afterSeeking)
	}
	return second(p.End(err))
}

func TestAWriteThatHasBegunAsksForRoomBeforeThoseThatHaveNot(t *testing.T) {
	begunWriteAsksFirst(t, 0)
}

func TestAWriteThatHasBegunKeepsItsTurnWhileItTakesItsLocksAgain(t *testing.T) {
	begunWriteAsksFirst(t, time.Microsecond)
}

func begunWriteAsksFirst(t *testing.T, takingLocks time.Duration) {
	cramped(t, 3, 64*mib, func(w *world) {
		f, others := w.open(w.a, "f", create), make([]*client.File, 40)
		for i := range others {
			others[i] = w.open(w.a, fmt.Sprint(i), create)
		}
		w.ok(w.piece(f, 0))
		// The new ones are refused, and then each takes a while to hear whether room is coming.
		full := time.Now().Add(20 * time.Second)
		w.stintRoom(func(request *pb.ReserveRequest) bool {
			return request.Need == pb.ReserveRequest_NEW && time.Now().Before(full)
		})
		w.Net.SetConditions(simnet.Conditions{Delay: 20 * time.Millisecond})
		var all errgroup.Group
		for _, other := range others {
			all.Go(func() error { return second(other.WriteAt(w.ctx, noise(2, mib/2), 0)) })
		}
		time.Sleep(5 * time.Second)
		w.within(4*time.Second, func() {
			for index := 1; index < 12; index++ {
				piece := client.Write{Data: noise(1, mib), Offset: int64(index) * mib, More: true, Patience: time.Minute}
				w.ok(w.writeAsMount(f, piece, false, takingLocks))
				time.Sleep(time.Millisecond)
			}
		})
		w.ok(all.Wait())
	})
}

// A client's writes ask for room one at a time, so each spends most of its wait in the queue.
func TestWritesThatQueueForRoomAreRefusedAsSoonAsOneAlone(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		files := make([]*client.File, 20)
		for i := range files {
			files[i] = w.open(w.a, fmt.Sprint(i), create)
		}
		w.starveOfRoom()
		w.Net.SetConditions(simnet.Conditions{Delay: 20 * time.Millisecond})
		w.areRefusedInTime(files)
	})
}

// starveOfRoom leaves the stores a little room, which always goes to somebody else.
func (w *world) starveOfRoom() {
	w.save(w.b, "filler", noise(3, 28*mib))
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		request := &pb.ReserveRequest{}
		if call.Request.Method != wire.Reserve.ID || proto.Unmarshal(call.Request.Message, request) != nil || request.Need != pb.ReserveRequest_NEW {
			return simnet.Fate{}
		}
		request.Bytes = wire.MaxReservation + 1
		message, _ := proto.Marshal(request)
		return simnet.Fate{Message: message}
	})
}

func (w *world) areRefusedInTime(files []*client.File) {
	var all errgroup.Group
	began := time.Now()
	for _, f := range files {
		all.Go(func() error {
			_, err := f.WriteAt(w.ctx, noise(1, 4*mib), 0)
			if took := time.Since(began); !errors.Is(err, syscall.ENOSPC) || took < 90*time.Second || took > 110*time.Second {
				return fmt.Errorf("a write ended after %v: %w", took, err)
			}
			return nil
		})
	}
	w.ok(all.Wait())
}

func TestAWriteThatHasBegunIsFinishedThoughAFullStoreDies(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f := w.open(w.a, "f", create)
		w.stintRoom(func(*pb.ReserveRequest) bool { return false })
		w.ok(w.piece(f, 0))
		time.Sleep(3 * time.Second)
		filler := w.open(w.b, "filler", create)
		for range 44 { // The last MiBs fill the stores, and leave them most of their margins.
			w.ok(second(filler.Write(w.ctx, client.Write{Data: noise(2, mib), Append: true, WriteBack: true})))
			w.ok(filler.Sync(w.ctx))
		}
		time.Sleep(3 * time.Second)
		w.fails(second(filler.Append(w.ctx, noise(2, mib))), syscall.ENOSPC)
		w.Stores[0].Kill()
		w.ok(errors.Join(w.piece(f, 1), w.piece(f, 2), f.Close(w.ctx)))
		w.holds(w.b, "f", bytes.Repeat(noise(1, mib), 3))
	})
}

func TestAWriteThatHasBegunKeepsItsRoomWhenAnotherIsRefused(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f, other := w.open(w.a, "f", create), w.open(w.a, "other", create)
		w.ok(w.piece(f, 0))
		w.setCapacity(1)
		time.Sleep(5 * time.Second)
		w.fails(second(other.WriteAt(w.ctx, noise(2, 8*mib), 0)), syscall.ENOSPC)
		w.ok(w.piece(f, 1))
		w.setCapacity(sim.DiskCapacity)
		w.ok(f.Close(w.ctx))
	})
}

// Each small patch counts as a whole object for as long as it waits for the commit of its base.
func TestAWriteIsNotRefusedForTheRoomThatItsOwnLogMayNeed(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		const objects = 8
		w.save(w.a, "f", noise(1, objects*mib))
		f, slow := w.open(w.a, "f", create), make(chan struct{})
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: slow} })
		time.AfterFunc(25*time.Second, func() { close(slow) })
		for pass := range 8 {
			for index := range objects {
				w.write(f, index*mib+pass, []byte{1})
			}
			time.Sleep(1500 * time.Millisecond)
		}
		w.ok(f.Close(w.ctx))
	})
}

func TestAClientThatLeavesGivesItsRoomBack(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		for i := range 12 {
			passing := w.Connect(fmt.Sprint("render", i))
			w.save(passing, fmt.Sprint(i), noise(1, mib))
			w.ok(passing.Close(w.ctx))
		}
		w.within(time.Second, func() { w.save(w.a, "f", noise(2, 20*mib)) })
	})
}

// The stores forget what a has reserved, and give it to b before a can tell them again.
func TestDeletingWorksAfterTheStoresHaveRestartedUnderAReservation(t *testing.T) {
	cramped(t, 3, 16*mib, func(w *world) {
		w.save(w.a, "old", noise(1, 100))
		f := w.open(w.a, "f", create)
		for index := range 8 { // No object is full, so nothing is staged yet.
			w.write(f, index*mib, noise(1, mib-1))
		}
		w.Net.Partition([]string{"a"}, sim.Names(w.Stores))
		for _, store := range w.Stores {
			store.Kill()
			store.Start()
		}
		filled := background(func() error { return second(w.appendUntilFull(w.open(w.b, "filler", create), noise(9, 256<<10))) })
		time.Sleep(25 * time.Second)
		w.Net.Heal()
		w.within(10*time.Second, func() { w.ok(w.a.FS().Unlink(w.ctx, "old")) })
		w.ok(filled())
	})
}

// On a mount that is a write under O_SYNC, whose bytes are in the kernel's pages.
func TestAWriteThatHoldsUpAWriteBackGetsRoomAsThatWould(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f := w.open(w.a, "f", create)
		w.fill("filler")
		time.Sleep(5 * time.Second)
		write := client.Write{Data: noise(1, 1000)}
		w.fails(w.writeAsMount(f, write, false, 0), syscall.ENOSPC)
		w.ok(w.writeAsMount(f, write, true, 0))
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", noise(1, 1000))
	})
}

func TestAWriteThatHasBegunCostsNoFenceThoughItHoldsUpAWriteBack(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f := w.open(w.a, "f", create)
		var refuses atomic.Bool
		w.stintRoom(func(*pb.ReserveRequest) bool { return refuses.Load() })
		w.ok(w.piece(f, 0))
		refuses.Store(true)
		rival := background(func() error { return w.open(w.b, "f", os.O_WRONLY).AwaitOtherWriter(w.ctx) })
		rest := client.Write{Data: noise(1, 4*mib), Offset: mib, More: true}
		w.within(15*time.Second, func() { w.fails(w.writeAsMount(f, rest, true, 0), syscall.ENOSPC) })
		w.ok(errors.Join(rival(), f.Close(w.ctx)))
		w.holds(w.b, "f", noise(1, mib))
	})
}

// loseRoom has another program take the room of a write that client a has accepted. The result gives it back.
func (w *world) loseRoom() (relent func()) {
	f := w.open(w.a, "f", create)
	w.write(f, 0, noise(2, 500_000))
	w.Stores[0].Disk().SetCapacity(1)
	w.Stores[1].Disk().SetCapacity(1)
	time.Sleep(900 * time.Millisecond) // The stores notice before the write is sent.
	return func() {
		w.setCapacity(64 * mib)
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "f", noise(2, 500_000))
	}
}

// A deletion that passed the write would show in snapshots without it.
func TestDeletingWaitsBehindAWriteWithoutRoomButWorksOnAnotherClient(t *testing.T) {
	for kind, remove := range map[string]func(*world, *client.Client, string) error{
		"a file":     func(w *world, c *client.Client, name string) error { return c.FS().Unlink(w.ctx, name) },
		"a snapshot": func(w *world, c *client.Client, name string) error { return c.DeleteSnapshot(w.ctx, client.Root, name) },
	} {
		t.Run(kind, func(t *testing.T) {
			cramped(t, 3, 64*mib, func(w *world) {
				for _, name := range []string{"old", "older"} {
					w.save(w.a, name, noise(1, 100))
					w.ok(second(w.a.CreateSnapshot(w.ctx, client.Root, name, client.SnapshotOptions{})))
				}
				relent := w.loseRoom()
				var returned atomic.Bool
				removed := background(func() error { defer returned.Store(true); return remove(w, w.a, "old") })
				time.Sleep(time.Minute)
				w.equal("the deletion has passed the write", returned.Load(), false)
				w.within(time.Second, func() { w.ok(remove(w, w.b, "older")) })
				relent()
				w.ok(removed())
			})
		})
	}
}

// The write may be a copy of something that only the snapshot has.
func TestDeletingASnapshotWaitsForEarlierWritesThatHaveRoom(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		w.ok(second(w.a.CreateSnapshot(w.ctx, client.Root, "old", client.SnapshotOptions{})))
		w.write(w.open(w.a, "f", create), 0, noise(2, 1000))
		w.Net.Partition([]string{"a"}, sim.Names(w.Stores))
		deleted := background(func() error { return w.a.DeleteSnapshot(w.ctx, client.Root, "old") })
		time.Sleep(20 * time.Second)
		if left, err := w.b.Snapshots(w.ctx, client.Root); len(left) != 1 {
			t.Errorf("the deletion has passed the write (%v)", err)
		}
		w.Net.Heal()
		w.ok(deleted())
		w.holds(w.b, "f", noise(2, 1000))
	})
}

// Each hands the lease on after an attempt, and so spends most of its wait behind the others.
func TestWritersOfOneFileAreRefusedAsSoonAsOneAlone(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		files := make([]*client.File, 12)
		for i := range files {
			files[i] = w.open(w.Connect(fmt.Sprint("render", i)), "shared", create)
		}
		w.starveOfRoom()
		w.Net.SetConditions(simnet.Conditions{Delay: 20 * time.Millisecond})
		w.areRefusedInTime(files)
	})
}

func TestAWriteWaitsForFreeRoomHoweverLongItIsReserved(t *testing.T) {
	cramped(t, 3, 64*mib, func(w *world) {
		f, until := w.open(w.a, "f", create), time.Now().Add(2*time.Minute)
		w.stintRoom(func(request *pb.ReserveRequest) bool {
			return request.Need == pb.ReserveRequest_NEW && time.Now().Before(until)
		})
		w.write(f, 0, noise(1, 4*mib))
		if w.ok(f.Close(w.ctx)); time.Now().Before(until) {
			t.Error("the write needed no reservation")
		}
	})
}

// The map gives such stores a group only once it has heard that all others are full.
func TestNoWriteIsRefusedWhileThreeStoresThatShareNoGroupHaveRoom(t *testing.T) {
	cramped(t, 20, 16*mib, func(w *world) {
		f := w.open(w.a, "f", create)
		time.Sleep(10 * time.Second)
		timeline, err := wire.TimelineStatus.Ask(w.ctx, w.Router, realm.Timeline, &pb.Empty{})
		w.ok(err)
		cluster := new(placement.Map).With(timeline.Map)
		roomy := []uint32{1, 2, 3}
		for slices.ContainsFunc(cluster.Groups, func(g *pb.Group) bool { return slices.Equal(slices.Sorted(slices.Values(g.Members)), roomy) }) {
			roomy[2]++
		}
		for _, store := range w.Stores {
			if !slices.ContainsFunc(roomy, func(id uint32) bool { return strings.HasPrefix(cluster.Store(id).Address, store.Name+":") }) {
				store.Disk().SetCapacity(1)
			}
		}
		late := make(chan struct{})
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Report.ID {
				fate.HoldRequest = late
			}
			return fate
		})
		time.AfterFunc(1500*time.Millisecond, func() { close(late) })
		time.Sleep(1100 * time.Millisecond) // The stores measure their disks.
		w.within(10*time.Second, func() { w.write(f, 0, noise(1, 8*mib)) })
		w.ok(f.Close(w.ctx))
	})
}
