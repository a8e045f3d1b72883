package save

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// LockKind says what an advisory lock excludes.
type LockKind int

// The kinds of lock.
const (
	Unlocked  = LockKind(pb.Lock_UNLOCKED)
	Shared    = LockKind(pb.Lock_SHARED)
	Exclusive = LockKind(pb.Lock_EXCLUSIVE)
)

// Lock is an advisory lock on a range of a file, across all clients.
type Lock struct {
	Kind       LockKind
	Start, End uint64 // Inclusive.
	Flock      bool   // Those of flock(2) and of fcntl(2) don't see each other.
	Owner      uint64
	PID        uint32
}

// fileLocks is what the client knows of its own locks on one file.
type fileLocks struct {
	held  lockRanges
	lost  lockRanges               // They ended with a session, and their owners have not let go of them.
	asked map[*operation]lockOwner // Requests that have no outcome yet.
}

// isAsking reports whether the log has a request of an owner.
func (l *fileLocks) isAsking(owner lockOwner) bool {
	for op, asker := range l.asked {
		if asker == owner && op.entry != nil && !op.entry.Over() {
			return true
		}
	}
	return false
}

// lockOperation returns the operation for a request. It calls answered under Committer.mu, with
// the conflict if there is one.
func lockOperation(ino uint64, lock Lock, test bool, answered func(granted bool, conflict Lock)) *operation {
	request := &pb.SetLock{Ino: ino, Test: test, Lock: &pb.Lock{
		Kind: pb.Lock_Kind(lock.Kind), Start: lock.Start, End: lock.End, Flock: lock.Flock, Owner: lock.Owner, Pid: lock.PID,
	}}
	step := &pb.Step{Op: &pb.Step_SetLock{SetLock: request}}
	return &operation{step: step, apply: func(outcome *pb.Outcome, _ stamp) error {
		var conflict Lock
		if l := outcome.Conflict; l != nil {
			conflict = Lock{LockKind(l.Kind), l.Start, l.End, l.Flock, l.Owner, l.Pid}
		}
		if answered(outcome.Errno == 0, conflict); outcome.Errno != 0 {
			return syscall.Errno(outcome.Errno)
		}
		return nil
	}}
}

func (l Lock) check() error {
	if l.Kind < Unlocked || l.Kind > Exclusive || l.Start > l.End {
		return syscall.EINVAL
	}
	return nil
}

// SetLock takes or drops a lock, after all that was written before. On a conflict it
// gives EAGAIN. It costs nothing to unlock for an owner that holds nothing. Nothing in
// a snapshot can change, so every lock there is granted.
//
// After EINTR the lock may still be granted. It then ends as any other does. To unlock
// what was lost with a session gives EIO, once.
func (f *File) SetLock(ctx context.Context, by Caller, lock Lock) error {
	if err := lock.check(); err != nil || f.inode.id.Snapshot != 0 {
		return err
	}
	c := f.committer
	c.mu.Lock()
	defer c.mu.Unlock()
	if lock.Kind == Unlocked {
		return f.unlockLocked(ctx, by, lock)
	}
	f.users = f.users.Or(by.origin())
	return f.askLocked(lock, func(op *operation) error { return c.submitLocked(ctx, by, op, f.checkLocked) })
}

// askLocked has send put a request into the log, and keeps track of it until it has an outcome.
func (f *File) askLocked(lock Lock, send func(*operation) error) error {
	c, n, asked := f.committer, f.inode, f.rangeOf(lock)
	var op *operation
	op = lockOperation(f.inode.id.Ino, lock, false, func(granted bool, _ Lock) {
		delete(n.locks.asked, op)
		switch {
		case granted && lock.Kind == Unlocked:
			n.locks.held = n.locks.held.without(asked)
		case granted:
			n.locks.held = n.locks.held.with(asked)
			c.tree.Doubt(n)
			c.doubtOpenFilesLocked()
		}
		c.endClosedLocksLocked(n)
	})
	if n.locks.asked == nil {
		n.locks.asked = map[*operation]lockOwner{}
	}
	n.locks.asked[op] = asked.owner
	err := send(op)
	if op.entry == nil || op.entry.Over() {
		delete(n.locks.asked, op)
	}
	return err
}

// doubtOpenFilesLocked makes the writes of a lock's last holder visible at once, in whichever files they were.
// A file under a read lease still needs no call. A write lease keeps others only from the bytes, and not from the attributes.
func (c *Committer) doubtOpenFilesLocked() {
	for _, interest := range c.interests {
		for _, n := range interest.inodes {
			c.tree.Doubt(n)
		}
	}
}

// MayUnlock reports whether a request may end or downgrade any part of its owner's locks.
func (f *File) MayUnlock(lock Lock) bool {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return lock.Kind != Exclusive && slices.ContainsFunc(f.inode.locks.held, f.rangeOf(lock).overlaps)
}

