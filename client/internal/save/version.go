package save

import (
	"cmp"
	"errors"
	"sync"
)

// Version orders the contents of one file as this client has seen them. Unlike a
// generation, it stays the same when the client's own writes are committed.
type Version struct {
	Losses     uint64 // How many sessions the client had lost, perhaps with writes to the file.
	Era        uint64 // Generations are ordered only within one.
	Generation uint64 // The newest that the client has learnt from a shard and not made itself.
	Edit       uint64 // The tick of the client's latest change since then, or 0.
}

// VersionLocked returns that of a file's contents, with the uncommitted changes.
func (c *Committer) VersionLocked(n *Inode) Version {
	era, generation, edit := n.Version()
	return Version{c.counters.SessionsLost, era, generation, edit}
}

// Compare is negative if v is the older.
func (v Version) Compare(other Version) int {
	return cmp.Or(
		cmp.Compare(v.Losses, other.Losses), cmp.Compare(v.Era, other.Era),
		cmp.Compare(v.Generation, other.Generation), cmp.Compare(v.Edit, other.Edit),
	)
}

// CopyVersion is the Version of a caller's copy of a file. It has a lock of its own, which comes after Committer.mu.
// The zero value stands for a copy of unknown age.
type CopyVersion struct {
	mu      sync.Mutex
	known   bool
	version Version
}

// Get reports false if the copy's age is unknown.
func (m *CopyVersion) Get() (_ Version, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.version, m.known
}

// Set notes that the copy has the given contents.
func (m *CopyVersion) Set(version Version) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.known, m.version = true, version
}

// Forget makes the copy's age unknown.
func (m *CopyVersion) Forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.known = false
}

// Follow lets each of a handle's changes move the version on, if that was up to date.
func (m *CopyVersion) Follow(f *File) {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	f.mirror = m
}

// Basis stands for all that has happened to an open file other than this client's own
// changes. It is never 0.
type Basis uint64

// ErrOtherBasis refuses a write that was meant for a Basis that the file no longer has.
var ErrOtherBasis = errors.New("another client has changed the file")

// Basis returns one that is no newer than what a later read gives.
func (f *File) Basis() Basis {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.basisLocked()
}

func (f *File) basisLocked() Basis { return f.committer.basisOf(f.inode) }

func (c *Committer) basisOf(n *Inode) Basis {
	return Basis(1 + c.counters.SessionsLost + n.Inheritances())
}

// RefuseWriteBack passes on an error for which the caller drops a write-back, as Write would have.
func (f *File) RefuseWriteBack(err error) error {
	f.committer.mu.Lock()
	defer f.committer.mu.Unlock()
	return f.refuseWriteBackLocked(err)
}

// noteEdit gives the file a new version, with Committer.mu held.
func (f *File) noteEdit() {
	c, m := f.committer, f.mirror
	before := c.VersionLocked(f.inode)
	c.tree.NoteEdit(f.inode)
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.version == before {
		m.version = c.VersionLocked(f.inode)
	}
}
