// Package records keeps one shard's inodes, entries, object maps and copy of the
// directory tree, with the old versions that snapshots hold (R6, R7).
//
// An old version exists exactly while a live snapshot holds it, or a deleted one
// that has not been trimmed yet, and is filed under one such snapshot: at first
// the newest. A data version is counted once for each object record, live or old,
// that names it. All of this is in the Raft group's state and survives a crash.
//
// Keys, after the prefix. A record's value is the position at which it was
// written (8 bytes) and then a message.
//
//	i ino                    pb.Inode
//	e dir name               pb.Entry, without its name
//	o ino index              pb.Object
//	t dir                    pb.TreeLink
//	I, E, O, T ... 0 died    old versions of those, apart so as not to slow the live ones
//	f snapshot old-key       empty: the old version is filed here
//	F snapshot               how many are filed under it
//	n snapshot               pb.Snapshot, while it is live
//	d snapshot               deleted: the last key that trimming has dealt with
//	v group session number digest
//	                         how many records and backups name the data version (see versions.go)
//	g                        how many data versions have been given up
//	a dir born name          empty: a version of the entry, written in a directory that a snapshot held
//	L snapshot               empty: an inode with several links has been filed under it
//	R snapshot               its reach: the newest other snapshot that has held an inode filed under it
//	u dir                    its newest hidden snapshot, while nothing below it has changed
//	B backup                 pb.Retention
//	b backup version-key     a dropped record's name for a data version, which the backup needs (see backups.go)
//	k version-key            the length of a data version that only backups name
//	K                        the sum of those lengths
//	s id                     pb.Stripe (see stripes.go)
//	S                        pb.StripeTotals
//	l version-key            the stripe and the column of a data version that is coded
package records

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// kind is the first byte of a live record's key.
type kind byte

const (
	inodeKind  kind = 'i'
	entryKind  kind = 'e'
	objectKind kind = 'o'
	linkKind   kind = 't'
)

const (
	filedKeys    = 'f'
	countKeys    = 'F'
	snapshotKeys = 'n'
	deletedKeys  = 'd'
	versionKeys  = 'v'
	givenUpKey   = 'g'
	addedKeys    = 'a'
	linkedKeys   = 'L'
	reachKeys    = 'R'

	unchangedKeys  = 'u'
	backupKeys     = 'B'
	retainedKeys   = 'b'
	backupOnlyKeys = 'k'
	backupBytesKey = 'K'

	stripeKeys      = 's'
	stripeTotalsKey = 'S'
	labelKeys       = 'l'
)

// oldShift turns a kind into the first byte of its old versions' keys.
const oldShift = 'a' - 'A'

// Records is what is kept in memory beside the keys.
type Records struct {
	Era uint64 // The machine keeps this up to date.

	prefix    kv.Key
	shard     realm.Shard
	table     realm.Table
	snapshots map[realm.Position]*pb.Snapshot
	named     map[snapshotName]realm.Position
	reserved  map[realm.Ino]int            // How many snapshots reserve each directory.
	filed     map[realm.Position]uint64    // Deleted snapshots included.
	deleted   []realm.Position             // Those that wait for trimming, ascending.
	unchanged map[realm.Ino]realm.Position // See unchanged.go.
	backups   []*backup                    // Ascending. Expired ones stay until they are trimmed.

	frozenTop realm.Ino // See FreezeTree.

	amended amendments
	young   young
	recent  recent
	kept    int // Old versions made since Load.

	relabelled map[uint64]uint64 // See Relabelled.

	linksMu sync.Mutex // Readers share the cache.
	links   map[realm.Ino]link
}

