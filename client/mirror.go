package client

import (
	"cmp"
	"errors"
	"sync"
)

// version orders the contents of one file as this client has seen them. Unlike a
// generation, it stays the same when the client's own writes are committed.
type version struct {
	losses     uint64 // How many sessions the client had lost, perhaps with writes to the file.
	era        uint64 // Generations are ordered only within one.
	generation uint64 // The newest that the client has learnt from a shard and not made itself.
	edit       uint64 // The tick of the client's latest change since then, or 0.
}

func (c *Client) versionOf(n *inode) version {
	era, generation, edit := n.Version()
	return version{c.counters.SessionsLost, era, generation, edit}
}

func (v version) compare(other version) int {
	return cmp.Or(
		cmp.Compare(v.losses, other.losses), cmp.Compare(v.era, other.era),
		cmp.Compare(v.generation, other.generation), cmp.Compare(v.edit, other.edit),
	)
}

// Precedes reports whether a describes older contents of a file than b does.
func (a Attr) Precedes(b Attr) bool { return a.version.compare(b.version) < 0 }

// Basis stands for all that has happened to an open file other than this client's own
// changes. It is never 0.
type Basis uint64

// ErrOtherBasis refuses a write that was meant for a Basis that the file no longer has.
var ErrOtherBasis = errors.New("another client has changed the file")

// Basis returns one that is no newer than what a later read gives.
func (f *File) Basis() Basis {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	return f.basisLocked()
}

func (f *File) basisLocked() Basis { return f.client.basisOf(f.inode) }

func (c *Client) basisOf(n *inode) Basis {
	return Basis(1 + c.counters.SessionsLost + n.Inheritances())
}

// RefuseWriteBack passes on an error for which the caller drops a write-back, as Write would have.
func (f *File) RefuseWriteBack(err error) error {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	return f.refuseWriteBackLocked(err)
}

// Mirror tells whether a caller's copy of a file, such as the kernel's page cache, is
// still good. The caller applies to its copy every change that it makes through the
// handles given to Follow. Any other change outdates the copy, whatever the file's
// times say. The zero Mirror stands for a copy of unknown age.
type Mirror struct {
	mu      sync.Mutex
	known   bool
	version version
}

// Holds reports whether the copy is at least as new as the contents that attr describes.
func (m *Mirror) Holds(attr Attr) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.known && m.version.compare(attr.version) >= 0
}

// Renew notes that the caller discards its copy, having seen attr.
func (m *Mirror) Renew(attr Attr) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.known, m.version = true, attr.version
}

// Outdate notes that the copy has a change that the file has refused.
func (m *Mirror) Outdate() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.known = false
}

// Follow says that the caller applies this handle's changes to the mirror's copy.
func (m *Mirror) Follow(f *File) {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	f.mirror = m
}

// noteEdit gives the file a new version, with Client.mu held.
func (f *File) noteEdit() {
	c, m := f.client, f.mirror
	before := c.versionOf(f.inode)
	c.tree.NoteEdit(f.inode)
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.version == before {
		m.version = c.versionOf(f.inode)
	}
}
