package store

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// overwrite writes over a base under a sequence, and commits that. It returns the notice
// that a shard would send later, which the test may hold back.
func (r *rig) overwrite(base *pb.Version, baseSequence, sequence uint64, stores ...uint32) *pb.Overwrite {
	w := r.prepare(base, 5)
	w.Context = &pb.Context{Realm: 1, Sequence: sequence}
	r.rule(pb.JudgeReply_NAMED, r.write(w, stores...))
	r.notify(&pb.Notices{Keep: []*pb.Version{w.Version}}, stores...)
	return &pb.Overwrite{Version: w.Version, Base: base, Sequence: sequence, BaseSequence: baseSequence}
}

func overwrites(list ...*pb.Overwrite) *pb.Notices { return &pb.Notices{Overwrites: list} }

// The shard's verdict on every base here stays NAMED, so only the comparison can drop one.
func TestTheStoreClonesOnlyForANewerSequence(t *testing.T) {
	inRig(t, func(r *rig) {
		newer := r.overwrite(r.commit(1, 1)[0], 0, 9, 1)
		same := r.overwrite(newer.Version, 9, 9, 1)
		older := r.overwrite(same.Version, 9, 4, 1)
		r.wantHeld(1, true, newer.Base, same.Base, older.Base)

		// The newest comes first, so each is decided although its version is being dropped.
		r.notify(overwrites(older, same, newer), 1)
		r.wantHeld(1, true, newer.Base, older.Version)
		r.wantHeld(1, false, same.Base, older.Base)
		if status := r.status(1); status.Clones != 1 || status.Staged != 0 {
			r.t.Fatal(status)
		}
	})
}

func TestACloneOutlastsRepeatsAndRestartsUntilItIsReleased(t *testing.T) {
	inRig(t, func(r *rig) {
		first := r.overwrite(r.commit(1, 1)[0], 0, 9, 1)
		r.notify(overwrites(first), 1, 1)
		r.restartOn(1, r.copyDisk(1))
		r.notify(overwrites(first), 1)
		time.Sleep(2 * minReconcileRest)
		r.wantHeld(1, true, first.Base)

		r.release([]*pb.Version{first.Base}, 1)
		r.notify(overwrites(first), 1)
		r.wantHeld(1, false, first.Base)
		r.wantHeld(1, true, first.Version)
	})
}

func TestAStoreThatLacksEitherVersionAsksTheShard(t *testing.T) {
	inRig(t, func(r *rig) {
		bases := r.commit(2, 1, 2, 3)
		cloned, replaced := r.overwrite(bases[0], 0, 9, 1, 2), r.overwrite(bases[1], 0, 0, 1, 2)
		r.rule(pb.JudgeReply_RELEASED, replaced.Base)
		r.notify(overwrites(cloned, replaced), 3, 4)
		r.wantHeld(3, true, bases...)
		time.Sleep(judgeAfter + 2*judgeEvery)
		r.wantHeld(3, true, cloned.Base)
		r.wantHeld(3, false, replaced.Base)
		if status := r.status(4); status.Staged+status.Missing+status.Versions != 0 {
			r.t.Fatal(status)
		}
	})
}

func TestADropThatACrashUndoesIsMadeAgain(t *testing.T) {
	inRig(t, func(r *rig) {
		replaced := r.overwrite(r.commit(1, 1)[0], 0, 0, 1)
		before := r.copyDisk(1)
		r.rule(pb.JudgeReply_RELEASED, replaced.Base)
		r.notify(overwrites(replaced), 1)
		r.restartOn(1, before)
		time.Sleep(time.Second)
		r.wantHeld(1, false, replaced.Base)
		r.wantHeld(1, true, replaced.Version)
	})
}

func TestSequencesSurviveRepair(t *testing.T) {
	inRig(t, func(r *rig) {
		cloned := r.overwrite(r.commit(1, 1, 2)[0], 0, 9, 1, 2)
		replaced := r.overwrite(cloned.Version, 9, 9, 1, 2)
		r.notify(&pb.Notices{Keep: []*pb.Version{cloned.Base, replaced.Base, replaced.Version}}, 3)
		time.Sleep(time.Second)
		r.notify(overwrites(cloned, replaced), 3)
		r.wantHeld(3, true, cloned.Base, replaced.Version)
		r.wantHeld(3, false, replaced.Base)
	})
}

// Without receipts, nothing binds the sequence in a commit to the one at a store.
func TestAStoreWithOtherSequencesThanTheShardsDropsNothing(t *testing.T) {
	inRig(t, func(r *rig) {
		// The write is repeated under the sequence that is committed, but the first one stays.
		w := r.prepare(r.commit(1, 1)[0], 5)
		r.write(w, 1)
		w.Context = &pb.Context{Realm: 1, Sequence: 9}
		r.rule(pb.JudgeReply_NAMED, w.Version)
		_, _ = r.send(w, 1) // It may be refused.
		repeated := &pb.Overwrite{Version: w.Version, Base: w.Base, Sequence: 9}

		// This base was written under the sequence 50, and committed with 0.
		inflated := r.overwrite(r.overwrite(r.commit(1, 1)[0], 0, 50, 1).Version, 0, 9, 1)

		r.notify(overwrites(repeated, inflated), 1)
		time.Sleep(judgeAfter + 2*judgeEvery)
		r.wantHeld(1, true, repeated.Base, inflated.Base)
	})
}

// The context was late, and the shard's correction has not arrived.
func TestPitfallAVerdictOnAWriteReplacesItsBase(t *testing.T) {
	inRig(t, func(r *rig) {
		base := r.commit(1, 1)[0]
		r.rule(pb.JudgeReply_NAMED, r.write(r.prepare(base, 5), 1))
		time.Sleep(2 * minReconcileRest)
		r.wantHeld(1, true, base)
	})
}

// Repair stores a copy as a difference from a related version, which it does not replace.
func TestPitfallARepairCopyReplacesItsBase(t *testing.T) {
	inRig(t, func(r *rig) {
		base := r.commit(1, 1, 2, 3)[0]
		version := r.overwrite(base, 0, 0, 1, 2).Version
		r.notify(&pb.Notices{Keep: []*pb.Version{version}}, 3)
		time.Sleep(time.Second)
		if status := r.status(3); status.Repaired != 1 || status.StoredBytes > 70<<10+diffUnit {
			r.t.Fatalf("the copy does not build on the base: %v", status)
		}
		r.stop(1)
		r.stop(2)
		time.Sleep(2 * minReconcileRest)
		r.wantHeld(3, true, base, version)
	})
}
