package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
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
// The kernel moves a directory's dentry when a lookup elsewhere gives its node. So a guide, which is a thread
// of the mount, walks to the new place in the private copy (self.go), and its lookup alone gets the old node.
//
// The kernel only tries for the locks that the move takes. If other changes keep them busy, the guide queues
// for them (moved_queue.go). The caller itself may hold them, so that wait has a limit, and climb.go says what
// becomes of a caller if the move keeps failing. But while another request may hold them and is
// stalled, as during an outage, no failure counts: the caller waits, as that one does.

const (
	maxGuides    = 100 // For one request of a call that climbs,
	fewGuides    = 10  // and for any other.
	quickGuides  = 3   // After so many, those of a call that climbs queue for the locks.
	guidesAtOnce = 32  // Each takes a thread, and any user can have the mount start them.
	guidePause   = 10 * time.Millisecond
	stallPause   = 250 * time.Millisecond
	// guideRest is how long callers who can do without a move don't try it, once it has failed.
	guideRest = 5 * time.Second
	// guidePatience is how long a guide may wait for something other than this mount's answers.
	guidePatience = 2 * time.Second
	briefPatience = 100 * time.Millisecond // For a caller that can do without it.
	// namesPerStep keeps a path below PATH_MAX.
	namesPerStep = 15
)

// moves is what the mount is doing about directories that other clients have moved.
type moves struct {
	places chan struct{} // Has an element for each guide that walks.
	// shifts grows before each answer upon which the kernel may give a directory another parent.
	shifts atomic.Uint64

	mu      sync.Mutex
	guides  map[uint32]*guide // By their threads.
	strays  map[uint32]stray  // By their threads (climb.go).
	renames int               // Counts those between directories.
}

func newMoves() *moves {
	return &moves{places: make(chan struct{}, guidesAtOnce), guides: map[uint32]*guide{}, strays: map[uint32]stray{}}
}

// guide is one attempt to move a node's dentry. The lock of moves guards what changes.
type guide struct {
	node *node
	done chan struct{}

	asked, answered int // Its requests.
	// taken is a directory in which another node has the name. That may be somebody's working
	// directory too, so this one goes there under its alias.
	taken   *node
	offered place // Where the kernel has been given the node.
	arrived bool
	reached bool // Its latest request for attributes was about the node, whether that has had to move or not.

	queued    *route // Set while it is in a rename of its own.
	hasSource bool   // That has been given the node,
	renamedTo *node  // and has been allowed to bring it under this parent.
}

func (g *guide) alias() string { return fmt.Sprint(".realmfs-moved-", g.node.Number) }

// canMove reports whether a node is a directory that a client can rename.
func (n *node) canMove() bool {
	return n.ID.IsDir() && !n.ID.ReadOnly() && n.ID != client.Root && n.view == nil
}

// statInPlace returns the attributes of a directory that can move, once ".." leads to its parent.
// Only its first read belongs to the caller's walk.
func (r *request) statInPlace(ctx context.Context) (client.Attr, error) {
	if g := r.moves.beginGuided(r.caller.Pid); g != nil {
		defer r.moves.endGuided(g)
		r.noteArrival(g, r.node)
		return r.client.Stat(r.ctx, r.node.ID, client.Recent)
	}
	climbs := r.moves.climbs(r.caller.Pid, r.node)
	for guides, tries, isStuck := 0, 0, false; ; ctx, guides = r.ctx, guides+1 {
		era := r.client.Era()
		attr, at, err := r.client.StatPlace(ctx, r.node.ID, client.Latest)
		if err == nil {
			err = r.refuseIfSetAside(at, era)
		}
		switch {
		case isGone(err) || err == nil && at == (client.Place{}):
			return attr, cmp.Or(r.letIntoRemoved(err), err)
		case err != nil || r.table.IsIn(r.node, at.Dir.Ino):
			return attr, err
		case guides == 0:
			climbs = climbs || r.mayClimbUnseen()
		}
		switch {
		case isStuck || tries == maxGuides || tries == fewGuides && !climbs:
			r.log.Warn("the kernel would not follow a directory that another client has moved", "inode", r.node.ID.Ino)
			r.moves.rest(r.node)
			return attr, r.letInAstray()
		case !climbs && r.moves.isResting(r.node):
			return attr, r.letInAstray()
		}
		var arrived bool
		wasStalled := r.stalls.Load() > 0
		if climbs {
			arrived, err = r.follow(r.ctx, route{Place: at, queues: guides >= quickGuides}, guidePatience)
		} else {
			arrived, err = r.followBriefly(at)
		}
		if isStuck = errors.Is(err, errGuideStuck); arrived || err != nil && !isStuck {
			return attr, err
		}
		pause := guidePause
		if climbs && (wasStalled || r.stalls.Load() > 0) {
			isStuck, pause = false, stallPause
		} else {
			tries++
		}
		if wire.Sleep(r.ctx, pause) != nil {
			return attr, syscall.EINTR
		}
	}
}

