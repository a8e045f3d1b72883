package records

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A backup has its own copy of the records, so it needs only the data versions that they name.
// When an object record that existed at a backup's cut is dropped, its version is filed under the
// newest such backup, which counts as one more name. The stores therefore keep, repair and move
// it like any other. Expiring a backup visits only what is filed under it.

// backup is one whose versions the shard retains.
type backup struct {
	position realm.Position
	*pb.Retention
}

// retained is what is left of a dropped record:
//
//	| born (8) | length (8) |
type retained struct {
	born   realm.Position // The earliest, if several records of the version existed at the cut.
	length uint64
}

func decodeRetained(stored kv.Key) retained {
	return retained{realm.Position(stored.UintAt(0)), stored.UintAt(8)}
}

func (r *Records) loadBackups(state pebble.Reader) {
	for key, value := range kv.Under(state, r.prefix.Byte(backupKeys)) {
		r.backups = append(r.backups, &backup{realm.Position(key.LastUint()), kv.Decode[pb.Retention](value)})
	}
}

// putBackup stores a backup's account, or forgets an expired one that has nothing left.
func (w *Writer) putBackup(b *backup) {
	key := w.prefix.Byte(backupKeys).Uint(uint64(b.position))
	if b.Expired && b.Versions == 0 {
		w.backups = slices.DeleteFunc(w.backups, func(other *backup) bool { return other == b })
		kv.Delete(w.batch, key)
	} else {
		kv.Put(w.batch, key, b.Retention)
	}
}

// BeginBackup retains, from now on, all versions that records name now.
func (w *Writer) BeginBackup() {
	b := &backup{w.Now, &pb.Retention{}}
	w.backups = append(w.backups, b)
	w.putBackup(b)
}

// ExpireBackups leaves the versions of some backups for Trim.
func (w *Writer) ExpireBackups(expired func(realm.Position) bool) {
	for _, b := range slices.Clone(w.backups) {
		if !b.Expired && expired(b.position) {
			b.Expired = true
			w.putBackup(b)
		}
	}
}

// Backups returns the cuts of the backups that have not expired.
func (r *Records) Backups() (cuts []realm.Position) {
	for _, b := range r.backups {
		if !b.Expired {
			cuts = append(cuts, b.position)
		}
	}
	return cuts
}

// BackupOnly yields the versions that only backups name, by group, from after the given one.
func (r Reader) BackupOnly(after *pb.Version) iter.Seq[*pb.Version] {
	return func(yield func(*pb.Version) bool) {
		for key := range r.under(r.prefix.Byte(backupOnlyKeys), r.backupOnlyKey(r.versionKey(after))) {
			if !yield(r.versionAt(r.prefix.Bytes(key[len(r.prefix)+1:]))) {
				return
			}
		}
	}
}

// BackupBytes returns the sum of the lengths of those versions.
func (r Reader) BackupBytes() uint64 { return kv.GetUint(r.state, r.prefix.Byte(backupBytesKey)) }

// UnderExpiredBackups returns how many versions wait for trimming.
func (r *Records) UnderExpiredBackups() (versions uint64) {
	for _, b := range r.backups {
		if b.Expired {
			versions += b.Versions
		}
	}
	return versions
}

func (r *Records) expiredBackup() *backup {
	for _, b := range r.backups {
		if b.Expired {
			return b
		}
	}
	return nil
}

func (r *Records) retainedUnder(b *backup) kv.Key {
	return r.prefix.Byte(retainedKeys).Uint(uint64(b.position))
}

func (r *Records) backupOnlyKey(versionKey kv.Key) kv.Key {
	return r.prefix.Byte(backupOnlyKeys).Bytes(versionKey[len(r.prefix):])
}

// retain files a version under the newest backup that has a record which lasted until a position,
// if there is one. It returns what that adds to the version's count.
func (w *Writer) retain(versionKey kv.Key, record retained, until realm.Position) (added uint64) {
	for _, b := range slices.Backward(w.backups) {
		if b.Expired || b.position <= record.born || until < b.position {
			continue
		}
		key := w.retainedUnder(b).Bytes(versionKey[len(w.prefix):])
		if !kv.Read(w.state, key, func(stored []byte) { record.born = min(record.born, decodeRetained(stored).born) }) {
			added = oneBackup
			b.Versions++
			w.putBackup(b)
		}
		kv.Set(w.batch, key, kv.Key(nil).Uint(uint64(record.born)).Uint(record.length))
		break
	}
	return added
}

// countBackupBytes is for a version that only backups name from now on, or no longer.
func (w *Writer) countBackupBytes(versionKey kv.Key, onlyBackups bool, length uint64) {
	key, sum := w.backupOnlyKey(versionKey), w.BackupBytes()
	if onlyBackups {
		sum += length
		kv.PutUint(w.batch, key, length)
	} else {
		sum -= kv.GetUint(w.state, key)
		kv.Delete(w.batch, key)
	}
	kv.PutUint(w.batch, w.prefix.Byte(backupBytesKey), sum)
}

// trimBackup passes so many versions of an expired backup on to an older one that needs them, or drops that name.
func (w *Writer) trimBackup(budget int) {
	b := w.expiredBackup()
	if b == nil {
		return
	}
	defer w.putBackup(b)
	// Starting at the last key avoids stepping over all those deleted so far.
	under := w.retainedUnder(b)
	for filed, stored := range kv.Range(w.state, under.Bytes(b.Trimmed), under.End()) {
		if budget--; budget < 0 {
			return
		}
		b.Trimmed = bytes.Clone(filed[len(under):])
		b.Versions--
		kv.Delete(w.batch, filed)
		key, record := w.prefix.Bytes(b.Trimmed), decodeRetained(stored)
		count := kv.GetUint(w.state, key)
		if !w.changeCount(key, count, count-oneBackup+w.retain(key, record, b.position), record.length) {
			w.Released = append(w.Released, w.versionAt(key))
		}
	}
}

// checkBackups compares what is filed under the backups with the versions' counts.
func (a audit) checkBackups() {
	var filed, counted, size uint64
	for _, b := range a.backups {
		under, before := a.retainedUnder(b), filed
		for key, stored := range kv.Under(a.state, under) {
			filed++
			count := kv.GetUint(a.state, a.prefix.Bytes(key[len(under):]))
			if backupNames(count) == 0 || decodeRetained(stored).born >= b.position {
				a.problem("version %x is filed under backup %d, which does not retain it", key[len(under):], b.position)
			}
		}
		if filed-before != b.Versions {
			a.problem("backup %d counts %d versions, but %d are filed under it", b.position, b.Versions, filed-before)
		}
	}
	for key, stored := range kv.Under(a.state, a.prefix.Byte(versionKeys)) {
		count := kv.Key(stored).UintAt(0)
		if counted += backupNames(count); onlyBackupsName(count) {
			size += kv.GetUint(a.state, a.backupOnlyKey(key))
		}
	}
	if counted != filed {
		a.problem("%d versions are filed under backups, but the versions count %d", filed, counted)
	}
	if size != a.BackupBytes() {
		a.problem("only backups name %d bytes, but %d are counted", size, a.BackupBytes())
	}
}
