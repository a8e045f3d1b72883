package client

import (
	"cmp"
	"context"
	"errors"
	"os"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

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
	request := &pb.Make{Place: at.encode(), Mode: spec.Mode, Umask: spec.Umask, Uid: spec.UID, Gid: spec.GID, Rdev: spec.Rdev}
	if spec.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		request.Target = []byte(spec.Target)
	}
	if err := c.checkChange(at, syscall.EEXIST); err != nil {
		return Attr{}, err
	}
	var made Attr
	if err := c.committer.Make(ctx, callerOf(ctx), request, at.Dir.Tag, func(n *inode) { made = c.attr(n) }); err != nil {
		return Attr{}, err
	}
	return made, nil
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
	if err := c.committer.Link(ctx, callerOf(ctx), &pb.Link{Ino: node.Ino, Place: at.encode()}, at.Dir.Tag, node.Tag); err != nil {
		return Attr{}, err
	}
	return c.statChanged(ctx, node)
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
	if n := c.tree.Inode(node.id()); n.Record() != nil && node.means(n.Record()) {
		return c.attr(n), nil
	}
	return Attr{Node: node, Mode: syscall.S_IFREG}, nil
}

// Remove is rmdir(2) if dir is set, and else unlink(2). Removing a directory from
// a .snap deletes that snapshot.
func (c *Client) Remove(ctx context.Context, at Place, dir bool) error {
	return c.RemoveIf(ctx, at, dir, nil)
}

// RemoveIf is Remove that gives ErrUnexpected unless it finds what is expected. The removal of a snapshot goes by its name alone.
func (c *Client) RemoveIf(ctx context.Context, at Place, dir bool, victim *Expected) error {
	if at.Dir.SnapDir && !at.Dir.ByTime && dir {
		return c.DeleteSnapshot(ctx, at.Dir, at.Name)
	}
	if err := c.checkChange(at, syscall.EPERM); err != nil {
		return err
	}
	options := optionsOf(ctx)
	request := &pb.Remove{Place: at.encode(), Dir: dir, Remover: options.remover}
	var err error
	if request.Victim, err = c.expect(ctx, at, victim); err != nil {
		return err
	}
	return c.committer.Remove(ctx, options.by, request, at.Dir.Tag)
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
	return c.RenameIf(ctx, from, to, flags, nil, nil)
}

// RenameIf is Rename that gives ErrUnexpected unless it finds what is expected under both names.
func (c *Client) RenameIf(ctx context.Context, from, to Place, flags RenameFlags, source, target *Expected) error {
	if flags != 0 && flags != NoReplace && flags != Exchange {
		return syscall.EINVAL
	}
	for _, at := range []Place{from, to} {
		if err := c.checkChange(at, syscall.EPERM); err != nil {
			return err
		}
	}
	options := optionsOf(ctx)
	request := &pb.Rename{From: from.encode(), To: to.encode(), NoReplace: flags == NoReplace, Exchange: flags == Exchange, Remover: options.remover}
	var err error
	if request.Source, err = c.expect(ctx, from, source); err != nil {
		return err
	}
	if request.Target, err = c.expect(ctx, to, target); errors.Is(err, syscall.ENOENT) {
		return ErrUnexpected
	} else if err != nil {
		return err
	}
	return c.committer.Rename(ctx, options.by, request, from.Dir.Tag, to.Dir.Tag)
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
		c.committer.YieldBeforeMtime(node.id())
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
	options := optionsOf(ctx)
	if done, err := c.confirmIfUnchanged(ctx, options, node, change); done {
		return err
	}
	request := &pb.SetAttr{
		Ino: node.Ino, Mode: own(change.Mode), Uid: own(change.UID), Gid: own(change.GID),
		Atime: own(change.Atime), Mtime: own(change.Mtime), Drop: options.by.Drop, Owner: options.owner,
		Abandoned: own(change.Abandoned),
		AccessAcl: encodeACL(change.ACL), DefaultAcl: encodeACL(change.DefaultACL), ClearSetgid: change.ClearSetgid,
	}
	return c.committer.SetAttr(ctx, options.by, request, node.Tag)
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
	return cmp.Or(err, f.handle.Close(ctx, false)) // Like any interrupted change of attributes, it may or may not take effect.
}
