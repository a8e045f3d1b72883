package shard

import (
	"testing"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A crew that is put back with its memory goes on in the same reign, with other commands.
func TestAShardVouchesForNoPointOfAnotherHistory(t *testing.T) {
	known.Bug(t, "raft-old-disks-write-lands-in-other-file", func(t *testing.T) {
		lost, kept := newWorld(t), newWorld(t)
		for i, w := range []*world{lost, kept} {
			w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Reign{Reign: 1}})
			w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: uint32(i + 1)}})
		}
		if kept.shards[1].includes(kv.NewState(kept.db), lost.shards[1].point.Load()) {
			t.Error("the shard vouches for a command that it has never applied")
		}
	})
}
