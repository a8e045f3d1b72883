package records

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A backup has its own copy of the records, so it needs none of them here. It needs every
// data version that had a name at its cut, whether in a live file or in a snapshot. When
// such a version loses its last name it is retained: it stays named for the stores, which
// therefore keep, repair and move it like any other. It is filed under the newest backup
// that needs it. Releasing a backup visits only what is filed under it.

// backup is one whose versions the shard retains.
type backup struct {
	position realm.Position
	*pb.Retention
}

func (r *Records) loadBackups(state pebble.Reader) {
	for key, value := range kv.Under(state, r.prefix.Byte(backupKeys)) {
		r.backups = append(r.backups, &backup{realm.Position(key.LastUint()), kv.Decode[pb.Retention](value)})
	}
}

// putBackup stores a backup's account, or forgets a released one that has nothing left.
func (w *Writer) putBackup(b *backup) {
	key := w.prefix.Byte(backupKeys).Uint(uint64(b.position))
	if b.Released && b.Versions == 0 {
		w.backups = slices.DeleteFunc(w.backups, func(other *backup) bool { return other == b })
		kv.Delete(w.batch, key)
	} else {
		kv.Put(w.batch, key, b.Retention)
	}
}

// BeginBackup retains, from now on, all versions that have names now.
func (w *Writer) BeginBackup() {
	b := &backup{w.Now, &pb.Retention{}}
	w.backups = append(w.backups, b)
	w.putBackup(b)
}

// ReleaseBackups leaves the versions of some backups for Trim.
func (w *Writer) ReleaseBackups(released func(realm.Position) bool) {
	for _, b := range slices.Clone(w.backups) {
		if !b.Released && released(b.position) {
			b.Released = true
			w.putBackup(b)
		}
	}
}

// Retained returns how many bytes of file data only backups need, and how many versions
// of released backups wait for trimming.
func (r *Records) Retained() (bytes, untrimmed uint64) {
	for _, b := range r.backups {
		if b.Released {
			untrimmed += b.Versions
		} else {
			bytes += b.Bytes
		}
	}
	return bytes, untrimmed
}

func (r *Records) releasedBackup() *backup {
	for _, b := range r.backups {
		if b.Released {
			return b
		}
	}
	return nil
}

// retainedKey files the version with a key under a backup.
func (r *Records) retainedKey(backup realm.Position, versionKey kv.Key) kv.Key {
	return r.retainedUnder(backup).Bytes(versionKey[len(r.prefix):])
}

func (r *Records) retainedUnder(backup realm.Position) kv.Key {
	return r.prefix.Byte(retainedKeys).Uint(uint64(backup))
}

// retain deals with a version that has had no name since a position. It files it under
// the newest backup that saw it named, or forgets it and returns false.
func (w *Writer) retain(key kv.Key, record versionRecord, died realm.Position, length uint64) bool {
	for _, b := range slices.Backward(w.backups) {
		if !b.Released && record.born < b.position && b.position <= died {
			record.count, record.backup = record.count|retained, b.position
			w.putVersion(key, record)
			kv.PutUint(w.batch, w.retainedKey(b.position, key), length)
			b.Versions, b.Bytes = b.Versions+1, b.Bytes+length
			w.putBackup(b)
			return true
		}
	}
	kv.Delete(w.batch, key)
	return false
}

// unfileRetained takes a version from under its backup, and returns its length.
func (w *Writer) unfileRetained(key kv.Key, position realm.Position) (length uint64) {
	filed := w.retainedKey(position, key)
	length = kv.GetUint(w.state, filed)
	kv.Delete(w.batch, filed)
	b := w.backups[slices.IndexFunc(w.backups, func(b *backup) bool { return b.position == position })]
	b.Versions, b.Bytes = b.Versions-1, b.Bytes-length
	w.putBackup(b)
	return length
}

// trimBackup passes so many versions of a released backup on to an older one that needs
// them, or releases them.
func (w *Writer) trimBackup(budget int) {
	b := w.releasedBackup()
	if b == nil {
		return
	}
	// Starting after the last key avoids stepping over all those deleted so far.
	under := w.retainedUnder(b.position)
	for filed := range kv.Range(w.state, under.Bytes(b.Trimmed), under.End()) {
		if budget--; budget < 0 {
			return
		}
		b.Trimmed = bytes.Clone(filed[len(under):])
		key := w.prefix.Bytes(b.Trimmed)
		length := w.unfileRetained(key, b.position)
		if !w.retain(key, w.readVersion(key), b.position, length) {
			w.Released = append(w.Released, w.versionAt(key))
		}
	}
}

// checkRetained compares the retained versions with what is filed under the backups.
func (a audit) checkRetained() {
	marked := map[realm.Position]uint64{}
	for _, stored := range a.under(a.prefix.Byte(versionKeys)) {
		if record := decodeVersion(stored); record.count&retained != 0 {
			marked[record.backup]++
		}
	}
	for _, b := range a.backups {
		var versions, size uint64
		under := a.retainedUnder(b.position)
		for filed, length := range a.under(under) {
			versions, size = versions+1, size+kv.Key(length).UintAt(0)
			if record := a.readVersion(a.prefix.Bytes(filed[len(under):])); record.backup != b.position || record.born >= b.position {
				a.problem("version %x is filed under backup %d, which does not retain it", filed[len(under):], b.position)
			}
		}
		if versions != b.Versions || size != b.Bytes || versions != marked[b.position] {
			a.problem("backup %d counts %d versions, but %d are filed under it and %d are marked", b.position, b.Versions, versions, marked[b.position])
		}
		delete(marked, b.position)
	}
	for position, versions := range marked {
		a.problem("%d versions are retained for backup %d, which does not exist", versions, position)
	}
}