// Load reads what a shard keeps in memory of its records.
func Load(state pebble.Reader, prefix kv.Key, shard realm.Shard) *Records {
	r := &Records{
		prefix: prefix, shard: shard,
		snapshots: map[realm.Position]*pb.Snapshot{}, filed: map[realm.Position]uint64{}, links: map[realm.Ino]link{},
		named: map[snapshotName]realm.Position{}, unchanged: map[realm.Ino]realm.Position{}, reserved: map[realm.Ino]int{},
	}
	for key, value := range kv.Under(state, prefix.Byte(unchangedKeys)) {
		r.unchanged[realm.Ino(key.LastUint())] = realm.Position(kv.Key(value).UintAt(0))
	}
	for _, value := range kv.Under(state, prefix.Byte(snapshotKeys)) {
		r.remember(kv.Decode[pb.Snapshot](value))
	}
	for key, value := range kv.Under(state, prefix.Byte(countKeys)) {
		r.filed[realm.Position(key.LastUint())] = kv.Key(value).UintAt(0)
	}
	r.loadDeleted(state)
	r.loadBackups(state)
	return r
}

func (r *Records) loadDeleted(state pebble.Reader) {
	for key := range kv.Under(state, r.prefix.Byte(deletedKeys)) {
		r.deleted = append(r.deleted, realm.Position(key.LastUint()))
	}
}

// filling yields the snapshots in [first, end) under which something is filed, deleted ones included. It is not for a Writer.
func (r Reader) filling(first, end realm.Position) iter.Seq[realm.Position] {
	return func(yield func(realm.Position) bool) {
		counts := r.prefix.Byte(countKeys)
		for key := range kv.Range(r.state, counts.Uint(uint64(first)), counts.Uint(uint64(end))) {
			if !yield(realm.Position(key.LastUint())) {
				return
			}
		}
	}
}

// snapshotName belongs to one live snapshot at most.
type snapshotName struct {
	dir  realm.Ino
	name string
}

func nameOf(snapshot *pb.Snapshot) snapshotName {
	return snapshotName{realm.Ino(snapshot.Dir), string(snapshot.Name)}
}

func (r *Records) remember(snapshot *pb.Snapshot) {
	r.named[nameOf(snapshot)] = realm.Position(snapshot.Sequence)
	r.snapshots[realm.Position(snapshot.Sequence)] = snapshot
	r.table.Add(realm.Position(snapshot.Sequence), realm.Ino(snapshot.Dir))
	r.countReservation(snapshot, 1)
}

// Snapshot returns a live snapshot, or nil.
func (r *Records) Snapshot(sequence realm.Position) *pb.Snapshot { return r.snapshots[sequence] }

// Old returns how many old versions there are, and how many of them are filed
// under deleted snapshots.
func (r *Records) Old() (all, untrimmed uint64) {
	for _, count := range r.filed {
		all += count
	}
	for _, sequence := range r.deleted {
		untrimmed += r.filed[sequence]
	}
	return all, untrimmed
}

// id names a record among those of its kind.
func idOf(ino realm.Ino) kv.Key { return kv.Key(nil).Uint(uint64(ino)) }

func (r *Records) liveKey(k kind, id kv.Key) kv.Key {
	return r.appendLiveKey(make(kv.Key, 0, len(r.prefix)+1+len(id)), k, id)
}

// usualKey is room on the stack for most keys.
const usualKey = 96

func (r *Records) appendLiveKey(room kv.Key, k kind, id kv.Key) kv.Key {
	return append(append(append(room, r.prefix...), byte(k)), id...)
}

// oldKeys is the prefix of the old versions of all records whose ids start so.
func (r *Records) oldKeys(k kind, id kv.Key) kv.Key {
	return r.prefix.Byte(byte(k) - oldShift).Bytes(id)
}

func (r *Records) oldKey(k kind, id kv.Key, died realm.Position) kv.Key {
	return r.oldKeys(k, id).Byte(0).Uint(uint64(died))
}

// splitOld undoes oldKey.
func (r *Records) splitOld(key kv.Key) (k kind, id kv.Key, died realm.Position) {
	return kind(key[len(r.prefix)] + oldShift), key[len(r.prefix)+1 : len(key)-9], realm.Position(key.LastUint())
}

// value is a record as stored.
type value []byte

