package mount

import (
	"maps"
	"time"

	"github.com/realmfs/realmfs/client"
)

// Only a call that climbs out of a directory by ".." needs the dentry to be under the true parent (moved.go),
// and the kernel's request about the directory does not say whether the call will. The thread's next request does: it is
// about the parent. So a caller may be let into a directory that is in the wrong place. If it then turns up at a former
// parent, it gets ESTALE. The kernel starts the call once more, and this time the mount knows that it climbs.

// sameCallWithin is how soon after a lookup's answer the kernel asks for a directory's mode, if the path leads on.
// A request that comes later only costs a question to a shard.
const sameCallWithin = 500 * time.Microsecond

// walk is what a thread's latest requests have shown. All callers in another pid namespace are thread 0, and have none.
type walk struct {
	found   *node // The directory that its last request has looked up.
	entered *node // The directory that its last request was let into astray,
	parent  *node // and the kernel's parent of that.
	climbs  *node // The directory out of which its call has been seen to climb.
	at      time.Time
}

// noteWalk changes a thread's walk, and forgets those of threads that have long been silent.
func (m *moves) noteWalk(thread uint32, change func(*walk)) {
	if thread == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.swept) > walkPatience {
		maps.DeleteFunc(m.walks, func(_ uint32, w *walk) bool { return time.Since(w.at) > walkPatience })
		m.swept = time.Now()
	}
	if m.walks[thread] == nil {
		m.walks[thread] = &walk{}
	}
	change(m.walks[thread])
	m.walks[thread].at = time.Now()
}

// noteLookup follows a lookup that has found a directory.
func (m *moves) noteLookup(thread uint32, dir *node) {
	m.noteWalk(thread, func(w *walk) { w.found, w.entered = dir, nil })
}

// approach reports whether the caller has just looked up the request's directory, which has
// shown its place, and whether the caller must be taken to climb out of it.
func (r *request) approach() (lookedUp, climbs bool) {
	climbs = r.caller.Pid == 0
	r.moves.noteWalk(r.caller.Pid, func(w *walk) {
		lookedUp, w.found = w.found == r.node && time.Since(w.at) <= sameCallWithin, nil
		if climbs = w.climbs == r.node; climbs {
			w.climbs = nil
		}
	})
	return lookedUp, climbs
}

// letInAstray lets the caller into a directory whose dentry is under a former parent.
// It refuses a caller whose next request cannot be recognised.
func (r *request) letInAstray() error {
	if r.caller.Pid == 0 {
		return errWalkAgain
	}
	parent := r.table.Parent(r.node)
	r.moves.noteWalk(r.caller.Pid, func(w *walk) { w.entered, w.parent = r.node, parent })
	if parent != nil && parent.ID == client.Root {
		r.moves.lastStray.Store(new(time.Now()))
		r.forgetAttr(parent) // Otherwise the kernel would not ask about it.
	}
	return nil
}

func (m *moves) hasStrays() bool {
	last := m.lastStray.Load()
	return last != nil && time.Since(*last) <= walkPatience
}

// hasClimbedAstray precedes each request that can be the first after a "..".
func (m *moves) hasClimbedAstray(thread uint32, to *node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.walks[thread]
	if w == nil || w.entered == nil {
		return false
	}
	astray := w.parent == to && time.Since(w.at) <= walkPatience
	if astray {
		w.climbs = w.entered
	}
	w.entered = nil
	return astray
}
