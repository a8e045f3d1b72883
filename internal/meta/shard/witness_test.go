package shard

import (
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// reignOver applies commands that differ only by their numbers, and returns the point that they reach.
func (w *world) reignOver(numbers ...uint32) *pb.LogPoint {
	w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Reign{Reign: 1}})
	for _, number := range numbers {
		w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: number}})
	}
	return w.shards[1].point.Load()
}

func (w *world) vouchesFor(point *pb.LogPoint) bool {
	return w.shards[1].includes(kv.NewState(w.db), point)
}

// forgetDigestOf applies the command that takes a point's place in the ring.
func (w *world) forgetDigestOf(point *pb.LogPoint) {
	w.counter = point.Index + replica.KeptDigests - 1
	w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: 1}})
}

// A crew that is put back with its memory goes on in the same reign, with other commands.
func TestAShardVouchesForNoPointOfAnotherHistory(t *testing.T) {
	lost := newWorld(t).reignOver(1, 9)
	for _, numbers := range [][]uint32{{2, 9}, {1, 8}, {2, 9, 9, 9}} {
		kept := newWorld(t)
		if kept.reignOver(numbers...); kept.vouchesFor(lost) {
			t.Errorf("after %v the shard vouches for commands that it has never applied", numbers)
		}
	}
}

func TestAShardVouchesForItsOwnPointsHoweverOld(t *testing.T) {
	w := newWorld(t)
	point := w.reignOver(1, 2)
	undigested := &pb.LogPoint{Reign: point.Reign, Index: point.Index}
	if w.reignOver(3); !w.vouchesFor(point) || !w.vouchesFor(undigested) {
		t.Error("the shard disowns a recent point")
	}
	if w.forgetDigestOf(point); !w.vouchesFor(point) {
		t.Error("the shard disowns a point whose digest it has forgotten")
	}
}

// Members that were upgraded at different commands have different digests until the next reign.
func TestMembersAgreeOnTheDigestsOfANewReign(t *testing.T) {
	one, other := newWorld(t), newWorld(t)
	other.shards[1].totals.Digest = 0
	if other.reignOver(1, 2); !other.vouchesFor(one.reignOver(1, 2)) {
		t.Error("a member disowns another's point")
	}
}
