package records

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Writer changes records for one command. Finish must follow.
type Writer struct {
	Reader
	batch *kv.State

	// Now is the timeline position with which changes are stamped.
	Now realm.Position
	// Released collects the data versions that have lost their last name. A later step
	// of the same command may name one again.
	Released []*pb.Version
	// Watch, if set, sees each inode before it is stored, with its last state or nil. It changes neither.
	Watch func(was, now *pb.Inode)

	leaving        []*pb.Version // See leaveStripes.
	recounted      []realm.Position
	found          searches
	unmarked       map[realm.Ino]bool // Where unmarkAllAbove has climbed from.
	objectSearches int                // Their part of the work.
}

// Write returns a writer to a batch that agrees with r.
func (r *Records) Write(batch *kv.State, now realm.Position) *Writer {
	return &Writer{Reader: Reader{Records: r, state: batch, work: new(int), peeked: &peeked{}, Level: level.Highest}, batch: batch, Now: now}
}

// Finish writes what the command's changes add up to.
func (w *Writer) Finish() {
	w.leaveStripes()
	for _, sequence := range w.recounted {
		if key := w.prefix.Byte(countKeys).Uint(uint64(sequence)); w.filed[sequence] == 0 {
			delete(w.filed, sequence)
			kv.Delete(w.batch, key)
			kv.Delete(w.batch, w.linkedKey(sequence))
			kv.Delete(w.batch, w.reachKey(sequence))
		} else {
			kv.PutUint(w.batch, key, w.filed[sequence])
		}
	}
}

func (w *Writer) put(k kind, id kv.Key, message proto.Message) {
	key := w.appendLiveKey(make(kv.Key, 0, usualKey), k, id)
	w.recent.set(key, kv.PutAfter(w.batch, key, kv.Key(nil).Uint(uint64(w.Now)), message))
}

func (w *Writer) remove(k kind, id kv.Key) {
	key := w.liveKey(k, id)
	kv.Delete(w.batch, key)
	w.recent.set(key, nil)
}

func (w *Writer) until(v value) realm.Span { return realm.Span{Born: v.born(), Died: w.Now} }

// keep saves the live version of a record as an old one, if a snapshot holds it.
func (w *Writer) keep(k kind, id kv.Key, v value, holder realm.Position) {
	w.keepUntil(k, id, v, holder, w.Now)
}

func (w *Writer) keepUntil(k kind, id kv.Key, v value, holder, died realm.Position) {
	if holder != 0 {
		key := w.oldKey(k, id, died)
		kv.Set(w.batch, key, v)
		w.file(key, holder)
		w.kept++
	}
}

func (w *Writer) file(oldKey kv.Key, holder realm.Position) {
	kv.Set(w.batch, w.filedKeys(holder).Bytes(oldKey[len(w.prefix):]), nil)
	w.filed[holder]++
	w.recount(holder)
}

func (r *Records) filedKeys(holder realm.Position) kv.Key {
	return r.prefix.Byte(filedKeys).Uint(uint64(holder))
}

func (w *Writer) recount(sequence realm.Position) {
	if !slices.Contains(w.recounted, sequence) {
		w.recounted = append(w.recounted, sequence)
	}
}

// Edit returns an inode that the caller will change and then Put or Drop, or nil.
// It must come before any change to the file's objects.
func (w *Writer) Edit(ino realm.Ino) *pb.Inode {
	v := w.live(inodeKind, idOf(ino))
	inode := decode[pb.Inode](v)
	if inode == nil {
		return nil
	}
	w.count(wire.InodeWeight(inode))
	if holder := w.liveHolder(inode, v); holder != 0 {
		w.keep(inodeKind, idOf(ino), v, holder)
		w.noteLinks(inode, holder)
		w.noteChange(inode)
		inode.Context = w.Context(holder)
	}
	return inode
}

// Put stores an inode, new or from Edit.
func (w *Writer) Put(inode *pb.Inode) {
	if w.Watch != nil && inode.Revision == 0 {
		w.Watch(nil, inode)
	} else if w.Watch != nil {
		w.Watch(w.Peek(realm.Ino(inode.Ino), realm.Live), inode)
	}
	inode.Revision++
	w.put(inodeKind, idOf(realm.Ino(inode.Ino)), inode)
}

