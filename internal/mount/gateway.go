package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// served returns what answers the kernel.
func (l *lobby) served(config Config) fuse.RawFileSystem {
	if config.Gateway {
		return gateway{l}
	}
	return l
}

// gateway serves Samba. It takes everybody's right to write out of each mode and ACL that it is given.
// A umask would not do, since Samba sets modes and ACLs after it has made a file.
// It also confirms each copy before that returns, since Samba syncs only after a write.
type gateway struct{ *lobby }

func (g gateway) Mkdir(interrupt <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	in.Mode &^= syscall.S_IWOTH
	return g.lobby.Mkdir(interrupt, in, name, out)
}

func (g gateway) Mknod(interrupt <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	in.Mode &^= syscall.S_IWOTH
	return g.lobby.Mknod(interrupt, in, name, out)
}

func (g gateway) Create(interrupt <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	in.Mode &^= syscall.S_IWOTH
	return g.lobby.Create(interrupt, in, name, out)
}

func (g gateway) Tmpfile(interrupt <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	in.Mode &^= syscall.S_IWOTH
	return g.lobby.Tmpfile(interrupt, in, out)
}

func (g gateway) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	in.Mode &^= syscall.S_IWOTH
	return g.lobby.SetAttr(interrupt, in, out)
}

func (g gateway) SetXAttr(interrupt <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	// One that is not valid is refused further on.
	if list, err := acl.Parse(value); acl.IsName(name) && err == nil && list != "" {
		value = []byte(list.WithMode(list.ModeAfter(0) &^ syscall.S_IWOTH))
	}
	return g.lobby.SetXAttr(interrupt, in, name, value)
}

func (g gateway) CopyFileRange(interrupt <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	copied, status := g.lobby.CopyFileRange(interrupt, in)
	if status.Ok() {
		r := g.begin(interrupt, &in.InHeader)
		defer r.end()
		status = r.status(g.files.get(in.FhOut).Sync(r.ctx))
	}
	return copied, status
}

// Write sees the copies that the kernel makes by itself, as short pieces. A longer piece may not end its call, and so cannot be confirmed yet.
func (g gateway) Write(interrupt <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.WriteFlags&fuse.WRITE_LOCKOWNER != 0 && uint64(len(data)) <= device.MaxWrite-spans.PageSize {
		in.Flags |= syscall.O_DSYNC
	}
	return g.lobby.Write(interrupt, in, data)
}
