package mount

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// A renderer goes on without what it cannot read. So every answer passes here, and any error fails all the caller's
// strict tasks, unless this file says why it withholds nothing. For what the kernel refuses by itself, see closed_inputs.go.

// These are from linux/fuse.h.
const (
	opGetAttr, opReadLink, opOpen, opWrite, opStatFs, opGetXattr, opListXattr, opOpenDir = 3, 5, 14, 16, 17, 22, 23, 27
	opGetLock, opSetLock, opAwaitLock, opCreate, opIoctl, opTmpfile                      = 31, 32, 33, 35, 39, 51
)

// trueAnswers are the errors that tell how things are, or that a call makes no sense or has another way.
var trueAnswers = []syscall.Errno{
	syscall.EEXIST, syscall.ENOTEMPTY, syscall.EISDIR, syscall.ENOTDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.ENODATA, syscall.ENXIO,
	syscall.ERANGE, syscall.E2BIG, syscall.EINVAL, syscall.ENOTTY, syscall.ENOSYS, syscall.ENOTSUP, syscall.EXDEV, syscall.EROFS, control.Noted,
	syscall.EINTR, // The call is repeated, or its thread is dying.
}

// Answering implements device.Witness.
func (f *fileSystem) Answering(header fuse.InHeader, body []byte, errno syscall.Errno) {
	if !f.tasks.mayHaveCallers() || header.Pid == 0 {
		return
	} else if errno == 0 && !isStepOfPath(header.Opcode) || errno == syscall.ENOENT {
		f.tasks.sentBack.forget(header.Pid)
	}
	if errno == 0 || slices.Contains(trueAnswers, errno) || errno == syscall.ENOENT && !f.client.HasSubtrees() {
		return
	}
	life := &requestContext{fs: f, inner: f.ctx, thread: header.Pid}
	defer life.end()
	r := &request{fileSystem: f, ctx: life, life: life, op: header.Opcode, caller: requester{Caller: header.Caller}, node: f.table.Find(header.NodeId)}
	if r.node == nil {
		return
	}
	if strict := r.strictTasks(); len(strict) > 0 && !r.withholdsNothing(body, errno) {
		r.tasks.fail(strict, fmt.Sprintf("the task is strict, and a call for %q has failed: %v", r.subjectOf(body), errno))
	}
}

// withholdsNothing has the exceptions that depend on the request.
func (r *request) withholdsNothing(body []byte, errno syscall.Errno) bool {
	isWritingOpen := r.op == opOpen && len(body) >= 4 && binary.NativeEndian.Uint32(body)&syscall.O_ACCMODE != syscall.O_RDONLY
	isChange := isWritingOpen || changesNames(r.op) || slices.Contains([]uint32{opSetAttr, opSetXattr, opRemoveXattr, opTmpfile}, r.op)
	switch {
	case r.op == opIoctl: // These are realmfs's own commands, which stop at an error.
		return true
	case r.op == opGetLock || r.op == opSetLock || r.op == opAwaitLock:
		return errno == syscall.EAGAIN || errno == syscall.EDEADLK || errno == syscall.ENOLCK
	case errno == syscall.ENOENT:
		return r.op != opLookup || !r.mayHideNames(r.node.ID)
	case errno == syscall.ESTALE:
		byPath := isChange || isStepOfPath(r.op) || slices.Contains([]uint32{opOpen, opOpenDir, opListXattr, opStatFs}, r.op)
		return byPath && !r.tasks.sentBack.isSecond(r.caller.Pid, r.systemCall())
	case r.node.ID == madeUp && errno == syscall.EACCES: // Function refuse has asked whether the path exists.
		return true
	}
	// The kernel refuses most changes unseen. Python, for one, tries to save its byte code, and goes on.
	return isChange && slices.Contains([]syscall.Errno{syscall.EACCES, syscall.EPERM, syscall.EBUSY, syscall.EMLINK}, errno)
}

// isStepOfPath reports whether the kernel may send an operation while it walks a path.
func isStepOfPath(op uint32) bool {
	return op == opLookup || op == opGetAttr || op == opGetXattr || op == opReadLink
}

// subjectOf returns a name for people.
func (r *request) subjectOf(body []byte) string {
	if name, _, _ := bytes.Cut(body, []byte{0}); r.op == opLookup {
		return path.Join(r.nameFor(r.node), string(name))
	}
	return r.nameFor(r.node)
}

// sentBack has the latest call of each thread of a strict task that has been answered ESTALE.
// The kernel starts a call by path once more, and passes a second ESTALE on. The zero value is ready.
type sentBack struct {
	count atomic.Int32 // Of calls, so that few answers take the lock.

	mu    sync.Mutex
	calls map[uint32]sentCall
}

type sentCall struct {
	caller.SystemCall
	at time.Time
}

// isSecond notes a call, and reports whether it has been sent back before.
func (s *sentBack) isSecond(thread uint32, call caller.SystemCall) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls == nil {
		s.calls = map[uint32]sentCall{}
	}
	maps.DeleteFunc(s.calls, func(other uint32, sent sentCall) bool {
		return other != thread && time.Since(sent.at) > walkPatience && !caller.Exists(other)
	})
	earlier, found := s.calls[thread]
	s.calls[thread] = sentCall{call, time.Now()}
	s.count.Store(int32(len(s.calls)))
	return found && earlier.SystemCall == call
}

// forget follows the end of a thread's call.
func (s *sentBack) forget(thread uint32) {
	if s.count.Load() == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.calls, thread)
	s.count.Store(int32(len(s.calls)))
}

// fail keeps some tasks from counting as done, and their takes from answering for what they write from now on.
func (all *tasks) fail(some []*task, why string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range some {
		t.fault = cmp.Or(t.fault, why)
		t.spoil()
	}
}
