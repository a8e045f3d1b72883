package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"
)

// Windows names a previous version by a time, to the second, and Samba finds versions by reading the times from
// the names in a directory. So DIR/.snap/_by-time has all the snapshots of DIR/.snap under such names. It is in no listing.

const (
	// byTimeDir cannot be the name of an ancestor's snapshot, which has a second underscore.
	byTimeDir = "_by-time"
	// timeFormat is the default of Samba's module shadow_copy2.
	timeFormat = "@GMT-2006.01.02-15.04.05"
)

// timeNames gives each snapshot the first second that is free, from that in which it was taken.
type timeNames struct {
	bySequence map[uint64]string
	taken      map[int64]bool
	skipped    map[int64]int64 // Skipping spares a burst of snapshots the search.
}

func (names timeNames) add(snapshots []Snapshot) {
	for i, s := range snapshots {
		if names.bySequence[s.Sequence] == "" {
			second := s.Created.Unix()
			for names.taken[second+names.skipped[second]] {
				names.skipped[second]++
			}
			second += names.skipped[second]
			names.taken[second], names.bySequence[s.Sequence] = true, time.Unix(second, 0).UTC().Format(timeFormat)
		}
		snapshots[i].Name = names.bySequence[s.Sequence]
	}
}

// snapshotsByTime also returns the directory with its ancestors, highest first.
//
// Windows gets a time from one directory, and then uses it in the directories below. So no other snapshot
// may have that time there, even in a directory that came later. Hence the higher directories choose first.
func (c *Client) snapshotsByTime(ctx context.Context, dir Node) (snapshots []Snapshot, lineage []Node, _ error) {
	if err := c.climb(ctx, dir.Live(), 0, func(attr Attr) { lineage = append(lineage, attr.Node) }); err != nil {
		return nil, nil, err
	}
	slices.Reverse(lineage)
	names := timeNames{map[uint64]string{}, map[int64]bool{}, map[int64]int64{}}
	for _, above := range lineage {
		var err error
		// That is how a shard hides the snapshots above a credential's subtree.
		if snapshots, err = c.Snapshots(ctx, above); err != nil && (above.Ino == dir.Ino || !errors.Is(err, syscall.ESTALE)) {
			return nil, nil, err
		}
		names.add(snapshots)
	}
	return snapshots, lineage, nil
}

// snapshotsIn returns the snapshots under the names that they have in a .snap, or in its _by-time.
func (c *Client) snapshotsIn(ctx context.Context, dir Node) ([]Snapshot, error) {
	if !dir.ByTime {
		return c.Snapshots(ctx, dir)
	}
	snapshots, _, err := c.snapshotsByTime(ctx, dir)
	return snapshots, err
}

// snapshotByTime is SnapshotAt for a name in a _by-time.
//
// Samba tries the deepest directory of a path first. If that path led elsewhere in the snapshot, the time is refused
// here, and Samba finds it higher up. It stays in the listing, from which Samba takes the versions of the path.
func (c *Client) snapshotByTime(ctx context.Context, at Place) (sequence, dir uint64, _ error) {
	snapshots, lineage, err := c.snapshotsByTime(ctx, at.Dir)
	i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name == at.Name })
	if err != nil || i < 0 {
		return 0, 0, cmp.Or[error](err, syscall.ENOENT)
	}
	if elsewhere, err := c.ledElsewhere(ctx, lineage, snapshots[i].Sequence); err != nil || elsewhere {
		return 0, 0, cmp.Or[error](err, syscall.ENOENT)
	}
	return snapshots[i].Sequence, snapshots[i].Dir, nil
}

// ledElsewhere reports whether a snapshot has something else under a name on the way down a lineage.
// A name that it lacks does not count, so a directory that was renamed keeps its own previous versions.
func (c *Client) ledElsewhere(ctx context.Context, lineage []Node, sequence uint64) (bool, error) {
	for i, child := range lineage[1:] {
		if _, err := c.SnapshotBySequence(ctx, lineage[i], sequence); errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
			continue
		} else if err != nil {
			return false, err
		}
		then := Place{Dir: Node{Snapshot: sequence, Ino: lineage[i].Ino}}
		if err := c.inspect(ctx, child, Recent, func(n *inode) { then.Name = string(n.Record().Name) }); err != nil {
			return false, err
		}
		switch found, err := c.Lookup(ctx, then); {
		case errors.Is(err, syscall.ENOENT):
		case err != nil:
			return false, err
		case found.Node.Ino != child.Ino:
			return true, nil
		}
	}
	return false, nil
}
