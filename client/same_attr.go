package client

import (
	"context"
	"syscall"
	"time"
)

// tar and rsync give each new file an owner or a mode that it has already. All that such a call alters is the ctime, and
// a local file system keeps that only to a tick of the kernel's clock. So the call needs no commit
// if the ctime is less than a tick old. journal/fewer-steps-in-a-save.md has the measurements.

// clockTick is the longest that Linux has.
const clockTick = 10 * time.Millisecond

// confirmIfUnchanged carries out a SetAttr that alters nothing of a file which this client is writing.
// It reports false, with no error, if the call needs a commit. It takes Client.mu.
func (c *Client) confirmIfUnchanged(ctx context.Context, options changeOptions, node Node, change AttrChange) (done bool, err error) {
	began := time.Now()
	judge := func(n *inode) { done = n.HasWriters() && change.leavesAsItIs(c.attr(n), options.owner, began) }
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.useIfRecentLocked(node, judge); !done {
		return false, nil
	}
	// Another client may have changed the file since. As a rule a read lease shows that none has.
	if c.statLocked(ctx, node, intent{Use: judge}) != nil || !done {
		return false, nil // The commit meets the same error.
	}
	if _, err := c.committer.AdmitLocked(ctx, options.by); err != nil {
		return true, err
	}
	return true, c.committer.BarrierLocked(ctx) // Like any other, the call confirms all earlier writes.
}

// leavesAsItIs takes the owner that the file must have, or nil.
func (change AttrChange) leavesAsItIs(attr Attr, owner *uint32, now time.Time) bool {
	allows := func(want *uint32, has uint32) bool { return want == nil || *want == has }
	age := now.Sub(time.Unix(0, attr.Ctime))
	switch {
	case change != AttrChange{Mode: change.Mode, UID: change.UID, GID: change.GID}, age < 0, age >= clockTick:
		return false
	case attr.Dirty, attr.ACL != "", attr.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0:
		return false // The shard may have to alter more than the call names.
	}
	sameMode := change.Mode == nil || *change.Mode&0o7777 == attr.Mode&0o7777
	return sameMode && allows(change.UID, attr.UID) && allows(change.GID, attr.GID) && allows(owner, attr.UID)
}
