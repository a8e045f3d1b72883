// Package quota works out how much of each quota is used. It does no I/O.
//
// An inode counts once for each quota above any of its names: as a file, and with
// its size if it is a regular one. Each shard counts its own inodes, wherever their
// names are. Its leader goes through them all when it starts, when a quota is made,
// and when a directory moves in or out of one. In between, every replica's Meter adds
// up the changes, and the leader's Book has the sum, with what the other shards say.
//
// The sizes that writers have announced are counted in the same way, in accounts of their own.
//
// Only the limits are stored. No count survives a crash, so none can stay wrong.
package quota

import (
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Usage is an amount of a quota, or a change to one. Sums are exact, whatever the
// order of the changes, although a few thousand sparse files outgrow 64 bits.
type Usage struct {
	Bytes, Files int64
	wraps        int64 // How many times 2^64 the bytes are more than Bytes.
}

// Plus returns the sum.
func (u Usage) Plus(other Usage) Usage {
	return u.carry(Usage{u.Bytes + other.Bytes, u.Files + other.Files, u.wraps + other.wraps}, other.Bytes > 0)
}

// Minus returns the difference.
func (u Usage) Minus(other Usage) Usage {
	return u.carry(Usage{u.Bytes - other.Bytes, u.Files - other.Files, u.wraps - other.wraps}, other.Bytes < 0)
}

// carry counts the wrap, if the bytes went the other way than they should have.
func (u Usage) carry(result Usage, shouldGrow bool) Usage {
	if shouldGrow && result.Bytes < u.Bytes {
		result.wraps++
	} else if !shouldGrow && result.Bytes > u.Bytes {
		result.wraps--
	}
	return result
}

// reportedBytes stops at the highest limit that a quota can have.
func (u Usage) reportedBytes() uint64 {
	switch {
	case u.wraps > 0:
		return math.MaxInt64
	case u.wraps < 0:
		return 0
	}
	return uint64(max(0, u.Bytes))
}

// Of returns what an inode, which may be nil, adds to a quota that counts it.
func Of(inode *pb.Inode) Usage {
	switch {
	case inode == nil:
		return Usage{}
	case inode.Mode&syscall.S_IFMT == syscall.S_IFREG:
		return Usage{Bytes: int64(inode.Size), Files: 1}
	}
	return Usage{Files: 1}
}

// announcedBy returns what the announced size of an inode, which may be nil, will add to that.
func announcedBy(inode *pb.Inode) Usage {
	return Usage{Bytes: int64(max(inode.GetAnnounced(), inode.GetSize()) - inode.GetSize())}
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
type Ledger map[Account]Usage

func (l Ledger) set(account Account, sum Usage) {
	if l[account] = sum; sum == (Usage{}) {
		delete(l, account)
	}
}

// enter adds an inode to the accounts of some quotas with Usage.Plus, or takes it out with Usage.Minus.
func (l Ledger) enter(inode *pb.Inode, dirs []uint64, apply func(Usage, Usage) Usage) {
	post := func(account Account, amount Usage) { l.set(account, apply(l[account], amount)) }
	for _, dir := range dirs {
		post(Account{Dir: dir}, Of(inode))
		if more := announcedBy(inode); more.Bytes > 0 {
			post(Account{dir, realm.Session(inode.Writer)}, more)
			post(Account{dir, allSessions}, more)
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

// Count adds up inodes.
func (l Limits) Count(tree Tree, inodes iter.Seq[*pb.Inode]) Ledger {
	totals := Ledger{}
	var parents, over []uint64
	for inode := range inodes {
		if !slices.Equal(inode.Parents, parents) { // Files that were made together mostly are together.
			parents, over = inode.Parents, l.Over(tree, inode.Parents...)
		}
		totals.enter(inode, over, Usage.Plus)
	}
	return totals
}

// Meter is part of a shard's machine, and is guarded as that is. The zero value is ready.
type Meter struct {
	Limits  Limits
	changes Ledger   // Since the machine was loaded.
	latest  []uint64 // The quotas that counted the last inode to change.
	epoch   uint64
	any     atomic.Bool
}

// Any reports whether there is a quota. It needs no lock.
func (m *Meter) Any() bool { return m.any.Load() }

// Epoch rises whenever a count and the changes since no longer give the usage.
func (m *Meter) Epoch() uint64 { return m.epoch }

// Reset forgets all.
func (m *Meter) Reset() {
	m.Limits, m.changes = Limits{}, Ledger{}
	m.epoch++
	m.any.Store(false)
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
	maps.DeleteFunc(m.changes, func(account Account, _ Usage) bool { return account.Dir == dir })
	m.any.Store(len(m.Limits) > 0)
}

// Changed takes two states of an inode. The first is nil if it is new.
func (m *Meter) Changed(tree Tree, was, now *pb.Inode) {
	if Of(was) == Of(now) && announcedBy(was) == announcedBy(now) && slices.Equal(was.GetParents(), now.Parents) {
		return
	}
	m.changes.enter(was, m.Limits.Over(tree, was.GetParents()...), Usage.Minus)
	over := m.Limits.Over(tree, now.Parents...)
	if len(over) > 0 {
		m.latest = over
	}
	m.changes.enter(now, over, Usage.Plus)
}

// Moving is told before a directory that may hold inodes of this shard gets another parent.
func (m *Meter) Moving(tree Tree, dir, parent uint64) {
	if !slices.Equal(m.Limits.Over(tree, uint64(tree.Parent(realm.Ino(dir), realm.Live))), m.Limits.Over(tree, parent)) {
		m.epoch++
	}
}

// Reading is a meter at one instant.
type Reading struct {
	Limits  Limits
	changes Ledger
	epoch   uint64
}

// Read returns what a count of the present state will need.
func (m *Meter) Read() Reading { return Reading{maps.Clone(m.Limits), maps.Clone(m.changes), m.epoch} }
