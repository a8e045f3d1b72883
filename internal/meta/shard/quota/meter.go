// Package quota works out how much of each quota is used. It does no I/O.
//
// The usage of a quota is the size of its directory: see package sums. Each shard has the part
// that its own inodes add, wherever their names are. Every replica's Meter keeps a copy of those
// parts in memory, and the leader's Book adds what the other shards say. Their last reports are
// stored too, for a new leader that cannot reach them.
//
// The sizes that writers have announced have accounts of their own. Those are not stored, and a
// restart works them out from the leased files.
package quota

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/meta/shard/sums"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// announcement is the growth that a file's writer may have accepted, and has yet to commit.
type announcement struct {
	session realm.Session
	parents []uint64
	bytes   int64
}

// Account is one of a quota's sums. Without a session it is the usage, and with one
// it is the growth that this session has announced.
type Account struct {
	Dir     uint64
	Session realm.Session
}

// allSessions has the sum of a quota's announcements.
const allSessions = realm.Session(math.MaxUint64)

// Ledger has the accounts that are not zero.
type Ledger map[Account]sums.Sum

func (l Ledger) set(account Account, sum sums.Sum) {
	if l[account] = sum; sum == (sums.Sum{}) {
		delete(l, account)
	}
}

// enter adds an announcement to the accounts of some quotas with Sum.Plus, or takes it out with Sum.Minus.
func (l Ledger) enter(a announcement, dirs []uint64, apply func(sums.Sum, sums.Sum) sums.Sum) {
	for _, dir := range dirs {
		for _, account := range [...]Account{{dir, a.session}, {dir, allSessions}} {
			l.set(account, apply(l[account], sums.Sum{Bytes: a.bytes}))
		}
	}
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

// Meter is part of a shard's machine, and is guarded as that is. Reset makes it ready.
type Meter struct {
	Limits    Limits
	used      Ledger                 // By this shard's inodes.
	reported  map[realm.Shard]Ledger // By the others', as it is stored.
	announced map[uint64]announcement
	misplaced bool     // The announcements may be under other quotas than they were entered for.
	changing  []uint64 // The quotas whose usage the present command has changed,
	latest    []uint64 // and those of the last command that changed any.
	made      uint64   // Rises with each new quota.
	any       atomic.Bool
}

// Any reports whether there is a quota. It needs no lock.
func (m *Meter) Any() bool { return m.any.Load() }

// Reset forgets all.
func (m *Meter) Reset() {
	m.Limits, m.used, m.announced = Limits{}, Ledger{}, map[uint64]announcement{}
	m.reported = map[realm.Shard]Ledger{}
	m.any.Store(false)
}

// Set adds or replaces a quota, with the stored sum of its directory.
func (m *Meter) Set(quota *pb.Quota, used sums.Sum) {
	if m.Limits[quota.Dir] == nil {
		m.made++
		m.misplaced = true
	}
	m.Limits[quota.Dir] = quota
	m.used.set(Account{Dir: quota.Dir}, used)
	m.any.Store(true)
}

// Remove ends a quota.
func (m *Meter) Remove(dir uint64) {
	delete(m.Limits, dir)
	maps.DeleteFunc(m.used, func(account Account, _ sums.Sum) bool { return account.Dir == dir })
	for _, used := range m.reported {
		delete(used, Account{Dir: dir})
	}
	m.any.Store(len(m.Limits) > 0)
}

// Reported takes another shard's stored part of a quota.
func (m *Meter) Reported(shard realm.Shard, used *pb.Quota) {
	if m.reported[shard] == nil {
		m.reported[shard] = Ledger{}
	}
	m.reported[shard].set(decode(used))
}

// Summed takes the new sum of any directory.
func (m *Meter) Summed(dir realm.Ino, sum sums.Sum) {
	if m.Limits[uint64(dir)] != nil {
		m.used.set(Account{Dir: uint64(dir)}, sum)
		m.changing = append(m.changing, uint64(dir))
	}
}

// NoteAnnouncement takes the new state of any inode.
func (m *Meter) NoteAnnouncement(tree Tree, inode *pb.Inode) {
	if was, found := m.announced[inode.Ino]; found {
		m.used.enter(was, m.Limits.Over(tree, was.parents...), sums.Sum.Minus)
		delete(m.announced, inode.Ino)
	}
	if inode.Announced > inode.Size {
		now := announcement{realm.Session(inode.Writer), slices.Clone(inode.Parents), int64(inode.Announced - inode.Size)}
		m.used.enter(now, m.Limits.Over(tree, now.parents...), sums.Sum.Plus)
		m.announced[inode.Ino] = now
	}
}

// Moved is told when a directory that may hold inodes of this shard gets another parent.
func (m *Meter) Moved() { m.misplaced = true }

// Finish ends each command.
func (m *Meter) Finish(tree Tree) {
	if len(m.changing) > 0 {
		m.latest, m.changing = m.changing, m.latest[:0]
	}
	if m.misplaced {
		maps.DeleteFunc(m.used, func(account Account, _ sums.Sum) bool { return account.Session != 0 })
		for _, a := range m.announced {
			m.used.enter(a, m.Limits.Over(tree, a.parents...), sums.Sum.Plus)
		}
	}
	m.misplaced = false
}
