package records

import (
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A data version has a count for as long as the stores must keep it:
//
//	| given up (1 bit) | coded (1) | backups that it is filed under (14) | records that name it (48) |
//
// So has each piece of a stripe, whose one record is the stripe's.
const (
	givenUp     uint64 = 1 << 63 // The mark goes with the need for copies.
	coded       uint64 = 1 << 62 // The records need the version's stripe, and no longer its copies.
	oneBackup   uint64 = 1 << 48
	recordNames        = oneBackup - 1
)

func backupNames(count uint64) uint64 { return count &^ (givenUp | coded) / oneBackup }

func recordsNeedCopies(count uint64) bool { return count&recordNames > 0 && count&coded == 0 }

func needsCopies(count uint64) bool { return recordsNeedCopies(count) || backupNames(count) > 0 }

func onlyBackupsName(count uint64) bool { return !recordsNeedCopies(count) && backupNames(count) > 0 }

// name counts a new record of an object.
func (w *Writer) name(object *pb.Object) {
	key := w.versionKey(object.Version)
	count := kv.GetUint(w.state, key)
	w.changeCount(key, count, count+1, uint64(object.Length))
}

// unname is for a record that is dropped, and was written at a position. It reports whether
// the version still has a name. A coded one counts as having one, since it has no copies to release.
func (w *Writer) unname(object *pb.Object, born realm.Position) (named bool) {
	key, length := w.versionKey(object.Version), uint64(object.Length)
	count := kv.GetUint(w.state, key)
	if count&recordNames == 0 {
		panic("a record names a version that is not counted: " + object.Version.String())
	}
	if count&coded != 0 {
		w.changeCount(key, count, count-1, length)
		w.leaving = append(w.leaving, object.Version)
		return true
	}
	return w.changeCount(key, count, count-1+w.retain(key, retained{born, length}, w.Now), length)
}

// changeCount stores a version's count, and reports whether its copies are still needed.
func (w *Writer) changeCount(key kv.Key, from, to, length uint64) (named bool) {
	if onlyBackupsName(from) != onlyBackupsName(to) {
		w.countBackupBytes(key, onlyBackupsName(to), length)
	}
	switch {
	case needsCopies(to):
		kv.PutUint(w.batch, key, to)
		return true
	case to&coded != 0:
		kv.PutUint(w.batch, key, to&^givenUp)
	default:
		kv.Delete(w.batch, key)
	}
	if to&givenUp != 0 {
		w.countGivenUp(false)
	}
	return false
}

// versionAt undoes versionKey.
func (r *Records) versionAt(key kv.Key) *pb.Version {
	name := key[len(r.prefix)+1:]
	return &pb.Version{
		Group: uint32(name.UintAt(0)), Shard: uint32(r.shard), Session: name.UintAt(8), Number: name.UintAt(16),
		DigestHigh: name.UintAt(24), DigestLow: name.UintAt(32),
	}
}
