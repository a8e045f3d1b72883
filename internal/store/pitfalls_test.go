package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The session's commit may have been applied, though the store has not heard.
func TestFencedSessionsStagedWritesAreKept(t *testing.T) {
	inRig(t, func(r *rig) {
		committed, lost := r.write(r.prepare(nil, 10), 1), r.write(r.prepare(nil, 10), 1)
		r.locked(func() { r.fenced = []uint64{session} })
		time.Sleep(2 * time.Minute)
		r.wantHeld(1, true, committed, lost)
		if _, err := r.send(r.prepare(nil, 10), 1); !wire.Is(err, pb.Failure_FENCED) {
			r.t.Fatalf("a fenced session's write gave %v", err)
		}
		r.rule(pb.JudgeReply_NAMED, committed)
		r.rule(pb.JudgeReply_RELEASED, lost)
		time.Sleep(judgeAfter + 2*judgeEvery)
		r.wantHeld(1, true, committed)
		r.wantHeld(1, false, lost)
		if status := r.status(1); status.Staged != 0 {
			r.t.Fatal(status)
		}
	})
}

func TestAbandonedVersionDoesNotWaitForItsSession(t *testing.T) {
	inRig(t, func(r *rig) {
		version := r.write(r.prepare(nil, 10), 1)
		r.restartOn(1, r.copyDisk(1)) // What was staged is not on the disk.
		time.Sleep(time.Second)
		r.wantHeld(1, true, version)
		r.rule(pb.JudgeReply_RELEASED, version)
		time.Sleep(judgeAfter + 2*judgeEvery)
		r.wantHeld(1, false, version)
	})
}

func TestDelayedDuplicateDoesNotBringBackAReleasedVersion(t *testing.T) {
	inRig(t, func(r *rig) {
		w := r.prepare(nil, 10)
		r.release([]*pb.Version{r.write(w, 1, 2)}, 1, 2)
		r.write(w, 1, 2)
		// With a late keep as well, store 2 takes it for committed.
		r.notify(&pb.Notices{Keep: []*pb.Version{w.Version}}, 2)
		time.Sleep(judgeAfter + 2*judgeEvery)
		r.wantHeld(1, false, w.Version)
		r.wantHeld(2, true, w.Version)
		time.Sleep(2 * minReconcileRest)
		r.wantHeld(2, false, w.Version)
	})
}

func TestOverwriteFetchesItsBaseWhenAHolderHasDied(t *testing.T) {
	inRig(t, func(r *rig) {
		base := r.commit(1, 1, 2)[0]
		r.net.Isolate(address(1))
		start := time.Now()
		version := r.write(r.prepare(base, 10), 2, 3)
		if took := time.Since(start); took > 2*hedgeAfter {
			r.t.Errorf("the silent store held the write up for %v", took)
		}
		r.wantHeld(3, true, version)
	})
}

func TestWipedStoresOldAcknowledgementDoesNotCount(t *testing.T) {
	inRig(t, func(r *rig) {
		w := r.prepare(nil, 10)
		first, err := r.send(w, 1)
		r.must(err)
		r.restartOn(1, vfs.NewCrashableMem())
		time.Sleep(time.Second)
		r.wantCaughtUp(1, true)
		durable := func(acks ...*pb.WriteReply) (durable bool) {
			staged := &pb.Staged{Object: &pb.Object{Version: w.Version}}
			for _, ack := range acks {
				staged.Holders = append(staged.Holders, &pb.Staged_Holder{Store: ack.GetStore(), Incarnation: ack.GetIncarnation()})
			}
			r.locked(func() { durable = r.cluster.Durable(staged) })
			return durable
		}
		second, _ := r.send(w, 2)
		if durable(first, second) {
			r.t.Fatal("a version with one copy could be committed")
		}
		if again, _ := r.send(w, 1); !durable(again, second) {
			r.t.Fatal("a version with two copies could not be committed")
		}
		r.wantHeld(1, true, w.Version)
	})
}

// A store that leaves a group and comes back keeps its incarnation, so what it
// acknowledged before counts again.
func TestLeavingAGroupKeepsWhatMayStillBeCommitted(t *testing.T) {
	inRig(t, func(r *rig) {
		committed := r.commit(1, 1, 2, 3)[0]
		staged := r.write(r.prepare(nil, 10), 1, 2)
		r.setGroup(1, []uint32{2, 3, 4})
		time.Sleep(10 * time.Second)
		r.wantHeld(1, false, committed)
		r.wantHeld(1, true, staged)

		// It is committed under a map that store 1 has yet to see.
		letGo := r.hold(1, wire.Report.ID)
		r.setGroup(1, []uint32{1, 2, 3})
		r.rule(pb.JudgeReply_NAMED, staged)
		time.Sleep(time.Minute)
		r.wantHeld(1, true, staged)
		letGo()
		time.Sleep(5 * time.Second)
		r.wantHeld(1, true, staged, committed)
	})
}
