package shard

import (
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// noteUnnamed lists a file that is made in a directory without a name. It is reaped like any
// orphan once nobody has it open, so nothing is left if its client dies.
func (u *update) noteUnnamed(file *pb.Inode, dir realm.Ino) {
	file.UnnamedSince, file.Ancestors = new(u.totals.Index), ancestorsOf(u.Reader, dir)
	u.noteOrphan(file)
}

// adopt takes a file off the list of orphans, if it is getting its first name.
func (u *update) adopt(file *pb.Inode) {
	if file.UnnamedSince == nil {
		return
	}
	kv.Delete(u.state, u.keys.orphans.Uint(*file.UnnamedSince).Uint(file.Ino))
	u.totals.Orphans--
	file.UnnamedSince, file.Ancestors = nil, nil
}

// isBeingLinked reports whether an undecided operation, which must not fail, changes an inode's links.
func (m *Machine) isBeingLinked(ino realm.Ino) bool {
	for _, prepared := range m.prepared {
		if slices.ContainsFunc(prepared.Part.GetLinks(), func(edit *pb.Part_LinkEdit) bool { return realm.Ino(edit.Ino) == ino }) {
			return true
		}
	}
	return false
}
