package mount

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// The kernel follows ".." by its own dentry, which stays behind when another client moves a
// directory. But first it checks the directory's mode, and since it may keep no attributes of a
// live directory, it asks. That request is answered only once the dentry is under the true parent.
//
// The kernel moves a directory's dentry when a lookup elsewhere gives its node. So a guide, which is
// a short-lived shell, walks to the new place, and its lookup alone gets the old node. It must be
// another process: a thread that waits for its own mount cannot be killed.
//
// The kernel only tries for the locks that the move takes. Renames can keep them busy, and the
// caller itself may hold them. If the move keeps failing, the caller gets ESTALE, and the kernel starts
// a call by path once more. But the request does not say whether ".." is to follow, and other calls
// must not fail. So a caller in whose paths procfs shows no ".." goes on after one try.

// guideScript waits until its process is known, and gets the name, the alias and the way to the parent.
// A lookup that follows the move takes the alias away again.
const guideScript = `read go; name=$1 alias=$2; shift 2
for step; do cd -P "$step" || exit; done
test -e "./$name/."; test -e "./$alias/."; test -e "./$alias"`

const (
	maxGuides  = 100 // For one request.
	guidePause = 10 * time.Millisecond
	// guidePatience is how long a guide may wait for something other than this mount's answers.
	guidePatience = 2 * time.Second
	briefPatience = 100 * time.Millisecond // For a caller that can do without it.
	// namesPerStep keeps a path below PATH_MAX.
	namesPerStep = 15
)

// guide is one attempt to move a node's dentry. The table's lock guards what changes.
type guide struct {
	node *node
	done chan struct{}

	asked, answered int // Its requests.
	// taken is a directory in which another node has the name. That may be somebody's working
	// directory too, so this one goes there under its alias.
	taken   *node
	offered place // Where the kernel has been given the node.
	arrived bool
}

func (g *guide) alias() string { return fmt.Sprint(".realmfs-moved-", g.node.number) }

// canMove reports whether a node is a directory that a client can rename.
func (n *node) canMove() bool { return n.id.IsDir() && !n.id.ReadOnly() && n.id != client.Root }

// statInPlace returns the attributes of a directory that can move, once ".." leads to its parent.
func (r *request) statInPlace() (client.Attr, error) {
	if g := r.table.beginGuided(r.caller.Pid); g != nil {
		defer r.table.endGuided(g)
		r.table.noteArrival(g, r.node)
		return r.client.Stat(r.ctx, r.node.id, client.Recent)
	}
	mayClimb := sync.OnceValue(r.mayClimb)
	// Only a call that climbs needs the latest parent, and procfs costs less than a shard's answer.
	if !r.client.HasPlaceLease(r.node.id) && !mayClimb() {
		if attr, at, err := r.client.StatDir(r.ctx, r.node.id, client.Recent); err == nil && r.table.isIn(r.node, at.Dir) {
			return attr, nil
		}
	}
	for tries := 0; ; tries++ {
		attr, at, err := r.client.StatDir(r.ctx, r.node.id, client.Latest)
		switch {
		case isGone(err) && r.client.HasSubtrees() && r.table.hasName(r.node):
			return attr, errWalkAgain // It may have been moved out of the subtrees.
		case err != nil || at == (client.Place{}) || r.table.isIn(r.node, at.Dir):
			return attr, err
		case tries == maxGuides:
			r.log.Warn("the kernel would not follow a directory that another client has moved", "inode", r.node.id.Ino)
			return attr, errWalkAgain
		}
		if !mayClimb() {
			_, _ = r.follow(at, briefPatience) // The next request tries again.
			return attr, nil
		}
		if arrived, err := r.follow(at, guidePatience); arrived || err != nil {
			return attr, err
		}
		if wire.Sleep(r.ctx, guidePause) != nil {
			return attr, syscall.EINTR
		}
	}
}

// mayClimb is false if the caller's system call is seen to have no ".." in a path. Only root
// looks, as in append.go. Whatever could be the address of a path is taken for one.
func (r *request) mayClimb() bool {
	if os.Geteuid() != 0 || r.symlinks.metLately(r.caller.Pid) {
		return true
	}
	call := r.systemCall()
	if call.number < 0 || call.number == unix.SYS_IO_URING_ENTER {
		return true
	}
	text := make([]byte, unix.PathMax)
	local := []unix.Iovec{{Base: &text[0]}}
	local[0].SetLen(len(text))
	return slices.ContainsFunc(call.paths[:], func(address uint64) bool {
		clear(text)
		_, err := unix.ProcessVMReadv(int(r.caller.Pid), local, []unix.RemoteIovec{{Base: uintptr(address), Len: len(text)}}, 0)
		isUnknown := err != nil && !errors.Is(err, unix.EFAULT) // That is a number, and no address.
		return isUnknown || slices.Contains(strings.Split(unix.ByteSliceToString(text), "/"), "..")
	})
}

// symlinks knows when threads last looked up a symbolic link, whose target may have a ".." that
// their arguments lack. A thread that shares a slot with such a one is taken to climb too.
type symlinks [256]atomic.Pointer[time.Time]

func (s *symlinks) meet(thread uint32) { s[thread%uint32(len(s))].Store(new(time.Now())) }

// metLately need look no further back: a recent answer is then newer than the start of that call.
func (s *symlinks) metLately(thread uint32) bool {
	met := s[thread%uint32(len(s))].Load()
	return met != nil && time.Since(*met) <= client.MaxAge
}

