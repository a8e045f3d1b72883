package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// UndoPrefix starts the name of the snapshot that a rollback takes first.
	UndoPrefix = "before-rollback-"
	// RollbackFlush is the RestoreOptions.Flush of a rollback that a person asks for.
	RollbackFlush = 500 * time.Millisecond
)

// OwnName returns the name that a snapshot has in its own directory. Below that, its Name is _NAME_INODE.
func (s Snapshot) OwnName() string {
	if end := strings.LastIndexByte(s.Name, '_'); end > 0 && s.Name[0] == '_' {
		return s.Name[1:end]
	}
	return s.Name
}

// IsUndo reports whether a snapshot has the name of one that a rollback took first.
func (s Snapshot) IsUndo() bool {
	return strings.HasPrefix(s.OwnName(), UndoPrefix)
}

// RestoreOptions say how to roll back or clone.
type RestoreOptions struct {
	UID uint32 // Who asks, and so owns the undo snapshot.
	// Limited makes a rollback fail with EPERM unless that user, who is in the Groups, owns
	// the directory, and could make by hand the changes in all that was moved there since.
	Limited bool
	Groups  []uint32
	// ID, if set, makes the call safe to repeat, from any client and at any time. Once a call with
	// this id has taken effect, the others return its outcome and change nothing. It must be unique in the cluster.
	ID string
	// Expected, if set, is the DiffOptions.Fingerprint of a diff from the snapshot to the live tree.
	// A rollback fails with ErrChanged if the tree has changed since.
	Expected []byte
	// UndoName names the undo snapshot, in place of UndoPrefix and the time.
	UndoName string
	// Flush is how long the writers in a tree get to commit before it is rolled back, so
	// that the undo snapshot has their unconfirmed writes.
	Flush time.Duration
	// Progress, if set, is told now and then how many names have been dealt with.
	Progress func(names uint64)
	// Reserve is as for a diff. A rollback makes one before it changes anything.
	Reserve func(bytes int) error
}

func (o RestoreOptions) user() *pb.User {
	if !o.Limited {
		return nil
	}
	return &pb.User{Uid: o.UID, Groups: slices.Clone(o.Groups[:min(len(o.Groups), wire.MaxGroups)])}
}

// Protected is the error of a limited rollback that would change what its user may not.
type Protected = compare.Protected

// InTheWay is the error of a rollback that would remove a directory which has
// snapshots of its own. It wraps ENOTEMPTY.
type InTheWay struct{ Path string }

func (e *InTheWay) Error() string { return fmt.Sprintf("%q has snapshots of its own", e.Path) }
func (e *InTheWay) Unwrap() error { return syscall.ENOTEMPTY }

// Rollback makes a directory (a place without a name), or one name in it, what it
// was in a snapshot. It returns the snapshot that it took first, by which it can be
// undone. Once it has begun, the cluster sees it through, even if the context ends.
//
// A name that the snapshot lacks is removed if the snapshot IsUndo, since the rollback that
// took it may have brought the name back. With any other that is taken for a mistake, ENOENT.
func (c *Client) Rollback(ctx context.Context, at Place, to Snapshot, options RestoreOptions) (undo Snapshot, err error) {
	place := &pb.Place{Dir: at.Dir.Ino, Name: []byte(at.Name)}
	for {
		job := &pb.Restore{Snapshot: &pb.Snapshot{Sequence: to.Sequence, Dir: to.Dir}, Source: place, Target: place, User: options.user(), Expected: options.Expected}
		if err := c.unlessRepeat(ctx, c.checkRollback(compare.Metered(ctx, options.Reserve), at, to, job), at, options.ID); err != nil {
			return Snapshot{}, err
		}
		now := time.Now()
		name := cmp.Or(options.UndoName, UndoPrefix+TimeName(now))
		job.Undo = &pb.Snapshot{Name: []byte(name), Created: now.UnixNano(), Uid: options.UID}
		// Another has taken the name of the target, or that of the snapshot.
		reply, err := c.restore(ctx, at.Dir, job, options)
		if errors.Is(err, syscall.ESTALE) && !errors.Is(err, tree.ErrReused) || errors.Is(err, syscall.EEXIST) && options.UndoName == "" {
			continue
		} else if err != nil {
			return Snapshot{}, err
		}
		return describe(reply.Snapshot, at.Dir.Ino), nil
	}
}

