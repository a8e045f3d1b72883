package mount

import (
	"sync"
	"time"
)

// A create or a rename makes its last lookup only once it has the kernel's lock on the directory. If it took its place among
// the writes as of that lookup (begun.go), each call in line for the lock would wait for the frame of the call before it, and keep
// the lock meanwhile. Its path is walked before it joins that line, so the first step gives an earlier time by which it had begun.
// journal/the-tail-of-a-save.md has the measurements.

// firstSteps remembers when threads' present system calls first asked about a path. The zero value is ready.
type firstSteps struct {
	mu    sync.Mutex
	slots [1024]firstStep // Threads that share one only make each other's times later.
}

type firstStep struct {
	thread uint32
	count  uint64    // Of the thread's system calls (package callcount).
	when   time.Time // Zero if the call cannot be ordered by it.
}

func (all *firstSteps) slotOf(thread uint32) *firstStep {
	return &all.slots[thread%uint32(len(all.slots))]
}

// note takes the beginning of a walk. That is of use only if the count is known, and all writes so far are in the client's log.
func (all *firstSteps) note(thread uint32, count uint64, isOfUse bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if slot := all.slotOf(thread); slot.thread != thread || slot.count != count {
		if *slot = (firstStep{thread: thread, count: count}); isOfUse {
			slot.when = time.Now()
		}
	}
}

// spend follows a request that is no step. A file system stacked on this one can write and then rename within one call.
func (all *firstSteps) spend(thread uint32) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if slot := all.slotOf(thread); slot.thread == thread {
		slot.when = time.Time{}
	}
}

func (all *firstSteps) of(thread uint32, count uint64) (when time.Time, found bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	slot := all.slotOf(thread)
	return slot.when, slot.thread == thread && slot.count == count && !slot.when.IsZero()
}

// endSteps ends every request, before its answer.
func (r *request) endSteps() {
	const getAttr, readLink, getXattr = 3, 5, 22 // From linux/fuse.h.
	if r.op != opLookup && r.op != getAttr && r.op != readLink && r.op != getXattr {
		r.firstSteps.spend(r.caller.Pid)
	}
}

// firstStep returns a time by which the request's system call had begun. The count of a
// worker of the kernel never changes, so procfs must show that the thread is in a call of its own.
func (r *request) firstStep() (when time.Time, found bool) {
	count, isCounted := r.walkers.counter.Count(r.caller.Pid)
	when, found = r.firstSteps.of(r.caller.Pid, count)
	return when, isCounted && found && r.ownWalker().watch.SystemCall(r.caller.Pid).IsOneOperation()
}
