package client

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/internal/acl"
)

// ACL is a POSIX access control list, in the form that Linux gives to the extended
// attribute system.posix_acl_access. The empty one stands for none.
type ACL = acl.List

// Access returns all that decides who may use the node.
func (a Attr) Access() acl.File { return acl.File{Mode: a.Mode, UID: a.UID, GID: a.GID, List: a.ACL} }

// ACLs returns a node's access ACL, with the entries that repeat the mode, and its default ACL.
func (c *Client) ACLs(ctx context.Context, node Node, fresh Freshness) (access, inherited ACL, err error) {
	err = c.inspect(ctx, node, fresh, func(n *inode) {
		if access = ACL(n.Record().AccessAcl).WithMode(n.Record().Mode); !node.SnapDir {
			inherited = ACL(n.Record().DefaultAcl)
		}
	})
	return access, inherited, err
}

// encodeACL returns nil only for an ACL that is to stay as it is.
func encodeACL(list *ACL) []byte {
	if list == nil {
		return nil
	}
	return append([]byte{}, *list...)
}

// checkACLSizes keeps an endless ACL out of the log. The shard checks the rest.
func (change AttrChange) checkACLSizes() error {
	for _, list := range []*ACL{change.ACL, change.DefaultACL} {
		if list != nil && len(*list) > acl.MaxSize {
			return syscall.E2BIG
		}
	}
	return nil
}
