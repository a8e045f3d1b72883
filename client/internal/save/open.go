package save

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// openFlags are those of package os.
type openFlags int

func (o openFlags) has(flags int) bool { return int(o)&flags != 0 }

func (o openFlags) changes() bool { return o.has(os.O_WRONLY | os.O_RDWR | os.O_TRUNC) }

// Create makes a file and takes its lease, in one commit.
func (c *Committer) Create(ctx context.Context, by Caller, request *pb.Make, dirTag uint64, flags int) (*File, error) {
	var f *File
	began := time.Now()
	request.Lease = openFlags(flags).has(os.O_WRONLY | os.O_RDWR)
	err := c.make(ctx, by, request, dirTag, true, func(op *operation, n *Inode) {
		// If the lease has been recalled already, its release is in the log, and waits for this answer.
		if request.Lease && n.lease.state == unleased {
			n.lease.state, n.lease.receiving = held, by.Receiving
		}
		f = c.newFile(by, n, openFlags(flags))
		f.waited = time.Since(began)
		f.created, n.unfinished = true, request.Lease
		by.origin().takeTask().noteSizeLocked(n, 0)
		if op.entry.Orphaned() {
			f.dropLocked()
		}
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Opening is the open of a file that exists. Its caller finds the inode in the tree, calls
// HoldLocked before it gives up the lock, checks what it likes, and then calls Finish.
type Opening struct {
	committer *Committer
	by        Caller
	flags     openFlags
	began     time.Time

	file                *File
	readOnly, contested bool
}

// BeginOpen waits while it is unknown whether the session has been fenced, since a handle
// that is opened after a fence must not be counted with the old session.
func (c *Committer) BeginOpen(ctx context.Context, by Caller, flags int) (o Opening, err error) {
	o = Opening{committer: c, by: by, flags: openFlags(flags), began: time.Now()}
	if o.flags.changes() {
		c.mu.Lock()
		defer c.mu.Unlock()
		err = c.awaitVerdictLocked(ctx)
	}
	return o, err
}

// HoldLocked makes the handle, which keeps the inode from being freed.
func (o *Opening) HoldLocked(n *Inode) *File {
	c, flags := o.committer, o.flags
	if flags.has(os.O_TRUNC) {
		flags |= openFlags(os.O_WRONLY)
	}
	o.contested = c.meetsRivalLocked(o.by, n, o.flags)
	o.file = c.newFile(o.by, n, flags)
	if n.Record().LeaseVoid {
		c.reviewLocked(n) // The new handle must not write under a lease that a rollback has voided.
	}
	o.file.waited, o.readOnly = time.Since(o.began), c.session.readOnly || n.id.Snapshot != 0
	return o.file
}

// Finish takes the caller's reason to refuse the open, or nil, and carries out O_TRUNC. After an error the
// handle is closed. A mount names the calling thread, as in Write.Caller.
func (o *Opening) Finish(ctx context.Context, err error, thread *uint64) error {
	f := o.file
	switch {
	case err != nil:
	case o.readOnly && o.flags.changes():
		err = syscall.EROFS
	case o.contested:
		err = syscall.EBUSY
	case o.flags.changes() && o.by.origin().HasFailed():
		err = errTaskFailed // A write-back has no caller, so it could not be refused later.
	case o.flags.has(os.O_TRUNC) && thread != nil:
		err = f.truncateInTurn(ctx, o.by, *thread)
	case o.flags.has(os.O_TRUNC):
		err = f.Truncate(ctx, o.by, 0)
	}
	if err != nil {
		o.committer.mu.Lock()
		defer o.committer.mu.Unlock()
		f.heardLocked()
		f.dropLocked()
	}
	return err
}

func (c *Committer) newFile(by Caller, n *Inode, flags openFlags) *File {
	f := &File{
		mappable: flags.has(os.O_RDWR), openedAt: c.tree.Stamp().Tick,
		committer: c, inode: n, writable: flags.has(os.O_WRONLY | os.O_RDWR),
		synchronous: flags.has(os.O_SYNC | syscall.O_DSYNC), opened: c.conn.Position(),
		sessionsLost: c.counters.SessionsLost, users: by.origin(), writer: by.Writer, restarts: n.restarts, receiving: by.Receiving,
	}
	f.countReceiver(1)
	n.handles++
	if f.writable {
		n.writers++
		c.writers[f] = true
	}
	c.track(n)
	return f
}