// Drop removes an inode that came from Edit.
func (w *Writer) Drop(inode *pb.Inode) {
	w.remove(inodeKind, idOf(realm.Ino(inode.Ino)))
}

// SetEntry gives a name in a directory to an inode, or to none if the type is 0.
func (w *Writer) SetEntry(dir realm.Ino, entry *pb.Entry) {
	id := idOf(dir).Bytes(entry.Name)
	if v := w.live(entryKind, id); v != nil {
		holder := w.holder(entryKind, id, v, w.until(v))
		if w.keep(entryKind, id, v, holder); holder == 0 {
			kv.Delete(w.batch, w.addedKey(id, v.born()))
		}
	}
	if entry.Type == 0 {
		w.remove(entryKind, id)
	} else {
		stored := &pb.Entry{Ino: entry.Ino, Type: entry.Type}
		if w.Level >= level.Four {
			stored.Tag = entry.Tag
		}
		w.put(entryKind, id, stored)
		w.young.add(dir, entry.Name)
		if w.DirHolder(dir, realm.Span{Died: w.Now}) != 0 {
			kv.Set(w.batch, w.addedKey(id, w.Now), nil)
		}
	}
}

// Move gives a directory a new place in the tree, or none if the parent is 0.
func (w *Writer) Move(move *pb.Decision_Move) {
	id := idOf(realm.Ino(move.Dir))
	v := w.live(linkKind, id)
	if v != nil {
		w.keep(linkKind, id, v, w.holder(linkKind, id, v, w.until(v)))
	}
	if move.Parent == 0 {
		w.remove(linkKind, id)
	} else {
		w.put(linkKind, id, &pb.TreeLink{Parent: move.Parent, Name: move.Name, Moved: v != nil || w.Level > level.Disk5 && w.hasOldLinks(id)})
	}
	delete(w.links, realm.Ino(move.Dir))
	w.found.chains = nil
}

// PlaceNew is Move for a directory whose number was first used at this position, so that no record can be of it or in it.
func (w *Writer) PlaceNew(move *pb.Decision_Move) {
	if w.Level > level.Disk5 {
		w.count(seekWeight) // As Move does, since the count decides where a command ends.
	}
	w.put(linkKind, idOf(realm.Ino(move.Dir)), &pb.TreeLink{Parent: move.Parent, Name: move.Name})
	delete(w.links, realm.Ino(move.Dir))
	w.found.chains = nil
	if dir := realm.Ino(move.Dir); dir.Shard() == w.shard {
		w.young.keep(dir, nameSet{})
	}
}

// hasOldLinks is true of a directory that was removed from a snapshot's tree, and that a recovery now puts back.
func (w *Writer) hasOldLinks(id kv.Key) bool {
	for range w.older(linkKind, id, realm.Span{Died: realm.Forever}) {
		return true
	}
	return false
}

// SetObject makes an object the one at its index in a file, or leaves a hole there
// if its length is 0. The version that was there is released if no record names it.
func (w *Writer) SetObject(file *pb.Inode, object *pb.Object) {
	replaced, named := w.Replace(file, object)
	if replaced != nil && !named {
		w.Released = append(w.Released, replaced.Version)
	}
}

// Replace is SetObject for a caller that deals with the replaced object itself. It
// returns that object, or nil, and whether some record or backup still names its version.
func (w *Writer) Replace(file *pb.Inode, object *pb.Object) (replaced *pb.Object, named bool) {
	id := idOf(realm.Ino(file.Ino)).Uint(object.Index)
	var v value
	if file.Allocated > 0 {
		v = w.live(objectKind, id)
	}
	if object.Length == 0 {
		w.remove(objectKind, id)
	} else {
		w.put(objectKind, id, &pb.Object{
			Index: object.Index, Version: object.Version, Length: object.Length, Sequence: object.Sequence, Generation: file.Generation,
		})
		w.name(object)
		file.Allocated += uint64(object.Length)
	}
	if v == nil {
		return nil, false
	}
	replaced = decode[pb.Object](v)
	file.Allocated -= uint64(replaced.Length)
	holder, died := w.replacedHolder(file, replaced, v)
	w.keepUntil(objectKind, id, v, holder, died)
	return replaced, holder != 0 || w.unname(replaced, v.born())
}
