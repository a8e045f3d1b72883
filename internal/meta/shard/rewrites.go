package shard

import (
	"bytes"
	"cmp"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// countRewrite records in a file that its contents take the place of all those of `replaced`, which may
// be the file itself or nil. That lets the check of frames notice half a second take when no snapshot has the first.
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

// maxVacancies is how many removed names a shard remembers. A farm renders a frame again within hours of removing it.
const maxVacancies = 1 << 18

// noteVacancy remembers a file that an edit takes out of its name, so that removing a frame and rendering
// it again counts as overwriting it does. A file that is put aside counts, but not one that gets its final name.
func (u *update) noteVacancy(edit *pb.Part_EntryEdit, part *pb.Part) {
	was, name := realm.Ino(edit.Was), edit.Entry.Name
	isRenamed := func(other *pb.Part_EntryEdit) bool {
		return other.Entry.Ino == edit.Was && !bytes.Contains(other.Entry.Name, name)
	}
	switch {
	case edit.Leaves.GetRemovals() > 0 || len(edit.Leaves.GetForerunners()) > 0:
		u.putVacancy(edit, proto.CloneOf(edit.Leaves))
	case edit.Leaves != nil:
		kv.Delete(u.state, u.keys.vacancies.Uint(edit.Dir).Bytes(name))
	case u.level() < level.Three || edit.Entry.Type != 0 || was.IsDir() || was.Shard() != u.id || slices.ContainsFunc(part.Entries, isRenamed):
	default:
		if vacancy := vacancyOf(u.Inode(was, realm.Live)); vacancy != nil {
			if !part.DatesPredecessors {
				vacancy.PreviousMtime = 0
			}
			vacancy.MovedOut = slices.ContainsFunc(part.Links, func(link *pb.Part_LinkEdit) bool { return link.Ino == edit.Was && link.To != 0 })
			u.putVacancy(edit, vacancy)
		}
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

func (u *update) putVacancy(edit *pb.Part_EntryEdit, vacancy *pb.Vacancy) {
	u.totals.Vacancies++
	vacancy.Number, vacancy.Index = u.totals.Vacancies, u.totals.Index
	place, slot := kv.Key(nil).Uint(edit.Dir).Bytes(edit.Entry.Name), u.keys.vacancySlots.Uint(vacancy.Number%maxVacancies)
	var oldest kv.Key
	kv.Read(u.state, slot, func(value []byte) { oldest = u.keys.vacancies.Bytes(value) })
	if oldest != nil && kv.Get[pb.Vacancy](u.state, oldest).GetNumber() == vacancy.Number-maxVacancies {
		kv.Delete(u.state, oldest)
	}
	kv.Set(u.state, slot, place)
	kv.Put(u.state, u.keys.vacancies.Bytes(place), vacancy)
}

// fillVacancy hands on the count to a file to which a part gives a free name. One that has other names, and is the older, keeps its own.
func (u *update) fillVacancy(file *pb.Inode, part *pb.Part) {
	if u.totals.Vacancies == 0 || file.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return
	}
	for _, edit := range part.Entries {
		if edit.Was != 0 || edit.Entry.Type != syscall.S_IFREG || edit.Entry.Ino != 0 && edit.Entry.Ino != file.Ino {
			continue
		}
		key := u.keys.vacancies.Uint(edit.Dir).Bytes(edit.Entry.Name)
		vacancy := kv.Get[pb.Vacancy](u.state, key)
		if vacancy == nil {
			continue
		}
		if kv.Delete(u.state, key); vacancy.Ino != file.Ino && (file.Links == 1 || file.WrittenIndex > vacancy.WrittenIndex) {
			file.Removals, file.RemovedIndex, file.RemovedTime = vacancy.Removals, vacancy.Index, vacancy.Time
			takePredecessor(file, vacancy)
		}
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

// setHistory gives a copy the counts of its original, unless they are nil.
func (u *update) setHistory(file *pb.Inode, history *pb.SetAttr_History) {
	if history != nil {
		file.Rewrites, file.Removals, file.ReplacedSize, file.EarlierSize = history.Rewrites, history.Removals, history.ReplacedSize, history.EarlierSize
		file.RemovedTime, file.PreviousMtime, file.UnpatchedSize = history.RemovedTime, history.PreviousMtime, history.UnpatchedSize
		file.WrittenMtime, file.PatchedIndex, file.Patches = history.WrittenMtime, history.PatchedIndex, history.Patches
		if file.WrittenIndex, file.RemovedIndex = u.totals.Index, 0; history.Unordered {
			file.WrittenIndex = 0
		}
	}
}
