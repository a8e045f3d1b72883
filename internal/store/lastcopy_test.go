package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// onDiskCalls restarts a store on a disk that shows a function some of its calls.
func (r *rig) onDiskCalls(store uint32, kind errorfs.OpKind, suffix string, inject func() error) {
	r.restartOn(store, errorfs.Wrap(r.disks[store], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, suffix) {
			return inject()
		}
		return nil
	})))
	time.Sleep(time.Second)
}

func TestAGivenUpCopyThatSeemedDamagedIsKeptAndFoundAgain(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1)
		var failing atomic.Bool
		r.onDiskCalls(1, errorfs.OpFileReadAt, ".seg", func() error {
			if failing.Load() {
				return syscall.EIO
			}
			return nil
		})
		failing.Store(true)
		r.wantHeld(1, false, versions...)
		r.rule(pb.JudgeReply_GIVEN_UP, versions...)
		time.Sleep(2 * time.Minute)
		r.wantCaughtUp(1, true)
		failing.Store(false)
		time.Sleep(2 * time.Minute)
		for store := range uint32(3) {
			r.wantHeld(store+1, true, versions...)
		}
	})
}

func TestAProbeThatFailsCountsAsDamage(t *testing.T) {
	inRig(t, func(r *rig) {
		r.onDiskCalls(1, errorfs.OpFileSyncData, probeFile, func() error { return syscall.EIO })
		if time.Sleep(2 * probeEvery); r.status(1).Damaged == 0 {
			t.Error(r.status(1))
		}
	})
}

func TestCopiesThatAreDamagedInDifferentBlocksRepairEachOther(t *testing.T) {
	for name, givenUp := range map[string]bool{"at once": false, "after they were given up": true} {
		t.Run(name, func(t *testing.T) {
			inRig(t, func(r *rig) {
				versions := r.commit(1, 1, 2)
				r.rot(1, "segments", 1000, every)
				r.rot(2, "segments", 68<<10, every)
				if givenUp {
					r.rule(pb.JudgeReply_GIVEN_UP, versions...)
					r.stop(2)
					time.Sleep(time.Minute)
					r.start(2)
				}
				time.Sleep(time.Minute)
				r.wantHeld(1, true, versions...)
				r.wantHeld(2, true, versions...)
			})
		})
	}
}

func TestRepairWaitsForASlowStoreThatHasTheOnlyCopy(t *testing.T) {
	inRig(t, func(r *rig) {
		var slow atomic.Bool
		r.onDiskCalls(1, errorfs.OpFileReadAt, ".seg", func() error {
			if slow.Load() {
				time.Sleep(hungAfter - 2*time.Second)
			}
			return nil
		})
		versions := r.commit(1, 1)
		slow.Store(true)
		r.notify(&pb.Notices{Keep: versions}, 2)
		time.Sleep(time.Minute)
		slow.Store(false)
		r.wantHeld(2, true, versions...)
		time.Sleep(hungAfter)
	})
}

func TestAStoreThatHasLeftKeepsTheOnlyCopyOutsideOneDomain(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1, 2, 3, 4)
		r.changeStore(4, func(store *pb.Store) { store.Domain = "elsewhere" })
		time.Sleep(2 * time.Minute)
		r.wantHeld(4, true, versions...)
		r.changeStore(3, func(store *pb.Store) { store.Domain = "elsewhere" })
		time.Sleep(2 * time.Minute)
		r.wantHeld(4, false, versions...)
	})
}

func TestTheLastCopyIsServedAfterTwoStampsAreLost(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1)
		r.stop(1)
		for _, name := range []string{stampFile, stampCopy, lockFile} {
			r.must(r.disks[1].Remove("/data/store/" + name))
		}
		r.start(1)
		time.Sleep(time.Second)
		r.wantHeld(1, true, versions...)
	})
}

func (r *rig) restartWithoutStamps(store uint32) {
	r.stop(store)
	for _, dir := range []string{"", "index"} {
		r.rot(store, dir, 30, func(name string) bool { return strings.HasPrefix(name, stampFile) })
	}
	r.start(store)
}

