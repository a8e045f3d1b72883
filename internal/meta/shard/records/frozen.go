package records

import (
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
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

// FreezeTree returns a reader that goes on showing a directory's tree as it is now, and its state, which the caller must close.
// It knows of no snapshot. It is for a tree in which only files that are being written can change.
func (r Reader) FreezeTree(top realm.Ino) (Reader, *kv.State) {
	frozen := r.Freeze()
	tree := &Records{Era: r.Era, prefix: r.prefix, shard: r.shard, links: map[realm.Ino]link{}, frozenTop: top}
	return tree.Read(frozen), frozen
}

// IsFrozenTree reports whether the reader is from FreezeTree.
func (r Reader) IsFrozenTree() bool { return r.frozenTop != 0 }

// MayBeOutdated reports whether the reader is from FreezeTree, and an inode, or a way to it, may have changed since.
func (r Reader) MayBeOutdated(inode *pb.Inode) bool {
	if r.frozenTop == 0 || realm.Ino(inode.Ino).IsDir() {
		return false
	}
	return wire.BeingWritten(inode) || slices.ContainsFunc(inode.Parents, func(dir uint64) bool { return !r.Under(realm.Ino(dir), r.frozenTop) })
}

// PlacedAt returns since when a directory and all above it have had their names and parents.
func (r Reader) PlacedAt(dir realm.Ino) (since realm.Position) {
	for above := range r.Above(realm.Live, uint64(dir)) {
		since = max(since, r.link(above).born)
	}
	return since
}
