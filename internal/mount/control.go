package mount

import (
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// Ioctl answers package control. The kernel has checked that the caller may read
// the directory.
func (f *fileSystem) Ioctl(interrupt <-chan struct{}, in *fuse.IoctlIn, message []byte, _ *fuse.IoctlOut, answer []byte) fuse.Status {
	if in.Flags&fuse.IOCTL_DIR == 0 {
		return fuse.Status(syscall.ENOTTY)
	}
	if errno := control.Admit(in.Cmd); errno != 0 {
		return fuse.Status(errno)
	}
	r := f.begin(interrupt, &in.InHeader)
	defer r.end()
	r.attribute(0)
	return r.status(f.desk.Serve(message, answer, controlled{&r, in.Fh}))
}

// controlled implements control.Directory, and checks the permissions.
type controlled struct {
	*request
	handle uint64 // Of the open directory.
}

func (r controlled) prepareSnapshot() error {
	if _, err := r.dir(fuse.W_OK | fuse.X_OK); err != nil { // As for mkdir in its .snap.
		return err
	}
	return r.offerMappedWrites()
}

func (r controlled) CreateSnapshot(name string, options client.SnapshotOptions) (client.Snapshot, error) {
	if err := r.prepareSnapshot(); err != nil {
		return client.Snapshot{}, err
	}
	options.UID = r.caller.Uid
	return r.client.CreateSnapshot(r.ctx, r.node.ID, name, options)
}

func (r controlled) Snapshots(after uint64, limit int) ([]client.Snapshot, bool, error) {
	if _, err := r.dir(fuse.X_OK); err != nil { // As for listing its .snap.
		return nil, false, err
	}
	return r.client.SnapshotsAfter(r.ctx, r.node.ID, after, limit)
}

// Reset is for root, and for the user whose mount this is.
func (r controlled) Reset() (heldUpBy []string, _ error) {
	if r.caller.Uid != 0 && int(r.caller.Uid) != os.Geteuid() {
		return nil, syscall.EPERM
	}
	return r.client.Reset(), nil
}

func (r controlled) Counters() client.Counters {
	counters := r.client.Counters()
	counters.KernelInodes, _ = r.table.Count()
	return counters
}
