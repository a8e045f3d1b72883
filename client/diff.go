package client

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
	"github.com/realmfs/realmfs/internal/snapshot/compare"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Change is one line of a diff, and ChangeKind says what happened.
type (
	Change     = compare.Change
	ChangeKind = compare.Kind
)

// The kinds of change.
const (
	Added   = compare.Added
	Changed = compare.Changed
	Removed = compare.Removed
	Renamed = compare.Renamed
)

// DiffOptions say what a diff shows. Each may be left out.
type DiffOptions struct {
	// Exact lists all that a program needs to turn a copy of the old tree into the new, with
	// a Detail for each change. It is for a directory, and from the older snapshot to the newer.
	Exact bool
	// MayList hides all that is below the directories that it refuses.
	MayList func(dir Attr) bool
	// Mention picks those of them that are listed as changed if they hide a change.
	Mention func(dir Attr) bool
	// Progress is told how many names have been looked at. Hidden ones do not count.
	Progress func(names uint64)
	// Reserve is told about how much more memory the diff takes, from several goroutines.
	// It can end the diff with an errno.
	Reserve func(bytes int) error
	// Fingerprint receives what RestoreOptions.Expected takes, to roll back these changes and no others.
	Fingerprint *[]byte
}

// checkHeld fails with ENOENT unless these snapshots hold the place's directory.
func (c *Client) checkHeld(ctx context.Context, at Place, sequences ...uint64) error {
	if at.Dir.ReadOnly() {
		return syscall.EROFS
	}
	for _, sequence := range sequences {
		if _, err := c.SnapshotBySequence(ctx, at.Dir, sequence); err != nil {
			return err
		}
	}
	return nil
}

// Diff lists what differs between two snapshots, given by their sequences, of a
// directory (a place without a name) or of one name in it. With `to` 0 it compares
// with the live tree, which it does not read at one instant. Paths start at the
// directory. It takes time in proportion to the changes.
func (c *Client) Diff(ctx context.Context, at Place, from, to uint64, options DiffOptions) ([]Change, error) {
	sequences := []uint64{from, to}
	if to == 0 {
		sequences = sequences[:1]
		if err := c.committer.Commit(ctx); err != nil {
			return nil, err
		}
	}
	if err := c.checkHeld(ctx, at, sequences...); err != nil {
		return nil, err
	}
	backwards := to != 0 && to < from
	if options.Exact && (backwards || at.Name != "") {
		return nil, syscall.EINVAL
	}
	if backwards {
		from, to = to, from
	}
	shown := compare.Options{Exact: options.Exact, Backwards: backwards, Progress: options.Progress}
	shown.MayList, shown.Mention = byInode(options.MayList), byInode(options.Mention)
	var changes []Change
	err := c.compare(compare.Metered(ctx, options.Reserve), at, from, to, func(ctx context.Context, difference *compare.Comparison) (err error) {
		// It comes first, so that it covers no save that the list lacks.
		if options.Fingerprint != nil {
			if *options.Fingerprint, err = difference.Fingerprint(ctx); err != nil {
				return err
			}
		}
		changes, err = difference.Changes(ctx, shown)
		return err
	})
	return changes, err
}

func byInode(test func(dir Attr) bool) func(*pb.Inode) bool {
	if test == nil {
		return nil
	}
	return func(dir *pb.Inode) bool {
		return test(Attr{Node: Node{Ino: dir.Ino, Tag: dir.Tag}, Mode: dir.Mode, UID: dir.Uid, GID: dir.Gid, ACL: ACL(dir.AccessAcl)})
	}
}

// compare runs until the context ends or the client stops.
func (c *Client) compare(ctx context.Context, at Place, from, to uint64, use func(context.Context, *compare.Comparison) error) error {
	call, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	difference, err := compare.Open(call, c.router, &pb.Place{Dir: at.Dir.Ino, Name: []byte(at.Name)}, from, to)
	if err == nil {
		err = use(call, difference)
	}
	switch {
	case err == nil || errors.As(err, new(syscall.Errno)):
		return err
	case c.ctx.Err() != nil:
		return conn.ErrClosed
	case ctx.Err() != nil:
		return conn.Interrupted(ctx)
	}
	return fmt.Errorf("%w: %w", err, syscall.EIO)
}
