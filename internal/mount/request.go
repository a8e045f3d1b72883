package mount

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// The operations that begin tells apart, from linux/fuse.h.
const (
	opRmdir  = 11
	opFsync  = 20
	opGetLk  = 31
	opSetLk  = 32
	opSetLkw = 33
)

// request is one request of the kernel, while it is being answered.
type request struct {
	*fileSystem
	ctx    context.Context
	cancel context.CancelFunc
	watch  *time.Timer
	caller caller
	node   *node
}

// begin gives the request a context that ends if the caller is killed (dying.go).
func (f *fileSystem) begin(interrupt <-chan struct{}, header *fuse.InHeader) request {
	ctx, cancel := context.WithCancel(f.ctx)
	op, thread := header.Opcode, header.Pid
	if op == opRmdir { // It may delete a snapshot, which is recorded.
		ctx = client.AsUser(ctx, header.Uid)
	}
	watch := time.AfterFunc(killPoll, func() {
		awaitDeath(ctx, thread, interrupt, op == opFsync || op == opGetLk || op == opSetLk || op == opSetLkw)
		cancel()
	})
	return request{fileSystem: f, ctx: ctx, cancel: cancel, watch: watch, caller: caller{Caller: header.Caller}, node: f.table.node(header.NodeId)}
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
	r.watch.Stop()
	r.cancel()
}

// status turns an error into the kernel's answer.
//
// ESTALE says that the node has gone. For a file, the kernel then walks the caller's path
// once more, and finds what has the name now. A directory that has gone gives ENOENT, as on
// a local disk, since it may be the caller's working directory.
func (r *request) status(err error) fuse.Status {
	errno := client.Errno(err)
	if errno == syscall.ESTALE && r.node.id.IsDir() {
		return fuse.ENOENT
	}
	if errno == syscall.EIO {
		r.log.Warn("answering EIO", "inode", r.node.id.Ino, "pid", r.caller.Pid, "error", err)
	}
	return fuse.Status(errno)
}
