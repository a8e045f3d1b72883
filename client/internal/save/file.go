package save

import (
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/writelog"
)

// File is the write path's half of an open regular file, which comments call a handle. A client.File embeds it,
// so its exported methods are public.
type File struct {
	committer   *Committer
	inode       *Inode
	owner       any // See Attach.
	writable    bool
	mappable    bool   // It is open for reading and writing, as a shared mapping that is stored to needs.
	openedAt    uint64 // A tick.
	synchronous bool
	created     bool
	receiving   []Reservation // See Receiving.
	opened      uint64        // The position that the client had heard of.
	// sessionsLost is how many the client had lost by then. See fencedLocked.
	sessionsLost uint64

	// Guarded by Committer.mu.
	users           Origin  // Who has opened it, or has taken locks through it.
	authors         Origin  // Who has made its changes that are not yet committed.
	writer          *uint32 // The user of its latest open or change, if that is known.
	closed          bool
	closing         bool              // Its locks are ending.
	released        bool              // It was closed by the kernel, which heeds no error.
	leftInLog       bool              // Its Close was interrupted. See lateLoss.
	heard           bool              // A program knows that it has failed for good.
	process         uint32            // See MappedBy.
	writtenBackAt   uint64            // See noteWriteBackLocked.
	lost            error             // Set for good once it has lost a write or a lock.
	restarts        uint64            // Those of its inode, as of its latest change.
	writes, flushed uint64            // How many changes it has logged, and how many are confirmed.
	unconfirmed     int64             // Bytes written since the last confirmation, as they count for a stream.
	streamSince     time.Time         // When those came to be more than streamBytes.
	toldKernel      time.Time         // When a Flush or a write-back last failed.
	unlocks         []*writelog.Entry // Those that its close has logged.
	editing         editing
	mirror          *CopyVersion
	waited          time.Duration // In opening and confirming.
}

// Attach gives a new handle its owner, under which LostLocks lists it. It returns the
// handle's file, and the position that the client had heard of when it was opened.
func (c *Committer) Attach(f *File, owner any) (_ *Inode, opened uint64) {
	f.owner = owner
	return f.inode, f.opened
}

// HasClosedLocked reports whether a handle has ended.
func (c *Committer) HasClosedLocked(f *File) bool { return f.closed }

// Created reports whether opening made the file.
func (f *File) Created() bool { return f.created }

// checkLocked returns why the handle can confirm or change nothing, or nil.
func (f *File) checkLocked() error {
	if f.closed {
		return syscall.EBADF
	}
	return f.failureLocked()
}

// checkSurelyLocked is checkLocked for a call that may succeed without asking any server.
func (f *File) checkSurelyLocked(ctx context.Context) error {
	if f.writable && f.checkLocked() == nil {
		if err := f.committer.awaitVerdictLocked(ctx); err != nil {
			return err
		}
	}
	return f.checkLocked()
}

// Sync commits everything that the client has written so far, in every file.
//
// A handle's first Sync is most often followed by its close, so that commit gives
// up the lease too. One that writes on takes the lease again.
func (f *File) Sync(ctx context.Context) error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	f.committer.session.log.EndSplitWritesTo(f.inode)
	err := f.checkSurelyLocked(ctx)
	if err == nil {
		err = f.confirmLocked(ctx, f.flushed == 0 && f.writes > 0 && !f.synchronous)
	}
	if err == nil {
		err = f.committer.lateLoss.tellSync(nil)
	}
	return f.reportLocked(cmp.Or(err, f.lostMappedWritesLocked(true)))
}

// confirmLocked commits the log. If the handle seems to be done, and is the file's only
// writer, the same commit gives up the lease.
func (f *File) confirmLocked(ctx context.Context, done bool) error {
	c, n, writes := f.committer, f.inode, f.writes
	if done && f.checkLocked() == nil && n.writers == 1 && n.lease.state == held && !n.lent.any {
		n.lease.yield = true
	}
	if err := f.checkLocked(); err != nil {
		return err
	}
	c.reviewLocked(n)
	c.session.log.EndTurn(n)
	if c.session.log.InSplitWrite(f) {
		writes-- // Another thread's write() may be under way, and then the barrier passes it.
	}
	began := time.Now()
	err := c.BarrierLocked(ctx)
	f.waited += time.Since(began)
	err = cmp.Or(f.failureLocked(), err)
	if len(n.changes) == 0 {
		writes = f.writes
	}
	if f.flushed < writes {
		c.meter.Add(n.Dir(), oneCall)
	}
	if err == nil {
		f.flushed, f.unconfirmed = max(f.flushed, writes), 0
	}
	return err
}

