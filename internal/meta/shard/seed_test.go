package shard

import (
	"bytes"
	"maps"
	"testing"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A new leader of the timeline makes a seeding begin again. A replica may restart after any page.
func TestASeedingThatBeginsAgainGivesEveryReplicaTheSameRecords(t *testing.T) {
	const id = testShards + 1
	page := func(position uint64, from, to string, dir realm.Ino) *pb.ShardCommand {
		return advanceBy(&pb.Events{Seed: &pb.Seed{
			From: &pb.SeedMark{Position: position, Key: []byte(from)}, To: &pb.SeedMark{Position: position, Key: []byte(to)},
			Level: int32(level.Highest), Dirs: []*pb.Decision_Move{{Dir: uint64(dir), Parent: uint64(realm.Root), Name: []byte(to + "dir")}},
		}})
	}
	first, second := realm.DirIno(1, 100), realm.DirIno(1, 101)
	commands := []*pb.ShardCommand{page(9, "", "k", first), page(12, "", "k", first), page(12, "k", "", second)}
	db := newWorld(t).db
	seeded := func(restartBefore int) map[string][]byte {
		state, machine := kv.NewState(db), NewMachine(id)
		for i, command := range commands {
			if i == 0 || i == restartBefore {
				machine = NewMachine(id)
				_ = machine.Load(state)
			}
			machine.Apply(state, uint64(i+1), kv.Encode(nil, command))
		}
		if machine.totals.Position != 12 {
			t.Fatalf("the shard is at position %d", machine.totals.Position)
		}
		stored := map[string][]byte{}
		for key, value := range kv.Under(state, replica.Prefix(id)) {
			stored[string(key)] = bytes.Clone(value)
		}
		return stored
	}
	for restartBefore := 1; restartBefore < len(commands); restartBefore++ {
		if steady, restarted := seeded(0), seeded(restartBefore); !maps.EqualFunc(steady, restarted, bytes.Equal) {
			t.Errorf("a replica that restarts before page %d has\n%q, and the others have\n%q", restartBefore, restarted, steady)
		}
	}
}
