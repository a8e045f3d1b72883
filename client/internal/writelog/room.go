package writelog

import (
	"time"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/realm"
)

// What the log needs of the stores' disks (R18). A patch counts with the whole of its object,
// since it must take its base along if it moves to another group.

// cancelledFor is how long the write of a job that was cancelled may still arrive.
const cancelledFor = time.Second

// unsent reports whether a patch, which may be nil, has bytes that no job has.
func unsent(patch *oplog.Patch) bool { return patch != nil && (!patch.Sent || len(patch.Since) > 0) }

// footprint is the most that a store needs for one version of a patch.
func (ch *Change) footprint(index uint64) int64 {
	return stores.Footprint(max(ch.KeptOf(index), ch.Patches[index].All.End()))
}

// Footprint returns the most that the stores need, each, for all that the log has yet to stage.
func (l *Log) Footprint() int64 {
	bytes := l.backlog.arriving
	for ch := range l.Changes() {
		for index, patch := range ch.Patches {
			if unsent(patch) {
				bytes += ch.footprint(index)
			}
		}
	}
	return bytes
}

// FootprintOf returns the most that a write would add to Log.Footprint.
func FootprintOf(inode Inode, offset uint64, length int) (bytes int64) {
	changes, end := *inode.Uncommitted(), offset+uint64(length)
	for index := offset / realm.ObjectSize; length > 0 && index*realm.ObjectSize < end; index++ {
		if changes.Open() && unsent(changes[len(changes)-1].Patches[index]) {
			bytes += max(stores.Footprint(oplog.Share(end, index))-changes[len(changes)-1].footprint(index), 0)
		} else {
			bytes += stores.Footprint(oplog.Share(max(Size(inode), end), index))
		}
	}
	return bytes
}

// arrived takes a job that has ended out of the footprint.
func (l *Log) arrived(j *Job) {
	if j.staged != nil || l.ended {
		l.backlog.arriving -= j.footprint
	} else {
		l.host.After(cancelledFor, func() { l.backlog.arriving -= j.footprint })
	}
}
