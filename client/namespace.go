package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// operation returns the operation for a step. Under Client.mu, touched is called when
// there is an outcome, to drop what is outdated, and then succeeded, if it did.
func (c *Client) operation(step *pb.Step, touched func(), succeeded func(*pb.Outcome, stamp) error) *operation {
	return &operation{step: step, apply: func(outcome *pb.Outcome, sent stamp) error {
		touched()
		if outcome.Errno != 0 {
			return syscall.Errno(outcome.Errno)
		}
		// These records show the step, so they are exempt from the doubts just cast. But they
		// may lack a step of another lane, whose doubts must stand.
		if !sent.overlapped {
			sent.Tick = c.tree.Stamp().Tick
		}
		for _, record := range outcome.Inodes {
			if n := c.inode(Node{Ino: record.Ino}); !c.tree.Absorb(n, record, sent.Stamp) {
				c.tree.Doubt(n) // The answer to a write is on its way in another lane, and its record lacks this step.
			}
		}
		if succeeded == nil {
			return nil
		}
		return succeeded(outcome, sent)
	}}
}

// checkChange returns why the name at a place cannot be changed, or nil. For the
// name .snap, that is the given errno.
func (c *Client) checkChange(at Place, snapDir syscall.Errno) error {
	switch errno := realm.CheckName([]byte(at.Name)); {
	case !at.Dir.IsDir():
		return syscall.ENOTDIR
	case at.Dir.ReadOnly():
		return syscall.EROFS
	case at.Name == realm.SnapDir:
		return snapDir
	case errno != 0:
		return errno
	}
	return c.checkNode(c.ctx, at.Dir)
}

func (c *Client) checkLive(node Node) error {
	if node.ReadOnly() {
		return syscall.EROFS
	}
	return c.checkNode(c.ctx, node)
}

// Spec describes a new node.
type Spec struct {
	Mode     uint32 // As in mknod(2). Without a type, it is a regular file.
	Umask    uint32 // It is taken from the mode, unless the directory has a default ACL.
	UID, GID uint32
	Rdev     uint32
	Target   string // Of a symbolic link.
}

// Make creates a node of any type. A directory in a .snap is a snapshot.
func (c *Client) Make(ctx context.Context, at Place, spec Spec) (Attr, error) {
	switch spec.Mode & syscall.S_IFMT {
	case 0:
		spec.Mode |= syscall.S_IFREG
	case syscall.S_IFDIR:
		if at.Dir.SnapDir && !at.Dir.ByTime {
			snapshot, err := c.CreateSnapshot(ctx, at.Dir, at.Name, SnapshotOptions{UID: spec.UID})
			if err != nil {
				return Attr{}, err
			}
			return c.Stat(ctx, Node{Snapshot: snapshot.Sequence, Ino: at.Dir.Ino}, Latest)
		}
	case syscall.S_IFLNK:
		if spec.Target == "" {
			return Attr{}, syscall.ENOENT
		} else if len(spec.Target) > realm.MaxTarget {
			return Attr{}, syscall.ENAMETOOLONG
		}
	case syscall.S_IFREG, syscall.S_IFCHR, syscall.S_IFBLK, syscall.S_IFIFO, syscall.S_IFSOCK:
	default:
		return Attr{}, syscall.EINVAL
	}
	request := &pb.Make{Mode: spec.Mode, Umask: spec.Umask, Uid: spec.UID, Gid: spec.GID, Rdev: spec.Rdev}
	if spec.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		request.Target = []byte(spec.Target)
	}
	var made Attr
	if err := c.make(ctx, at, request, false, func(_ *operation, n *inode, _ *pb.Outcome) { made = c.attr(n) }); err != nil {
		return Attr{}, err
	}
	return made, nil
}

