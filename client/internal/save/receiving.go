package save

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Reservation names a snapshot that was taken with SnapshotOptions.Reserves.
type Reservation struct{ Dir, Sequence uint64 }

func encodeReservations(held []Reservation) (encoded []*pb.Reservation) {
	for _, r := range held {
		encoded = append(encoded, &pb.Reservation{Dir: r.Dir, Sequence: r.Sequence})
	}
	return encoded
}

// A shard judges a request for a lease by its reservations, and no later write. So a lease serves only the handles that have the same.

func (f *File) fitsLeaseLocked() bool { return slices.Equal(f.inode.lease.receiving, f.receiving) }

// awaitOwnLeaseLocked is awaitLeaseLocked for a handle, which the refusal of another's request does not concern.
func (f *File) awaitOwnLeaseLocked(ctx context.Context, s *Session) error {
	if l := &f.inode.lease; l.state == unleased {
		l.receiving = f.receiving
	}
	own := f.fitsLeaseLocked()
	if err := s.awaitLeaseLocked(ctx, f.inode); own || !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil
}

// displaceLeaseLocked has a lease that does not fit the handle given up. A write-back cannot wait for that, which waits for its pages.
func (f *File) displaceLeaseLocked(ctx context.Context, writeBack bool) error {
	c, n := f.committer, f.inode
	if writeBack {
		return syscall.EBUSY
	}
	n.lease.yield = true
	c.reviewLocked(n)
	return c.await(ctx, n.changed.Next())
}

// awaitUnreservedToFillLocked is awaitLeaseToFillLocked that outlasts another's reservation, under which no store to the pages could be saved.
func (f *File) awaitUnreservedToFillLocked(ctx context.Context, by Caller, giveWay <-chan struct{}) error {
	for backoff := (wire.Backoff{}); ; {
		err := f.awaitLeaseToFillLocked(ctx, by, giveWay)
		keptOut := errors.Is(err, syscall.EBUSY) || err == nil && f.inode.lease.state == held && !f.fitsLeaseLocked()
		if !keptOut || len(f.receiving) > 0 {
			return err
		}
		if n := f.inode; n.lease.state == held { // A receiver has left it behind, and this handle would keep it.
			n.lease.yield = true
			f.committer.reviewLocked(n)
		}
		f.committer.mu.Unlock()
		err = backoff.Wait(ctx)
		if f.committer.mu.Lock(); err != nil {
			return conn.Interrupted(ctx)
		}
	}
}

// meetsRivalLocked reports whether an open would give a file both a receiver's handle and another's that can be mapped.
// A fill would then wait for the reservation's end with its pages locked, and the receiver for those pages.
func (c *Committer) meetsRivalLocked(by Caller, n *Inode, flags openFlags) bool {
	if len(by.Receiving) == 0 {
		return n.receivers > 0 && flags.has(os.O_RDWR)
	}
	for f := range c.writers {
		if f.inode == n && f.mappable && len(f.receiving) == 0 {
			return true
		}
	}
	return false
}

// countReceiver accompanies each change to inode.handles.
func (f *File) countReceiver(more int) {
	if len(f.receiving) > 0 {
		f.inode.receivers += more
	}
}
