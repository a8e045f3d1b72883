package mount

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// A renderer that is refused a texture goes on without it. So a strict task fails if a call does (failed_calls.go), and its
// take does not answer for what it writes from then on. This file has the cases that an answer's error alone does not show.

// mountTop is the top of the mount, as a strict task has it.
type mountTop struct{ Path string }

func (t *task) isStrict() bool { return t.top.Path != "" }

// callersTasks returns the tasks that the caller is in, and those in whose view the request's node lies.
func (r *request) callersTasks() []*task {
	innermost, _ := r.callersTask()
	some := r.tasks.withOuter(innermost)
	if byPath := r.node.task.Load(); !slices.Contains(some, byPath) {
		some = append(some, r.tasks.withOuter(byPath)...)
	}
	return slices.DeleteFunc(some, func(t *task) bool { return t == nil })
}

func (r *request) strictTasks() []*task {
	return slices.DeleteFunc(r.callersTasks(), func(t *task) bool { return !t.isStrict() })
}

// refuse notes that the caller is refused a name in a made-up directory, or with "" that itself, since it is neither pinned nor live.
func (r *request) refuse(dir *node, name string) {
	full := path.Join(dir.view.path, name)
	r.tasks.noteRefused(dir.view.task, full)
	strict := r.strictTasks()
	if len(strict) == 0 || r.isAbsent(dir, name) {
		return
	}
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	for _, t := range strict {
		t.missed = cmp.Or(t.missed, full[:min(len(full), maxRefusedPath)])
		t.spoil()
	}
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
		if t.isStrict() && t.hasPinned(snapshot) {
			t.bereft = true
			t.spoil()
		}
	}
}

// isAbsent reports whether a name in a made-up directory is sure to be neither in the real one that this covers, nor in the live tree.
func (r *request) isAbsent(dir *node, name string) bool {
	way := []string{name}
	for steps := 0; dir.ID == madeUp; steps++ {
		above := r.table.Parent(dir)
		if above == nil || steps > realm.MaxDepth {
			return false
		} else if dir.view.task != nil && !above.isGate() { // A gate lies in the directory that a view's top covers.
			way = slices.Insert(way, 0, path.Base(dir.view.path))
		}
		dir = above
	}
	way = slices.DeleteFunc(way, func(name string) bool { return name == "" })
	return r.lacks(dir.ID, way) && (!dir.ID.ReadOnly() || r.lacks(dir.ID.Live(), way))
}

func (n *node) isGate() bool { return n.view != nil && n.view.task == nil }

// lacks reports whether a way from a directory is sure to lead nowhere. It looks nowhere that the caller could not.
func (r *request) lacks(top client.Node, way []string) bool {
	dir, err := r.client.Stat(r.ctx, top, client.Recent)
	for _, name := range way {
		if err != nil || !dir.IsDir() || !mayAccess(r.caller, dir, fuse.X_OK) {
			return false
		}
		at := client.Place{Dir: dir.Node, Name: name}
		if dir, err = r.client.Lookup(r.ctx, at); client.Errno(err) == syscall.ENOENT {
			return !r.mayHideNames(at.Dir)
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

// noteIfUnfinished follows an open. A pin may have caught a publish halfway, and then keeps that half for good.
func (r *request) noteIfUnfinished(attr client.Attr) {
	if attr.Node.Snapshot == 0 || !attr.Writing || attr.Provenance().Acceptance.Receipt != 0 {
		return
	}
	strict := r.strictTasksOn(attr.Node.Snapshot)
	if len(strict) > 0 && (attr.Abandoned() || !r.wasOnlyOpen(attr)) {
		r.tasks.fail(strict, fmt.Sprintf("the task is strict, and has opened %q, which was still being written when it was pinned, "+
			"or whose writer had died: finish that file, and pin it again, as by a fix that names its inputs", r.nameFor(r.node)))
	}
}

// wasOnlyOpen reports whether a pinned file's writer has closed it without another change. The word of a close takes a moment.
func (r *request) wasOnlyOpen(pinned client.Attr) bool {
	const patience = 3 * time.Second
	for pause, deadline := time.Millisecond, time.Now().Add(patience); ; pause *= 2 {
		live, err := r.client.Stat(r.ctx, pinned.Node.Live(), client.Latest)
		if err != nil || live.Generation != pinned.Generation || live.Dirty || live.Abandoned() {
			return false
		} else if !live.Writing {
			return true
		} else if time.Now().After(deadline) || wire.Sleep(r.ctx, pause) != nil {
			return false
		}
	}
}

// refuseSnapDir answers the lookup of .snap in a snapshot. Where a task has that in the place of the live directory, the path
// exists for everybody else. So the kernel must not keep the answer.
func (r *request) refuseSnapDir() fuse.Status {
	if strict := r.strictTasksOn(r.node.ID.Snapshot); len(strict) > 0 {
		r.tasks.fail(strict, "the task is strict, and has looked for the .snap of a pinned directory, which has none: "+
			"name the snapshot as DIR@SNAPSHOT, and read it at DIR")
	}
	return fuse.ENOENT
}

// strictTasksOn is strictTasks if any of the caller's tasks has pinned a snapshot, and otherwise returns none.
func (r *request) strictTasksOn(snapshot uint64) []*task {
	callers, strict := r.callersTasks(), r.strictTasks()
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	if !slices.ContainsFunc(callers, func(t *task) bool { return t.hasPinned(snapshot) }) {
		return nil
	}
	return strict
}
