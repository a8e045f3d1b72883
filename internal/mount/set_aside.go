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
		if isAside := realm.IsHalfDone([]byte(at.Name), era); isAside && !slices.Contains(way, at.Name) {
			return errWalkAgain
		} else if isAside { // The client has a like rule, and a remount has made it forget the kernel's lookup.
			if _, err := r.client.Lookup(r.ctx, at); err != nil && !isGone(err) {
				return err
			}
		}
		if at.Dir == client.Root || parent != nil && parent.ID.Ino == at.Dir.Ino && parent.clearedIn.Load() == era {
			break
		}
		if _, at, err = r.client.StatPlace(r.ctx, at.Dir, client.Latest); err != nil && !isGone(err) {
			return err
		}
	}
	r.node.clearedIn.Store(eraBefore)
	return nil
}

// refuseListingIfSetAside is for a directory that is already open, about which the kernel asks nothing else.
func (r *request) refuseListingIfSetAside() error {
	era := r.client.Era()
	if !r.node.canMove() || r.node.clearedIn.Load() == era {
		return nil
	}
	_, at, err := r.client.StatPlace(r.ctx, r.node.ID, client.Latest)
	if err != nil {
		return err
	}
	return r.refuseIfSetAside(at, era)
}
