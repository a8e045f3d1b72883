package shard

import (
	"bytes"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// areAsExpected reports whether some directories lie where a step expects them. Whoever moves
// a directory is not answered until the shards below it know, so this shard's tree is new enough.
func (u *update) areAsExpected(all []*pb.Whereabouts) bool {
	for _, expected := range all {
		top := realm.Ino(expected.Top)
		if !u.Under(realm.Ino(expected.Dir), top) {
			return false
		}
		if at := expected.TopAt; at != nil && (u.Parent(top, realm.Live) != realm.Ino(at.Dir) || !bytes.Equal(u.NameOf(top), at.Name)) {
			return false
		}
	}
	return true
}

// isHeldUnchanged reports whether an undecided step counts on an inode's contents or ctime, so that a change must wait for the decision.
func (u *update) isHeldUnchanged(ino realm.Ino) bool {
	holds := func(edit *pb.Part_LinkEdit) bool {
		return realm.Ino(edit.Ino) == ino && (edit.Expected.GetContents() != nil || edit.Expected.GetCtime() != 0)
	}
	for _, prepared := range u.prepared {
		if slices.ContainsFunc(prepared.Part.GetLinks(), holds) {
			return true
		}
	}
	return false
}