// checkRollback finds what the servers would refuse, before any writer has had its
// lease voided for nothing. It gives the job its occupant.
func (c *Client) checkRollback(ctx context.Context, at Place, to Snapshot, job *pb.Restore) (err error) {
	if at.Name == "" {
		job.Occupant = at.Dir.Ino
	}
	absent := c.checkSource(ctx, at, to)
	if errors.Is(absent, syscall.ENOENT) && to.IsUndo() {
		err = c.checkHeld(ctx, at, to.Sequence)
	} else {
		err = absent
	}
	if err != nil {
		return err
	}
	if at.Name != "" {
		attr, err := c.Lookup(ctx, at)
		if job.Occupant = attr.Node.Ino; err != nil && (absent != nil || !errors.Is(err, syscall.ENOENT)) {
			return err
		}
	}
	return c.compare(ctx, at, to.Sequence, 0, func(ctx context.Context, difference *compare.Comparison) error {
		if err := difference.CheckRights(ctx, job.Target, job.User); err != nil {
			return err
		}
		if err := difference.Expect(ctx, job.Expected); err != nil {
			return err
		}
		return difference.Came(ctx, func(e compare.Edge) error {
			if !e.IsDir() {
				return nil
			}
			if _, stays, err := difference.Old.Locate(ctx, e.Ino); stays || err != nil {
				return err
			}
			own, _, err := c.askSnapshots(ctx, Node{Ino: e.Ino}, &pb.SnapshotsRequest{Own: true, Limit: 1})
			if errors.Is(err, syscall.ESTALE) {
				return nil // It has just been removed, or has left the credential's subtrees.
			} else if len(own) > 0 {
				return &InTheWay{e.Path}
			}
			return err
		})
	})
}

// checkSource fails with ENOENT unless a snapshot has something at a place.
func (c *Client) checkSource(ctx context.Context, at Place, in Snapshot) error {
	if at.Name != "" && realm.CheckName([]byte(at.Name)) != 0 {
		return syscall.EINVAL
	}
	err := c.checkHeld(ctx, at, in.Sequence)
	if err == nil && at.Name != "" {
		_, err = c.Lookup(ctx, Place{Dir: Node{Snapshot: in.Sequence, Ino: at.Dir.Ino}, Name: at.Name})
	}
	return err
}

// Clone gives a free name to a writable copy of a directory (a place without a
// name), or of one name in it, as it was in a snapshot. The copy has the same owners
// and modes, shares the data, and outlives the snapshot. Once it has begun, the
// cluster sees it through, even if the context ends.
func (c *Client) Clone(ctx context.Context, source Place, from Snapshot, destination Place, options RestoreOptions) error {
	if errno := realm.CheckName([]byte(destination.Name)); errno != 0 {
		return errno
	}
	if destination.Dir.ReadOnly() {
		return syscall.EROFS
	}
	if err := c.unlessRepeat(ctx, c.checkClone(ctx, source, from, destination), destination, options.ID); err != nil {
		return err
	}
	_, err := c.restore(ctx, destination.Dir, &pb.Restore{
		Snapshot: &pb.Snapshot{Sequence: from.Sequence, Dir: from.Dir},
		Source:   &pb.Place{Dir: source.Dir.Ino, Name: []byte(source.Name)},
		Target:   &pb.Place{Dir: destination.Dir.Ino, Name: []byte(destination.Name)},
	}, options)
	return err
}

func (c *Client) checkClone(ctx context.Context, source Place, from Snapshot, destination Place) error {
	if err := c.checkSource(ctx, source, from); err != nil {
		return err
	}
	if _, err := c.Lookup(ctx, destination); err == nil {
		return syscall.EEXIST
	} else if !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

// restore asks again in the next session if one ends before the timeline has begun the job.
// A job without a snapshot is a recall.
func (c *Client) restore(ctx context.Context, dir Node, job *pb.Restore, options RestoreOptions) (*pb.SnapshotReply, error) {
	job.Id = []byte(options.ID)
	for {
		if reply, err := c.restoreInSession(ctx, dir, job, options); !errors.Is(err, save.ErrAgain) {
			return reply, err
		}
	}
}

func (c *Client) restoreInSession(ctx context.Context, dir Node, job *pb.Restore, options RestoreOptions) (*pb.SnapshotReply, error) {
	reply, err := c.withTicket(AsUser(ctx, options.UID), dir, func(ctx context.Context, ticket *pb.Ticket) (*pb.SnapshotReply, error) {
		since := c.conn.Position()
		request := &pb.RestoreRequest{Ticket: ticket, Restore: job, Since: since, Recall: job.Snapshot == nil}
		if job.Undo != nil {
			request.FlushNanoseconds = int64(options.Flush)
		}
		for {
			reply, err := ask(ctx, c, wire.Restore, realm.Timeline, request)
			if !reply.GetPending() {
				return reply, err
			}
			request = &pb.RestoreRequest{Ticket: ticket, Restore: job, Since: since} // It has begun, so the flush is over.
			if options.Progress != nil {
				options.Progress(reply.Restored)
			}
		}
	})
	c.committer.Restored(job.Undo != nil)
	return reply, err
}
