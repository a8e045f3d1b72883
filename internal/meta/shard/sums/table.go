// Package sums keeps, for every directory, what one shard's inodes below it add up to. Every shard
// has the whole tree, so it asks no other. The sums are replicated state, and survive a crash.
//
// An inode counts once in each directory that is above any of its names. The command that changes
// an inode, or moves a directory, also changes the sums above it. Only two things are left to
// later commands, and the table is not Exact until they are done:
//
//   - The inodes of an earlier release are counted once, in the order of their numbers.
//   - After the move of a directory with hard links, the link groups are checked (see groups.go).
//
// Keys, after the prefix. Each number has eight bytes.
//
//	d dir    a Sum, unless it is zero
//	g hash   a group
//	p        the progress
package sums

import (
	"bytes"
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Records is what the package reads of a shard's other state. See records.Reader.
type Records interface {
	Parent(dir realm.Ino, at realm.Position) realm.Ino
	InodesFrom(first, end realm.Ino) iter.Seq[*pb.Inode]
}

const (
	allCounted = realm.Ino(math.MaxUint64)
	// maxCached bounds the cache of sums to about 2 MiB.
	maxCached = 1 << 14
)

// progress says what is left to do. It is stored as
//
//	| uncounted | passes | nextGroup |
type progress struct {
	uncounted realm.Ino // The inodes from this one on are in no sum yet.
	passes    uint64    // Over the groups, with the one that is under way. At most 2.
	nextGroup []byte    // The hash at which that goes on.
}

// Table is part of a shard's machine, and is guarded as that is.
type Table struct {
	dirKeys, groupKeys, progressKey kv.Key

	progress progress
	cached   map[realm.Ino]Sum // Lately written. Only a Writer changes it.
	unsaved  map[realm.Ino]Sum // The present command's changes, so that it stores each sum once.
}

// Load reads one key.
func Load(state pebble.Reader, prefix kv.Key) *Table {
	t := &Table{
		dirKeys: prefix.Byte('d'), groupKeys: prefix.Byte('g'), progressKey: prefix.Byte('p'),
		cached: map[realm.Ino]Sum{}, unsaved: map[realm.Ino]Sum{},
	}
	kv.Read(state, t.progressKey, func(value []byte) {
		t.progress = progress{realm.Ino(kv.Key(value).UintAt(0)), kv.Key(value).UintAt(8), bytes.Clone(value[16:])}
	})
	return t
}

// Exact reports whether all sums are right. Until then the shard must apply Writer.Count.
func (t *Table) Exact() bool { return t.progress.uncounted == allCounted && t.progress.passes == 0 }

// Below returns the sum of the shard's inodes below a directory.
func (t *Table) Below(state pebble.Reader, dir realm.Ino) Sum {
	sum, known := t.cached[dir]
	if !known {
		kv.Read(state, t.dirKeys.Uint(uint64(dir)), func(value []byte) { sum = decodeSum(value) })
	}
	return sum
}

func (t *Table) put(state *kv.State, dir realm.Ino, sum Sum) {
	if len(t.cached) >= maxCached {
		clear(t.cached)
	}
	t.cached[dir] = sum
	if key := t.dirKeys.Uint(uint64(dir)); sum == (Sum{}) {
		kv.Delete(state, key)
	} else {
		kv.Set(state, key, sum.appendTo(make([]byte, 0, sumSize)))
	}
}

func (t *Table) saveProgress(state *kv.State) {
	p := t.progress
	kv.Set(state, t.progressKey, kv.Key(nil).Uint(uint64(p.uncounted)).Uint(p.passes).Bytes(p.nextGroup))
}
