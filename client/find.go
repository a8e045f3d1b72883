package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
)

// Candidate is one thing that a snapshot's name could mean for a directory.
type Candidate struct {
	Snapshot Snapshot
	// Predecessor is set if it is not the directory, but what had its path in the snapshot.
	Predecessor bool
}

// Ambiguous is the error for a name that could mean several things. It wraps ENOTUNIQ.
type Ambiguous struct {
	Candidates []Candidate // The predecessors come first.
}

func (e *Ambiguous) Error() string {
	return fmt.Sprintf("the name could mean %d things", len(e.Candidates))
}
func (e *Ambiguous) Unwrap() error { return syscall.ENOTUNIQ }

// FindSnapshot returns the snapshot that holds a directory and has this name in its .snap, or
// else in an ancestor's. Anybody can take a snapshot of some ancestor, and directories are
// swapped by renaming, so it never guesses: the error is Ambiguous if several ancestors have
// one of that name, or if something else had the directory's path in one.
func (c *Client) FindSnapshot(ctx context.Context, dir Node, name string) (Snapshot, error) {
	if own := ownName(name); name == fmt.Sprintf("_%s_%d", own, dir.Ino) {
		return c.findSnapshot(ctx, dir, own)
	}
	snapshot, err := c.findSnapshot(ctx, dir, name)
	if !errors.Is(err, syscall.ENOENT) || realm.CheckSnapshotName([]byte(name)) != 0 {
		return snapshot, err
	}
	inherited, err := c.snapshotsNamed(ctx, dir, name)
	if err != nil {
		return Snapshot{}, err
	} else if len(inherited) == 0 {
		return Snapshot{}, syscall.ENOENT
	}
	candidates, err := c.predecessors(ctx, dir, name)
	if err != nil {
		return Snapshot{}, err
	} else if len(inherited)+len(candidates) == 1 {
		return inherited[0], nil
	}
	for _, s := range inherited {
		candidates = append(candidates, Candidate{Snapshot: s})
	}
	return Snapshot{}, &Ambiguous{candidates}
}

// HasPredecessor applies FindSnapshot's rule to a snapshot that holds a directory. It reports whether
// that is an ancestor's, in which something else had the directory's path.
func (c *Client) HasPredecessor(ctx context.Context, dir Node, in Snapshot) (bool, error) {
	if in.Dir == dir.Ino {
		return false, nil
	}
	found, err := c.predecessors(ctx, dir, in.OwnName())
	return slices.ContainsFunc(found, func(other Candidate) bool { return other.Snapshot.Sequence == in.Sequence }), err
}

// predecessors finds the snapshots of a name in which the present way to a directory,
// from any of its ancestors, leads to something else.
func (c *Client) predecessors(ctx context.Context, dir Node, name string) (found []Candidate, _ error) {
	var way []string
	// The live tree is not read at one instant, so it may seem to have a loop.
	for below := dir; len(way) < realm.MaxDepth; {
		var above Node
		err := c.inspect(ctx, below, Latest, func(n *inode) {
			if len(n.Record().Parents) > 0 {
				above, way = Node{Ino: n.Record().Parents[0]}, slices.Insert(way, 0, string(n.Record().Name))
			}
		})
		if err != nil || above.Ino == 0 {
			return found, unlessAbsent(err)
		}
		holders, err := c.snapshotsNamed(ctx, above, name)
		if err != nil {
			return nil, err
		}
		for _, s := range holders {
			other, err := c.leadsElsewhere(ctx, Node{Snapshot: s.Sequence, Ino: above.Ino}, way, below, dir)
			if err != nil {
				return nil, err
			}
			if other && !slices.ContainsFunc(found, func(known Candidate) bool { return known.Snapshot.Sequence == s.Sequence }) {
				s.Name = fmt.Sprintf("_%s_%d", name, s.Dir)
				found = append(found, Candidate{s, true})
			}
		}
		below = above
	}
	return found, nil
}

// leadsElsewhere follows a way in a snapshot, and reports whether something other than dir is
// at its end. It stops if the first step leads to below, from where the way has been followed.
func (c *Client) leadsElsewhere(ctx context.Context, at Node, way []string, below, dir Node) (bool, error) {
	for i, name := range way {
		attr, err := c.Lookup(ctx, Place{Dir: at, Name: name})
		if at = attr.Node; err != nil || i == 0 && at.Ino == below.Ino {
			return false, unlessAbsent(err)
		}
	}
	return at.Ino != dir.Ino, nil
}

// unlessAbsent drops the errors for what is not there, or is hidden by the credential's subtrees.
func unlessAbsent(err error) error {
	if errno := Errno(err); errno == syscall.ENOENT || errno == syscall.ESTALE || errno == syscall.ENOTDIR {
		return nil
	}
	return err
}
