package shard

import (
	"math"
	"slices"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
)

// A recovery renames what a rollback or a clone has left half done, so that nobody takes it for whole.
// But a credential names its subtrees by inode. One of those that is in such a place therefore
// counts as gone, until somebody gives that its name back.

// noSubtree is in no tree. It stands in for one that is gone, since a holder without any may see everything.
const noSubtree = realm.Ino(math.MaxUint64)

func newScope(r records.Reader, holder credential.Holder) scope {
	for i, top := range holder.Subtrees {
		if r.Level >= level.Three && isSetAside(r, top) {
			holder.Subtrees = slices.Clone(holder.Subtrees)
			holder.Subtrees[i] = noSubtree
		}
	}
	return scope{r, holder}
}

func isSetAside(r records.Reader, dir realm.Ino) bool {
	for ; dir != 0; dir = r.Parent(dir, realm.Live) {
		if realm.IsHalfDone(r.NameOf(dir), r.Era) {
			return true
		}
	}
	return false
}
