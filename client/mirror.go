package client

import "github.com/realmfs/realmfs/client/internal/save"

// Precedes reports whether a describes older contents of a file than b does.
func (a Attr) Precedes(b Attr) bool { return a.version.Compare(b.version) < 0 }

// Basis stands for all that has happened to an open file other than this client's own
// changes. It is never 0.
type Basis = save.Basis

// ErrOtherBasis refuses a write that was meant for a Basis that the file no longer has.
var ErrOtherBasis = save.ErrOtherBasis

// Mirror tells whether a caller's copy of a file, such as the kernel's page cache, is
// still good. The caller applies to its copy every change that it makes through the
// handles given to Follow. Any other change outdates the copy, whatever the file's
// times say. The zero Mirror stands for a copy of unknown age.
type Mirror struct{ copy save.CopyVersion }

// Holds reports whether the copy is at least as new as the contents that attr describes.
func (m *Mirror) Holds(attr Attr) bool {
	version, known := m.copy.Get()
	return known && version.Compare(attr.version) >= 0
}

// Renew notes that the caller discards its copy, having seen attr.
func (m *Mirror) Renew(attr Attr) { m.copy.Set(attr.version) }

// Outdate notes that the copy has a change that the file has refused.
func (m *Mirror) Outdate() { m.copy.Forget() }

// Follow says that the caller applies this handle's changes to the mirror's copy.
func (m *Mirror) Follow(f *File) { m.copy.Follow(f.handle) }

// MirrorState is that of a Mirror. It holds only for a file that is open in the same State.
type MirrorState save.Version

// Save returns nil for a copy of unknown age.
func (m *Mirror) Save() *MirrorState {
	if version, known := m.copy.Get(); known {
		return new(MirrorState(version))
	}
	return nil
}

// Restore undoes Save.
func (m *Mirror) Restore(s *MirrorState) {
	if s != nil {
		m.copy.Set(save.Version(*s))
	}
}
