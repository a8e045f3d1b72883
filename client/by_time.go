package client

import (
	"cmp"
	"context"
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

// nameByTime renames each snapshot for the first second that is free, from that in which it was taken.
//
// Windows gets a time from one directory, and then uses it in the directories below. Those have
// snapshots of their own, which must not take that time away. So the snapshots of higher
// directories choose first. The lineage is the directory with its ancestors, nearest first.
func nameByTime(snapshots []Snapshot, lineage []uint64) {
	height := func(s Snapshot) int { return slices.Index(lineage, s.Dir) } // A former ancestor comes last.
	slices.SortFunc(snapshots, func(a, b Snapshot) int {
		return cmp.Or(cmp.Compare(height(b), height(a)), cmp.Compare(a.Sequence, b.Sequence))
	})
	taken, skipped := map[int64]bool{}, map[int64]int64{} // Skipping spares a burst of snapshots the search.
	for i, s := range snapshots {
		second := s.Created.Unix()
		for taken[second+skipped[second]] {
			skipped[second]++
		}
		second += skipped[second]
		taken[second], snapshots[i].Name = true, time.Unix(second, 0).UTC().Format(timeFormat)
	}
}

// snapshotsIn returns the snapshots under the names that they have in a .snap, or in its _by-time.
func (c *Client) snapshotsIn(ctx context.Context, dir Node) ([]Snapshot, error) {
	snapshots, err := c.Snapshots(ctx, dir)
	if err != nil || !dir.ByTime {
		return snapshots, err
	}
	var lineage []uint64
	if slices.ContainsFunc(snapshots, func(s Snapshot) bool { return s.Dir != snapshots[0].Dir }) {
		err = c.climb(ctx, Node{Ino: dir.Ino}, 0, func(attr Attr) { lineage = append(lineage, attr.Node.Ino) })
	}
	nameByTime(snapshots, lineage)
	return snapshots, err
}

// snapshotByTime is SnapshotAt for a name in a _by-time.
func (c *Client) snapshotByTime(ctx context.Context, at Place) (sequence, dir uint64, _ error) {
	snapshots, err := c.snapshotsIn(ctx, at.Dir)
	i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Name == at.Name })
	if err != nil || i < 0 {
		return 0, 0, cmp.Or[error](err, syscall.ENOENT)
	}
	return snapshots[i].Sequence, snapshots[i].Dir, nil
}
