package meta

import (
	"testing"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// forgetful is a replica that restarts before every command.
type forgetful struct {
	replica.Machine
	run *run
}

func (f *forgetful) Apply(state *kv.State, index uint64, command []byte) any {
	var seed *pb.Seed
	if f.run.group != realm.Timeline {
		seed = kv.Decode[pb.ShardCommand](command).GetAdvance().GetSeed()
	}
	// Before level Three, a seeding that began again did depend on a cache, and its recorded results show that.
	if seed == nil || level.Level(seed.Level) >= level.Three {
		f.Machine = f.run.load(state)
	}
	return f.Machine.Apply(state, index, command)
}

// The recorded results are those of replicas that kept their memory. A command whose result
// depends on a cache would make a replica that has restarted differ from the others.
func TestNoCommandDependsOnWhatIsOnlyInMemory(t *testing.T) {
	t.Parallel()
	empty := emptyDB(t)
	for release := range releases {
		for _, r := range recordedBy(t, release) {
			then, now := kv.NewState(empty), kv.NewState(empty)
			r.steps[0].redo(then)
			r.steps[0].redo(now)
			if err := r.replay(&forgetful{r.load(now), r}, then, now); err != nil {
				t.Errorf("in a log of %s: %v", release, err)
			}
		}
	}
}