func TestDataWithoutAnyStampIsSetAside(t *testing.T) {
	inRig(t, func(r *rig) {
		for _, aside := range []string{"segments.unstamped-1", "segments.unstamped-2"} {
			versions := r.commit(1, 1)
			r.restartWithoutStamps(1)
			time.Sleep(time.Second)
			r.wantHeld(1, false, versions...)
			if info, err := r.disks[1].Stat("/data/store/" + aside + "/00000001.seg"); err != nil || info.Size() < 70<<10 {
				r.t.Fatalf("the data is not in %s: %v", aside, err)
			}
		}
	})
}

func TestAFileThatOnlyResemblesAStampMakesNoDirectoryAStores(t *testing.T) {
	disk := vfs.NewMem()
	for _, name := range []string{"/mine/STORE.txt", "/mine/index"} {
		if err := disk.MkdirAll(name, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := openDirectory(disk, "/mine"); err == nil || !strings.Contains(err.Error(), "not a store's") {
		t.Errorf("got %v", err)
	}
}

func TestAStoreWithoutAnyStampIsRefilled(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(3, 1, 2, 3)
		r.restartWithoutStamps(1)
		time.Sleep(5 * time.Second)
		r.wantCaughtUp(1, true)
		r.wantHeld(1, true, versions...)
		if status := r.status(1); status.Repaired != 3 {
			r.t.Fatal(status)
		}
	})
}

func TestCopiesThatCannotBeMendedAreLeftInPeaceOnceGivenUp(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1, 2, 3)
		for store := range uint32(3) {
			r.rot(store+1, "segments", 1000, every)
		}
		time.Sleep(time.Minute)
		r.wantCaughtUp(1, false)
		r.rule(pb.JudgeReply_GIVEN_UP, versions...)
		time.Sleep(time.Minute)
		damaged := r.status(1).Damaged
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			r.wantCaughtUp(1, true)
		}
		if status := r.status(1); status.Damaged != damaged || status.Versions != 1 {
			r.t.Fatal(status)
		}
	})
}

func TestARebuiltStoreFreesSpaceOnlyOnceItMissesNothing(t *testing.T) {
	inRig(t, func(r *rig) {
		versions := r.commit(1, 1)
		r.stop(1)
		r.rot(1, "segments", 6, every) // The record's header.
		r.must(r.disks[1].RemoveAll("/data/store/index"))
		r.start(1)
		wantKept := func(kept bool) {
			time.Sleep(time.Minute)
			if _, err := r.disks[1].Stat("/data/store/segments/00000001.seg"); (err == nil) != kept {
				r.t.Fatalf("the segment should be kept: %v, and gives %v", kept, err)
			}
		}
		wantKept(true)
		r.release(versions, 1, 2, 3)
		wantKept(false)
	})
}

func TestAPeerThatLosesReadsHoldsUpNoOtherRepair(t *testing.T) {
	inRig(t, func(r *rig) {
		unreachable := r.commit(1, 1)
		r.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			fate.DropRequest = call.To == address(1) && call.Request.Method == wire.Read.ID
			return fate
		})
		r.notify(&pb.Notices{Keep: unreachable}, 2)
		for range 40 {
			time.Sleep(10 * time.Second)
			r.changeStore(3, func(store *pb.Store) { store.Capacity++ }) // Any news of a peer starts the tries afresh.
			time.Sleep(2 * time.Second)
			fresh := r.commit(1, 1, 3)
			r.notify(&pb.Notices{Keep: fresh}, 2)
			time.Sleep(5 * time.Second)
			r.wantHeld(2, true, fresh...)
		}
	})
}

// What it has heard may be of another cluster, to which it would look like proof of a loss.
func TestAStoreWithoutAnyStampIsNoWitness(t *testing.T) {
	inRig(t, func(r *rig) {
		r.stop(1)
		dir := &directory{fs: r.disks[1], path: "/data/store"}
		r.must(dir.saveWitness(&witness{points: map[uint32]*pb.LogPoint{timelineGroup: {Era: 7, Reign: 1, Index: 1}}, unsaved: true}))
		r.must(errors.Join(dir.setEra(7), dir.writeNumber(restoresFile, 7)))
		for _, name := range []string{stampFile, stampCopy, farStamp} {
			r.must(r.disks[1].Remove("/data/store/" + name))
		}
		r.start(1)
		time.Sleep(time.Second)
		r.locked(func() {
			if r.joined.Id != 0 || r.joined.Seen != nil || r.joined.Era != 0 || r.joined.Restores != 0 {
				t.Errorf("it has joined with %v", r.joined)
			}
		})
	})
}
