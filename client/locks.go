package client

import (
	"context"

	"github.com/realmfs/realmfs/client/internal/save"
)

type (
	// Lock is an advisory lock on a range of a file, across all clients. Start and End are inclusive.
	// Those of flock(2), which have Flock set, and those of fcntl(2) don't see each other.
	Lock = save.Lock
	// LockKind says what an advisory lock excludes.
	LockKind = save.LockKind
)

// The kinds of lock.
const (
	Unlocked  = save.Unlocked
	Shared    = save.Shared
	Exclusive = save.Exclusive
)

// SetLock takes or drops a lock, after all that was written before. On a conflict it
// gives EAGAIN. It costs nothing to unlock for an owner that holds nothing. Nothing in
// a snapshot can change, so every lock there is granted.
//
// After EINTR the lock may still be granted. It then ends as any other does. To unlock
// what was lost with a session gives EIO, once.
func (f *File) SetLock(ctx context.Context, lock Lock) error {
	return f.handle.SetLock(ctx, callerOf(ctx), lock)
}

// AwaitLock is SetLock that waits while another lock conflicts. Closing giveUp ends that
// wait with EINTR, and the lock is then surely not held.
func (f *File) AwaitLock(ctx context.Context, lock Lock, giveUp <-chan struct{}) error {
	return f.handle.AwaitLock(ctx, callerOf(ctx), lock, giveUp)
}

// TestLock returns a lock that conflicts, or one of kind Unlocked.
func (f *File) TestLock(ctx context.Context, lock Lock) (Lock, error) {
	return f.handle.TestLock(ctx, callerOf(ctx), lock)
}