func (v value) born() realm.Position { return realm.Position(kv.Key(v).UintAt(0)) }

// decode returns a record's message, or nil if there is no record.
func decode[M any](v value) *M {
	if v == nil {
		return nil
	}
	return kv.Decode[M](v[8:])
}

// Reader reads records, live or as a snapshot saw them. What it returns belongs
// to the caller.
type Reader struct {
	*Records
	state  pebble.Reader
	work   *int    // Only in a Writer. See Work.
	peeked *peeked // Likewise.
	climbs *int    // See CountingClimbs.
	// Level is the format level by whose rules a Writer's command is applied.
	Level level.Level
}

// Read returns a reader of a state that agrees with r.
func (r *Records) Read(state pebble.Reader) Reader {
	return Reader{Records: r, state: state, Level: level.Highest}
}

func (r Reader) live(k kind, id kv.Key) value {
	if k == entryKind && r.young.lacks(realm.Ino(id.UintAt(0)), id[8:]) {
		return nil
	}
	v, known := r.recent.get(r.appendLiveKey(make(kv.Key, 0, usualKey), k, id))
	if !known {
		key := r.liveKey(k, id)
		kv.Read(r.state, key, func(stored []byte) { v = bytes.Clone(stored) })
		if r.work != nil {
			r.recent.set(key, v)
		}
	}
	return v
}

func (r Reader) at(k kind, id kv.Key, at realm.Position) value {
	if v := r.live(k, id); at == realm.Live || v != nil && v.born() < at {
		return v
	}
	for _, v := range kv.Range(r.state, r.oldKey(k, id, at), r.oldKey(k, id, realm.Forever)) {
		if value(v).born() < at {
			return bytes.Clone(v)
		}
		break
	}
	return nil
}

// older yields the old versions of a record that overlap a span, newest first,
// each with the overlap.
func (r Reader) older(k kind, id kv.Key, span realm.Span) iter.Seq2[value, realm.Span] {
	return func(yield func(value, realm.Span) bool) {
		cursor := kv.Open(r.state, r.oldKey(k, id, span.Born+1), r.oldKey(k, id, realm.Forever))
		defer cursor.Close()
		r.count(seekWeight)
		for ok := cursor.SeekGE(r.oldKey(k, id, span.Died)) || cursor.Last(); ok; ok = cursor.Prev() {
			r.count(wire.AncestorWeight)
			v := value(cursor.Value())
			part := span.Within(realm.Span{Born: v.born(), Died: realm.Position(kv.Key(cursor.Key()).LastUint())})
			if !part.Empty() && !yield(v, part) {
				return
			}
		}
	}
}

// scan yields the records with ids in [from, to), in order, as they were at a snapshot or are now.
// The value is nil for one that the snapshot did not see, of which there may be any number.
// Ids and values last until the next step.
func (r Reader) scan(k kind, from, to kv.Key, at realm.Position) iter.Seq2[kv.Key, value] {
	return func(yield func(kv.Key, value) bool) {
		past := &pastCursor{}
		if at != realm.Live {
			past = r.openPast(k, r.oldKeys(k, from), r.oldKeys(k, to), at)
			defer past.cursor.Close()
		}
		// drain yields the old versions that come before an id.
		drain := func(before kv.Key) bool {
			for ; past.id != nil && bytes.Compare(past.id, before) < 0; past.next() {
				if !yield(past.id, past.value) {
					return false
				}
			}
			return true
		}
		for key, v := range kv.Range(r.state, r.liveKey(k, from), r.liveKey(k, to)) {
			id := key[len(r.prefix)+1:]
			if !drain(id) {
				return
			}
			if at != realm.Live && value(v).born() >= at {
				v = nil
			}
			if bytes.Equal(past.id, id) {
				if v == nil {
					continue // The next drain has it.
				}
				past.next()
			}
			if !yield(id, v) {
				return
			}
		}
		drain(to)
	}
}

