package records

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ordinaryTrim is as much work as one record may take before it counts as two.
const ordinaryTrim = 16 << 10

// CreateSnapshot is all that a new snapshot costs a shard.
func (w *Writer) CreateSnapshot(snapshot *pb.Snapshot) {
	w.remember(snapshot)
	w.StoreSnapshot(snapshot)
	if snapshot.Hidden != nil && !snapshot.Hidden.Draft {
		w.markUnchanged(snapshot)
	}
	// A recovery can bring back one that has yet to be trimmed.
	if i, found := slices.BinarySearch(w.deleted, realm.Position(snapshot.Sequence)); found && w.Level >= level.One {
		w.deleted = slices.Delete(w.deleted, i, i+1)
		kv.Delete(w.batch, w.prefix.Byte(deletedKeys).Uint(snapshot.Sequence))
	}
}

// StoreSnapshot leaves a snapshot for the next Load to find.
func (w *Writer) StoreSnapshot(snapshot *pb.Snapshot) {
	kv.Put(w.batch, w.prefix.Byte(snapshotKeys).Uint(snapshot.Sequence), snapshot)
	w.amended.add(realm.Position(snapshot.Sequence))
}

// AmendSnapshot replaces the description of a live snapshot.
func (w *Writer) AmendSnapshot(snapshot *pb.Snapshot) {
	sequence := realm.Position(snapshot.Sequence)
	delete(w.named, nameOf(w.snapshots[sequence]))
	w.countReservation(w.snapshots[sequence], -1)
	w.countReservation(snapshot, 1)
	w.snapshots[sequence], w.named[nameOf(snapshot)] = snapshot, sequence
	w.StoreSnapshot(snapshot)
}

// DeleteSnapshot leaves what is filed under the snapshot for Trim.
func (w *Writer) DeleteSnapshot(sequence realm.Position) {
	dir := realm.Ino(w.snapshots[sequence].Dir)
	if w.unchanged[dir] == sequence {
		w.unmark(dir)
	}
	w.table.Remove(sequence, dir)
	delete(w.named, nameOf(w.snapshots[sequence]))
	w.countReservation(w.snapshots[sequence], -1)
	delete(w.snapshots, sequence)
	kv.Delete(w.batch, w.prefix.Byte(snapshotKeys).Uint(uint64(sequence)))
	w.amended.add(sequence)
	w.found = searches{}
	if w.filed[sequence] > 0 {
		w.awaitTrim(sequence)
	}
}

// awaitTrim has Trim go through what is filed under a deleted snapshot, from the start.
func (w *Writer) awaitTrim(sequence realm.Position) {
	if i, found := slices.BinarySearch(w.deleted, sequence); !found {
		w.deleted = slices.Insert(w.deleted, i, sequence)
	}
	kv.Set(w.batch, w.prefix.Byte(deletedKeys).Uint(uint64(sequence)), nil)
}

// NeedsTrim reports whether anything is filed under a deleted snapshot or an expired backup.
func (r *Records) NeedsTrim() bool { return len(r.deleted) > 0 || r.expiredBackup() != nil }

// Kept returns a count that rises by one for each new old version.
func (r *Records) Kept() int { return r.kept }

// Trim deals with so many of the old versions that are filed under deleted
// snapshots: each is filed under another snapshot that holds it, or dropped.
// Half goes to the newest of those snapshots and half to the oldest, so that one
// great deletion does not hold back the space that retention frees meanwhile.
// A record that is large, or takes a long search, counts as several.
// An expired backup gets as large a budget of its own.
func (w *Writer) Trim(budget int) {
	w.trimBackup(budget)
	w.trimEnd(budget/2, true)
	w.trimEnd(budget-budget/2, false)
}

func (w *Writer) trimEnd(budget int, newest bool) {
	for budget > 0 && len(w.deleted) > 0 {
		i := 0
		if newest {
			i = len(w.deleted) - 1
		}
		sequence := w.deleted[i]
		filed, progress := w.filedKeys(sequence), w.prefix.Byte(deletedKeys).Uint(uint64(sequence))
		// Starting after the last key avoids stepping over all those deleted so far.
		last := filed
		kv.Read(w.state, progress, func(stored []byte) { last = filed.Bytes(stored) })
		for key := range kv.Range(w.state, last, filed.End()) {
			last = bytes.Clone(key)
			before := w.Work()
			w.refile(w.prefix.Bytes(last[len(filed):]), sequence)
			kv.Delete(w.batch, last)
			w.filed[sequence]--
			if budget = max(budget-1-(w.Work()-before)/ordinaryTrim, 0); budget == 0 {
				break
			}
		}
		w.recount(sequence)
		switch {
		case w.filed[sequence] == 0:
			kv.Delete(w.batch, progress)
			w.deleted = slices.Delete(w.deleted, i, i+1)
		case budget == 0:
			kv.Set(w.batch, progress, last[len(filed):])
		default:
			panic(fmt.Sprintf("%d records that were filed under snapshot %d are missing", w.filed[sequence], sequence))
		}
	}
}

// refile moves a record to the far end of those that hold it. Snapshots mostly go in
// order, from one end or the other, so that is the one that will be deleted last.
// The tree's own records, which are few, stay with the newest: see heirs.
func (w *Writer) refile(oldKey kv.Key, deleted realm.Position) {
	var v value
	if !kv.Read(w.state, oldKey, func(stored []byte) { v = bytes.Clone(stored) }) {
		panic(fmt.Sprintf("record %x, filed under snapshot %d, is missing", oldKey, deleted))
	}
	w.count(len(v))
	k, id, died := w.splitOld(oldKey)
	if newest := w.holder(k, id, v, realm.Span{Born: v.born(), Died: died}); newest != 0 {
		holder := newest
		if newest < deleted && k != linkKind {
			holder = w.eldest(k, id, v, realm.Span{Born: v.born(), Died: newest})
		}
		if w.file(oldKey, holder); k == inodeKind {
			w.noteLinks(decode[pb.Inode](v), holder)
			w.noteReach(holder, newest)
		}
		return
	}
	kv.Delete(w.batch, oldKey)
	switch k {
	case objectKind:
		if object := decode[pb.Object](v); !w.unname(object, v.born()) {
			w.Released = append(w.Released, object.Version)
		}
	case entryKind:
		kv.Delete(w.batch, w.addedKey(id, v.born()))
	default:
	}
}
