// Package quota works out how much of each quota is used. It does no I/O.
//
// An inode counts once for each quota above any of its names: as a file, and with
// its size if it is a regular one. Each shard counts its own inodes, wherever their
// names are. Every replica's Meter keeps the shard's sums, and the leader's Book adds
// what the other shards say. When a quota is made, or a directory moves in or out of one,
// the leader goes through all the inodes, and corrects the sums with a command.
//
// The shard stores the limits and the sums, so a new leader knows them at once. An audit
// checks the sums.
package quota

import (
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Usage is an amount of a quota, or a change to one. Sums wrap, so a total that is
// in range is right, whatever the order of the changes.
type Usage struct{ Bytes, Files int64 }

// Plus returns the sum.
func (u Usage) Plus(other Usage) Usage { return Usage{u.Bytes + other.Bytes, u.Files + other.Files} }

// Minus returns the difference.
func (u Usage) Minus(other Usage) Usage { return Usage{u.Bytes - other.Bytes, u.Files - other.Files} }

// Of returns what an inode, which may be nil, adds to a quota that counts it.
func Of(inode *pb.Inode) Usage {
	switch {
	case inode == nil:
		return Usage{}
	case inode.Mode&syscall.S_IFMT == syscall.S_IFREG:
		return Usage{int64(inode.Size), 1}
	}
	return Usage{Files: 1}
}

// Tree is the tree of directories.
type Tree interface {
	// Parent returns 0 for the root, and for a directory that is in no tree.
	Parent(dir realm.Ino, at realm.Position) realm.Ino
	// Above yields some directories and their ancestors, each once and from the bottom up.
	Above(at realm.Position, dirs ...uint64) iter.Seq[realm.Ino]
}

// Limits holds the quotas, by directory. They never change in place.
type Limits map[uint64]*pb.Quota

// Over returns the quotas that count what is in any of some directories, innermost first.
func (l Limits) Over(tree Tree, dirs ...uint64) (over []uint64) {
	for dir := range tree.Above(realm.Live, dirs...) {
		if l[uint64(dir)] != nil {
			over = append(over, uint64(dir))
		}
	}
	return over
}

// Meter is part of a shard's machine, and is guarded as that is. It is ready after Load.
type Meter struct {
	Limits  Limits
	used    map[uint64]Usage
	unsaved []uint64 // The quotas whose usage has changed since Save.
	latest  []uint64 // The quotas that counted the last inode to change.
	epoch   uint64   // Rises whenever the changes to inodes no longer explain the usage.
	counted uint64   // The epoch of the last count. The usage is exact if the two are equal.
	any     atomic.Bool
}

// Load takes over what was stored.
func (m *Meter) Load(limits Limits, used map[uint64]Usage, epoch, counted uint64) {
	m.Limits, m.used, m.unsaved, m.epoch, m.counted = limits, used, nil, epoch, counted
	m.any.Store(len(limits) > 0)
}

// Save passes on each usage that has changed since the last call.
func (m *Meter) Save(store func(dir uint64, used Usage)) {
	slices.Sort(m.unsaved)
	for _, dir := range slices.Compact(m.unsaved) {
		store(dir, m.used[dir])
	}
	m.unsaved = m.unsaved[:0]
}

// Any reports whether there is a quota. It needs no lock.
func (m *Meter) Any() bool { return m.any.Load() }

// Epoch rises whenever the inodes have to be counted again.
func (m *Meter) Epoch() uint64 { return m.epoch }

// Counted returns the epoch of the last count.
func (m *Meter) Counted() uint64 { return m.counted }

// Outdated reports whether the shard's inodes have to be counted.
func (m *Meter) Outdated() bool { return m.Any() && m.counted != m.epoch }

// Doubt asks for a count.
func (m *Meter) Doubt() { m.epoch++ }

func (m *Meter) add(dir uint64, change Usage) {
	m.used[dir], m.unsaved = m.used[dir].Plus(change), append(m.unsaved, dir)
}

// Set adds or replaces a quota.
func (m *Meter) Set(quota *pb.Quota) {
	if m.Limits[quota.Dir] == nil {
		m.epoch++
	}
	m.Limits[quota.Dir] = quota
	m.any.Store(true)
}

// Remove ends a quota.
func (m *Meter) Remove(dir uint64) {
	delete(m.Limits, dir)
	delete(m.used, dir)
	m.unsaved = append(m.unsaved, dir)
	m.any.Store(len(m.Limits) > 0)
}

// Changed takes two states of an inode. The first is nil if it is new.
func (m *Meter) Changed(tree Tree, was, now *pb.Inode) {
	if Of(was) == Of(now) && slices.Equal(was.GetParents(), now.Parents) {
		return
	}
	for _, dir := range m.Limits.Over(tree, was.GetParents()...) {
		m.add(dir, Usage{}.Minus(Of(was)))
	}
	over := m.Limits.Over(tree, now.Parents...)
	if len(over) > 0 {
		m.latest = over
	}
	for _, dir := range over {
		m.add(dir, Of(now))
	}
}

// Moving is told before a directory that may hold inodes of this shard gets another parent.
func (m *Meter) Moving(tree Tree, dir, parent uint64) {
	if !slices.Equal(m.Limits.Over(tree, uint64(tree.Parent(realm.Ino(dir), realm.Live))), m.Limits.Over(tree, parent)) {
		m.epoch++
	}
}

// Reading is a meter at one instant.
type Reading struct {
	limits         Limits
	used           map[uint64]Usage
	epoch, counted uint64
}

// Read returns what a count of the present state will need.
func (m *Meter) Read() Reading {
	return Reading{maps.Clone(m.Limits), maps.Clone(m.used), m.epoch, m.counted}
}

// Count adds up the inodes of that instant, and returns by how much the meter was off.
func (r Reading) Count(tree Tree, inodes iter.Seq[*pb.Inode]) *pb.QuotaCount {
	totals := map[uint64]Usage{}
	var parents, over []uint64
	for inode := range inodes {
		if !slices.Equal(inode.Parents, parents) { // Files that were made together mostly are together.
			parents, over = inode.Parents, r.limits.Over(tree, inode.Parents...)
		}
		for _, dir := range over {
			totals[dir] = totals[dir].Plus(Of(inode))
		}
	}
	count := &pb.QuotaCount{Epoch: r.epoch, Counted: r.counted}
	for _, dir := range slices.Sorted(maps.Keys(r.limits)) {
		if off := totals[dir].Minus(r.used[dir]); off != (Usage{}) {
			count.Corrections = append(count.Corrections, &pb.QuotaCount_Correction{Dir: dir, Bytes: off.Bytes, Files: off.Files})
		}
	}
	return count
}

// Correct applies a count, unless another has been applied since its reading.
func (m *Meter) Correct(count *pb.QuotaCount) {
	if count.Counted != m.counted {
		return
	}
	m.counted = count.Epoch
	for _, off := range count.Corrections {
		if m.Limits[off.Dir] != nil {
			m.add(off.Dir, Usage{off.Bytes, off.Files})
		}
	}
}
