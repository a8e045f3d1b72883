package client

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// MaxRestoreID is how many bytes RestoreOptions.ID may have.
const MaxRestoreID = wire.MaxRestoreID

// The errors that come of RestoreOptions.ID and RestoreOptions.Expected. The call has changed nothing.
const (
	// ErrIDTaken means that the id belongs to another rollback or clone.
	ErrIDTaken = wire.ErrIDTaken
	// ErrIDUnused means that nothing has been done under the id.
	ErrIDUnused = wire.ErrIDUnused
	// ErrOutcomeLost means that the id was used before a forced recovery, which may have undone its work.
	ErrOutcomeLost = wire.ErrOutcomeLost
	// ErrRemains means that a recovery has found a part of the snapshot lost. What is left can be read, but not restored.
	ErrRemains = wire.ErrRemains
	// ErrChanged means that the tree has changed since the expected fingerprint was taken.
	ErrChanged = wire.ErrChanged
)

// Restored describes a rollback or a clone that has been made.
type Restored struct {
	From Snapshot // As it was then. It may have been deleted since, and so may Undo.
	Undo Snapshot // Zero for a clone.
}

// Recall returns what was done to a target under an id, and waits if that is still under way.
// It changes nothing. The error is ErrIDUnused if nothing has been done.
func (c *Client) Recall(ctx context.Context, target Place, id string) (done Restored, _ error) {
	if id == "" || len(id) > MaxRestoreID {
		return done, syscall.EINVAL
	}
	job := &pb.Restore{Target: &pb.Place{Dir: target.Dir.Ino, Name: []byte(target.Name)}}
	reply, err := c.restore(ctx, target.Dir, job, RestoreOptions{ID: id})
	if err != nil {
		return done, err
	}
	if done.From = describe(reply.Earlier, target.Dir.Ino); reply.Snapshot != nil {
		done.Undo = describe(reply.Snapshot, target.Dir.Ino)
	}
	return done, nil
}

// unlessRepeat drops the error of a check that was made before asking the timeline, if the id has been
// used. The first attempt may be the very reason for that error, and the timeline will answer with its outcome.
func (c *Client) unlessRepeat(ctx context.Context, refusal error, target Place, id string) error {
	if refusal == nil || id == "" {
		return refusal
	}
	if _, err := c.Recall(ctx, target, id); !errors.Is(err, ErrIDUnused) && !wire.Is(err, pb.Failure_MALFORMED) {
		return err
	}
	return refusal
}

// IsUndecided reports whether a rollback or a clone that gave this error may have happened, or may yet.
func IsUndecided(err error) bool {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EINTR, syscall.ESHUTDOWN, syscall.ENOTCONN, syscall.ECONNABORTED} {
		if errors.Is(err, errno) {
			return true
		}
	}
	return false
}
