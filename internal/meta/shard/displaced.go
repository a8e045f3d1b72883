package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// An inode records when the newest finished contents were written that its name has lost, whether they were
// overwritten, patched, replaced, removed or moved away. That is all that the check of frames needs: see wire.History.
// A name that is free keeps the record in a vacancy. Below level 4, each function here defers to rewrites.go.

const (
	// maxVacancies is how many free names a shard remembers. A farm renders a frame again within hours of removing it.
	maxVacancies = 1 << 18
	// maxNamesDated bounds the search for the newest file that a directory has or had.
	maxNamesDated = 4096
	// unknownTime is the answer of a search that has given up. Its asker puts the present in its place.
	unknownTime = math.MaxInt64
)

// writtenAt dates a file's contents. It returns 0 if it has none that a writer has finished.
// One that is open counts, since word of its close may be on the way.
func writtenAt(file *pb.Inode) int64 {
	if file.Mode&syscall.S_IFMT != syscall.S_IFREG || file.Allocated == 0 || file.Abandoned && !file.Intact {
		return 0
	}
	return wire.HistoryOf(file).WrittenAt(file.Mtime, file.Ctime)
}

// foldCounts gives an inode from before level 4 the form of that level.
func foldCounts(inode *pb.Inode) {
	inode.Displaced = max(inode.Displaced, wire.DisplacedByCounts(inode))
	if wire.HistoryOf(inode).Patched {
		inode.Patches = max(inode.Patches, 1)
	}
	inode.Rewrites, inode.ReplacedSize, inode.EarlierSize, inode.PreviousMtime, inode.WrittenIndex = 0, 0, 0, 0, 0
	inode.Removals, inode.RemovedIndex, inode.RemovedTime = 0, 0, 0
	inode.UnpatchedSize, inode.PatchedIndex = 0, 0
}

// noteIntact precedes a new lease or mark. A writer that dies before its first change leaves finished contents.
func (u *update) noteIntact(file *pb.Inode) {
	if u.level() >= level.Four && !wire.Unfinished(file) {
		file.Intact = true
	}
}

// noteTouch precedes a new mtime that comes with no new contents.
func (u *update) noteTouch(file *pb.Inode) {
	if u.level() >= level.Four && file.Mode&syscall.S_IFMT == syscall.S_IFREG {
		file.WrittenMtime = cmp.Or(file.WrittenMtime, file.Mtime)
	}
}

// noteChange precedes a change to a file's contents.
func (u *update) noteChange(file *pb.Inode, change *pb.FileChange, part *pb.Part) {
	if u.level() < level.Four {
		u.countChange(file, change, part)
		return
	}
	foldCounts(file)
	if len(change.Objects)+len(change.Holes) == 0 && change.Cut == nil && change.Size == file.Size {
		u.noteTouch(file)
		return
	}
	// A handle that found closed contents is a patch from its first change, until it has replaced them all.
	begins := change.MorePatches > 0 || change.Rewrites && change.MorePatches == 0
	empties := keptBy(change) == 0
	if file.Intact || begins || empties && !change.Restarts {
		file.Displaced = max(file.Displaced, writtenAt(file))
	}
	if empties || change.Rewrites {
		file.Patches = 0
	}
	file.Intact, file.WrittenMtime = false, 0
	file.Patches = uint32(max(0, int64(file.Patches)+int64(change.MorePatches)))
}

// areRelated reports whether a rename may keep a frame's number. One that does not may be from a name which
// a program uses for every frame, and then what has had that name says nothing about this frame.
func areRelated(old, renamed []byte) bool {
	digits := func(name []byte) []byte {
		return slices.DeleteFunc(bytes.Clone(name), func(c byte) bool { return c < '0' || c > '9' })
	}
	return bytes.Contains(renamed, old) || len(digits(old)) > 0 && bytes.Equal(digits(old), digits(renamed))
}

// noteNewLink precedes an edit of an inode's links. A file of this shard that has its new name hands on its history.
func (u *update) noteNewLink(inode *pb.Inode, edit *pb.Part_LinkEdit, part *pb.Part) {
	if u.level() < level.Four {
		u.countRewrite(inode, cmp.Or(edit.Replaced, u.replacedBy(edit, part)), part.DatesPredecessors)
		return
	}
	if edit.To == 0 {
		return
	}
	if history := wire.HistoryOf(inode); history.Saves != 0 {
		inode.Displaced = history.WithoutSaves(inode.Mtime, inode.Ctime).Displaced
	}
	foldCounts(inode)
	if edit.From != 0 && !areRelated(inode.Name, edit.Name) {
		inode.Reused = 0
	}
	if edit.Replaced != nil { // The step was planned at level 3, and does not tell enough.
		inode.Displaced = max(inode.Displaced, part.Time)
	}
	for _, entry := range part.Entries {
		if entry.Entry.Ino == inode.Ino && entry.Was != inode.Ino && u.isOwnFile(entry.Was) {
			inode.Displaced = max(inode.Displaced, leftByFile(u.Peek(realm.Ino(entry.Was), realm.Live)).GetDisplaced())
		}
	}
}

func (u *update) isOwnFile(ino uint64) bool {
	return ino != 0 && !realm.Ino(ino).IsDir() && realm.Ino(ino).Shard() == u.id
}

