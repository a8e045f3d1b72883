package mount

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/overdue"
)

// These are from linux/fuse.h.
const opLookup, opSetAttr, opMknod, opRmdir, opSetXattr, opRemoveXattr, opFsyncDir = 1, 4, 8, 11, 21, 24, 30

// request is one request of the kernel, while it is being answered.
type request struct {
	*fileSystem
	ctx           context.Context // It is life, or is derived from that.
	life          *requestContext
	op            uint32
	caller        requester
	node          *node
	origin        *client.Origin // Set by attribute.
	ignoresLocks  bool           // It changes nothing, or has no caller (lost_locks.go).
	waitsUnlocked bool           // Its answer must be stale() (unlocked_wait.go).
	isLastTry     bool           // It changes a directory, and the kernel may already have started its call again.
	locked        []*node        // See holdsLockOf.
	walker        *walker        // Set if the request has taken its thread's (walks.go).
	cohort        *overdue.Cohort
	hasBegunWalk  bool // For the check of a way. Its own reads go on with that.
}

// begin takes the files that the kernel has locked for a change of names, any of which may be nil.
func (f *fileSystem) begin(_ <-chan struct{}, header *fuse.InHeader, locked ...*node) request {
	ctx := &requestContext{fs: f, inner: f.contextOf(header), thread: header.Pid}
	if header.Opcode == opRmdir { // It may delete a snapshot, which is recorded.
		ctx.inner = client.AsUser(f.ctx, header.Uid)
	}
	n := f.table.Node(header.NodeId)
	if held := f.receivers.heldBy(header.Pid); held != nil {
		ctx.inner = client.Receiving(ctx.inner, held)
	}
	r := request{fileSystem: f, ctx: ctx, life: ctx, op: header.Opcode, caller: requester{Caller: header.Caller}, node: n}
	r.cohort = f.overdue.Begin()
	ctx.mayLockDirs = header.Opcode == opLookup || header.Opcode == opFsyncDir || followsMappedWrites(header.Opcode) ||
		header.Opcode == opSetAttr && r.node.ID.IsDir()
	if locksItsNode(header.Opcode) {
		r.holdsLockOf(r.node)
	}
	for _, n := range locked {
		if n != nil {
			r.holdsLockOf(n)
		}
	}
	if followsMappedWrites(header.Opcode) {
		r.attribute(0)
		r.noteChangeBelow()
		r.waitsUnlocked = r.awaitMappedWritesOrLeave(header.Opcode)
	}
	return r
}

func (r *request) end() {
	r.endSteps()
	for _, n := range r.locked {
		n.runs.addLockHolders(-1)
		r.passLockOn(n)
	}
	if r.walker != nil {
		r.walkers.put(r.caller.Pid, r.walker)
	}
	r.life.end()
	r.cohort.End()
}

// requestContext ends with its request, with the mount, or when the caller is killed (dying.go).
//
// Most requests are answered from memory by the device's reader, and need none of that. Code that
// is about to wait asks its context for Done, so the first call of Done relieves the reader and
// starts to watch the caller.
type requestContext struct {
	fs          *fileSystem
	thread      uint32
	mayLockDirs bool // The kernel may keep directories locked until the answer.
	fills       bool // It reads pages. That is set before any wait.

	mu     sync.Mutex      // It guards the rest, since a request may start goroutines.
	inner  context.Context // It can be cancelled by itself once watch is set.
	cancel context.CancelFunc
	watch  *time.Timer
	ended  bool
}

func (c *requestContext) Done() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watch == nil && !c.ended {
		c.fs.kernel.Relieve()
		ctx, cancel := context.WithCancel(c.inner)
		c.inner, c.cancel = ctx, cancel
		c.watch = time.AfterFunc(c.fs.dying.firstLook(c.thread), func() {
			if c.mayLockDirs {
				c.fs.stalls.Add(1)
				defer c.fs.stalls.Add(-1)
			}
			if awaitDeath(ctx, c.thread, c.fills); ctx.Err() == nil {
				c.fs.dying.note(c.thread)
			}
			cancel()
		})
	}
	return c.inner.Done()
}

func (c *requestContext) Err() error                  { return c.current().Err() }
func (c *requestContext) Value(key any) any           { return c.current().Value(key) }
func (c *requestContext) Deadline() (time.Time, bool) { return time.Time{}, false }

func (c *requestContext) current() context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.inner
}

// cancelled stands in for the context of a request that has ended without waiting.
var cancelled = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (c *requestContext) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	if c.watch == nil {
		c.inner = cancelled
		return
	}
	c.watch.Stop()
	c.cancel()
}

// acquire locks a mutex whose holder may be waiting for the kernel, which may in turn be
// waiting for a request that has not been read yet.
func (f *fileSystem) acquire(mu *sync.Mutex) {
	if !mu.TryLock() {
		f.kernel.Relieve()
		mu.Lock()
	}
}

// status turns an error into the kernel's answer.
//
// ESTALE says that the node has gone. For a file, the kernel then walks the caller's path
// once more, and finds what has the name now. A directory that has gone gives ENOENT, as on
// a local disk, since it may be the caller's working directory.
func (r *request) status(err error) fuse.Status {
	if errors.Is(err, errWalkAgain) {
		return r.stale()
	}
	errno := client.Errno(err)
	if errno == syscall.ESTALE && !r.lostPin(err) && r.node.ID.IsDir() {
		return fuse.ENOENT
	} else if errno == syscall.ESTALE {
		return r.stale()
	}
	if errno == syscall.ESHUTDOWN {
		return fuse.Status(syscall.ENOTCONN) // The mount is ending, and the kernel gives this to the calls that follow.
	}
	if errno == syscall.EINTR && r.fileSystem.ctx.Err() != nil {
		errno = syscall.EIO // The mount is ending, and a program would repeat the call.
	}
	if errno == syscall.EIO {
		client.FailTasksAfter(r.ctx, err)
		r.tasks.noteUnreadable(r.node.ID.Snapshot)
		r.log.Warn("answering EIO", "inode", r.node.ID.Ino, "pid", r.caller.Pid, "error", err)
	}
	return fuse.Status(errno)
}

// within gives up on a lookup that takes too long, and lets it end by itself.
func within[T any](limit time.Duration, look func() (T, bool)) (value T, found bool) {
	type result struct {
		value T
		found bool
	}
	done := make(chan result, 1)
	go func() {
		value, found := look()
		done <- result{value, found}
	}()
	select {
	case r := <-done:
		return r.value, r.found
	case <-time.After(limit):
		return value, false
	}
}
