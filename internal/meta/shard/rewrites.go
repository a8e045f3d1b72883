package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The counts that levels 2 and 3 keep of a name's earlier contents. From level 4 on, displaced.go has the rules.

// countChange precedes a change to a file's contents.
func (u *update) countChange(file *pb.Inode, change *pb.FileChange, part *pb.Part) {
	if keptBy(change) == 0 || change.Rewrites {
		u.countRewrite(file, file, part.DatesPredecessors && keptBy(change) == 0) // Writes in place have moved its mtime by now.
	}
	if u.level() >= level.Two {
		u.noteWriting(file, change)
	}
}

// countRewrite records in a file that its contents take the place of all those of `replaced`, which may be the file itself or nil.
func (u *update) countRewrite(file, replaced *pb.Inode, dates bool) {
	if u.level() < level.Two || replaced.GetMode()&syscall.S_IFMT != syscall.S_IFREG {
		return
	}
	file.WrittenIndex, file.Patches, file.UnpatchedSize = u.totals.Index, 0, 0
	file.Removals, file.RemovedIndex, file.RemovedTime = replaced.Removals, replaced.RemovedIndex, replaced.RemovedTime
	if file.PreviousMtime = previousAfter(replaced); !dates {
		file.PreviousMtime = 0
	}
	if u.level() >= level.Three {
		file.EarlierSize = earlierAfter(replaced)
	}
	switch {
	case replaced.Size == 0: // It was a placeholder, or its truncation has been counted.
		file.Rewrites, file.ReplacedSize = replaced.Rewrites, replaced.ReplacedSize
	case replaced.Abandoned:
		file.Rewrites, file.ReplacedSize = replaced.Rewrites+1, 0
	default:
		file.Rewrites, file.ReplacedSize = replaced.Rewrites+1, replaced.Size
	}
}

// previousAfter returns Inode.previous_mtime for what takes a file's place.
func previousAfter(file *pb.Inode) int64 {
	if file.Size == 0 || file.Abandoned {
		return file.PreviousMtime
	}
	return cmp.Or(file.WrittenMtime, file.Mtime)
}

// earlierAfter returns Inode.earlier_size for what takes a file's place.
func earlierAfter(file *pb.Inode) uint64 {
	if file.Size == 0 {
		return file.EarlierSize
	}
	return max(file.EarlierSize, file.ReplacedSize)
}

// noteWriting places a change in the order of the shard's files. An amendment leaves its file where it was.
func (u *update) noteWriting(file *pb.Inode, change *pb.FileChange) {
	if !change.Amends {
		file.WrittenIndex, file.WrittenMtime, file.PatchedIndex = u.totals.Index, 0, 0
	} else {
		file.WrittenMtime = cmp.Or(file.WrittenMtime, file.Mtime)
	}
	file.Patches = uint32(max(0, int64(file.Patches)+int64(change.MorePatches)))
	if file.UnpatchedSize = cmp.Or(file.UnpatchedSize, file.Size); file.Patches == 0 {
		file.UnpatchedSize = 0
	}
	if file.Patches > 0 || change.Amends && change.Patches {
		file.PatchedIndex = u.totals.Index
	}
}

// replacedBy returns the inode whose name a rename gives to another, if both are on this shard.
// The rename's part then moves a link of the one into a directory, and removes that of the other.
func (u *update) replacedBy(edit *pb.Part_LinkEdit, part *pb.Part) *pb.Inode {
	if len(part.Links) != 2 || edit.To == 0 {
		return nil
	}
	if removal := part.Links[1]; removal.To == 0 && removal.From == edit.To {
		return u.Inode(realm.Ino(removal.Ino), realm.Live)
	}
	return nil
}

// countRemoval remembers a file of this shard that an edit removes or puts aside, but not one that gets its final name.
func (u *update) countRemoval(edit *pb.Part_EntryEdit, part *pb.Part) {
	was, name := realm.Ino(edit.Was), edit.Entry.Name
	isRenamed := func(other *pb.Part_EntryEdit) bool {
		return other.Entry.Ino == edit.Was && !bytes.Contains(other.Entry.Name, name)
	}
	if u.level() < level.Three || slices.ContainsFunc(part.Entries, isRenamed) {
		return
	}
	if vacancy := vacancyOf(u.Inode(was, realm.Live)); vacancy != nil {
		if !part.DatesPredecessors {
			vacancy.PreviousMtime = 0
		}
		vacancy.MovedOut = slices.ContainsFunc(part.Links, func(link *pb.Part_LinkEdit) bool { return link.Ino == edit.Was && link.To != 0 })
		u.putVacancy(edit, vacancy)
	}
}

