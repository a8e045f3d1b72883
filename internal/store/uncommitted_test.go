package store

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAStoreDoesNotLackWhatIsNotCommitted(t *testing.T) {
	inRig(t, func(r *rig) {
		unwritten := r.prepare(nil, 70<<10).Version
		r.rule(pb.JudgeReply_STAGED, unwritten)
		r.notify(&pb.Notices{Keep: []*pb.Version{unwritten}}, 1)
		time.Sleep(10 * time.Second)
		r.wantCaughtUp(1, true)
	})
}

// A deposed leader calls a version staged that its heir has committed. The store then goes by the list of names.
func TestAStoreStillLacksWhatAnOldLeaderCallsStaged(t *testing.T) {
	inRig(t, func(r *rig) {
		lost := &pb.Version{Group: 1, Shard: 1, Session: session, Number: 1}
		r.rule(pb.JudgeReply_STAGED, lost)
		r.locked(func() { r.phantoms = map[uint32]uint64{lost.Group: 1} })
		r.notify(&pb.Notices{Keep: []*pb.Version{lost}}, 1)
		for range 20 {
			time.Sleep(time.Second)
			r.wantCaughtUp(1, false)
		}
	})
}
