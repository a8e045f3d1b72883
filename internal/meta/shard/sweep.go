package shard

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A truncation and the end of a session can be neither refused nor split, and either can
// be any amount of work. So each command does a bounded part of that work, and the leader
// sweeps up the rest in commands of its own.
//
// The objects that a truncation has yet to drop are hidden by a cut in the inode (see
// records.Hidden). The files of a session that has ended stay leased, marked or locked
// until they are swept, just as if the session had ended a moment later.

const (
	// dropsPerCommand is how many objects the truncations of one command, or a sweep, look at.
	dropsPerCommand = 256
	// maxCuts bounds an inode's list of cuts. A further truncation waits for the sweep.
	maxCuts = 64
	// sweepWeight is how much of a session's files one sweep frees.
	sweepWeight = maxCommandWeight / 8
	// maxObjects is above the index of every object.
	maxObjects = realm.MaxFileSize / realm.ObjectSize
)

var errManyCuts = wire.Unavailable("the file is being truncated faster than its objects can be dropped")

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

// truncate removes all but so many bytes of what earlier generations wrote to a file. The
// first object may keep a part, so that one is never left to the sweep.
func (u *update) truncate(file *pb.Inode, kept uint64) {
	first := kept / realm.ObjectSize
	for object := range u.Objects(realm.Ino(file.Ino), first, objectCount(file.Size), realm.Live) {
		if object.Generation == file.Generation {
			continue
		}
		if u.drops >= u.dropsPerCommand && object.Index > first {
			u.addCut(file, object.Index)
			return
		}
		u.drops++
		left := kept - min(kept, object.Index*realm.ObjectSize)
		if records.Hidden(file, object) {
			left = 0
		}
		if left < uint64(object.Length) {
			object.Length = uint32(left)
			u.SetObject(file, object)
		}
	}
}

// addCut replaces the cuts that the new one covers, so the list rises in both index and generation.
func (u *update) addCut(file *pb.Inode, index uint64) {
	file.Cuts = slices.DeleteFunc(file.Cuts, func(cut *pb.Inode_Cut) bool { return cut.Index >= index })
	file.Cuts = append(file.Cuts, &pb.Inode_Cut{Index: index, Generation: file.Generation, Position: uint64(u.Now)})
	u.cut[realm.Ino(file.Ino)] = true
	kv.Set(u.state, u.keys.cut.Uint(file.Ino), nil)
}

// sweepFile drops hidden objects from the first cut on, and moves the cut past them.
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
	for object := range u.Objects(realm.Ino(file.Ino), file.Cuts[0].Index, maxObjects, realm.Live) {
		for len(file.Cuts) > 1 && file.Cuts[1].Index <= object.Index {
			file.Cuts = file.Cuts[1:]
		}
		file.Cuts[0].Index = object.Index
		if u.drops >= u.dropsPerCommand {
			return
		}
		u.drops++
		if records.Hidden(file, object) {
			u.SetObject(file, &pb.Object{Index: object.Index})
		}
	}
	file.Cuts = nil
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
