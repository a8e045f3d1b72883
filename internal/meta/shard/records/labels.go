package records

import (
	"bytes"
	"iter"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// An object record repeats the label of its version, so that a reader goes straight to the
// piece. A label is only a hint. Changing it is no change to the file, and leaves no old record.

// ObjectRecord is a live or an old record of an object.
type ObjectRecord struct {
	*pb.Object
	Key  *pb.ObjectKey
	Born realm.Position
}

// under yields the keys with a prefix that come after a key.
func (r Reader) under(prefix, after kv.Key) iter.Seq2[kv.Key, []byte] {
	switch {
	case bytes.HasPrefix(after, prefix):
		return kv.Range(r.state, after.Next(), prefix.End())
	case bytes.Compare(after, prefix) < 0:
		return kv.Under(r.state, prefix)
	}
	return func(func(kv.Key, []byte) bool) {}
}

// ObjectRecords yields the records whose keys come after one: the old, and then the live, each in the
// order of their files. A key lasts until the next step.
func (r Reader) ObjectRecords(after kv.Key) iter.Seq2[kv.Key, ObjectRecord] {
	return func(yield func(kv.Key, ObjectRecord) bool) {
		for _, keys := range []kv.Key{r.oldKeys(objectKind, nil), r.liveKey(objectKind, nil)} {
			for key, v := range r.under(keys, after) {
				object := decode[pb.Object](v)
				record := ObjectRecord{object, &pb.ObjectKey{Ino: key.UintAt(len(keys)), Index: object.Index}, value(v).born()}
				if kind(key[len(r.prefix)]) != objectKind {
					record.Key.Died = key.LastUint()
				}
				if !yield(key, record) {
					return
				}
			}
		}
	}
}

// FileOf returns the earliest state of a file that is left from after one of its objects was written, or nil.
func (r Reader) FileOf(record ObjectRecord) *pb.Inode {
	id := idOf(realm.Ino(record.Key.Ino))
	for _, v := range kv.Range(r.state, r.oldKey(inodeKind, id, record.Born+1), r.oldKey(inodeKind, id, realm.Forever)) {
		return decode[pb.Inode](v)
	}
	return decode[pb.Inode](r.live(inodeKind, id))
}

// objectAt returns the key of a record, and its value or nil.
func (r Reader) objectAt(record *pb.ObjectKey) (key kv.Key, v value) {
	id := idOf(realm.Ino(record.GetIno())).Uint(record.GetIndex())
	if key = r.liveKey(objectKind, id); record.GetDied() != 0 {
		key = r.oldKey(objectKind, id, realm.Position(record.Died))
	}
	kv.Read(r.state, key, func(stored []byte) { v = bytes.Clone(stored) })
	return key, v
}

// Relabelled returns a number that rises when a record of the file is relabelled, and seldom otherwise.
func (r *Records) Relabelled(ino uint64) uint64 { return r.relabelled[ino%relabelCounts] }

// relabelCounts is a prime, since the numbers of a shard's inodes end alike.
const relabelCounts = 16381

// Relabel gives a record, if it is still there, the true label of its version.
func (w *Writer) Relabel(record *pb.ObjectKey) {
	key, v := w.objectAt(record)
	if v == nil {
		return
	}
	if w.relabelled == nil {
		w.relabelled = map[uint64]uint64{}
	}
	w.relabelled[record.Ino%relabelCounts]++
	object := decode[pb.Object](v)
	object.Version = w.Labelled(object.Version)
	v = kv.Encode(kv.Key(nil).Uint(uint64(v.born())), object)
	if kv.Set(w.batch, key, v); record.GetDied() == 0 {
		w.recent.set(key, v)
	}
}
