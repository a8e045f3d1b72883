package hostile

import (
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var lockedOut = []acl.Entry{{Tag: acl.Owner, Perm: 7}, {Tag: acl.User, ID: 1001}, {Tag: acl.OwningGroup}, {Tag: acl.Mask, Perm: 5}, {Tag: acl.Others, Perm: 5}}

func TestAShardStoresOnlyValidACLs(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file := a.create("plate").Ino
		set := func(ino uint64, name string, entries ...acl.Entry) error {
			op := &pb.SetAttr{Ino: ino, AccessAcl: []byte(acl.Of(entries...))}
			if name == acl.DefaultName {
				op.AccessAcl, op.DefaultAcl = nil, op.AccessAcl
			}
			return second(a.commit(&pb.Step{Op: &pb.Step_SetAttr{SetAttr: op}}))
		}
		long := slices.Insert(slices.Clone(lockedOut), 1, slices.Repeat(lockedOut[1:2], acl.MaxEntries)...)
		for _, name := range []string{acl.AccessName, acl.DefaultName} {
			s.refused("an ACL without its owner", set(s.ino(shot), name, lockedOut[1:]...), syscall.EINVAL)
			s.refused("an endless ACL", set(s.ino(shot), name, long...), syscall.E2BIG)
		}
		s.refused("a file's default ACL", set(file, acl.DefaultName, lockedOut...), syscall.EACCES)
		s.ok(set(file, acl.AccessName, lockedOut...))
	})
}

// A mount with a subtree's credential needs the ACLs above the subtree, to know who may walk there.
func TestADirectoryOnTheWayShowsOnlyItsAccessACL(t *testing.T) {
	inStudio(t, func(s *studio) {
		list := acl.Of(lockedOut...)
		s.ok(second(s.owner.SetAttr(s.ctx, client.Root, client.AttrChange{ACL: &list, DefaultACL: &list})))
		reply, err := s.render().stat(0, client.Root.Ino)
		s.ok(err)
		if len(reply.Inode.DefaultAcl) > 0 || len(reply.Inode.AccessAcl) == 0 {
			t.Errorf("it shows %v", reply.Inode.Xattrs)
		}
	})
}
