package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A recovery learns of a rollback that the timeline has lost only from the shards' traces.
func TestAShardOfLevelOneCanTellARecoveryOfItsRollback(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	m, state := NewMachine(1), kv.NewState(db)
	m.Origin = func() level.Level { return level.One }
	_ = m.Load(state)
	job := &pb.Restore{
		Number: 1, Stage: pb.Restore_SWITCHING, Target: &pb.Place{Dir: uint64(realm.Root)},
		Snapshot: &pb.Snapshot{Dir: uint64(realm.Root)}, Undo: &pb.Snapshot{Dir: uint64(realm.Root)},
	}
	m.Apply(state, 1, kv.Encode(nil, advanceBy(&pb.Events{Events: []*pb.Event{
		{Position: 1, What: &pb.Event_Restoring{Restoring: &pb.Restoring{Restore: job}}},
		{Position: 2, What: &pb.Event_Level{Level: int32(level.Highest)}},
	}})))
	if traces, _ := m.tracesFrom(state, 1); len(traces) != 1 {
		t.Errorf("it has %d traces of a rollback that is half done", len(traces))
	}
}
