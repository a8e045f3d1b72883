package wire

import (
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// StoredACL returns one of an inode's access control lists as it is stored, or the empty one.
func StoredACL(inode *pb.Inode, name string) acl.List {
	for _, xattr := range inode.GetXattrs() {
		if string(xattr.Name) == name {
			return acl.List(xattr.Value)
		}
	}
	return ""
}
