package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A truncation, a punch and the end of a session can be neither refused nor split, and each can
// be any amount of work. So each command does a bounded part of that work, and the leader
// sweeps up the rest in commands of its own.
//
// The objects that a truncation or a punch has yet to drop are hidden by a cut in the inode (see
// records.Hidden). The files of a session that has ended stay leased, marked or locked
// until they are swept, just as if the session had ended a moment later.

const (
	// dropsPerCommand is how many objects the truncations and punches of one command, or a sweep, look at.
	dropsPerCommand = 256
	// maxCuts bounds an inode's list of cuts. A further truncation or punch waits for the sweep.
	maxCuts = 64
	// sweepWeight is how much of a session's files one sweep frees.
	sweepWeight = maxCommandWeight / 8
	// maxObjects is above the index of every object.
	maxObjects = realm.MaxFileSize / realm.ObjectSize
)

var errManyCuts = wire.Unavailable("the file is being truncated or punched faster than its objects can be dropped")

// loadSet reads the numbers in which some keys end.
func loadSet[N ~uint64](state pebble.Reader, prefix kv.Key) map[N]bool {
	set := map[N]bool{}
	for key := range kv.Under(state, prefix) {
		set[N(key.LastUint())] = true
	}
	return set
}

// keptBy returns how many of a file's old bytes a change keeps, at most.
func keptBy(change *pb.FileChange) uint64 {
	if change.Cut != nil {
		return min(change.Size, *change.Cut)
	}
	return change.Size
}

// soundHoles reports whether a change's holes are as pb.Hole says.
func soundHoles(change *pb.FileChange) bool {
	var end uint64
	for _, hole := range change.Holes {
		if hole.From < end || hole.To <= hole.From || hole.To%realm.ObjectSize != 0 {
			return false
		}
		end = hole.To
	}
	return len(change.Holes) <= wire.MaxHoles && end <= keptBy(change)
}

// removedBy returns the ranges that a change removes from a file of some size. A
// truncation is a hole that has no end.
func removedBy(change *pb.FileChange, size uint64) []*pb.Hole {
	if keptBy(change) >= size {
		return change.Holes
	}
	return append(slices.Clip(change.Holes), &pb.Hole{From: keptBy(change), To: realm.MaxFileSize})
}

// punch removes what earlier generations wrote to a range of a file. The first object may
// keep a part, so that one is never left to the sweep.
func (u *update) punch(file *pb.Inode, hole *pb.Hole) {
	first, end := hole.From/realm.ObjectSize, hole.To/realm.ObjectSize
	for object := range u.Objects(realm.Ino(file.Ino), first, min(end, objectCount(file.Size)), realm.Live) {
		if object.Generation == file.Generation {
			continue
		}
		if u.drops >= u.dropsPerCommand && object.Index > first {
			u.addCut(file, object.Index, end)
			return
		}
		u.drops++
		left := hole.From - min(hole.From, object.Index*realm.ObjectSize)
		if records.Hidden(file, object) {
			left = 0
		}
		if left < uint64(object.Length) {
			object.Length = uint32(left)
			u.SetObject(file, object)
		}
	}
}

// appendCut gives a file its newest cut, in place of those that it covers. One that a snapshot has
// followed stays, since only its position tells that the snapshot does not hold its objects.
func (u *update) appendCut(file *pb.Inode, newest *pb.Inode_Cut) {
	covered := func(cut *pb.Inode_Cut) bool {
		if u.Level >= level.Three && cut.Position < min(file.Context.GetSequence(), newest.Position) {
			return false
		}
		return cut.Index >= newest.Index && records.EndOf(cut) <= records.EndOf(newest)
	}
	file.Cuts = append(slices.DeleteFunc(file.Cuts, covered), newest)
}

func (u *update) addCut(file *pb.Inode, index, end uint64) {
	if end == maxObjects {
		end = 0
	}
	u.appendCut(file, &pb.Inode_Cut{Index: index, End: end, Generation: file.Generation, Position: uint64(u.Now)})
	u.cut[realm.Ino(file.Ino)] = true
	kv.Set(u.state, u.keys.cut.Uint(file.Ino), nil)
}

