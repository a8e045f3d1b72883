package mount

import (
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// A later step may work in place. If its task is run again, it finds its own earlier result, or the last step's, where it expects the step before's.
// It may look at such a frame and keep it. But if it also writes that frame, in either order, it may have done its work twice, and fails.

// maxAside bounds rework.Aside.
const maxAside = 1 << 16

// rework belongs to a task of a later step. The lock of tasks guards it. Paths start at the shot.
type rework struct {
	Read    map[string]bool   // Those of its frames that it has read, and that had been through its step already.
	Written map[string]bool   // Those of its frames that it has opened for writing, or given a file.
	Aside   map[uint64]string // The frame that each inode was, before the task gave it another name.
}

// noteReread follows an open that builds on a file's contents.
func (r *request) noteReread(t *task, file string, attr client.Attr) {
	by, plan := attr.Provenance().Stamp.TakeTask, t.plan.Load()
	if t.Take.Step == 0 || by.Take != t.Take.Take || by.Step == 0 || by.Task == t.Take.Task {
		return
	}
	isOwn := plan.IsOwn(file)
	if !isOwn {
		r.tasks.mu.Lock()
		file, isOwn = t.rework.Aside[attr.Node.Ino]
		r.tasks.mu.Unlock()
	}
	if isOwn && (by.Step == t.Take.Step || plan.IsLastStep(by.Step, file)) {
		r.addToRework(t, &t.rework.Read, file)
	}
}

// noteFrameWritten precedes a write to a path, and reports whether that has failed the task.
func (r *request) noteFrameWritten(t *task, file string) (isRework bool) {
	return t.Take.Step != 0 && t.plan.Load().IsOwn(file) && r.addToRework(t, &t.rework.Written, file)
}

// addToRework adds a frame to one of a task's two sets, and fails the task if it is in both.
func (r *request) addToRework(t *task, set *map[string]bool, file string) (isRework bool) {
	r.tasks.mu.Lock()
	if *set == nil {
		*set = map[string]bool{}
	}
	(*set)[file] = true
	isRework = t.rework.Read[file] && t.rework.Written[file]
	r.tasks.mu.Unlock()
	if isRework {
		r.tasks.fail([]*task{t}, fmt.Sprintf("the command has read %q, which has been through this step already, and writes it again: "+
			"requeue that frame with all its steps, and remove it first if no earlier step writes it", file))
	}
	return isRework
}

// checkRework precedes a rename or a link. The source may be nil. A new file has its stamp already, so the call itself must fail.
func (r *request) checkRework(source *node, to place) error {
	if r.origin == nil || source == nil {
		return nil
	}
	t := r.tasks.stepAmong(r.origin.Tasks)
	if t == nil || t.Take.Step == 0 {
		return nil
	}
	plan := t.plan.Load()
	if r.noteFrameWritten(t, r.pathInShot(plan, to)) {
		return syscall.EACCES
	}
	file := r.pathInShot(plan, r.table.NameOf(source, func(*node) bool { return true }))
	if !plan.IsOwn(file) {
		return nil
	}
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	if t.rework.Aside == nil {
		t.rework.Aside = map[uint64]string{}
	} else if len(t.rework.Aside) >= maxAside {
		clear(t.rework.Aside) // Those have long been read.
	}
	t.rework.Aside[source.ID.Ino] = file
	return nil
}
