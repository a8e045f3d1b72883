package mount

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/procfs"
)

// killPoll is how often a request that waits looks whether its caller is dying.
const killPoll = 500 * time.Millisecond

// opRmdir is FUSE_RMDIR.
const opRmdir = 11

type thread = procfs.Thread

// request is one request of the kernel, while it is being answered.
type request struct {
	*fileSystem
	ctx    context.Context
	cancel context.CancelFunc
	watch  *time.Timer
	walker
	caller fuse.Caller
	node   *node
	round  uint64 // Of the horizon.
}

// begin gives the request a context that ends only if the caller is killed. The
// kernel reports every signal, but programs expect no EINTR from a file system,
// and Go's get signals all the time.
func (f *fileSystem) begin(interrupt <-chan struct{}, header *fuse.InHeader) request {
	ctx, cancel := context.WithCancel(f.ctx)
	if header.Opcode == opRmdir { // It may delete a snapshot, which is recorded.
		ctx = client.AsUser(ctx, header.Uid)
	}
	caller := thread(header.Pid)
	watch := time.AfterFunc(killPoll, func() {
		select {
		case <-ctx.Done():
		case <-interrupt:
			for ctx.Err() == nil && !caller.IsDying() {
				time.Sleep(killPoll)
			}
			cancel()
		}
	})
	return request{
		fileSystem: f, ctx: ctx, cancel: cancel, watch: watch, walker: walker{thread: caller},
		caller: header.Caller, node: f.table.node(header.NodeId), round: f.table.walks.begin(),
	}
}

// relieving is the context of a write, which keeps the device's reader until it has to wait.
// Whatever waits asks for Done first.
type relieving struct {
	context.Context
	kernel *device.Device
}

func (c relieving) Done() <-chan struct{} {
	c.kernel.Relieve()
	return c.Context.Done()
}

func (r *request) end() {
	r.table.walks.end(r.round)
	r.watch.Stop()
	r.cancel()
}

// status turns an error into the kernel's answer.
func (r *request) status(err error) fuse.Status {
	if wrong, ok := errors.AsType[*wrongWay](err); ok {
		r.turnBack(wrong.stale)
		return fuse.Status(syscall.ESTALE)
	}
	errno := client.Errno(err)
	if errno == syscall.EIO {
		r.log.Warn("answering EIO", "inode", r.node.id.Ino, "pid", r.thread, "error", err)
	}
	return fuse.Status(errno)
}

// finish is status for the request with which a call by path ends.
func (r *request) finish(err error) fuse.Status {
	r.table.endRetry(r.thread)
	return r.status(err)
}

// mayAccess checks permission bits (fuse.R_OK and so on) where the kernel has not.
func mayAccess(caller fuse.Caller, attr client.Attr, want uint32) bool {
	granted := attr.Mode
	switch {
	case caller.Uid == 0:
		return true
	case caller.Uid == attr.UID:
		granted >>= 6
	case caller.Gid == attr.GID || thread(caller.Pid).IsInGroup(attr.GID):
		granted >>= 3
	}
	return granted&want == want
}
