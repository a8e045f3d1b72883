package compare

import (
	"context"
	"fmt"
	"path"
	"syscall"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The owner of a directory may roll back whatever anybody has done below it since the snapshot.
// But anybody can own a directory, and move other people's trees into it. So in a directory
// that was moved in since, a rollback may do only what its user could do by hand.

// Protected is the error of a rollback that its user may not ask for. It wraps EPERM.
type Protected struct {
	Path string // Of the directory that stops her, from the top of the comparison.
}

func (e *Protected) Error() string {
	return fmt.Sprintf("%q was moved there since the snapshot, and the user may not change it", e.Path)
}
func (e *Protected) Unwrap() error { return syscall.EPERM }

const (
	maySearch = 1
	mayWrite  = 2
)

// rights judges one rollback, by the new tree.
type rights struct {
	*Comparison
	user *pb.User
	// top is the directory below which she has an owner's rights, or 0.
	top    uint64
	place  *pb.Place
	owned  map[uint64]bool // What rules says of each directory.
	passed map[uint64]bool // Those to which her way has been checked.
}

// CheckRights fails with EPERM unless a user may make the new tree what the old one was.
// The place is the one that was compared. Without a user, all is allowed.
func (c *Comparison) CheckRights(ctx context.Context, place *pb.Place, user *pb.User) error {
	if user == nil {
		return nil
	}
	if dir, err := c.New.Inode(ctx, place.Dir); err != nil {
		return err
	} else if dir == nil || dir.Uid != user.Uid {
		return syscall.EPERM
	}
	r := &rights{c, user, place.Dir, place, map[uint64]bool{place.Dir: true}, map[uint64]bool{place.Dir: true}}
	if err := r.narrow(ctx); err != nil {
		return err
	}
	take := func(e Edge) error { return r.mayTake(ctx, e) }
	if err := c.Came(ctx, take); err != nil {
		return err
	}
	if err := c.Stayed(ctx, take); err != nil {
		return err
	}
	for _, e := range c.gone { // What comes back below these goes into new directories.
		if err := r.mayChange(ctx, e.Dir, mayWrite); err != nil {
			return err
		}
	}
	for _, dir := range c.Dirs {
		if err := r.mayRevert(ctx, c.Rewritten[dir]); err != nil {
			return err
		}
	}
	return nil
}

// narrow is for a rollback of one name, which removes the whole directory that has it. That
// counts as moved in, wherever from, unless it was made there since the snapshot.
func (r *rights) narrow(ctx context.Context) error {
	if len(r.place.Name) == 0 || len(r.came) == 0 || !r.came[0].IsDir() {
		return nil
	}
	occupant := r.came[0].Ino
	was, err := r.Old.Inode(ctx, occupant)
	if err != nil {
		return err
	}
	stayed, err := r.staysBelowTop(ctx, occupant)
	if r.top = 0; stayed && was == nil {
		r.top = occupant
	}
	return err
}

func (r *rights) staysBelowTop(ctx context.Context, dir uint64) (bool, error) {
	reply, err := wire.Arrival.Ask(ctx, r.New.router, realm.Timeline, &pb.ArrivalRequest{Dir: dir, Top: r.top})
	// The live tree is not read at one instant, and what has left it meanwhile stops nobody.
	left := r.New.snapshot == 0 && reply.GetPosition() == uint64(realm.Forever)
	return left || reply.GetPosition() < r.Old.snapshot, err
}

// rules reports whether she has an owner's rights in a directory.
func (r *rights) rules(ctx context.Context, dir uint64) (owned bool, err error) {
	owned, known := r.owned[dir]
	if !known && r.top != 0 {
		owned, err = r.staysBelowTop(ctx, dir)
		r.owned[dir] = owned
	}
	return owned, err
}

// require returns nil if she could do it by hand, or else has an owner's rights there.
func (r *rights) require(ctx context.Context, dir uint64, byHand bool) error {
	if byHand {
		return nil
	}
	if owned, err := r.rules(ctx, dir); owned || err != nil {
		return err
	}
	whole := NewTree(r.New.router, r.New.position, r.New.snapshot)
	whole.top = r.place.Dir // The comparison of one name has none.
	at, _, err := whole.Locate(ctx, dir)
	if err != nil {
		return err
	}
	return &Protected{path.Clean(at)}
}

// mayChange checks that she can reach a directory, and has some access to it. It goes from the
// top down, so that a refusal names nothing inside a directory that she cannot search.
func (r *rights) mayChange(ctx context.Context, dir uint64, want uint32) error {
	inode, err := r.New.Inode(ctx, dir)
	if len(inode.GetParents()) == 0 { // It is the root, or has just left the live tree.
		return err
	}
	if !r.passed[dir] {
		r.passed[dir] = true // Now, since the live tree may seem to have a loop.
		if err := r.mayChange(ctx, inode.Parents[0], maySearch); err != nil {
			return err
		}
	}
	return r.require(ctx, dir, r.may(inode, want|maySearch))
}

// mayTake is for a name that is removed or given to another inode.
func (r *rights) mayTake(ctx context.Context, e Edge) error {
	if err := r.mayChange(ctx, e.Dir, mayWrite); err != nil {
		return err
	}
	dir, err := r.New.Inode(ctx, e.Dir)
	if dir.GetMode()&syscall.S_ISVTX == 0 || dir.Uid == r.user.Uid {
		return err
	}
	victim, err := r.New.Target(ctx, e)
	if victim == nil {
		return err
	}
	return r.require(ctx, e.Dir, victim.Uid == r.user.Uid)
}

// mayRevert is for a directory that gets its old attributes back.
func (r *rights) mayRevert(ctx context.Context, dir *pb.ChangedInodes_Pair) error {
	if dir.Now == nil || SameAccess(dir.Was, dir.Now) {
		return nil
	}
	if err := r.mayChange(ctx, dir.Now.Ino, maySearch); err != nil {
		return err
	}
	return r.require(ctx, dir.Now.Ino, dir.Was.Uid == r.user.Uid && dir.Now.Uid == r.user.Uid)
}

// may checks permissions, which an owner could give herself.
func (r *rights) may(dir *pb.Inode, want uint32) bool {
	access := acl.File{Mode: dir.Mode, UID: dir.Uid, GID: dir.Gid, List: acl.List(dir.AccessAcl)}
	return dir.Uid == r.user.Uid || access.Allows(r.user.Uid, r.user.Groups, want)
}
