package mount

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
)

// A task that reads another take's frame would pass that off as its own take's. So in the directories of its outputs it may read only
// what its take has written, and the frames that it keeps of the takes that it fixes. Each file is judged by its path from the shot.

// SetPlan takes the next piece of a control.Plan.
func (r controlled) SetPlan(token uint64, piece []byte, more bool) error {
	return r.tasks.with(r.caller.Uid, token, func(t *task) error {
		if err := r.tasks.chargeLocked(t, 1+len(piece)/entryBytes); err != nil {
			return err
		} else if t.planText = append(t.planText, piece...); more {
			return nil
		}
		plan, text := &control.Plan{}, t.planText
		if t.planText = nil; json.Unmarshal(text, plan) != nil {
			return syscall.EINVAL
		}
		t.plan.Store(plan)
		return nil
	})
}

// checkStepsSource follows an open. A renderer may look into an old frame before it
// overwrites that. So the first step finds such a frame absent, as a first take would.
func (r *request) checkStepsSource(attr client.Attr, flags uint32) error {
	if r.origin == nil || attr.Node.ReadOnly() {
		r.noteIfUnfinished(attr)
		return nil
	}
	t := r.tasks.stepAmong(r.origin.Tasks)
	reads := attr.Size > 0 && flags&syscall.O_ACCMODE != syscall.O_WRONLY
	if t == nil || !reads && t.Take.Step == 0 {
		return nil
	}
	at := r.table.NameOf(r.node, func(dir *node) bool { return cmp.Or(dir.task.Load(), t) == t }) // Its view may be covered.
	plan, p := t.plan.Load(), attr.Provenance()
	file := r.pathInShot(plan, at)
	if reads || attr.Size > 0 && flags&syscall.O_APPEND != 0 {
		r.noteReread(t, file, attr)
	}
	if flags&openFlags != syscall.O_RDONLY {
		r.noteFrameWritten(t, file)
	}
	if !reads {
		return nil
	}
	mayBuild, isKept := t.mayBuildOn(p, file)
	isPatched := p.Stamp.Mixed && p.Stamp.TakeTask == t.Take // A patch does not make it the task's.
	if (isPatched || !mayBuild && !isKept) && t.Take.Step == 0 && plan.IsOutput(file) {
		r.tasks.noteWithheld(t, at.Name)
		if flags&syscall.O_ACCMODE == syscall.O_RDONLY {
			return syscall.ENOENT
		}
		return syscall.EACCES
	} else if mayBuild {
		return nil
	} else if isKept {
		r.tasks.fail([]*task{t}, fmt.Sprintf("the command has read %q, which its take keeps, but which is not of the take that it fixes: render that again first", file))
		return nil
	}
	above, known := r.table.DirsAbove(r.node.ID)
	above[r.node.ID.Ino] = true
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	if !known || t.isHeldToItsTakeIn(above) {
		t.foreignSource = cmp.Or(t.foreignSource, at.Name, "a file")
		t.spoil()
	}
	return nil
}

// pathInShot returns "" unless a name lies below the directory of an output.
func (r *request) pathInShot(plan *control.Plan, at place) string {
	dir, below := at.Dir, at.Name
	for height := 0; dir != nil && height <= realm.MaxDepth; height++ {
		if way, found := plan.Dirs[dir.ID.Ino]; found {
			return path.Join(way, below)
		}
		dir, below = r.table.Parent(dir), path.Join(r.table.PlaceOf(dir).Name, below)
	}
	return ""
}

// mayBuildOn also reports whether a take that the task's own fixes must have delivered the file.
func (t *task) mayBuildOn(p client.Provenance, file string) (may, isKept bool) {
	plan := t.plan.Load()
	owner := plan.OwnerOf(file)
	isBy := func(take uint64) bool { return p.Stamp.Take == take && !p.Stamp.Mixed }
	switch isKept = owner != 0 && owner != t.Take.Take; {
	case p.Stamp.TakeTask == t.Take, isBy(t.Take.Take):
		return true, isKept
	case plan.IsOwn(file):
		return false, false
	case owner == 0: // Such as a solver's log.
		return slices.ContainsFunc(plan.Takes, func(take control.PlannedTake) bool { return isBy(take.ID) }), false
	}
	return isBy(owner) || p.Acceptance.ByHand && p.Acceptance.Receipt == control.Receipt(owner, file), isKept
}

func (all *tasks) noteWithheld(t *task, name string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	t.withheld = cmp.Or(t.withheld, name)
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
