package mount

import (
	"cmp"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
)

// Windows names a previous version by a time, to the second, and Samba finds versions by reading
// the times from the names in a directory. So DIR/.snap/_by-time has all the snapshots of DIR/.snap
// under such names. It is in no listing, and its node has the id of the .snap.

const (
	// byTimeDir cannot be a snapshot's name, which would have a second underscore.
	byTimeDir = "_by-time"
	// timeFormat is the default of Samba's module shadow_copy2.
	timeFormat = "@GMT-2006.01.02-15.04.05"
)

// nameByTime gives each snapshot the first second that is free, from that in which it was taken.
//
// Windows gets a time from one directory, and then uses it in the directories below. Those have
// snapshots of their own, which must not take that time away. So the snapshots of higher
// directories choose first. The lineage is the directory with its ancestors, nearest first.
func nameByTime(snapshots []client.Snapshot, lineage []uint64) map[string]client.Snapshot {
	height := func(s client.Snapshot) int { return slices.Index(lineage, s.Dir) } // A former ancestor comes last.
	slices.SortFunc(snapshots, func(a, b client.Snapshot) int {
		return cmp.Or(cmp.Compare(height(b), height(a)), cmp.Compare(a.Sequence, b.Sequence))
	})
	named := make(map[string]client.Snapshot, len(snapshots))
	taken, skipped := map[int64]bool{}, map[int64]int64{} // Skipping spares a burst of snapshots the search.
	for _, s := range snapshots {
		second := s.Created.Unix()
		for taken[second+skipped[second]] {
			skipped[second]++
		}
		second += skipped[second]
		taken[second] = true
		named[time.Unix(second, 0).UTC().Format(timeFormat)] = s
	}
	return named
}

func (r *request) snapshotsByTime() (map[string]client.Snapshot, error) {
	snapshots, err := r.client.Snapshots(r.ctx, r.node.id)
	if err != nil {
		return nil, err
	}
	var lineage []uint64
	if slices.ContainsFunc(snapshots, func(s client.Snapshot) bool { return s.Dir != snapshots[0].Dir }) {
		lineage, err = r.client.Lineage(r.ctx, r.node.id)
	}
	return nameByTime(snapshots, lineage), err
}

// lookupByTime finds the directory _by-time, or a snapshot in it.
func (r *request) lookupByTime(name string) (client.Attr, error) {
	if !r.node.byTime {
		return r.client.Stat(r.ctx, r.node.id, client.Recent)
	}
	named, err := r.snapshotsByTime()
	snapshot, found := named[name]
	if err != nil || !found {
		return client.Attr{}, cmp.Or(err, error(syscall.ENOENT))
	}
	if err := r.checkGuards(snapshot); err != nil {
		return client.Attr{}, err
	}
	return r.client.Stat(r.ctx, client.Node{Snapshot: snapshot.Sequence, Ino: r.node.id.Ino}, client.Recent)
}

// listByTime returns the whole listing as one page.
func (r *request) listByTime() (client.Page, error) {
	named, err := r.snapshotsByTime()
	if err != nil {
		return client.Page{}, err
	}
	page := client.Page{Parent: r.node.id}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		node := client.Node{Snapshot: named[name].Sequence, Ino: r.node.id.Ino}
		page.Entries = append(page.Entries, client.Entry{Name: name, Node: node, Type: syscall.S_IFDIR})
	}
	page.Dir, err = r.client.Stat(r.ctx, r.node.id, client.Recent)
	return page, err
}
