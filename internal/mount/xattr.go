package mount

import (
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// capabilityXattr is never stored, so no write has to remove it.
const capabilityXattr = "security.capability"

// isACL is true of attributes that would be stored and not obeyed. Refusing them
// makes cp and rsync fall back to the mode bits.
func isACL(name string) bool { return strings.HasPrefix(name, "system.") }

func (f *fileSystem) GetXAttr(interrupt <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if isACL(name) {
		return 0, fuse.ENOTSUP
	} else if name == capabilityXattr {
		return 0, fuse.ENODATA
	}
	r := f.begin(interrupt, in)
	defer r.end()
	if r.node.ID == madeUp {
		return 0, fuse.ENODATA
	}
	value, err := withinMaxAge(&r, func(fresh client.Freshness) ([]byte, error) { return f.client.GetXattr(r.ctx, r.node.ID, name, fresh) })
	if err != nil {
		return 0, r.status(err)
	}
	return fill(dest, value)
}

func (f *fileSystem) ListXAttr(interrupt <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	r := f.begin(interrupt, in)
	defer r.end()
	if r.node.ID == madeUp {
		return 0, fuse.OK
	}
	names, err := withinMaxAge(&r, func(fresh client.Freshness) ([]string, error) { return f.client.ListXattrs(r.ctx, r.node.ID, fresh) })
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
	if status := r.checkWay(r.node); !status.Ok() {
		return status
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
	if status := r.checkWay(r.node); !status.Ok() {
		return status
	}
	err := r.mayChangeXattr(name)
	if err == nil {
		err = f.client.RemoveXattr(r.ctx, r.node.ID, name)
	}
	return r.status(err)
}

func (r *request) mayChangeXattr(name string) error {
	if !r.node.ID.ReadOnly() && (isACL(name) || name == capabilityXattr) {
		return syscall.ENOTSUP
	}
	return nil
}
