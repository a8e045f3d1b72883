package mount

import (
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
)

// The kernel enforces ACLs. It forgets a node's ACL at every lookup, and whenever it fetches the
// attributes, and asks for it again when it next checks a caller who is not the owner. So an ACL
// is exactly as fresh as the mode. The answer comes from the record that the lookup has just used.

// accessACL returns ENODATA if the mode alone decides.
func (r *request) accessACL() ([]byte, error) {
	if r.node.claim != nil {
		return nil, syscall.ENODATA
	}
	mode, list := r.table.lastAccess(r.node)
	if r.node.id.Snapshot == 0 {
		attr, err := r.client.Stat(r.ctx, r.node.id, client.Recent)
		switch {
		case isGone(err): // It may still be somebody's working directory.
		case err != nil:
			return nil, err
		case list != "" && attr.ACL == "" && attr.Mode != mode:
			// The ACL has just been removed, and the kernel would take its mask for the group's rights.
			r.forgetAttr(r.node)
			list, mode = acl.OfMode(attr.Mode), attr.Mode
		default:
			list, mode = attr.ACL, attr.Mode
		}
	}
	if list == "" {
		return nil, syscall.ENODATA
	}
	return []byte(list.WithMode(mode)), nil
}

// setACL removes the ACL if the value is empty.
func (r *request) setACL(name string, value []byte, clearSetgid bool) error {
	if r.table.noACLs && r.caller.Uid != 0 {
		// A kernel that enforces no ACLs does not say when to clear setgid, and an old one lets anybody set them.
		attr, err := r.client.Stat(r.ctx, r.node.id, client.Latest)
		if err != nil {
			return err
		} else if attr.UID != r.caller.Uid {
			return syscall.EPERM
		}
		clearSetgid = attr.GID != r.caller.Gid
	}
	if r.table.noACLs { // Nor does it expect the mode to change.
		defer r.forgetAttr(r.node)
	}
	err := r.client.SetACL(r.ctx, r.node.id, name, value, clearSetgid)
	if err != nil {
		return err
	}
	attr, err := r.client.Stat(r.ctx, r.node.id, client.Recent)
	if err == nil { // The change has been made, whatever has become of the node since.
		r.table.noteAccess(r.node, attr)
	}
	return nil
}

func (t *table) lastAccess(n *node) (mode uint32, list acl.List) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return n.attr.Mode, n.acl
}

func (t *table) noteAccess(n *node, attr client.Attr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n.attr.Mode, n.acl = attr.Mode, attr.ACL
}