// pastCursor rests on each record that has old versions.
type pastCursor struct {
	Reader
	kind   kind
	at     realm.Position
	cursor *kv.Cursor
	id     kv.Key // Nil at the end.
	value  value  // The old version that the snapshot saw, or nil.
}

func (r Reader) openPast(k kind, from, to kv.Key, at realm.Position) *pastCursor {
	c := &pastCursor{Reader: r, kind: k, at: at, cursor: kv.Open(r.state, from, to)}
	c.settle(c.cursor.First())
	return c
}

func (c *pastCursor) next() { c.settle(c.cursor.SeekGE(c.oldKey(c.kind, c.id, realm.Forever))) }

// settle seeks, since a record may have a version for each of thousands of snapshots.
func (c *pastCursor) settle(valid bool) {
	if c.id, c.value = nil, nil; !valid {
		return
	}
	_, id, died := c.splitOld(c.cursor.Key())
	if c.id = bytes.Clone(id); died < c.at {
		if !c.cursor.SeekGE(c.oldKey(c.kind, c.id, c.at)) {
			return
		}
		_, id, _ = c.splitOld(c.cursor.Key())
	}
	if v := value(c.cursor.Value()); bytes.Equal(id, c.id) && v.born() < c.at {
		c.value = v
	}
}

// Inode returns an inode, or nil.
func (r Reader) Inode(ino realm.Ino, at realm.Position) *pb.Inode {
	return decode[pb.Inode](r.at(inodeKind, idOf(ino), at))
}

// Inodes yields all live inodes.
func (r Reader) Inodes() iter.Seq[*pb.Inode] { return r.InodesFrom(0, math.MaxUint64) }

// InodesFrom yields the live inodes with numbers in [first, end).
func (r Reader) InodesFrom(first, end realm.Ino) iter.Seq[*pb.Inode] {
	return func(yield func(*pb.Inode) bool) {
		for _, v := range r.scan(inodeKind, idOf(first), idOf(end), realm.Live) {
			if !yield(decode[pb.Inode](v)) {
				return
			}
		}
	}
}

// EntriesFrom yields the live entries of the directories with numbers in [first, end),
// each with its directory. In the first directory it starts at the given name.
func (r Reader) EntriesFrom(first realm.Ino, name []byte, end realm.Ino) iter.Seq2[realm.Ino, *pb.Entry] {
	return func(yield func(realm.Ino, *pb.Entry) bool) {
		for id, v := range r.scan(entryKind, idOf(first).Bytes(name), idOf(end), realm.Live) {
			entry := decode[pb.Entry](v)
			entry.Name = bytes.Clone(id[8:])
			if !yield(realm.Ino(id.UintAt(0)), entry) {
				return
			}
		}
	}
}

// Entry returns what a name in a directory leads to, or nil.
func (r Reader) Entry(dir realm.Ino, name []byte, at realm.Position) *pb.Entry {
	entry := decode[pb.Entry](r.at(entryKind, idOf(dir).Bytes(name), at))
	if entry != nil {
		entry.Name = name
	}
	return entry
}

// Entries yields a directory's entries whose names come after the given one.
func (r Reader) Entries(dir realm.Ino, after []byte, at realm.Position) iter.Seq[*pb.Entry] {
	return func(yield func(*pb.Entry) bool) {
		for _, entry := range r.names(dir, after, at) {
			if entry != nil && !yield(entry) {
				return
			}
		}
	}
}

// names is Entries, but also yields the names of other times, without an entry. A name lasts until the next step.
func (r Reader) names(dir realm.Ino, after []byte, at realm.Position) iter.Seq2[[]byte, *pb.Entry] {
	return func(yield func([]byte, *pb.Entry) bool) {
		// No name has a zero byte, so adding a 1 also skips the old versions of `after`.
		for id, v := range r.scan(entryKind, idOf(dir).Bytes(after).Byte(1), idOf(dir+1), at) {
			entry := decode[pb.Entry](v)
			if entry != nil {
				entry.Name = bytes.Clone(id[8:])
			}
			if !yield(id[8:], entry) {
				return
			}
		}
	}
}