// followBriefly does not wait for the shards of the new ancestors, which the caller may not need.
func (r *request) followBriefly(to client.Place) (arrived bool, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, guidePatience)
	defer cancel()
	if arrived, err = r.follow(ctx, route{Place: to}, briefPatience); err != nil {
		return false, errGuideStuck
	}
	return arrived, nil
}

var errGuideStuck = errors.New("the guide is getting nowhere")

// follow sends a guide, or waits for the one that is under way. That one may have
// set out before this request began, so its arrival does not count.
func (r *request) follow(ctx context.Context, to route, patience time.Duration) (arrived bool, err error) {
	to.way, err = r.wayTo(ctx, to.Dir)
	if isGone(err) {
		return false, nil // It has moved again.
	} else if err != nil {
		return false, err
	}
	if to.queues {
		to.wayBack, to.queues = r.wayToFormerParent(ctx)
	}
	g, isNew := r.moves.guideFor(r.node)
	if isNew {
		go r.runGuide(g, to) // It ends with the mount.
	}
	for before := -1; ; {
		answered, asking := r.moves.progressOf(g)
		if answered == before && !asking {
			return false, errGuideStuck
		}
		select {
		case <-g.done:
			return isNew && (g.arrived || g.renamedTo != nil), nil
		case <-ctx.Done():
			return false, syscall.EINTR
		case <-time.After(patience):
			before = answered
		}
	}
}

// wayTo returns relative paths that lead, one after another, from the top to a directory.
func (r *request) wayTo(ctx context.Context, dir client.Node) (steps []string, _ error) {
	var names []string
	views := r.viewsAbove(r.node)
	for dir != client.Root && views[dir.Ino] == nil {
		_, at, err := r.client.StatPlace(ctx, dir, client.Latest)
		if err != nil {
			return nil, err
		} else if at == (client.Place{}) || len(names) == realm.MaxDepth { // Moves can make it seem a loop.
			return nil, syscall.ESTALE
		}
		names, dir = append(names, at.Name), at.Dir
	}
	if views[dir.Ino] != nil { // A task's directory must stay in its view.
		names = append(names, r.table.NamesUpFrom(views[dir.Ino])...)
	}
	return stepsOf(names), nil
}

// stepsOf takes a directory's name, and then those of its ancestors.
func stepsOf(names []string) (steps []string) {
	slices.Reverse(names)
	for some := range slices.Chunk(names, namesPerStep) {
		steps = append(steps, "./"+path.Join(some...))
	}
	return steps
}

// route is where a guide goes. The ways are results of wayTo.
type route struct {
	client.Place
	way     []string // To the new parent.
	wayBack []string // To the former parent, if the guide queues.
	queues  bool
	// visit, if set, is given a descriptor of the guide's node. It runs in device.Apart.
	visit func(dir int)
}

func (f *fileSystem) runGuide(g *guide, to route) {
	m := f.moves
	m.places <- struct{}{}
	defer func() { <-m.places }()
	f.self.callAtTop(func(top string) {
		m.mu.Lock()
		m.guides[uint32(unix.Gettid())] = g
		m.mu.Unlock()
		defer m.dismiss(g) // Before the thread gets other work.
		f.walk(g, top, to)
	})
}

// walkHow follows no symbolic link, since one that has replaced a directory could lead anywhere.
var walkHow = unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}

