package wire

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// History is what an inode records of the earlier contents under its name. For a
// directory, those are all the files of the directories that have had its name.
type History struct {
	// Displaced is the WrittenAt of the newest finished contents that have been overwritten, patched, replaced,
	// removed or moved away, or 0 if there were none. Where the record cannot tell, it is a later time.
	Displaced int64
	// Patched says that a writer has changed closed contents and kept a part of them, which may be of any age.
	Patched bool
	// Written is the mtime that the present contents had before a program set a later one, or 0.
	Written int64
	// Saves is how many contents its name has had, if the present ones were written below level 4, or else 0.
	// Such contents may be older than they seem, since a new mtime left no record then.
	Saves uint32
}

// WrittenAt dates a file's contents by the earliest of its times, since a program can set the mtime, and a chmod moves the ctime. It is never 0.
func (h History) WrittenAt(mtime, ctime int64) int64 {
	return max(1, min(cmp.Or(h.Written, mtime), mtime, ctime))
}

// WithoutSaves is for a record that cannot keep Saves. That can no longer tell that the displaced contents were older than the present ones.
func (h History) WithoutSaves(mtime, ctime int64) History {
	if h.Saves != 0 && h.Displaced != 0 {
		h.Displaced = max(h.Displaced, h.WrittenAt(mtime, ctime))
	}
	h.Saves = 0
	return h
}

// HistoryOf reads an inode of any level.
func HistoryOf(inode *pb.Inode) History {
	h := History{
		Displaced: max(inode.Displaced, inode.Reused, DisplacedByCounts(inode)),
		Patched:   inode.Patches > 0 || inode.PatchedIndex != 0,
	}
	if inode.WrittenIndex != 0 && inode.ReplacedSize != madeUpSize {
		h.Saves = 1 + inode.Rewrites + inode.Removals
	}
	if inode.WrittenMtime < inode.Mtime {
		h.Written = inode.WrittenMtime
	}
	return h
}

// DisplacedByCounts returns the History.Displaced that follows from the counts of levels 2 and 3.
func DisplacedByCounts(inode *pb.Inode) int64 {
	switch count := uint64(inode.Rewrites) + uint64(inode.Removals); {
	case count == 0, count == 1 && inode.ReplacedSize == 0 && inode.EarlierSize == 0: // That one was not finished.
		return 0
	case inode.PreviousMtime == 0, inode.ReplacedSize == math.MaxUint64: // It was overwritten in place, or is a directory that nobody searched.
		return max(1, inode.Ctime)
	}
	return max(1, inode.PreviousMtime)
}

// A command of level 3 passes a sequence whose counts are even, or whose replaced frames look cut short. Level 4 keeps no counts,
// so it makes up some that differ wherever Displaced does. That command then refuses what has been written again, as today's does.
const (
	// madeUpSize is too large for a frame that was cut short.
	madeUpSize = math.MaxInt64
	// madeUpTotal is the sum of a file's counts. Between equal sums, the sync of level 3 goes by the time.
	madeUpTotal = 1 << 30
)

// Counts returns counts that stand for a history. Messages carry it in that form, which programs of level 3 read too.
func (h History) Counts() *pb.SetAttr_History {
	counts := &pb.SetAttr_History{RemovedTime: max(h.Displaced, 1), WrittenMtime: h.Written, Unordered: true}
	if h.Displaced != 0 {
		counts.Rewrites = uint32(1 + h.Displaced/int64(time.Millisecond)%(madeUpTotal-1))
		counts.Removals, counts.ReplacedSize, counts.PreviousMtime = madeUpTotal-counts.Rewrites, madeUpSize, h.Displaced
	}
	if h.Patched {
		counts.Patches = 1
	}
	return counts
}

// FillCounts writes Counts into an inode that is shown to a program of level 3. It reads the inode's mode and ctime.
func (h History) FillCounts(inode *pb.Inode) {
	c := h.Counts()
	inode.Rewrites, inode.Removals, inode.ReplacedSize, inode.PreviousMtime = c.Rewrites, c.Removals, c.ReplacedSize, c.PreviousMtime
	inode.WrittenMtime, inode.Patches, inode.RemovedIndex, inode.RemovedTime = c.WrittenMtime, c.Patches, 0, 0
	if inode.WrittenIndex = 0; h.Displaced == 0 {
		return
	}
	inode.WrittenIndex = 1<<62 + uint64(c.Rewrites)   // A higher count that came first would pass for a retry.
	if inode.Mode&syscall.S_IFMT == syscall.S_IFDIR { // Only its removals are read.
		inode.Rewrites, inode.Removals, inode.RemovedTime = 0, c.Rewrites, inode.Ctime
	}
}
