package client

import (
	"context"
	"errors"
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
