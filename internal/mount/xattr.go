package mount

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/realm"
)

// capabilityXattr is never stored, so no write has to remove it.
const capabilityXattr = "security.capability"

// isForeign is true of attributes that would be stored and not obeyed, such as the ACLs of NFSv4.
func isForeign(name string) bool { return strings.HasPrefix(name, "system.") && !acl.IsName(name) }

func (f *fileSystem) GetXAttr(interrupt <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if isForeign(name) && name != realm.OwnerXattr {
		return 0, fuse.ENOTSUP
	} else if name == capabilityXattr {
		return 0, fuse.ENODATA
	}
	r := f.begin(interrupt, in)
	defer r.end()
	if name == acl.AccessName {
		r.node.acl.noteAsked(in.Unique)
	}
	value, err := r.getXattr(name)
	if err != nil {
		return 0, r.status(err)
	}
	return fill(dest, value)
}

func (r *request) getXattr(name string) ([]byte, error) {
	if acl.IsName(name) {
		return r.getACL(name)
	} else if r.node.ID == madeUp {
		return nil, syscall.ENODATA
	} else if name == realm.OwnerXattr {
		return r.describeOwner()
	}
	return withinMaxAge(r, func(fresh client.Freshness) ([]byte, error) {
		return r.client.GetXattr(r.xattrContext(), r.node.ID, name, fresh)
	})
}

func (r *request) describeOwner() ([]byte, error) {
	attr, err := r.client.Stat(r.ctx, r.node.ID, client.Latest)
	if err != nil {
		return nil, err
	}
	access, inherited, err := r.client.ACLs(r.ctx, r.node.ID, client.Recent)
	return fmt.Appendf(nil, "%d:%d:%x:%x", attr.UID, attr.GID, sha256.Sum256([]byte(access)), sha256.Sum256([]byte(inherited))), err
}

// xattrNames includes the ACLs. It leaves out the attributes that a user of the library has given names under which no program could read them.
func (r *request) xattrNames(fresh client.Freshness) ([]string, error) {
	names, err := r.client.ListXattrs(r.xattrContext(), r.node.ID, fresh)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return acl.IsName(name) || isForeign(name) || name == capabilityXattr || strings.ContainsRune(name, 0)
	})
	access, inherited, err := r.client.ACLs(r.ctx, r.node.ID, client.Recent)
	if access != "" {
		names = append(names, acl.AccessName)
	}
	if inherited != "" {
		names = append(names, acl.DefaultName)
	}
	return names, err
}

func (f *fileSystem) ListXAttr(interrupt <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	r := f.begin(interrupt, in)
	defer r.end()
	if r.node.ID == madeUp {
		return 0, fuse.OK
	}
	names, err := withinMaxAge(&r, r.xattrNames)
	if err != nil {
		return 0, r.status(err)
	}
	var list []byte
	for _, name := range names {
		if in.Uid == 0 || !strings.HasPrefix(name, "trusted.") {
			list = append(append(list, name...), 0)
		}
	}
	return fill(dest, list)
}

func fill(dest, value []byte) (uint32, fuse.Status) {
	if copy(dest, value) < len(value) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(len(value)), fuse.OK
}

func (f *fileSystem) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if r.waitsUnlocked {
		return r.stale()
	}
	if acl.IsName(name) {
		return r.status(r.setACL(name, value, in.SetXAttrFlags&fuse.SETXATTR_ACL_KILL_SGID != 0))
	}
	err := r.mayChangeXattr(name)
	if err == nil {
		// The request's buffer is used again once this returns.
		err = f.client.SetXattr(r.ctx, r.node.ID, name, append([]byte{}, value...), int(in.Flags))
	}
	return r.status(err)
}

func (f *fileSystem) RemoveXAttr(interrupt <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if strings.HasPrefix(name, markerName) {
		f.table.Node(in.NodeId).noteLocked()
		if do, found := f.whileLocked.LoadAndDelete(name); found {
			f.kernel.Relieve()
			do.(func())()
		}
		return fuse.ENODATA
	}
	r := f.begin(interrupt, in)
	defer r.end()
	if r.waitsUnlocked {
		return r.stale()
	}
	if acl.IsName(name) {
		return r.status(r.setACL(name, nil, false))
	}
	err := r.mayChangeXattr(name)
	if err == nil {
		err = f.client.RemoveXattr(r.ctx, r.node.ID, name)
	}
	return r.status(err)
}

func (r *request) mayChangeXattr(name string) error {
	if !r.node.ID.ReadOnly() && (isForeign(name) || name == capabilityXattr) {
		return syscall.ENOTSUP
	} else if !r.obeysSticky(name) {
		return syscall.EPERM
	}
	return nil
}
