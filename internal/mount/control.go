package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
)

// Ioctl answers package control. The kernel has checked that the caller may read
// the directory, and OpenDir that it came the right way.
func (f *fileSystem) Ioctl(interrupt <-chan struct{}, in *fuse.IoctlIn, message []byte, _ *fuse.IoctlOut, answer []byte) fuse.Status {
	if in.Flags&fuse.IOCTL_DIR == 0 {
		return fuse.Status(syscall.ENOTTY)
	}
	if errno := control.Admit(in.Cmd); errno != 0 {
		return fuse.Status(errno)
	}
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	if in.Cmd == control.DeskIoctl {
		return r.status(orMissing(f.desk.Serve(message, answer, reviewer{&r})))
	}
	if in.Cmd == control.KeepIoctl {
		return r.status(orMissing(control.ServeKeeper(message, answer, keeper{reviewer{&r}})))
	}
	return r.status(orMissing(control.Serve(message, answer, &r)))
}

func (r *request) CreateSnapshot(name string, options client.SnapshotOptions) (client.Snapshot, error) {
	dir := client.Ref{Node: r.node.id}
	if dir.Node.ReadOnly() {
		return client.Snapshot{}, syscall.EROFS
	}
	attr, err := r.client.Stat(r.ctx, dir, client.Latest)
	if err != nil {
		return client.Snapshot{}, err
	}
	if !mayAccess(r.caller, attr, fuse.W_OK|fuse.X_OK) { // As for mkdir in its .snap.
		return client.Snapshot{}, syscall.EACCES
	}
	options.UID = r.caller.Uid
	return r.client.CreateSnapshot(r.ctx, dir, name, options)
}

func (r *request) Snapshots() ([]client.Snapshot, error) {
	if r.node.id.ReadOnly() {
		return nil, syscall.EROFS
	}
	return r.client.Snapshots(r.ctx, client.Ref{Node: r.node.id})
}

func (r *request) Counters() client.Counters {
	counters := r.client.Counters()
	counters.KernelInodes, _ = r.table.count()
	return counters
}
