package client

import (
	"context"
	"errors"
	"syscall"
)

type receivingKey struct{}

// Receiving makes the changes of a context, and of the files that are opened with it, those of a reservation, given by
// the sequence of its snapshot (SnapshotOptions.Reserves). They give EBUSY once that snapshot has gone.
func Receiving(ctx context.Context, sequence uint64) context.Context {
	return context.WithValue(ctx, receivingKey{}, sequence)
}

func receivingOf(ctx context.Context) uint64 {
	sequence, _ := ctx.Value(receivingKey{}).(uint64)
	return sequence
}

// awaitOwnLeaseLocked is awaitLeaseLocked for a handle. A reservation may refuse one handle's request, and grant another's.
func (f *File) awaitOwnLeaseLocked(ctx context.Context, s *session) error {
	l := &f.inode.lease
	if l.state == unleased {
		l.receiving = f.receiving
	}
	own := l.receiving == f.receiving
	if err := f.client.awaitLeaseLocked(ctx, s, f.inode); own || !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil
}

// isKeptOutLocked reports whether this client has the file's lease only for a reservation that is not the handle's.
func (f *File) isKeptOutLocked() bool {
	l := &f.inode.lease
	return l.state == held && l.receiving != 0 && l.receiving != f.receiving
}
