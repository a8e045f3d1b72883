package mount

import (
	"errors"
	"maps"
	"time"

	"github.com/realmfs/realmfs/internal/mount/caller"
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
// All callers in another pid namespace are thread 0, so a stray would be lost among them.
func (m *moves) climbs(thread uint32, dir *node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.strays[thread]; !s.climbed || s.dir != dir {
		return thread == 0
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

// letIntoRemoved judges a caller in a directory that has no parent, given the error of its stat. Another client may have
// moved it first, and nobody remembers where. A change could succeed only by way of "..", and might then hit the wrong file.
func (r *request) letIntoRemoved(err error) error {
	switch {
	case r.table.Parent(r.node) == nil: // This mount has removed it.
	case err != nil && r.client.HasSubtrees(): // It may have been moved out of those.
		return r.letInAstray()
	case r.seemsToChangeByPath():
		return errRemovedDir
	}
	return nil
}

// seemsToChangeByPath is also true if the host's procfs leaves that in doubt. Without any procfs it is false, since every call would be refused.
func (r *request) seemsToChangeByPath() bool {
	if caller.IsVisible(r.caller.Pid) || !r.host.ShowsAll() {
		return r.systemCall().ChangesByPath()
	}
	// No name leads here, so a path that starts elsewhere cannot pass.
	changes, known := r.ask(patiently, func(t caller.Thread) bool { return t.MayChangeFrom(r.shownFile()) })
	return changes || !known
}

// letInAstray lets the caller into a directory whose dentry is under a former parent.
// It refuses a caller whose next request cannot be recognised, or may never come.
func (r *request) letInAstray() error {
	if r.caller.Pid == 0 || r.systemCall().OpensPath() {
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
