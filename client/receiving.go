package client

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// MaxReceiving is how many reservations Receiving takes.
const MaxReceiving = wire.MaxReceiving

// Reservation names a snapshot that was taken with SnapshotOptions.Reserves.
type Reservation struct{ Dir, Sequence uint64 }

type receivingKey struct{}

// Receiving lets the changes of a context, and of the files that are opened with it, pass
// some reservations. Once one of those has ended, they give EBUSY in its directory.
func Receiving(ctx context.Context, held []Reservation) context.Context {
	return context.WithValue(ctx, receivingKey{}, held)
}

func receivingOf(ctx context.Context) []Reservation {
	held, _ := ctx.Value(receivingKey{}).([]Reservation)
	return held
}

func encodeReservations(held []Reservation) (encoded []*pb.Reservation) {
	for _, r := range held {
		encoded = append(encoded, &pb.Reservation{Dir: r.Dir, Sequence: r.Sequence})
	}
	return encoded
}

// A shard judges a request for a lease by its reservations, and no later write. So a lease serves only the handles that have the same.

func (f *File) fitsLeaseLocked() bool { return slices.Equal(f.inode.lease.receiving, f.receiving) }

// awaitOwnLeaseLocked is awaitLeaseLocked for a handle, which the refusal of another's request does not concern.
func (f *File) awaitOwnLeaseLocked(ctx context.Context, s *session) error {
	if l := &f.inode.lease; l.state == unleased {
		l.receiving = f.receiving
	}
	own := f.fitsLeaseLocked()
	if err := f.client.awaitLeaseLocked(ctx, s, f.inode); own || !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil
}

// displaceLeaseLocked has a lease that does not fit the handle given up. A write-back cannot wait for that, which waits for its pages.
func (f *File) displaceLeaseLocked(ctx context.Context, writeBack bool) error {
	c, n := f.client, f.inode
	if writeBack {
		return syscall.EBUSY
	}
	n.lease.yield = true
	c.reviewLocked(n)
	return c.await(ctx, n.changed.next())
}

// awaitUnreservedToFillLocked is awaitLeaseToFillLocked that outlasts another's reservation, under which no store to the pages could be saved.
func (f *File) awaitUnreservedToFillLocked(ctx context.Context, giveWay <-chan struct{}) error {
	for backoff := (wire.Backoff{}); ; {
		err := f.awaitLeaseToFillLocked(ctx, giveWay)
		keptOut := errors.Is(err, syscall.EBUSY) || err == nil && f.inode.lease.state == held && !f.fitsLeaseLocked()
		if !keptOut || len(f.receiving) > 0 {
			return err
		}
		if n := f.inode; n.lease.state == held { // A receiver has left it behind, and this handle would keep it.
			n.lease.yield = true
			f.client.reviewLocked(n)
		}
		f.client.mu.Unlock()
		err = backoff.Wait(ctx)
		hasEnded := f.mappable && mapperOf(ctx).HasEnded != nil && mapperOf(ctx).HasEnded()
		if f.client.mu.Lock(); err != nil {
			return interrupted(ctx)
		} else if hasEnded {
			return errMapperEnded
		}
	}
}

// meetsRivalLocked reports whether an open would give a file both a receiver's handle and another's that can be mapped.
// A fill would then wait for the reservation's end with its pages locked, and the receiver for those pages.
func (c *Client) meetsRivalLocked(n *inode, options OpenOptions) bool {
	if len(options.receiving) == 0 {
		return n.receivers > 0 && options.has(os.O_RDWR)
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
