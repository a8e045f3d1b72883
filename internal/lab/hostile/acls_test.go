package hostile

import (
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var lockedOut = []acl.Entry{{Tag: acl.Owner, Perm: 7}, {Tag: acl.User, ID: 1001}, {Tag: acl.OwningGroup}, {Tag: acl.Mask, Perm: 5}, {Tag: acl.Others, Perm: 5}}

func TestAShardStoresOnlyValidACLs(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		file := a.create("plate").Ino
		set := func(ino uint64, name string, entries ...acl.Entry) error {
			xattr := &pb.Xattr{Name: []byte(name), Value: []byte(acl.Of(entries...))}
			return second(a.commit(&pb.Step{Op: &pb.Step_SetXattr{SetXattr: &pb.SetXattr{Ino: ino, Xattr: xattr}}}))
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
		for _, name := range []string{acl.AccessName, acl.DefaultName, "user.secret"} {
			s.ok(s.owner.SetXattr(s.ctx, client.Root, name, []byte(acl.Of(lockedOut...)), 0))
		}
		reply, err := s.render().stat(0, client.Root.Ino)
		s.ok(err)
		if len(reply.Inode.Xattrs) != 1 || wire.StoredACL(reply.Inode, acl.AccessName) == "" {
			t.Errorf("it shows %v", reply.Inode.Xattrs)
		}
	})
}
