package mount

import (
	"errors"
	"maps"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/caller"
	"github.com/realmfs/realmfs/internal/mount/mapped"
)

// A change follows the mount's mapped writes, and those can wait for 30 s for the lease of a client that is cut off.
// The kernel keeps the change's directory locked meanwhile, which would hold up lookups and snapshots there (P5).
// So such a change gets ESTALE, upon which the kernel lets go and walks the path again. The call then waits at
// the first step of that walk, where it holds no lock.

// maxSecondWalks is the number of threads beyond which those that have ended are forgotten.
const maxSecondWalks = 1024

// secondWalks has the threads that have had ESTALE since their last change of a directory. The kernel
// starts a call again only once, so these must not be sent back. The zero value is ready.
type secondWalks struct {
	mu       sync.Mutex
	mustWait map[uint32]bool // By thread.
}

func (s *secondWalks) note(thread uint32, mustWait bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mustWait == nil {
		s.mustWait = map[uint32]bool{}
	} else if len(s.mustWait) >= maxSecondWalks {
		maps.DeleteFunc(s.mustWait, func(other uint32, _ bool) bool { return !caller.Exists(other) })
	}
	s.mustWait[thread] = mustWait
}

// take reports whether the thread was there.
func (s *secondWalks) take(thread uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.mustWait[thread]
	delete(s.mustWait, thread)
	return found
}

// takeWait reports true once after a thread was sent back to wait.
func (s *secondWalks) takeWait(thread uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.mustWait[thread] {
		return false
	}
	s.mustWait[thread] = false
	return true
}

// stale returns ESTALE, for a request that may belong to a call by path.
func (r *request) stale() fuse.Status {
	r.secondWalks.note(r.caller.Pid, r.waitsUnlocked)
	r.endWalk()
	return fuse.Status(syscall.ESTALE)
}

// changesNames reports whether an operation adds or removes a name.
func changesNames(op uint32) bool {
	// These are from linux/fuse.h.
	const symlink, mkdir, unlink, rename, link, create, rename2 = 6, 9, 10, 12, 13, 35, 45
	switch op {
	case symlink, opMknod, mkdir, unlink, opRmdir, rename, rename2, link, create:
		return true
	}
	return false
}

// startsAgain reports whether the caller will walk its path a second time after ESTALE. A bind does not, nor does a call by descriptor.
func (r *request) startsAgain(op uint32) bool {
	return changesNames(op) && op != opMknod || r.systemCall().ChangesByPath()
}

// awaitMappedWritesOrLeave is awaitMappedWrites for a change. It reports true if the answer must be ESTALE instead.
func (r *request) awaitMappedWritesOrLeave(op uint32) (leave bool) {
	locksDir := r.node.ID.IsDir() && (changesNames(op) || locksItsNode(op))
	if r.isLastTry = locksDir && r.secondWalks.take(r.caller.Pid); locksDir && !r.isLastTry && !r.node.ID.SnapDir {
		err := r.mappings.Await(r.ctx, mapped.Change{FailsAtOtherWriter: true})
		if !errors.Is(err, mapped.ErrOtherWriter) {
			return false
		} else if r.startsAgain(op) {
			// The second walk must ask about a step. One that ends at this directory has only its parent for that.
			r.forgetAttr(r.node)
			if parent := r.table.Parent(r.node); parent != nil {
				r.forgetAttr(parent)
			}
			return true
		}
	}
	_ = r.awaitMappedWrites() // It fails only once ctx has ended, and then so does the operation.
	return false
}

// resumeWait comes before the attributes of a step of a path are read.
func (r *request) resumeWait() error {
	if !r.secondWalks.takeWait(r.caller.Pid) {
		return nil
	}
	return r.awaitMappedWrites()
}