func (c *Client) make(ctx context.Context, at Place, request *pb.Make, pin bool, made func(*operation, *inode, *pb.Outcome)) error {
	err := c.checkChange(at, syscall.EEXIST)
	if request.Unnamed {
		err = c.checkLive(at.Dir)
	}
	if err != nil {
		return err
	}
	request.Place, request.Tag = at.encode(), rand.Uint64()|1
	var op *operation
	op = c.operation(&pb.Step{Op: &pb.Step_Make{Make: request}}, func() { c.tree.Forget(at.key()) },
		func(outcome *pb.Outcome, sent stamp) error {
			if len(outcome.Inodes) == 0 {
				return syscall.EIO
			}
			n := c.inode(Node{Ino: outcome.Inodes[0].Ino})
			if err := tree.CheckTag(n, outcome.Inodes[0]); err != nil {
				return err
			}
			c.tree.Absorb(n, outcome.Inodes[0], sent.Stamp)
			if !request.Unnamed {
				c.tree.Remember(at.key(), n.node.id(), c.tree.Stamp())
			}
			made(op, n, outcome)
			return nil
		})
	op.pins = pin
	return c.submit(ctx, op)
}

// Link gives a node, which is no directory, another name.
func (c *Client) Link(ctx context.Context, node Node, at Place) (Attr, error) {
	switch err := c.checkChange(at, syscall.EEXIST); {
	case err != nil:
		return Attr{}, err
	case node.IsDir():
		return Attr{}, syscall.EPERM
	case node.ReadOnly():
		return Attr{}, syscall.EXDEV
	case c.checkNode(c.ctx, node) != nil:
		return Attr{}, syscall.ENOENT
	}
	if err := c.refuseIfLostAndNameless(node); err != nil {
		return Attr{}, err
	}
	step := &pb.Step{Op: &pb.Step_Link{Link: &pb.Link{Ino: node.Ino, Place: at.encode()}}}
	err := c.submit(ctx, c.operation(step,
		func() { c.tree.Forget(at.key()); c.tree.Doubt(c.inode(node)) },
		func(*pb.Outcome, stamp) error { c.tree.Remember(at.key(), node.id(), c.tree.Stamp()); return nil }))
	if err != nil {
		return Attr{}, cmp.Or(c.refuseIfLostAndNameless(node), err)
	}
	return c.statChanged(ctx, node)
}

// refuseIfLostAndNameless keeps a file that may have lost writes from being published before its shard has reaped it. It takes Client.mu.
func (c *Client) refuseIfLostAndNameless(node Node) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch n := c.tree.Known(node.id()); {
	case n == nil || n.Record().GetLinks() != 0:
	case n.fenced > 0: // Its writer must not take the loss for a missing directory.
		return errFenced
	case n.wasFenced:
		return syscall.ESTALE
	}
	return nil
}

// statChanged returns the attributes of a node after a change that succeeded. If
// the node is gone already, the last that were known must do.
func (c *Client) statChanged(ctx context.Context, node Node) (Attr, error) {
	attr, err := c.Stat(ctx, node, Recent)
	if Errno(err) != syscall.ESTALE {
		return attr, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.inode(node); n.Record() != nil {
		return c.attr(n), nil
	}
	return Attr{Node: node, Mode: syscall.S_IFREG}, nil
}

// Remove is rmdir(2) if dir is set, and else unlink(2). Removing a directory from
// a .snap deletes that snapshot.
func (c *Client) Remove(ctx context.Context, at Place, dir bool) error {
	if at.Dir.SnapDir && !at.Dir.ByTime && dir {
		return c.DeleteSnapshot(ctx, at.Dir, at.Name)
	}
	if err := c.checkChange(at, syscall.EPERM); err != nil {
		return err
	}
	step := &pb.Step{Op: &pb.Step_Remove{Remove: &pb.Remove{Place: at.encode(), Dir: dir, Remover: removerOf(ctx)}}}
	op := c.operation(step, func() { c.tree.Forget(at.key()) }, nil)
	op.crosses = c.leadsAway(at)
	return c.submit(ctx, op)
}

// leadsAway guesses whether changing a name needs more than its own shard. A wrong
// guess costs only time. It takes Client.mu.
func (c *Client) leadsAway(at Place) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	to, known := c.tree.Hint(at.key())
	return known && (to.IsDir() || to.Shard() != at.Dir.shard())
}

