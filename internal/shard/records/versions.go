package records

import (
	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// retained is a mark in a version's count: no record names it, but a backup does.
	retained uint64 = 1 << 62
	marks           = givenUp | retained
)

// versionRecord is what a shard knows of a data version that the stores must keep:
//
//	| count (8) | born (8) | backup (8), if it is retained |
type versionRecord struct {
	count  uint64         // How many records name it, and the marks. It is 0 only if there is no record.
	born   realm.Position // When it got its first name.
	backup realm.Position // Under which it is filed.
}

func decodeVersion(stored kv.Key) versionRecord {
	record := versionRecord{count: stored.UintAt(0), born: realm.Position(stored.UintAt(8))}
	if record.count&retained != 0 {
		record.backup = realm.Position(stored.UintAt(16))
	}
	return record
}

func (r Reader) readVersion(key kv.Key) (record versionRecord) {
	kv.Read(r.state, key, func(stored []byte) { record = decodeVersion(stored) })
	return record
}

func (w *Writer) putVersion(key kv.Key, record versionRecord) {
	stored := kv.Key(nil).Uint(record.count).Uint(uint64(record.born))
	if record.count&retained != 0 {
		stored = stored.Uint(uint64(record.backup))
	}
	kv.Set(w.batch, key, stored)
}

// name gives an object's version one more name. An inline object has no version.
func (w *Writer) name(object *pb.Object) {
	if wire.IsInline(object) {
		return
	}
	key := w.versionKey(object.Version)
	record := w.readVersion(key)
	switch {
	case record.count == 0:
		record.born = w.Now
	case record.count&retained != 0:
		w.unfileRetained(key, record.backup)
	}
	record.count = record.count&^retained + 1
	w.putVersion(key, record)
}

// unname takes an object's name from its version, and reports whether the stores must
// still keep the version.
func (w *Writer) unname(object *pb.Object) (needed bool) {
	if wire.IsInline(object) {
		return false
	}
	key := w.versionKey(object.Version)
	record := w.readVersion(key)
	if record.count&^marks == 0 {
		panic("a record names a version that is not counted: " + object.Version.String())
	}
	record.count--
	if record.count&^marks == 0 {
		return w.retain(key, record, w.Now, uint64(object.Length))
	}
	w.putVersion(key, record)
	return true
}

// versionAt undoes versionKey.
func (r *Records) versionAt(key kv.Key) *pb.Version {
	name := key[len(r.prefix)+1:]
	return &pb.Version{
		Group: uint32(name.UintAt(0)), Shard: uint32(r.shard), Session: name.UintAt(8), Number: name.UintAt(16),
		DigestHigh: name.UintAt(24), DigestLow: name.UintAt(32),
	}
}