// openWay returns an O_PATH descriptor of the directory that a result of wayTo leads to.
func openWay(top string, way []string) (dir int, err error) {
	dir, err = unix.Open(top, int(walkHow.Flags), 0)
	for ; err == nil && len(way) > 0; way = way[1:] {
		parent := dir
		dir, err = unix.Openat2(parent, way[0], &walkHow)
		_ = unix.Close(parent)
	}
	return dir, err
}

// walk ignores errors, since its requests show how far it gets.
func (f *fileSystem) walk(g *guide, top string, to route) {
	dir, err := openWay(top, to.way)
	if err != nil {
		return
	}
	defer unix.Close(dir)
	if to.queues {
		f.renameInto(g, dir, top, to)
	}
	for _, last := range []string{to.Name + "/.", g.alias() + "/.", g.alias()} { // The third lookup takes the alias away again.
		fd, err := unix.Openat2(dir, last, &walkHow)
		if err != nil {
			continue
		}
		visits := to.visit != nil && f.moves.hasReached(g)
		if visits {
			to.visit(fd)
			to.visit = nil
		}
		if _ = unix.Close(fd); visits && last == to.Name+"/." { // A new name takes the parent's lock, which the caller may hold.
			return
		}
	}
}

func (m *moves) hasReached(g *guide) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return g.reached
}

// lookupForGuide gives the guide's node where that belongs. Otherwise it leaves the answer to the caller.
func (r *request) lookupForGuide(g *guide, at place, out *fuse.EntryOut) (answered bool) {
	isAlias := at.Name == g.alias()
	if move := r.moves.queuedBy(g); move != nil && isAlias {
		return r.lookupSource(g, move, at, out)
	}
	var attr client.Attr
	var err error
	if isAlias {
		attr, err = r.client.Stat(r.ctx, g.node.ID, client.Recent)
	} else {
		attr, err = r.client.Lookup(r.ctx, at.ByID())
	}
	if err != nil || attr.Node != g.node.ID {
		return false
	}
	if !r.offer(g, at) {
		return false
	}
	r.fillEntry(at, g.node, attr, out)
	return true
}

// offer reports whether the guide's lookup may be given its node at a place.
func (f *fileSystem) offer(g *guide, at place) bool {
	f.moves.mu.Lock()
	defer f.moves.mu.Unlock()
	if g.arrived || at.Name == g.alias() && g.taken != at.Dir {
		return false
	}
	if at.Name != g.alias() && at.Dir.task.Load() != g.node.task.Load() { // Others would find a task's node there, and pass for that task.
		g.taken = at.Dir
		return false
	}
	begun, taken := f.table.BeginMove(g.node, at)
	if begun {
		g.offered = at
		f.moves.shifts.Add(1)
	} else if taken {
		g.taken = at.Dir
	}
	return begun
}

// noteArrival follows a guide's request about a node, which it can reach only once the dentry has moved.
func (f *fileSystem) noteArrival(g *guide, n *node) {
	f.moves.mu.Lock()
	defer f.moves.mu.Unlock()
	at := g.offered
	if g.reached = n == g.node; !g.reached || at.Dir == nil || g.arrived {
		return
	}
	g.arrived = true
	n.restsUntil = time.Time{}
	f.table.EndMove(n, at, at.Name != g.alias())
}

func (m *moves) rest(n *node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n.restsUntil = time.Now().Add(guideRest)
}

func (m *moves) isResting(n *node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Now().Before(n.restsUntil)
}

func (m *moves) guideFor(n *node) (g *guide, isNew bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isNew = n.guide == nil; isNew {
		n.guide = &guide{node: n, done: make(chan struct{})}
	}
	return n.guide, isNew
}

func (m *moves) dismiss(g *guide) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.guides, func(_ uint32, other *guide) bool { return other == g })
	g.node.guide = nil
	close(g.done)
}

// beginGuided returns the guide that a request comes from, or nil. endGuided must follow the former.
func (m *moves) beginGuided(thread uint32) *guide {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := m.guides[thread]
	if g != nil {
		g.asked++
	}
	return g
}

func (m *moves) endGuided(g *guide) {
	m.mu.Lock()
	defer m.mu.Unlock()
	g.answered++
}

func (m *moves) progressOf(g *guide) (answered int, asking bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if g.queued != nil { // A rename that gets its turn shows that no caller who waits for the guide holds their lock.
		answered = m.renames
	}
	return answered + g.answered, g.asked > g.answered
}
