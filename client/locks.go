package client

import (
	"context"
	"errors"
	"math"
	"syscall"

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

// lockHolder is an owner that has locked a file through a handle, and span the
// smallest range around all that it may still hold.
type lockHolder struct {
	file  *File
	owner uint64
	flock bool
}

type span struct{ start, end uint64 }

// lockOperation returns the operation for a request. It calls granted under Client.mu, and
// leaves a conflict in *conflict.
func (f *File) lockOperation(lock Lock, test bool, conflict *Lock, granted func()) *operation {
	request := &pb.SetLock{Ino: f.Node().Ino, Test: test, Lock: &pb.Lock{
		Kind: pb.Lock_Kind(lock.Kind), Start: lock.Start, End: lock.End, Flock: lock.Flock, Owner: lock.Owner, Pid: lock.PID,
	}}
	step := &pb.Step{Op: &pb.Step_SetLock{SetLock: request}}
	return &operation{step: step, apply: func(outcome *pb.Outcome, _ stamp) error {
		if l := outcome.Conflict; l != nil {
			*conflict = Lock{LockKind(l.Kind), l.Start, l.End, l.Flock, l.Owner, l.Pid}
		}
		if outcome.Errno != 0 {
			return syscall.Errno(outcome.Errno)
		}
		granted()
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
// After EINTR the lock may still be granted. It then ends as any other does.
func (f *File) SetLock(ctx context.Context, lock Lock) error {
	if err := lock.check(); err != nil || f.Node().ReadOnly() {
		return err
	}
	c := f.client
	c.mu.Lock()
	var err error
	if lock.Kind != Unlocked {
		err = f.checkLocked()
	}
	needless := lock.Kind == Unlocked && !f.inode.isLockedBy(lock)
	c.mu.Unlock()
	if err != nil || needless {
		return err
	}
	if lock.Kind == Unlocked {
		// An owner that is being killed must get its unlock into the log, though it will not wait.
		return f.unlock(ctx, lock)
	}
	op := f.lockOperation(lock, false, new(Lock), func() { f.noteLock(lock) })
	err = c.submit(ctx, op)
	c.mu.Lock()
	defer c.mu.Unlock()
	if op.entry != nil && op.entry.Orphaned() && !op.entry.Over() {
		f.noteLock(lock) // So that the owner's unlock is not taken for needless.
	}
	return err
}

// unlock takes Client.mu. It needs no session, since locks end with theirs.
func (f *File) unlock(ctx context.Context, lock Lock) error {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.session.ended {
		return nil
	}
	err := c.followLocked(ctx, c.session, f.lockOperation(lock, false, new(Lock), func() { f.noteLock(lock) }).newEntry())
	if errors.Is(err, errAgain) {
		return nil
	}
	return err
}

// AwaitLock is SetLock that waits while another lock conflicts. Closing giveUp ends that
// wait with EINTR, and the lock is then surely not held.
func (f *File) AwaitLock(ctx context.Context, lock Lock, giveUp <-chan struct{}) error {
	for backoff := (wire.Backoff{}); ; {
		err := f.SetLock(ctx, lock)
		if !errors.Is(err, syscall.EAGAIN) {
			return err
		}
		select {
		case <-giveUp:
			return syscall.EINTR
		default:
		}
		if backoff.Wait(ctx) != nil {
			return interrupted(ctx)
		}
	}
}

// TestLock returns a lock that conflicts, or one of kind Unlocked.
func (f *File) TestLock(ctx context.Context, lock Lock) (Lock, error) {
	if err := lock.check(); err != nil || f.Node().ReadOnly() {
		return Lock{}, err
	}
	var conflict Lock
	if err := f.client.submit(ctx, f.lockOperation(lock, true, &conflict, func() {})); err != nil && !errors.Is(err, syscall.EAGAIN) {
		return Lock{}, err
	}
	return conflict, nil
}

func (n *inode) isLockedBy(lock Lock) bool {
	for holder := range n.locks {
		if holder.owner == lock.Owner && holder.flock == lock.Flock {
			return true
		}
	}
	return false
}

func (f *File) noteLock(lock Lock) {
	c, n := f.client, f.inode
	if lock.Flock {
		lock.Start, lock.End = 0, math.MaxUint64
	}
	if lock.Kind == Unlocked {
		for holder, s := range n.locks {
			if holder.owner == lock.Owner && holder.flock == lock.Flock &&
				lock.Start <= s.start && min(s.end, math.MaxInt64) <= lock.End {
				delete(n.locks, holder)
			}
		}
		return
	}
	// The last holder's writes must be visible at once.
	c.doubt(n)
	holder := lockHolder{f, lock.Owner, lock.Flock}
	s, ok := n.locks[holder]
	if !ok {
		s = span{lock.Start, lock.End}
	}
	if n.locks == nil {
		n.locks = map[lockHolder]span{}
	}
	n.locks[holder] = span{min(s.start, lock.Start), max(s.end, lock.End)}
	if f.closed {
		f.logUnlocksLocked()
	}
}

// dropLocksLocked ends the locks that were taken through a handle, with Client.mu held.
func (f *File) dropLocksLocked(ctx context.Context) error {
	for _, e := range f.logUnlocksLocked() {
		if err := f.client.await(ctx, e.Done()); err != nil {
			return err
		}
	}
	return nil
}

// logUnlocksLocked needs no outcome: if the session ends first, so do the locks.
func (f *File) logUnlocksLocked() (entries []*writelog.Entry) {
	c := f.client
	for holder := range f.inode.locks {
		if holder.file == f {
			lock := Lock{End: math.MaxUint64, Flock: holder.flock, Owner: holder.owner}
			e := f.lockOperation(lock, false, new(Lock), func() { f.noteLock(lock) }).newEntry()
			e.Orphan()
			entries = append(entries, e)
		}
	}
	if len(entries) > 0 {
		c.session.log.Append(entries...)
	}
	return entries
}
