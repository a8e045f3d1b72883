package mount

import (
	"errors"
	"maps"
	"time"
)

// Only a call that climbs out of a directory by ".." needs the dentry to be under the true parent (moved.go),
// and the kernel's request about the directory does not say whether the call will. The thread's next request does: it is
// about the parent. So a caller may be let into a directory that is in the wrong place. If it then turns up at a former
// parent, it gets ESTALE. The kernel starts the call once more, and this time the mount knows that it climbs.

// stray is a thread that has been let into a directory whose dentry is under a former parent.
type stray struct {
	dir, parent *node
	climbed     bool // It has been refused at the parent, and its call starts again.
	since       time.Time
}

// climbs reports whether a thread must be taken to climb out of a directory.
func (m *moves) climbs(thread uint32, dir *node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.strays[thread]; !s.climbed || s.dir != dir {
		return false
	}
	delete(m.strays, thread)
	return true
}

// mayClimbUnseen reports whether the caller must be taken to climb, because no request would follow its "..".
// An open with O_PATH is such a call, and mv and cp begin with one.
func (r *request) mayClimbUnseen() bool {
	call := r.systemCall()
	return call.OpensPath() || call.MayOpenPath() && !r.moves.isResting(r.node)
}

var errRemovedDir = errors.New("a change leads through a directory that another client has removed")

// letIntoRemoved judges a caller in a directory that has no parent, given the error of its stat. Another client may have moved it
// first, and the kernel cannot be brought to follow any more. So ".." is refused unless the kernel's parent is known to be the last one.
func (r *request) letIntoRemoved(err error) error {
	parent := r.table.Parent(r.node)
	switch {
	case parent == nil: // This mount has removed it.
		return nil
	case err != nil && r.client.HasSubtrees(): // It may have been moved out of those.
		return r.letInAstray()
	case r.systemCall().ChangesByPath():
		return errRemovedDir
	}
	wasLast, err := r.client.WasLastParent(r.ctx, r.node.ID, parent.ID)
	if err != nil || wasLast {
		return err
	}
	return r.letInAstray()
}

// letInAstray lets the caller into a directory whose dentry is under a former parent.
// It refuses a caller whose next request may never come.
func (r *request) letInAstray() error {
	if r.systemCall().OpensPath() {
		return errWalkAgain
	}
	m, parent := r.moves, r.table.Parent(r.node)
	m.mu.Lock()
	maps.DeleteFunc(m.strays, func(_ uint32, s stray) bool { return time.Since(s.since) > walkPatience })
	m.strays[r.caller.Pid] = stray{dir: r.node, parent: parent, since: time.Now()}
	m.mu.Unlock()
	return nil
}

// hasClimbedAstray precedes each request that can be the first after a "..".
func (m *moves) hasClimbedAstray(thread uint32, to *node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.strays[thread]
	if s.climbed {
		return false
	}
	delete(m.strays, thread)
	if s.parent != to || time.Since(s.since) > walkPatience {
		return false
	}
	s.climbed = true
	m.strays[thread] = s
	return true
}