// follow sends a guide, or waits for the one that is under way. That one may have
// set out before this request began, so its arrival does not count.
func (r *request) follow(to client.Place, patience time.Duration) (arrived bool, err error) {
	way, err := r.wayTo(to.Dir)
	if isGone(err) {
		return false, nil // It has moved again.
	} else if err != nil {
		return false, err
	}
	g, isNew := r.table.guideFor(r.node)
	if isNew {
		go r.runGuide(g, slices.Concat([]string{to.Name, g.alias(), r.dir}, way)) // It ends with the mount.
	}
	for before := -1; ; {
		answered, asking := r.table.progressOf(g)
		if answered == before && !asking {
			return false, errWalkAgain
		}
		select {
		case <-g.done:
			return isNew && g.arrived, nil
		case <-r.ctx.Done():
			return false, syscall.EINTR
		case <-time.After(patience):
			before = answered
		}
	}
}

// wayTo returns relative paths that lead, one after another, from the top to a directory.
func (r *request) wayTo(dir client.Node) (steps []string, _ error) {
	var names []string
	for dir != client.Root {
		_, at, err := r.client.StatDir(r.ctx, dir, client.Latest)
		if err != nil {
			return nil, err
		} else if at == (client.Place{}) || len(names) == realm.MaxDepth { // Moves can make it seem a loop.
			return nil, syscall.ESTALE
		}
		names, dir = append(names, at.Name), at.Dir
	}
	slices.Reverse(names)
	for some := range slices.Chunk(names, namesPerStep) {
		steps = append(steps, "./"+path.Join(some...))
	}
	return steps, nil
}

func (f *fileSystem) runGuide(g *guide, arguments []string) {
	defer f.table.dismiss(g)
	command := exec.CommandContext(f.ctx, "/bin/sh", append([]string{"-c", guideScript, "guide"}, arguments...)...)
	command.Dir, command.Env = "/", []string{}
	start, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		f.log.Warn("cannot start a shell to follow a moved directory", "error", err)
		return
	}
	f.table.mu.Lock()
	f.table.guides[uint32(command.Process.Pid)] = g
	f.table.mu.Unlock()
	_ = start.Close()  // A shell that has gone needs no start.
	_ = command.Wait() // Its requests have shown how far it got.
}

// lookupForGuide gives the guide's node where that belongs. Otherwise it leaves the answer to the caller.
func (r *request) lookupForGuide(g *guide, at place, out *fuse.EntryOut) (answered bool) {
	isAlias := at.name == g.alias()
	var attr client.Attr
	var err error
	if isAlias {
		attr, err = r.client.Stat(r.ctx, g.node.id, client.Recent)
	} else {
		attr, err = r.client.Lookup(r.ctx, at.byID())
	}
	if err != nil || attr.Node != g.node.id {
		return false
	}
	t, n := r.table, g.node
	t.mu.Lock()
	defer t.mu.Unlock()
	if g.arrived || n.lookups == 0 || isAlias && g.taken != at.dir {
		return false
	}
	switch known := t.knownLocked(at, attr); {
	case known == n && !n.adrift: // This mount's own rename has brought it here.
		return false
	case known != nil && known != n, at.dir.spared == at.name:
		g.taken = at.dir
		return false
	}
	// Until the guide has arrived, nobody knows where the dentry is, and no other lookup may move it.
	for _, d := range n.names {
		d.detach()
	}
	n.adrift, g.offered = true, at
	n.lookups++
	*out = fuse.EntryOut{NodeId: n.number}
	t.tellLocked(n, attr, &out.Attr)
	return true
}

// noteArrival follows a guide's request about a node, which it can reach only once the dentry has moved.
func (t *table) noteArrival(g *guide, n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := g.offered
	if n != g.node || at.dir == nil || g.arrived {
		return
	}
	g.arrived, n.adrift, n.names = true, false, nil
	if t.knownLocked(at, client.Attr{Node: n.id}) == nil && at.name != g.alias() {
		n.name(at)
	} else {
		n.names = []*dentry{{place: at, child: n}}
	}
}

// isIn reports whether the kernel has a directory's node under the given parent.
func (t *table) isIn(n *node, parent client.Node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !n.adrift && len(n.names) == 1 && n.names[0].dir.id == parent
}

// hasName is false for a directory that this mount has removed.
func (t *table) hasName(n *node) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(n.names) > 0
}

func (t *table) guideFor(n *node) (g *guide, isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if isNew = n.guide == nil; isNew {
		n.guide = &guide{node: n, done: make(chan struct{})}
	}
	return n.guide, isNew
}

func (t *table) dismiss(g *guide) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.guides, func(_ uint32, other *guide) bool { return other == g })
	g.node.guide = nil
	close(g.done)
}

// beginGuided returns the guide that a request comes from, or nil. endGuided must follow the former.
func (t *table) beginGuided(thread uint32) *guide {
	t.mu.Lock()
	defer t.mu.Unlock()
	g := t.guides[thread]
	if g != nil {
		g.asked++
	}
	return g
}

func (t *table) endGuided(g *guide) {
	t.mu.Lock()
	defer t.mu.Unlock()
	g.answered++
}

func (t *table) progressOf(g *guide) (answered int, asking bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return g.answered, g.asked > g.answered
}