// sweepFile drops hidden objects from the lowest cut on, and moves the cuts past them.
func (u *update) sweepFile(ino realm.Ino) {
	if len(u.Inode(ino, realm.Live).GetCuts()) > 0 { // It may have been reaped.
		file := u.Edit(ino)
		u.dropHidden(file)
		u.Put(file)
		if len(file.Cuts) > 0 {
			return
		}
	}
	delete(u.cut, ino)
	kv.Delete(u.state, u.keys.cut.Uint(uint64(ino)))
}

func (u *update) dropHidden(file *pb.Inode) {
	for len(file.Cuts) > 0 {
		lowest := slices.MinFunc(file.Cuts, func(a, b *pb.Inode_Cut) int { return cmp.Compare(a.Index, b.Index) })
		for object := range u.Objects(realm.Ino(file.Ino), lowest.Index, records.EndOf(lowest), realm.Live) {
			if u.drops >= u.dropsPerCommand {
				u.moveCuts(file, object.Index)
				return
			}
			u.drops++
			if records.Hidden(file, object) {
				u.SetObject(file, &pb.Object{Index: object.Index})
			}
		}
		u.moveCuts(file, records.EndOf(lowest))
	}
}

// moveCuts notes that no object below an index is hidden any more.
func (u *update) moveCuts(file *pb.Inode, index uint64) {
	cuts := file.Cuts
	file.Cuts = nil
	for _, cut := range cuts {
		cut.Index = max(cut.Index, index)
		if cut.Index < records.EndOf(cut) {
			u.appendCut(file, cut)
		}
	}
}

// sweepSession frees the files of a session that has ended, until the command has
// rewritten records of the given weight.
func (u *update) sweepSession(id realm.Session, limit int) {
	if key := u.keys.ended.Uint(uint64(id)); u.freeFiles(id, limit) && u.dropLocks(id, limit) {
		delete(u.ended, id)
		kv.Delete(u.state, key)
	} else {
		kv.PutUint(u.state, key, u.ended[id])
	}
}

// freeFiles reports whether it has ended all of a session's leases and marks.
func (u *update) freeFiles(id realm.Session, limit int) bool {
	for _, ino := range slices.Sorted(maps.Keys(u.leased[id])) {
		if !u.affords(ino, limit) {
			return false
		}
		u.abandon(id, ino)
	}
	delete(u.leased, id)
	for _, ino := range slices.Sorted(maps.Keys(u.marks[id])) {
		if u.moreClosed || !u.affords(ino, limit) {
			return false
		}
		u.abandon(id, ino)
	}
	return true
}

// affords reports whether the command may free one more file, and if so counts its weight.
func (u *update) affords(ino realm.Ino, limit int) bool {
	if max(u.freed, u.Work()) >= limit {
		return false
	}
	s := scale{Machine: u.Machine, Reader: u.Reader}
	s.addInode(uint64(ino))
	u.freed += s.weight
	return true
}

// nextSweep returns nil if nothing waits. Sessions come first, since other clients may
// wait for their files. The order of a map gives each a fair chance.
func (m *Machine) nextSweep() *pb.ShardCommand {
	for id := range m.ended {
		return &pb.ShardCommand{What: &pb.ShardCommand_SweepSession{SweepSession: uint64(id)}}
	}
	for ino := range m.cut {
		return &pb.ShardCommand{What: &pb.ShardCommand_SweepFile{SweepFile: uint64(ino)}}
	}
	return nil
}

func (l *leader) sweep() {
	for {
		var command *pb.ShardCommand
		l.group.View(func(pebble.Reader) { command = l.machine.nextSweep() })
		if session := command.GetSweepSession(); session != 0 {
			// The sweep would take these for abandoned.
			if closed := l.closed.someOf(session); len(closed) > 0 {
				command = &pb.ShardCommand{Finished: closed}
			}
		}
		if command == nil || l.paced(command, 2) != nil {
			return
		}
		l.forgetGone(command.Finished)
	}
}
