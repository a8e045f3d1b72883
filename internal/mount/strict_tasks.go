package mount

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// A renderer that is refused a texture goes on without it. So a strict task fails if it was refused
// a path that exists, and its take does not answer for what it writes from then on.

// mountTop is the top of the mount, as a strict task has it. Dir is zero if that is unknown.
type mountTop struct {
	Path string
	Dir  client.Node
}

// findTop takes the path by which the kernel has just reached the request's directory, in two parts.
func (r *request) findTop(mountPoint, belowTop string) mountTop {
	depth := len(namesIn(belowTop))
	switch way := r.wayAlong(belowTop); {
	case depth == 0 && !r.node.ID.ReadOnly():
		return mountTop{mountPoint, r.node.ID}
	case depth > 0 && len(way) >= depth:
		return mountTop{mountPoint, way[depth-1].At.Dir}
	}
	return mountTop{Path: mountPoint}
}

func namesIn(path string) []string {
	return strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
}

// refuse notes that a task is refused a path, since that is neither pinned nor live.
func (r *request) refuse(t *task, path string) {
	r.tasks.noteRefused(t, path)
	if t.top.Path == "" || r.isAbsent(t.top, path) {
		return
	}
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	if t.missed == "" {
		t.missed = path[:min(len(path), maxRefusedPath)]
	}
	t.spoil()
}

// noteUnreadable fails the strict tasks that have pinned a snapshot in which a call has failed with EIO, as for lost data.
// They share its pages, so the mount cannot tell which of them needed it. It takes 0 for the live tree.
func (all *tasks) noteUnreadable(snapshot uint64) {
	if snapshot == 0 {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.byHandle {
		if t.top.Path != "" && t.hasPinned(snapshot) {
			t.bereft = true
			t.spoil()
		}
	}
}

// isAbsent reports whether a path is sure not to be in the live tree. It looks nowhere that the caller could not.
func (r *request) isAbsent(top mountTop, path string) bool {
	if !top.Dir.IsDir() {
		return false
	}
	dir, err := r.client.Stat(r.ctx, top.Dir, client.Recent)
	if err != nil {
		return false
	}
	for _, name := range namesIn(strings.TrimPrefix(path, top.Path)) {
		if !dir.IsDir() || !mayAccess(r.caller, dir, fuse.X_OK) {
			return false
		}
		if dir, err = r.client.Lookup(r.ctx, client.Place{Dir: dir.Node, Name: name}); err != nil {
			return client.Errno(err) == syscall.ENOENT
		}
	}
	return false
}

// spoil also covers the tasks that this one runs in.
func (t *task) spoil() {
	for _, each := range t.origin.Tasks {
		each.Spoil()
	}
}

func isOfTake(o *client.Origin) bool {
	return slices.ContainsFunc(o.Tasks, func(t *client.Task) bool { return t.Take.Take != 0 })
}

// checkStepsSource follows an open. A task that reads another take's frame would pass that off as its own take's.
// A renderer may look into an old frame before it overwrites that. So the first step finds such a frame absent, as a first take would.
func (r *request) checkStepsSource(attr client.Attr, flags uint32) error {
	if r.origin == nil || attr.Node.ReadOnly() || attr.Size == 0 || flags&syscall.O_ACCMODE == syscall.O_WRONLY {
		return nil
	}
	t := r.tasks.stepAmong(r.origin.Tasks)
	if t == nil {
		return nil
	}
	at := r.table.NameOf(r.node, func(dir *node) bool { return cmp.Or(dir.task.Load(), t) == t }) // Its view may be covered.
	name, stamp := at.Name, attr.Provenance().Stamp
	mayBuild := t.mayBuildOn(attr.Provenance(), name)
	if (!mayBuild || stamp.Mixed && stamp.TakeTask == t.Take) && r.isOutput(at, t.stepSources.Outputs) { // A patch does not make it the task's.
		r.tasks.noteWithheld(t, name)
		if flags&syscall.O_ACCMODE == syscall.O_RDONLY {
			return syscall.ENOENT
		}
		return syscall.EACCES
	} else if mayBuild {
		return nil
	}
	above, known := r.table.DirsAbove(r.node.ID)
	above[r.node.ID.Ino] = true
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	if !known || t.isHeldToItsTakeIn(above) {
		t.foreignSource = cmp.Or(t.foreignSource, name, "a file")
		t.spoil()
	}
	return nil
}

// isHeldToItsTakeIn reports whether one of some inodes is an output's directory, or has been taken out of one. It needs tasks.mu.
func (t *task) isHeldToItsTakeIn(inodes map[uint64]bool) bool {
	has := func(ino uint64) bool { return inodes[ino] }
	return slices.ContainsFunc(t.stepSources.Dirs, has) || slices.ContainsFunc(t.takenOut, has)
}

// maxTakenOut bounds task.takenOut. Further renames give EXDEV, as between two --live directories.
const maxTakenOut = 4096

// noteTakenOut precedes a rename or a link, so that an old frame is no less foreign in a scratch directory. It takes nil for no source.
func (r *request) noteTakenOut(source, newDir *node) error {
	if r.origin == nil || source == nil {
		return nil
	}
	t := r.tasks.stepAmong(r.origin.Tasks)
	if t == nil {
		return nil
	}
	inodesAt := func(n *node) map[uint64]bool {
		inodes := map[uint64]bool{}
		for _, above := range r.table.WithAllAbove(n) {
			inodes[above.ID.Ino] = true
		}
		return inodes
	}
	from, to := inodesAt(source), inodesAt(newDir)
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	switch {
	case !t.isHeldToItsTakeIn(from), t.isHeldToItsTakeIn(to), slices.Contains(t.takenOut, source.ID.Ino):
	case len(t.takenOut) == maxTakenOut:
		return syscall.EXDEV
	default:
		t.takenOut = append(t.takenOut, source.ID.Ino)
	}
	return nil
}

// isOutput reports whether a name is that of a frame.
func (r *request) isOutput(at place, outputs []control.Output) bool {
	if at.Dir == nil {
		return false
	}
	dir, below := at.Dir, at.Name
	for _, name := range r.table.NamesUpFrom(dir) {
		if slices.ContainsFunc(outputs, func(o control.Output) bool { return o.Dir == dir.ID.Ino && o.Pattern.Has(below) }) {
			return true
		} else if dir, below = r.table.Parent(dir), path.Join(name, below); dir == nil {
			break
		}
	}
	return false
}

func (all *tasks) noteWithheld(t *task, name string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	t.withheld = cmp.Or(t.withheld, name)
}

func (t *task) mayBuildOn(p client.Provenance, name string) bool {
	switch sources := t.stepSources; {
	case p.Stamp.TakeTask == t.Take, p.Stamp.Take == t.Take.Take && !p.Stamp.Mixed:
		return true
	case name == "" || len(sources.OwnNames) == 0 || slices.Contains(sources.OwnNames, control.NameDigest(name)):
		return false
	default:
		return p.Acceptance.ByHand || !p.Stamp.Mixed && slices.Contains(sources.Fixed, p.Stamp.Take)
	}
}

// stepAmong returns the one of some tasks that has StepSources, or nil.
func (all *tasks) stepAmong(some []*client.Task) *task {
	if !slices.ContainsFunc(some, func(t *client.Task) bool { return t.Take.Take != 0 }) {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.byHandle {
		if len(t.stepSources.Dirs) > 0 && slices.Contains(some, t.Task) {
			return t
		}
	}
	return nil
}