// RenameFlags are those of renameat2(2).
type RenameFlags uint32

// The flags that Rename supports.
const (
	NoReplace RenameFlags = 1
	Exchange  RenameFlags = 2
)

// Rename moves a name, atomically, between any two live directories.
func (c *Client) Rename(ctx context.Context, from, to Place, flags RenameFlags) error {
	if flags != 0 && flags != NoReplace && flags != Exchange {
		return syscall.EINVAL
	}
	for _, at := range []Place{from, to} {
		if err := c.checkChange(at, syscall.EPERM); err != nil {
			return err
		}
	}
	step := &pb.Step{Op: &pb.Step_Rename{Rename: &pb.Rename{
		From: from.encode(), To: to.encode(), NoReplace: flags == NoReplace, Exchange: flags == Exchange, Remover: removerOf(ctx),
	}}}
	op := c.operation(step, func() { c.tree.Forget(from.key()); c.tree.Forget(to.key()) }, nil)
	op.crosses = c.leadsAway(from) || c.leadsAway(to)
	return c.submit(ctx, op)
}

// AttrChange lists attributes to set. Those that are nil stay.
type AttrChange struct {
	Mode, UID, GID *uint32
	Size           *uint64
	Atime, Mtime   *int64
	// Abandoned makes a regular file count as unfinished until it is written again, as if its writer had been fenced.
	Abandoned *bool
	// ACL also sets the permission bits, unless it is empty and so removes the node's. Only a directory has a DefaultACL.
	ACL, DefaultACL *ACL
	// ClearSetgid goes with an ACL whose setter is not in the node's group.
	ClearSetgid bool
}

// SetAttr changes attributes, after all that was written before.
func (c *Client) SetAttr(ctx context.Context, node Node, change AttrChange) (Attr, error) {
	if err := cmp.Or(c.checkLive(node), change.checkACLSizes()); err != nil {
		return Attr{}, err
	}
	if change.Size != nil {
		if err := c.truncate(ctx, node, *change.Size); err != nil {
			return Attr{}, err
		}
	}
	if change.Mtime != nil {
		c.yieldBeforeMtime(node)
	}
	if change != (AttrChange{Size: change.Size}) || change.Size == nil {
		if err := c.commitAttr(ctx, node, change); err != nil {
			return Attr{}, err
		}
	}
	return c.statChanged(ctx, node)
}

// commitAttr sets all but the size.
func (c *Client) commitAttr(ctx context.Context, node Node, change AttrChange) error {
	if done, err := c.confirmIfUnchanged(ctx, node, change); done {
		return err
	}
	request := &pb.SetAttr{
		Ino: node.Ino, Mode: own(change.Mode), Uid: own(change.UID), Gid: own(change.GID),
		Atime: own(change.Atime), Mtime: own(change.Mtime), Drop: privilegesToDrop(ctx), Owner: requiredOwner(ctx),
		Abandoned: own(change.Abandoned),
		AccessAcl: encodeACL(change.ACL), DefaultAcl: encodeACL(change.DefaultACL), ClearSetgid: change.ClearSetgid,
	}
	step := &pb.Step{Op: &pb.Step_SetAttr{SetAttr: request}}
	return c.submit(ctx, c.operation(step, func() { c.tree.Doubt(c.inode(node)) }, nil))
}

// own copies a value, since a step may outlive its caller.
func own[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}

func (c *Client) truncate(ctx context.Context, node Node, size uint64) error {
	f, err := c.OpenNode(ctx, node, OpenOptions{Flags: os.O_WRONLY})
	if err != nil {
		return err
	}
	err = f.Truncate(ctx, size)
	return cmp.Or(err, f.close(ctx, false)) // Like any interrupted change of attributes, it may or may not take effect.
}

// closeAfter closes the file, and returns the first error, unless that would hide a loss.
func (f *File) closeAfter(ctx context.Context, err error) error {
	if closing := f.Close(ctx); err == nil || Errno(err) != syscall.EIO && Errno(closing) == syscall.EIO {
		return closing
	}
	return err
}