// passedAtATime is how many names of other times one call of List steps over.
const passedAtATime = 512

// List adds the entries after a name to a page, until that has so many. A directory may have had any
// number of other names before and after a snapshot, so List may stop early, and return where to go on.
func (r Reader) List(dir realm.Ino, after []byte, at realm.Position, limit int, page *pb.ListReply) (resume []byte) {
	passed := 0
	for name, entry := range r.names(dir, after, at) {
		if entry == nil {
			if passed++; passed == passedAtATime {
				return bytes.Clone(name)
			}
			continue
		}
		if page.More = len(page.Entries) == limit; page.More {
			break
		}
		page.Entries = append(page.Entries, entry)
	}
	return nil
}

// Hidden reports whether a truncation or a punch has removed an object from this state of its file,
// though the record is still there.
func Hidden(file *pb.Inode, object *pb.Object) bool { return cutHiding(file, object) != nil }

// EndOf returns the index after the last one that a cut covers.
func EndOf(cut *pb.Inode_Cut) uint64 { return cmp.Or(cut.End, realm.MaxFileSize/realm.ObjectSize) }

// cutHiding returns the oldest cut that hides an object, or nil.
func cutHiding(file *pb.Inode, object *pb.Object) *pb.Inode_Cut {
	for _, cut := range file.Cuts {
		if object.Index >= cut.Index && object.Index < EndOf(cut) && object.Generation < cut.Generation {
			return cut
		}
	}
	return nil
}

// Objects yields the records of an object map with indexes in [first, end), hidden ones included.
func (r Reader) Objects(ino realm.Ino, first, end uint64, at realm.Position) iter.Seq[*pb.Object] {
	return func(yield func(*pb.Object) bool) {
		for _, object := range r.ObjectSteps(ino, first, end, at) {
			if object != nil && !yield(object) {
				return
			}
		}
	}
}

// ObjectSteps is Objects for a caller that must bound its work. It also yields, with nil,
// the index of each record that it steps over because the snapshot did not see it.
func (r Reader) ObjectSteps(ino realm.Ino, first, end uint64, at realm.Position) iter.Seq2[uint64, *pb.Object] {
	return func(yield func(uint64, *pb.Object) bool) {
		if first >= end {
			return
		}
		for id, v := range r.scan(objectKind, idOf(ino).Uint(first), idOf(ino).Uint(end), at) {
			if !yield(id.LastUint(), decode[pb.Object](v)) {
				return
			}
		}
	}
}

func (r *Records) versionKey(version *pb.Version) kv.Key {
	return r.prefix.Byte(versionKeys).Uint(uint64(version.GetGroup())).Uint(version.GetSession()).Uint(version.GetNumber()).
		Uint(version.GetDigestHigh()).Uint(version.GetDigestLow())
}

// Names reports whether the stores must keep a data version, or a piece, under that name.
func (r Reader) Names(version *pb.Version) bool {
	return needsCopies(kv.GetUint(r.state, r.versionKey(version)))
}

// Named yields the data versions of a group that are named, after the given one. It
// leaves out those that have been given up, and those whose pieces have replaced their copies.
func (r Reader) Named(group uint32, after *pb.Version) iter.Seq[*pb.Version] {
	return func(yield func(*pb.Version) bool) {
		from := r.versionKey(&pb.Version{
			Group: group, Session: after.GetSession(), Number: after.GetNumber(), DigestHigh: after.GetDigestHigh(), DigestLow: after.GetDigestLow(),
		}).Next()
		for key, count := range kv.Range(r.state, from, r.prefix.Byte(versionKeys).Uint(uint64(group)+1)) {
			if count := kv.Key(count).UintAt(0); count&givenUp != 0 || !needsCopies(count) {
				continue
			}
			if !yield(r.versionAt(key)) {
				return
			}
		}
	}
}
