package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (r *rig) wantWary(id uint32, want bool) {
	r.t.Helper()
	time.Sleep(time.Minute)
	if _, err := r.disks[id].Stat("/data/store/wary"); (err == nil) != want {
		r.t.Fatalf("store %d should be wary: %v; its mark gives %v", id, want, err)
	}
}

func (r *rig) cutPower(id uint32) {
	disk := r.copyDisk(id)
	r.stop(id)
	r.disks[id] = disk
}

// replayMisreading starts a store that has crashed, and recognises nothing as it replays.
func (r *rig) replayMisreading(id uint32) {
	var blank atomic.Bool
	blank.Store(true)
	disk := r.disks[id]
	r.restartOn(id, blankSegments{disk, &blank})
	r.disks[id] = disk
	blank.Store(false)
}

// lose makes a version that the shards name, and that the members of group 1 know they lack.
func (r *rig) lose() staging {
	w := r.prepare(nil, 70<<10)
	r.rule(pb.JudgeReply_NAMED, w.Version)
	time.Sleep(2 * time.Minute)
	return w
}

func TestAStoreThatHasLeftAGroupKeepsALastCopyThatItMisread(t *testing.T) {
	for name, former := range map[string][]uint32{"as a former member": {1}, "as a stranger": nil} {
		for start, misread := range map[string]func(*rig, uint32){"rebuild": (*rig).startMisreading, "replay": (*rig).replayMisreading} {
			t.Run(name+" after a "+start, func(t *testing.T) {
				inRig(t, func(r *rig) {
					last := r.commit(1, 1)
					r.cutPower(1)
					r.setGroup(1, []uint32{2, 3, 4}, former...)
					misread(r, 1)
					r.wantWary(1, true)
					r.release(last, 2, 3, 4)
					r.wantWary(1, false)
				})
			})
		}
	}
}

// The new id is in none of the disk's groups, and those have not changed.
func TestADiskThatIsGivenANewIdKeepsALastCopyThatItMisread(t *testing.T) {
	inRig(t, func(r *rig) {
		time.Sleep(time.Minute) // So that the index has the map's position.
		synctest.Wait()         // A checkpoint is due at this very instant, and must not take in the next write.
		last := r.commit(1, 1)
		r.cutPower(1)
		r.notify(&pb.Notices{Keep: last}, 2, 3)
		time.Sleep(time.Minute) // They find that they cannot get it.
		r.stop(4)
		r.disks[4] = r.disks[1]
		r.replayMisreading(4)
		r.wantWary(4, true)
		r.cutPower(4)
		r.replayMisreading(4) // This start sees no change of id.
		r.wantWary(4, true)
		r.release(last, 2, 3)
		r.wantWary(4, false)
	})
}

func TestALossBeforeACrashHoldsNoSpaceBack(t *testing.T) {
	inRig(t, func(r *rig) {
		r.setGroup(2, []uint32{2, 3, 4})
		r.locked(func() { r.phantoms = map[uint32]uint64{2: 3} }) // A loss in a group that is none of store 1's.
		r.commit(2, 1, 2, 3)
		r.lose()
		r.restartOn(1, r.copyDisk(1))
		r.wantWary(1, false)
	})
}

func TestALostVersionThatCameBackJustBeforeACrashIsKept(t *testing.T) {
	inRig(t, func(r *rig) {
		w := r.lose()
		r.write(w, 1)
		for range 2 { // What a wary store lacks proves nothing to its next start.
			r.cutPower(1)
			r.replayMisreading(1)
			r.wantWary(1, true)
		}
		r.stop(1)
		r.must(r.disks[1].RemoveAll("/data/store/index"))
		r.start(1)
		r.wantHeld(1, true, w.Version)
	})
}

func TestAShardOnOldDisksReassuresNoWaryStore(t *testing.T) {
	inRig(t, func(r *rig) {
		present, old := &pb.LogPoint{Reign: 1, Index: 9}, &pb.LogPoint{Reign: 3, Index: 5}
		r.locked(func() { r.point = present })
		last := r.write(r.prepare(nil, 70<<10), 1)
		r.rule(pb.JudgeReply_NAMED, last)
		r.notify(&pb.Notices{Shard: last.Shard, Point: present, Keep: []*pb.Version{last}}, 1)
		time.Sleep(2 * saveWitnessEvery)
		r.cutPower(1)
		r.locked(func() { r.point = old; clear(r.verdicts) })
		r.replayMisreading(1)
		time.Sleep(time.Minute)

		r.stop(1)
		r.locked(func() { r.point = present })
		r.rule(pb.JudgeReply_NAMED, last)
		r.must(r.disks[1].RemoveAll("/data/store/index"))
		r.start(1)
		r.wantHeld(1, true, last)
	})
}

// The store has heard nothing from the shard since the old disks were copied, so only the timeline can tell.
func TestACrewThatGoesBackAfterAWaryStoreHasJoinedDoesNotReassureIt(t *testing.T) {
	inRig(t, func(r *rig) {
		last := r.write(r.prepare(nil, 70<<10), 1)
		r.cutPower(1)
		r.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Report.ID || call.Request.Method == wire.Vouch.ID}
		})
		r.replayMisreading(1)
		time.Sleep(time.Minute)

		r.stop(1)
		r.net.SetHook(nil)
		r.rule(pb.JudgeReply_NAMED, last)
		r.must(r.disks[1].RemoveAll("/data/store/index"))
		r.start(1)
		r.wantHeld(1, true, last)
		r.wantWary(1, false)
	})
}

// The right disks come back before the timeline has answered, so no recovery makes the store begin again.
func TestAListThatNobodyVouchedForReassuresNoStoreLater(t *testing.T) {
	inRig(t, func(r *rig) {
		last := r.write(r.prepare(nil, 70<<10), 1)
		r.cutPower(1)
		r.locked(func() { r.point = &pb.LogPoint{Reign: 3, Index: 5} })
		r.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Vouch.ID}
		})
		r.replayMisreading(1)
		time.Sleep(10 * time.Second)

		r.locked(func() { r.point = &pb.LogPoint{Reign: 5, Index: 9} })
		r.rule(pb.JudgeReply_NAMED, last)
		r.net.SetHook(nil)
		time.Sleep(2 * time.Minute)
		r.stop(1)
		r.must(r.disks[1].RemoveAll("/data/store/index"))
		r.start(1)
		r.wantHeld(1, true, last)
		r.wantWary(1, false)
	})
}

// The members are not wary. They list the group while the crew is on old disks, and the right ones come back.
func TestAMemberGivesNoWordOnAListThatNobodyVouchedFor(t *testing.T) {
	inRig(t, func(r *rig) {
		last := r.write(r.prepare(nil, 70<<10), 1)
		r.cutPower(1)
		r.locked(func() { r.point = &pb.LogPoint{Reign: 3, Index: 5} })
		r.net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Vouch.ID}
		})
		r.setGroup(1, []uint32{2, 3, 4})
		time.Sleep(10 * time.Second)
		r.replayMisreading(1)
		time.Sleep(10 * time.Second)

		r.locked(func() { r.point = &pb.LogPoint{Reign: 5, Index: 9} })
		r.rule(pb.JudgeReply_NAMED, last)
		r.net.SetHook(nil)
		time.Sleep(2 * time.Minute)
		r.stop(1)
		r.must(r.disks[1].RemoveAll("/data/store/index"))
		r.start(1)
		r.wantHeld(1, true, last)
	})
}
