package client

import (
	"cmp"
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
	return version{c.counters.SessionsLost, n.era, n.inherited, n.edited}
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
	have, want := m.version, attr.version
	return m.known && cmp.Or(
		cmp.Compare(have.losses, want.losses), cmp.Compare(have.era, want.era),
		cmp.Compare(have.generation, want.generation), cmp.Compare(have.edit, want.edit),
	) >= 0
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
	c.ticks++
	f.inode.edited = c.ticks
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.version == before {
		m.version = c.versionOf(f.inode)
	}
}
