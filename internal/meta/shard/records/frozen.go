package records

import (
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// FreezeSnapshot returns a reader that can be used while commands are applied, and its state, which the
// caller must close. The reader knows of no other snapshot, so unlike Load this costs the same however many there are.
func (r Reader) FreezeSnapshot(at realm.Position) (Reader, *kv.State) {
	frozen := r.Freeze()
	one := &Records{
		prefix: r.prefix, shard: r.shard,
		snapshots: map[realm.Position]*pb.Snapshot{at: r.Snapshot(at)}, links: map[realm.Ino]link{},
	}
	return one.Read(frozen), frozen
}
