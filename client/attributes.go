package client

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A change of attributes is normally a commit of its own, and is confirmed when it returns.
// Programs that copy files make three of them between a file's last write and its close. So
// when the thread that has just written a file sets its times or its owner, that change joins
// the write in the log. It is then committed, confirmed or lost together with the write.
//
// A change that takes access away from anybody never joins a write, and neither does a change of mode.

// AttrChange lists attributes to set. Those that are nil stay.
type AttrChange struct {
	Mode, UID, GID *uint32
	Size           *uint64
	Atime, Mtime   *int64
}

// SetAttr changes attributes, after all that was written before. A change of the owner or
// of the times waits for another client that is writing the file, as a write would.
func (c *Client) SetAttr(ctx context.Context, node Node, change AttrChange) (Attr, error) {
	if err := c.checkLive(node); err != nil {
		return Attr{}, err
	}
	if change.Size != nil {
		if err := c.truncate(ctx, node, *change.Size); err != nil {
			return Attr{}, err
		}
	}
	if change != (AttrChange{Size: change.Size}) || change.Size == nil {
		request := &pb.SetAttr{
			Ino: node.Ino, Mode: own(change.Mode), Uid: own(change.UID), Gid: own(change.GID),
			Atime: own(change.Atime), Mtime: own(change.Mtime), Drop: privilegesToDrop(ctx),
		}
		op := c.operation(&pb.Step{Op: &pb.Step_SetAttr{SetAttr: request}}, func() { c.doubt(c.inode(node)) }, nil)
		op.endsSave = change != AttrChange{}
		err := c.submit(ctx, op)
		if errors.Is(err, syscall.EAGAIN) {
			err = c.submitAsWriter(ctx, node, op)
		}
		if err != nil {
			return Attr{}, err
		}
	}
	return c.statChanged(ctx, node)
}

// SetAttrBy is SetAttr for a thread, as Write.Caller names it. If that thread's last write to
// the file has yet to be committed, a change of the times or the owner may be confirmed
// only with that write: by a Sync, or by a Flush of any handle that may write the file.
func (c *Client) SetAttrBy(ctx context.Context, caller uint64, node Node, change AttrChange) (Attr, error) {
	attr, joined := c.joinWrite(ctx, caller, node, change)
	if joined {
		return attr, nil
	}
	return c.SetAttr(ctx, node, change)
}

// joinWrite takes Client.mu.
func (c *Client) joinWrite(ctx context.Context, caller uint64, node Node, change AttrChange) (_ Attr, joined bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.inodes[node]
	if n == nil || caller == 0 || !n.changes.Open() || n.lease.state != held || n.record.LeaseVoid || !c.takesChangesLocked() {
		return Attr{}, false
	}
	ch := n.changes.Last()
	if ch.Caller != caller || !change.canWait(c.attr(n)) {
		return Attr{}, false
	}
	c.session.log.SetAttributes(n, writelog.Attributes{
		UID: own(change.UID), GID: own(change.GID), Atime: own(change.Atime),
	}, change.Mtime).DropPrivileges(privilegesToDrop(ctx))
	return c.attr(n), true
}

// canWait reports whether a file that has these attributes is open to nobody more while
// the change waits for a commit, or if the change is lost.
func (change AttrChange) canWait(now Attr) bool {
	const privileges, shared = syscall.S_ISUID | syscall.S_ISGID, 0o077
	uid, gid := valueOr(change.UID, now.UID), valueOr(change.GID, now.GID)
	switch {
	case change == AttrChange{}, change.Mode != nil, change.Size != nil:
		return false
	case now.Mode&privileges != 0, uid == realm.NoOwner, gid == realm.NoOwner:
		return false
	case uid == now.UID && gid == now.GID:
		return true
	}
	// Only root can use such a file so far, and a new owner takes nothing from root.
	return now.UID == 0 && now.Mode&shared == 0
}

// submitAsWriter submits an operation under a file's write lease. Another writer has to
// commit first, so the owner and the times in its log cannot undo the operation later.
func (c *Client) submitAsWriter(ctx context.Context, node Node, op *operation) error {
	f, err := c.OpenNode(ctx, node, OpenOptions{Flags: os.O_WRONLY})
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer f.dropLocked()
	s, err := f.prepareLocked(ctx, false)
	if err != nil {
		return err
	}
	c.countStepLocked(op.step)
	f.inode.lease.used, op.step.MayPostpone, op.step.Time = true, false, time.Now().UnixNano()
	err = c.followLocked(ctx, s, op.newEntry(), waiter{file: f.inode.Ino()})
	if errors.Is(err, errAgain) {
		return errFenced
	}
	return err
}

// endSaveWithLocked lets the commit of an operation on a file give up the file's lease too, if
// that commit has the first writes of its only writer. As after a first Sync, the close
// then needs no commit, and a handle that writes on takes the lease again.
func (c *Client) endSaveWithLocked(s *session, ino realm.Ino) {
	n := c.inodes[Node{Ino: uint64(ino)}]
	if n == nil || !n.changes.Open() || n.writers != 1 || n.lease.state != held || s.log.HasSplitWrite(n) {
		return
	}
	f := n.changes.Last().Authors[0].(*File)
	if f.flushed == 0 && !f.releasedEarly {
		f.releasedEarly, n.lease.state = true, releasing
		s.log.ReleaseWithNext(n)
	}
}

// own copies a value, since a step may outlive its caller.
func own[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}

func valueOr[T any](value *T, otherwise T) T {
	if value == nil {
		return otherwise
	}
	return *value
}
