package shard

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The object at which a copy is to go on may be one that its snapshot never saw, and be gone by then.
func TestACopyIsExactThoughItsShardWritesTrimsAndRestartsBetweenCommands(t *testing.T) {
	const objects = 6 * editBudget
	for seed := range uint64(4) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		w.write("/cache")
		ino := w.ino("/cache")
		scatter := func(count int) {
			for range count {
				step, _ := w.writing("/cache")
				file := step.GetChanges().Files[0]
				file.Size, file.Objects[0].Object.Index = objects*realm.ObjectSize, random.Uint64N(objects)
				w.do(step)
			}
		}
		var snapshots []*pb.Snapshot
		for range 4 {
			scatter(objects / 3)
			snapshots = append(snapshots, w.snapshot("/"))
		}
		job := &pb.Restore{Number: w.next(), Snapshot: snapshots[seed]}
		snapshots = slices.Delete(snapshots, int(seed), int(seed)+1)
		want := slices.Collect(w.read(ino).Objects(ino, 0, maxObjects, realm.Position(job.Snapshot.Sequence)))
		scatter(objects)
		w.shards[ino.Shard()].restores[job.Number] = job
		to := realm.CopyIno(ino, job.Number, 1)
		request := &pb.EditsRequest{Restore: job.Number, Edits: []*pb.Edit{{What: &pb.Edit_Copy_{Copy: &pb.Edit_Copy{From: uint64(ino), To: uint64(to)}}}}}
		for commands := 0; w.shards[ino.Shard()].restores[job.Number].Applied == 0; commands++ {
			if commands == objects/editBudget {
				t.Fatalf("seed %d: the copy goes on after %d commands", seed, commands)
			}
			w.apply(w.shards[ino.Shard()], &pb.ShardCommand{What: &pb.ShardCommand_Edits{Edits: request}})
			if scatter(20); commands < len(snapshots) {
				w.drop(snapshots[commands])
			}
			w.restart()
		}
		got := slices.Collect(w.read(to).Objects(to, 0, maxObjects, realm.Live))
		if !slices.EqualFunc(got, want, func(a, b *pb.Object) bool { return a.Index == b.Index && proto.Equal(a.Version, b.Version) }) {
			t.Errorf("seed %d: the copy's %d objects differ from the snapshot's %d", seed, len(got), len(want))
		}
	}
}