// vacancyOf returns what a file leaves, or nil. It takes nil too.
func vacancyOf(file *pb.Inode) *pb.Vacancy {
	if file.GetMode()&syscall.S_IFMT != syscall.S_IFREG || file.Size == 0 && file.Rewrites+file.Removals == 0 {
		return nil
	}
	vacancy := &pb.Vacancy{
		Ino: file.Ino, Removals: file.Rewrites + file.Removals + 1, Size: file.Size, WrittenIndex: file.WrittenIndex,
		PreviousMtime: previousAfter(file), EarlierSize: earlierAfter(file),
	}
	if file.Size == 0 { // It was a placeholder, or its truncation has been counted.
		vacancy.Removals, vacancy.Size = vacancy.Removals-1, file.ReplacedSize
	} else if file.Abandoned {
		vacancy.Size = 0
	}
	return vacancy
}

// takeCounts is for a file that fills a vacancy. One that has other names, and is the older, keeps its own.
func takeCounts(file *pb.Inode, vacancy *pb.Vacancy) {
	if vacancy.Ino != file.Ino && (file.Links == 1 || file.WrittenIndex > vacancy.WrittenIndex) {
		file.Removals, file.RemovedIndex, file.RemovedTime = vacancy.Removals, vacancy.Index, vacancy.Time
		takePredecessor(file, vacancy)
	}
}

// takeRemoteCounts is takeCounts for a vacancy that the driver of a step has fetched.
func takeRemoteCounts(inode *pb.Inode, vacancy *pb.Vacancy) {
	if vacancy.Ino != inode.Ino && realm.Ino(vacancy.Ino).IsDir() == (inode.Mode&syscall.S_IFMT == syscall.S_IFDIR) {
		inode.Removals, inode.RemovedIndex, inode.RemovedTime = vacancy.Removals, 0, vacancy.Time
		takePredecessor(inode, vacancy)
	}
}

// takePredecessor tells an inode what last had its new name. Contents that it has replaced itself count as later.
func takePredecessor(inode *pb.Inode, vacancy *pb.Vacancy) {
	if inode.Rewrites == 0 {
		inode.ReplacedSize, inode.PreviousMtime, inode.EarlierSize = vacancy.Size, vacancy.PreviousMtime, vacancy.EarlierSize
	} else {
		inode.EarlierSize = max(inode.EarlierSize, vacancy.Size, vacancy.EarlierSize)
	}
}

// setCounts gives a copy the counts of its original.
func (u *update) setCounts(file *pb.Inode, history *pb.SetAttr_History) {
	file.Rewrites, file.Removals, file.ReplacedSize, file.EarlierSize = history.Rewrites, history.Removals, history.ReplacedSize, history.EarlierSize
	file.RemovedTime, file.PreviousMtime, file.UnpatchedSize = history.RemovedTime, history.PreviousMtime, history.UnpatchedSize
	file.WrittenMtime, file.PatchedIndex, file.Patches = history.WrittenMtime, history.PatchedIndex, history.Patches
	if file.WrittenIndex, file.RemovedIndex = u.totals.Index, 0; history.Unordered {
		file.WrittenIndex = 0
	}
}

// maxVacanciesSeen bounds the search for the largest file that a removed directory had.
const maxVacanciesSeen = 64

// countsOfDir counts a directory's removal only if that has held a file, and gives it the size of the largest that it ever held.
func (m *Machine) countsOfDir(state pebble.Reader, dir *pb.Inode) *pb.Vacancy {
	vacancy := &pb.Vacancy{Ino: dir.Ino, Removals: dir.Removals, OwnRemovals: dir.Removals, EarlierSize: max(dir.EarlierSize, dir.ReplacedSize)}
	seen := 0
	for _, value := range kv.Under(state, m.keys.vacancies.Uint(dir.Ino)) {
		if inner := kv.Decode[pb.Vacancy](value); inner.Removals > 0 {
			vacancy.Removals, vacancy.Size = dir.Removals+1, max(vacancy.Size, inner.Size, inner.EarlierSize)
			vacancy.PreviousMtime = max(vacancy.PreviousMtime, inner.PreviousMtime)
		}
		if seen++; seen == maxVacanciesSeen {
			vacancy.Size = math.MaxUint64
			break
		}
	}
	if vacancy.Removals == dir.Removals {
		vacancy.Size, vacancy.EarlierSize, vacancy.PreviousMtime = dir.ReplacedSize, dir.EarlierSize, dir.PreviousMtime
	}
	return vacancy
}