// Flush does what close(2) must. If the handle has unconfirmed writes, it commits
// them and all before them, and gives up the lease. The handle stays usable,
// and another thread may be writing through it, so a write() that may continue is not ended.
// Its error does not count as the report of a loss.
//
// isOfCopy says that the descriptor is one that another process has inherited, so that the file is probably still open.
func (f *File) Flush(ctx context.Context, isOfCopy bool) error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	if !isOfCopy {
		f.noteCloseLocked()
	}
	defer f.committer.lostLocks.noteFlush(f)
	return f.tellKernelLocked(cmp.Or(f.flushLocked(ctx), f.lostMappedWritesLocked(false)))
}

func (f *File) flushLocked(ctx context.Context) error {
	if err := f.checkSurelyLocked(ctx); err != nil || f.flushed == f.writes && !f.inode.hasMappedChanges() {
		return err
	}
	return f.confirmLocked(ctx, true)
}

func (n *Inode) hasMappedChanges() bool {
	return slices.ContainsFunc(n.changes, func(ch *writelog.Change) bool { return ch.Mapped })
}

// Close is Flush, and then ends the handle and its locks, whatever the error. After EINTR its writes are still
// on their way, and Client.Sync waits for them. If they are lost, the next Sync or Client.Close gives EIO, as does a change before that.
// It is told whether the program may count on the handle's changes. If not, their loss after EINTR fails nothing.
func (f *File) Close(ctx context.Context, areAccepted bool) error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	err := f.closeLocked(ctx)
	if areAccepted && conn.Errno(err) == syscall.EINTR {
		f.leftInLog, err = true, cmp.Or(f.lost, err)
	}
	if err != nil {
		f.heardLocked()
	}
	return err
}

// Release is Close for the kernel, which passes the error on to nobody. If the handle has lost
// writes and no program has heard, the client stays stuck, unless nobody can miss those writes.
func (f *File) Release(ctx context.Context) error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	f.released = true
	err := f.closeLocked(ctx)
	if n := f.inode; n.handles == 0 && n.Record().Links == 0 {
		for other := range f.committer.holdUps {
			if other.inode == n {
				other.heardLocked()
			}
		}
	}
	return err
}

func (f *File) closeLocked(ctx context.Context) error {
	c := f.committer
	if f.closed {
		return syscall.EBADF
	}
	if f.writable && !f.fencedLocked() && f.inode.writers == 1 && f.flushed < f.writes {
		f.inode.unfinished = false // This close is known to be the last, so it needs no mark.
	}
	c.session.log.EndSplitWrite(f)
	f.noteCloseLocked()
	err := f.flushLocked(ctx)
	if unlocking := f.dropLocksLocked(ctx); err == nil {
		err = unlocking
	}
	f.dropLocked()
	return err
}

func (f *File) dropLocked() {
	if f.closed {
		return
	}
	c, n := f.committer, f.inode
	f.closed = true
	f.noteCloseLocked()
	f.endSaveLocked()
	n.handles--
	f.countReceiver(-1)
	delete(c.writers, f)
	n.mappers = slices.DeleteFunc(n.mappers, func(other *File) bool { return other == f })
	if f.fencedLocked() {
		n.fenced, n.wasFenced = n.fenced-1, true
	} else if f.writable {
		n.writers--
	}
	n.unfinished = n.unfinished && n.writers > 0
	c.session.log.EndSplitWrite(f)
	if c.holdUps[f] != nil {
		c.changed.Raise() // Changes may be waiting for this.
	}
	c.reviewLocked(n)
	c.track(n)
}