// HoldsLocks reports whether closing the handle would end any lock.
func (f *File) HoldsLocks() bool {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.inode.locks.held.through(f)
}

// unlockLocked needs no session, since locks end with theirs. An owner that is being killed
// gets its unlock into the log, though it does not wait.
func (f *File) unlockLocked(ctx context.Context, by Caller, lock Lock) (err error) {
	c, locks, freed := f.committer, &f.inode.locks, f.rangeOf(lock)
	if locks.isAsking(freed.owner) || slices.ContainsFunc(locks.held, freed.overlaps) {
		c.yieldContendedLocked(ctx)
		if !c.session.ended { // It may have ended during that wait, and nothing leaves its log then.
			err = f.askLocked(lock, func(op *operation) error { return c.session.followLocked(ctx, op.newEntry(), by.Begun) })
		}
	}
	if slices.ContainsFunc(locks.lost, freed.overlaps) {
		lost := locks.lost
		locks.lost = lost.without(freed)
		for _, r := range lost {
			r.file.reviewHoldUpLocked()
		}
		return errLocks
	}
	if errors.Is(err, ErrAgain) {
		return nil
	}
	return err
}

// AwaitLock is SetLock that waits while another lock conflicts. Closing giveUp ends that
// wait with EINTR, and the lock is then surely not held.
func (f *File) AwaitLock(ctx context.Context, by Caller, lock Lock, giveUp <-chan struct{}) error {
	for backoff := (wire.Backoff{}); ; {
		err := f.SetLock(ctx, by, lock)
		if !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		select {
		case <-giveUp:
			return syscall.EINTR
		case <-ctx.Done():
			return conn.Interrupted(ctx)
		case <-time.After(backoff.Next()):
		}
	}
}

// TestLock returns a lock that conflicts, or one of kind Unlocked.
func (f *File) TestLock(ctx context.Context, by Caller, lock Lock) (Lock, error) {
	if err := lock.check(); err != nil || f.inode.id.Snapshot != 0 {
		return Lock{}, err
	}
	var conflict Lock
	op := lockOperation(f.inode.id.Ino, lock, true, func(_ bool, found Lock) { conflict = found })
	if err := f.committer.submit(ctx, by, op); err != nil && !errors.Is(err, syscall.EAGAIN) {
		return Lock{}, err
	}
	return conflict, nil
}

// dropLocksLocked ends the locks that were last taken through a handle.
func (f *File) dropLocksLocked(ctx context.Context) error {
	if f.inode.locks.held.through(f) {
		f.committer.yieldContendedLocked(ctx)
	}
	c, n := f.committer, f.inode
	f.closing = true
	n.locks.lost = slices.DeleteFunc(n.locks.lost, func(r lockRange) bool { return r.file == f })
	f.reviewHoldUpLocked()
	for c.endClosedLocksLocked(n); n.locks.held.through(f); {
		if err := c.await(ctx, n.changed.Next()); err != nil {
			return err
		}
	}
	for _, e := range f.unlocks {
		if err := c.await(ctx, e.Done()); err != nil {
			return err
		}
	}
	return nil
}

// endClosedLocksLocked logs unlocks for what closed handles have left. It leaves an owner that
// is asking for later, since the request may be about to take a range over for another handle.
// It needs no outcome: if the session ends first, so do the locks.
func (c *Committer) endClosedLocksLocked(n *Inode) {
	for {
		i := slices.IndexFunc(n.locks.held, func(r lockRange) bool { return r.file.closing && !n.locks.isAsking(r.owner) })
		if i < 0 {
			return
		}
		f, owner := n.locks.held[i].file, n.locks.held[i].owner
		n.locks.held = slices.DeleteFunc(n.locks.held, func(r lockRange) bool { return r.file == f && r.owner == owner })
		var entries []*writelog.Entry
		for _, unlock := range n.locks.held.gaps(owner) {
			e := lockOperation(f.inode.id.Ino, unlock, false, func(bool, Lock) {}).newEntry()
			e.Orphan()
			entries = append(entries, e)
		}
		f.unlocks = append(f.unlocks, entries...)
		c.session.log.Append(entries...)
		n.changed.Raise()
	}
}

// loseLocksLocked follows the end of the session.
func (c *Committer) loseLocksLocked(n *Inode) {
	for _, r := range n.locks.held {
		if !r.file.closing {
			r.file.lost, n.locks.lost = errLocks, append(n.locks.lost, r)
			if !c.chargeLocked(r.file.users) {
				c.holdUpLocked(r.file)
				c.lostLocks.add(r.file)
			}
		}
	}
	n.locks.held = nil
	maps.DeleteFunc(n.locks.asked, func(op *operation, _ lockOwner) bool { return op.entry != nil && op.entry.Orphaned() })
}
