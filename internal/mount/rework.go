package mount

import (
	"fmt"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// A later step may work in place. If its task is run again, it finds its own earlier result where it expects the step before's.
// It may look at such a frame and keep it. But if it then writes that frame, it may have done its work twice, and fails.

// maxAside bounds rework.Aside.
const maxAside = 1 << 16

// rework belongs to a task of a later step. The lock of tasks guards it. Paths start at the shot.
type rework struct {
	Read  map[string]bool   // Those of its frames that it has read, and that another task of its step had written.
	Aside map[uint64]string // The frame that each inode was, before the task gave it another name.
}

// noteReread follows an open for reading.
func (r *request) noteReread(t *task, file string, attr client.Attr) {
	by := attr.Provenance().Stamp.TakeTask
	if t.Take.Step == 0 || by.Take != t.Take.Take || by.Step != t.Take.Step || by.Task == t.Take.Task {
		return
	}
	isOwn := t.plan.Load().IsOwn(file)
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	if !isOwn {
		file, isOwn = t.rework.Aside[attr.Node.Ino]
	}
	if !isOwn {
		return
	} else if t.rework.Read == nil {
		t.rework.Read = map[string]bool{}
	}
	t.rework.Read[file] = true
}

// isRework fails a task if it has read an earlier result at a path that it is about to write.
func (r *request) isRework(t *task, file string) bool {
	r.tasks.mu.Lock()
	hasRead := t.rework.Read[file]
	r.tasks.mu.Unlock()
	if hasRead {
		r.tasks.fail([]*task{t}, fmt.Sprintf("the command has read %q, which has been through this step already, and writes it again: "+
			"requeue that frame with all its steps, and remove it first if no earlier step writes it", file))
	}
	return hasRead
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
	if r.isRework(t, r.pathInShot(plan, to)) {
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
