package mount

import (
	"slices"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// A recovery renames what a rollback or a clone has left half done, so that nobody takes it for whole. A working directory
// or a bind mount in there goes by no name. But its node is one from before, and whoever comes by the new name gets another.

// refuseIfSetAside gives errWalkAgain if the request's directory is at or below such a name, and the kernel has not come by that.
// It is told the directory's present place, and the era before that was read.
func (r *request) refuseIfSetAside(at client.Place, eraBefore uint64) (err error) {
	era := r.client.Era()
	if r.node.clearedIn.Load() == era {
		return nil
	}
	parent, way := r.table.Parent(r.node), r.table.NamesUpFrom(r.node)
	for at != (client.Place{}) {
		if realm.IsHalfDone([]byte(at.Name), era) && !slices.Contains(way, at.Name) {
			return errWalkAgain
		}
		if at.Dir == client.Root || parent != nil && parent.ID == at.Dir && parent.clearedIn.Load() == era {
			break
		}
		if _, at, err = r.client.StatDir(r.ctx, at.Dir, client.Latest); err != nil && !isGone(err) {
			return err
		}
	}
	r.node.clearedIn.Store(eraBefore)
	return nil
}
