package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAnIdleStoreIsSilentOnlyWhileItsDiskIsAtFault(t *testing.T) {
	for errno, silent := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: false, syscall.EDQUOT: false, syscall.EMFILE: false} {
		t.Run(errno.Error(), func(t *testing.T) {
			inRig(t, func(r *rig) {
				var failing atomic.Bool
				r.restartOn(1, errorfs.Wrap(r.disks[1], errorfs.InjectorFunc(func(op errorfs.Op) error {
					if strings.HasSuffix(op.Path, probeFile) && failing.Load() {
						return errno
					}
					return nil
				})))
				reports := func() (heard bool) {
					time.Sleep(hungAfter + 2*probeEvery)
					r.locked(func() { delete(r.reported, 1) })
					time.Sleep(2 * wire.HeartbeatEvery)
					r.locked(func() { heard = r.reported[1] != nil })
					return heard
				}
				failing.Store(true)
				during := reports()
				failing.Store(false)
				if after := reports(); during == silent || !after {
					r.t.Errorf("it reported during the errors: %v, and after them: %v", during, after)
				}
			})
		})
	}
}

func TestAStoreListsNothingInTheNameOfAnother(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1, 2, 4)
		// Store 3 is dead, and store 1 answers at its address. Only that one member has the version.
		r.stop(2)
		r.stop(3)
		r.changeStore(3, func(store *pb.Store) { store.Address = address(1) })
		time.Sleep(2 * time.Minute)
		r.wantHeld(4, true, versions...)
		if _, err := wire.Inventory.Call(r.t.Context(), r.client, address(1), &pb.InventoryRequest{Store: 3, Group: 1}); err == nil {
			r.t.Error("store 1 gave its inventory as that of store 3")
		}
	})
}

// blankSegments is a disk on which segments read as zeros, and give no error, while told to.
type blankSegments struct {
	vfs.FS
	on *atomic.Bool
}

func (b blankSegments) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".seg") && b.on.Load() {
		return blankFile{file}, nil
	}
	return file, err
}

type blankFile struct{ vfs.File }

func (b blankFile) ReadAt(into []byte, offset int64) (int, error) {
	defer clear(into)
	return b.File.ReadAt(into, offset)
}

// startMisreading starts a store that has lost its index, and recognises nothing as it rebuilds that.
func (r *rig) startMisreading(id uint32) {
	r.must(r.disks[id].RemoveAll("/data/store/index"))
	var blank atomic.Bool
	blank.Store(true)
	r.restartOn(id, blankSegments{r.disks[id], &blank})
	blank.Store(false)
}

func TestAFullRebuiltStoreMakesRoomOnlyIfAPeerHasWhatItLacks(t *testing.T) {
	inRig(t, func(r *rig) {
		r.stop(3)
		last := r.commit(1, 1)
		others := r.commit(130, 1, 2)
		r.stop(1)
		r.notify(&pb.Notices{Keep: last}, 2)
		r.startMisreading(1)
		time.Sleep(time.Minute)
		if _, err := r.disks[1].Stat("/data/store/segments/00000001.seg"); err != nil || !r.status(1).OutOfRoom {
			r.t.Fatalf("the store should be out of room and keep the last copy, whose segment gives %v", err)
		}
		r.release(last, 1, 2)
		time.Sleep(time.Minute)
		r.wantHeld(1, true, others...)
	})
}

func TestStoresThatAreAllOutOfRoomAfterACrashDoNotWaitForEachOther(t *testing.T) {
	inRig(t, func(r *rig) {
		r.stop(3)
		garbage := r.commit(130, 1, 2)
		only := map[uint32][]*pb.Version{}
		for id := uint32(1); id <= 2; id++ {
			for range 45 {
				only[id] = append(only[id], r.write(r.prepare(nil, 70<<10), id))
			}
		}
		for id := range only {
			disk := r.copyDisk(id)
			r.stop(id)
			r.disks[id] = disk
		}
		r.rule(pb.JudgeReply_RELEASED, garbage...)
		r.rule(pb.JudgeReply_NAMED, slices.Concat(only[1], only[2])...)
		r.start(1)
		r.start(2)
		time.Sleep(2 * time.Minute)
		r.wantHeld(1, true, only[2]...)
		r.wantHeld(2, true, only[1]...)
	})
}

// Stores 1 and 2 are both out of room. Neither can tell that one version has no source, since store 3 is silent.
func TestFullStoresKeepALastCopyThatOneMisread(t *testing.T) {
	inRig(t, func(r *rig) {
		last := r.commit(1, 1)
		r.commit(130, 1, 2)
		r.setGroup(2, []uint32{2, 3, 4})
		for range 110 {
			w := r.prepare(nil, 70<<10)
			w.Version.Group = 2
			r.rule(pb.JudgeReply_NAMED, r.write(w, 4))
		}
		r.stop(1)
		r.stop(3)
		r.notify(&pb.Notices{Keep: last}, 2)
		time.Sleep(2 * time.Minute)
		r.startMisreading(1)
		time.Sleep(time.Minute)
		if _, err := r.disks[1].Stat("/data/store/segments/00000001.seg"); err != nil {
			r.t.Errorf("the segment with the last copy gives %v", err)
		}
	})
}