// leaveName precedes an edit of an entry. If that frees the name, it leaves a vacancy.
func (u *update) leaveName(edit *pb.Part_EntryEdit, part *pb.Part) {
	switch left := edit.Leaves; {
	case left.GetRemovals() > 0 || left.GetDisplaced() > 0 || len(left.GetForerunners()) > 0:
		u.putVacancy(edit, proto.CloneOf(left))
	case left != nil:
		kv.Delete(u.state, u.keys.vacancies.Uint(edit.Dir).Bytes(edit.Entry.Name))
	case edit.Entry.Type != 0 || !u.isOwnFile(edit.Was):
	case u.level() < level.Four:
		u.countRemoval(edit, part)
	default:
		u.vacate(edit, part)
	}
}

func (u *update) vacate(edit *pb.Part_EntryEdit, part *pb.Part) {
	vacancy := leftByFile(u.Peek(realm.Ino(edit.Was), realm.Live))
	if vacancy == nil {
		return
	}
	for _, link := range part.Links {
		if link.Ino == edit.Was && link.To != 0 {
			vacancy.MovedOut, vacancy.Renamed = true, !areRelated(edit.Entry.Name, link.Name)
		}
	}
	u.putVacancy(edit, vacancy)
}

// leftByFile returns what a file leaves to the next with its name, or nil. It takes nil too.
func leftByFile(file *pb.Inode) *pb.Vacancy {
	if file == nil {
		return nil
	}
	newest := max(wire.HistoryOf(file).Displaced, writtenAt(file))
	if newest == 0 && file.Size == 0 {
		return nil
	}
	return &pb.Vacancy{Ino: file.Ino, Displaced: newest, Reused: file.Reused}
}

// leftByDir is leftByFile for all that a directory has or has had, since a shard does not know which names are frames.
func (m *Machine) leftByDir(state pebble.Reader, dir *pb.Inode) *pb.Vacancy {
	vacancy := &pb.Vacancy{Ino: dir.Ino, Displaced: wire.HistoryOf(dir).Displaced, Reused: dir.Reused}
	seen := 0
	goesOn := func(written int64) bool {
		vacancy.Displaced = max(vacancy.Displaced, written)
		if seen++; seen > maxNamesDated {
			vacancy.Displaced = unknownTime
		}
		return vacancy.Displaced != unknownTime
	}
	for _, value := range kv.Under(state, m.keys.vacancies.Uint(dir.Ino)) {
		if !goesOn(displacedIn(kv.Decode[pb.Vacancy](value), unknownTime)) {
			return vacancy
		}
	}
	records := m.records.Read(state)
	for entry := range records.Entries(realm.Ino(dir.Ino), nil, realm.Live) {
		written := int64(unknownTime)
		if ino := realm.Ino(entry.Ino); !ino.IsDir() && ino.Shard() == m.id {
			written = leftByFile(records.Inode(ino, realm.Live)).GetDisplaced()
		}
		if !goesOn(written) {
			break
		}
	}
	return vacancy
}

// displacedIn also reads a vacancy from before level 4, which may not tell when.
func displacedIn(vacancy *pb.Vacancy, now int64) int64 {
	return max(vacancy.Displaced, wire.DisplacedByCounts(&pb.Inode{
		Removals: vacancy.Removals, ReplacedSize: vacancy.Size, EarlierSize: vacancy.EarlierSize,
		PreviousMtime: vacancy.PreviousMtime, Ctime: cmp.Or(vacancy.Time, now),
	}))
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

// enterName fills the vacancy of a free name that a part gives to a file.
func (u *update) enterName(file *pb.Inode, part *pb.Part) {
	kind := file.Mode & syscall.S_IFMT
	if u.totals.Vacancies == 0 || kind == syscall.S_IFDIR || kind != syscall.S_IFREG && u.level() < level.Four {
		return
	}
	for _, edit := range part.Entries {
		if edit.Was != 0 || edit.Entry.Type != kind || edit.Entry.Ino != 0 && edit.Entry.Ino != file.Ino {
			continue
		}
		key := u.keys.vacancies.Uint(edit.Dir).Bytes(edit.Entry.Name)
		vacancy := kv.Get[pb.Vacancy](u.state, key)
		if vacancy == nil {
			continue
		}
		kv.Delete(u.state, key)
		if u.level() >= level.Four {
			inherit(file, vacancy, part.Time)
		} else {
			takeCounts(file, vacancy)
		}
	}
}

// inherit gives an inode the history of its new name. To move a file away and back displaces nothing.
func inherit(inode *pb.Inode, vacancy *pb.Vacancy, now int64) {
	switch {
	case vacancy.Ino == inode.Ino:
		inode.Reused = max(inode.Reused, vacancy.Reused)
	case vacancy.Renamed:
		inode.Reused = max(inode.Reused, displacedIn(vacancy, now))
	default:
		inode.Displaced = max(inode.Displaced, displacedIn(vacancy, now))
	}
}

// setHistory gives a copy the history of its original, unless that is nil.
func (u *update) setHistory(inode *pb.Inode, history *pb.SetAttr_History) {
	if history == nil {
		return
	}
	u.setCounts(inode, history)
	if u.level() >= level.Four {
		inode.Displaced, inode.Reused = 0, 0
		foldCounts(inode)
	}
}
