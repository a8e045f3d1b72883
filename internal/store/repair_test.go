package store

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAGroupWithoutASourceHoldsUpNoOther(t *testing.T) {
	inRig(t, func(r *rig) {
		lastCopy := r.commit(1, 3)
		for _, id := range []uint32{1, 2} {
			r.stop(id)
			r.changeStore(id, func(store *pb.Store) { store.Down = true })
		}
		r.locked(func() { r.phantoms = map[uint32]uint64{2: 2 * maxWanted} })
		r.setGroup(2, []uint32{1, 2, 4})
		time.Sleep(5 * time.Second)
		r.setGroup(1, []uint32{2, 3, 4}, 1)
		time.Sleep(3 * time.Second)
		r.wantHeld(4, true, lastCopy...)
		status := r.status(4)
		if groups := status.Groups; groups[0].Behind || !groups[1].Stalled || status.Listed > 3*wire.MaxVersionsPerPage {
			r.t.Fatal(status)
		}
	})
}

func TestLostVersionsHideNoneOfTheirOwnGroup(t *testing.T) {
	inRig(t, func(r *rig) {
		const lost = 2*wire.MaxVersionsPerPage + 1000 // More than a group's backlog holds.
		r.count = lost
		lastCopies := r.commit(2, 1)
		r.stop(2)
		r.stop(3)
		r.changeStore(2, func(store *pb.Store) { store.Down = true })
		r.changeStore(3, func(store *pb.Store) { store.Down = true })
		r.locked(func() { r.phantoms = map[uint32]uint64{1: lost} })
		r.setGroup(1, []uint32{2, 3, 4}, 1)
		time.Sleep(15 * time.Second)
		r.wantHeld(4, true, lastCopies...)
		if status := r.status(4); !status.Groups[0].Stalled || status.Missing != lost || status.Listed != lost+2 {
			r.t.Fatal(status)
		}

		// Once they are given up, the store finds out that this goes for all of them.
		r.locked(func() { r.phantoms, r.otherwise = nil, pb.JudgeReply_GIVEN_UP })
		time.Sleep(3 * time.Minute)
		r.wantCaughtUp(4, true)
	})
}

func TestAStoreSaysWhenItsCopiesDoNotFit(t *testing.T) {
	inRig(t, func(r *rig) {
		var filler []*pb.Version
		for err := error(nil); err == nil; {
			w := r.prepare(nil, 64<<10)
			_, err = r.send(w, 3)
			filler = append(filler, w.Version)
		}
		r.notify(&pb.Notices{Keep: r.commit(1, 1, 2)}, 3)
		time.Sleep(2 * outOfRoomAfter)
		if status := r.status(3); !status.OutOfRoom || status.Groups[0].Missing != 1 {
			r.t.Fatal(status)
		}
		r.release(filler, 3)
		time.Sleep(2 * outOfRoomAfter)
		r.wantCaughtUp(3, true)
	})
}

func TestAStoreWhoseDiskHangsOnlyOnReadsFallsSilent(t *testing.T) {
	inRig(t, func(r *rig) {
		version := r.commit(1, 1, 2, 3)[0]
		r.stop(1)
		var hanging atomic.Bool
		thawed := make(chan struct{})
		r.disks[1] = errorfs.Wrap(r.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".seg") && hanging.Load() {
				<-thawed
			}
			return nil
		}))
		r.start(1)
		time.Sleep(time.Second)
		hanging.Store(true)
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		defer cancel()
		_, _, _ = wire.Read.CallBulk(ctx, r.client, address(1), &pb.ReadRequest{Version: version, Length: 1}, nil)
		time.Sleep(hungAfter + 2*watchEvery)
		hung := r.status(1).HungSeconds
		close(thawed)
		time.Sleep(2 * watchEvery)
		if afterwards := r.status(1).HungSeconds; hung == 0 || afterwards > 0 {
			t.Errorf("the store called its disk hung for %d s while it was, and for %d s afterwards", hung, afterwards)
		}
	})
}

func TestAStoreWhoseDiskHangsFallsSilent(t *testing.T) {
	for name, file := range map[string]string{"idle": probeFile, "writing": ".seg"} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				r.stop(1)
				var hanging atomic.Bool
				thawed := make(chan struct{})
				r.disks[1] = errorfs.Wrap(r.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, file) && hanging.Load() {
						<-thawed
					}
					return nil
				}))
				r.start(1)
				reports := func() bool {
					r.locked(func() { delete(r.reported, 1) })
					time.Sleep(2 * wire.HeartbeatEvery)
					var last *pb.StoreStatus
					r.locked(func() { last = r.reported[1] })
					return last != nil
				}
				time.Sleep(time.Second)
				hanging.Store(true)
				if file != probeFile {
					ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
					defer cancel()
					w := r.prepare(nil, 10)
					_, _, _ = wire.Write.CallBulk(ctx, r.client, address(1), w.WriteRequest, [][]byte{w.bulk})
				}
				early := reports()
				time.Sleep(hungAfter + probeEvery)
				late, status := reports(), r.status(1)
				close(thawed)
				time.Sleep(2 * watchEvery)
				if again := reports(); !early || late || !again || status.HungSeconds == 0 {
					r.t.Errorf("it reported at first: %v, later: %v, and after the thaw: %v; its status was %v", early, late, again, status)
				}
			})
		})
	}
}
