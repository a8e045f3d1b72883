package tree

import (
	"iter"
	"maps"
	"time"

	"github.com/realmfs/realmfs/client/internal/objectmap"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxCached bounds the inodes that are not in use, and the names.
const maxCached = 16 << 10

// Stamp says when a request was sent. Its answer is at least that new.
type Stamp struct {
	Tick uint64 // Ticks order requests against the client's own changes, and serve as pin numbers.
	At   time.Time
	Era  uint64 // A shard answers only in the era of the request.
}

// Name is a directory entry.
type Name struct {
	Dir  ID
	Name string
}

// Table holds the inodes that a client is using or has seen lately, and keeps a late answer from
// replacing a newer record. It does no I/O.
type Table[I HostInode] struct {
	newInode func(ID) I
	inodes   map[ID]I
	sweepAt  int
	// hints says what each name last led to. A hint spares a call if it is right, and no answer depends on it.
	hints map[Name]ID
	ticks uint64
	era   uint64
}

// NewTable returns an empty Table.
func NewTable[I HostInode](newInode func(ID) I) *Table[I] {
	return &Table[I]{newInode: newInode, inodes: map[ID]I{}, hints: map[Name]ID{}}
}

// Stamp returns the present moment, with a new tick.
func (t *Table[I]) Stamp() Stamp {
	return Stamp{Tick: t.tick(), At: time.Now(), Era: t.era}
}

func (t *Table[I]) tick() uint64 {
	t.ticks++
	return t.ticks
}

// Known returns an inode, or nil if the table lacks it.
func (t *Table[I]) Known(id ID) I { return t.inodes[id] }

// All returns every inode in the table.
func (t *Table[I]) All() iter.Seq[I] { return maps.Values(t.inodes) }

// Inode returns an inode, and adds it if need be. Unless it is in use, it is good only until
// the next call, or until the lock is given up.
func (t *Table[I]) Inode(id ID) I {
	n, known := t.inodes[id]
	if !known {
		if len(t.inodes) >= max(t.sweepAt, maxCached) {
			t.sweep()
		}
		n = t.newInode(id)
		t.inodes[id] = n
	}
	return n
}

// sweep forgets inodes that are not in use: those that have expired and then, if need be, any.
func (t *Table[I]) sweep() {
	now := time.Now()
	maps.DeleteFunc(t.inodes, func(_ ID, n I) bool { return !n.InUse() && !now.Before(n.committed().Expiry()) })
	maps.DeleteFunc(t.inodes, func(_ ID, n I) bool { return !n.InUse() && len(t.inodes) > maxCached*3/4 })
	t.inodes, t.sweepAt = repacked(t.inodes), len(t.inodes)+maxCached/4
}

// repacked copies a map. One whose keys keep changing goes on growing, since Go
// splits its parts and never joins them; maps.Clone would keep them as they are.
func repacked[K comparable, V any](m map[K]V) map[K]V {
	fresh := make(map[K]V, len(m))
	maps.Copy(fresh, m)
	return fresh
}

// Absorb takes in a record from a shard. It declines one that is ahead of the
// inode's uncommitted changes, since it cannot tell which of them that includes.
// It also declines one that fails CheckTag.
func (t *Table[I]) Absorb(inode I, record *pb.Inode, sent Stamp) bool {
	n := inode.committed()
	reused := n.isOtherThan(record)
	switch known := n.record; {
	case sent.Era < n.era:
		return true
	case t.CheckTag(inode, record) != nil:
		t.Doubt(inode)
		return false
	case known == nil || reused || sent.Era > n.era || record.Generation > known.Generation:
		if inode.HasChanges() {
			return false
		}
		n.record, n.Objects, n.era = record, objectmap.Map{Size: record.Size}, sent.Era
		n.inherited, n.edited = record.Generation, 0
		n.inheritances++
		if reused { // The two may have the same generation, and must not have the same Version.
			t.NoteEdit(inode)
		}
	case record.Generation == known.Generation && record.Revision >= known.Revision:
		n.record = record
	}
	if sent.Tick > n.doubted && sent.At.After(n.asOf) {
		n.asOf = sent.At
	}
	return true
}

// NoteEdit gives an inode a new Version, for a write of this client.
func (t *Table[I]) NoteEdit(inode I) {
	t.ticks++
	inode.committed().edited = t.ticks
}

// Doubt makes the next use of an inode ask its shard.
func (t *Table[I]) Doubt(inode I) {
	n := inode.committed()
	n.asOf, n.doubted = time.Time{}, t.Stamp().Tick
}

// DoubtLive follows a change that may have touched anything in the live tree.
func (t *Table[I]) DoubtLive() {
	clear(t.hints)
	for id, n := range t.inodes {
		if id.Snapshot == 0 {
			t.Doubt(n)
		}
	}
}

// EnterEra doubts everything, and lets the answers to later requests replace any record.
func (t *Table[I]) EnterEra(era uint64) {
	t.era = era
	clear(t.hints)
	for _, n := range t.inodes {
		t.Doubt(n)
	}
}

// Hint returns what a name last led to.
func (t *Table[I]) Hint(at Name) (id ID, known bool) {
	id, known = t.hints[at]
	return id, known
}

// Hints returns every hint.
func (t *Table[I]) Hints() iter.Seq2[Name, ID] { return maps.All(t.hints) }

// Remember keeps a hint, unless its directory has been changed since the request was sent.
func (t *Table[I]) Remember(at Name, id ID, sent Stamp) {
	dir, known := t.inodes[at.Dir]
	if known && dir.committed().doubted > sent.Tick {
		return
	}
	if len(t.hints) >= maxCached {
		maps.DeleteFunc(t.hints, func(Name, ID) bool { return len(t.hints) > maxCached*3/4 })
		t.hints = repacked(t.hints)
	}
	t.hints[at] = id
}

// Forget drops what a change to a name outdates.
func (t *Table[I]) Forget(at Name) {
	if id, known := t.hints[at]; known {
		delete(t.hints, at)
		t.Doubt(t.Inode(id))
	}
	t.Doubt(t.Inode(at.Dir))
}
