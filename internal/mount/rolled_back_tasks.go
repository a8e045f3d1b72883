package mount

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// A task that is between two saves loses nothing by a rollback, and would go on to write over what that has
// restored. So the mount asks the timeline whether one has covered the task's live directories: every few
// seconds, at the task's end, and as soon as a use of such a directory shows that a rollback has changed it.

// notePatience bounds the calls that are only repeated.
const notePatience = time.Second

// noteTask refuses all further changes of a task that a rollback has overtaken. It reports whether some steps are known to be true still.
func (r *request) noteTask(ctx context.Context, t *task, ended bool, steps ...wayStep) (areTrue bool, _ error) {
	running := client.RunningTask{ID: t.token, UID: t.uid, Label: t.label}
	running.Dirs = slices.DeleteFunc(slices.Clone(t.live), func(ino uint64) bool { return !realm.Ino(ino).IsDir() })
	running.Dirs = slices.Compact(slices.Sorted(slices.Values(append(running.Dirs, t.inner.atNamedPaths()...))))
	if t.leader != nil {
		running.Process = t.leader.ID
	}
	r.tasks.mu.Lock()
	since := t.since
	r.tasks.mu.Unlock()
	var places []client.DirPlace
	for _, step := range steps {
		places = append(places, client.DirPlace{At: step.At, Dir: step.Dir})
	}
	news, err := r.client.NoteTask(ctx, running, since, ended, places...)
	r.tasks.mu.Lock()
	defer r.tasks.mu.Unlock()
	if t.reachBackTo(news.Position); news.RolledBack {
		t.overtaken = true
		t.Bar()
	}
	return news.InPlace, err
}

// announceIfNamed lets a rollback name a task that has just put a directory in the place of one of its live ones.
func (r *request) announceIfNamed(t *task, dir client.Node) {
	if slices.Contains(t.inner.atNamedPaths(), dir.Ino) {
		ctx, cancel := context.WithTimeout(r.ctx, notePatience)
		defer cancel()
		_, _ = r.noteTask(ctx, t, false) // It is repeated.
	}
}

// noteInheritedWrite follows attribute for a write. No open has told a task of a file that it has inherited.
func (r *request) noteInheritedWrite(handle uint64) {
	opened, isOpen := r.audiences.Load(handle)
	if !isOpen || !r.tasks.mayHaveCallers() {
		return
	} else if r.caller.Pid != 0 {
		opener := cmp.Or(opened.(*audience).opener, outsider)
		if slices.ContainsFunc(r.origin.Tasks, func(t *client.Task) bool { return !slices.Contains(opener.Tasks, t) }) {
			r.noteChangeBelow()
		}
		return
	}
	var heirs []*task // Any of them may have stored through a mapping.
	r.tasks.mu.Lock()
	for _, t := range r.tasks.byHandle {
		if slices.Contains(t.live, r.node.ID.Ino) {
			heirs = append(heirs, t)
		}
	}
	r.tasks.mu.Unlock()
	for _, t := range heirs {
		r.noteChangeBy(t, r.table.WithAllAbove(r.node))
	}
}

// reachBackTo makes the rollbacks after a position of the timeline count for a task, unless that is 0. It needs the lock of tasks.
// A task is announced and takes its pins side by side, and must not write, after a rollback, from inputs that it has pinned before that.
func (t *task) reachBackTo(position uint64) {
	if position != 0 && (t.since == 0 || position < t.since) {
		t.since = position
	}
}

// isUndone reports whether a rollback has cost a task its work. A plain one that has changed nothing, and has not tried to, has lost nothing.
func (t *task) isUndone() bool {
	hasChanged := false
	for range t.changedBelow.Range {
		hasChanged = true
	}
	return t.overtaken && (hasChanged || t.Failed() || t.Take.Take != 0)
}

func (r *request) noteTaskOf(ctx context.Context, token uint64) error {
	t, err := r.tasks.find(r.caller.Uid, token)
	if err == nil {
		_, err = r.noteTask(ctx, t, false)
	}
	return err
}

func (r controlled) AnnounceTask(token uint64) error { return r.noteTaskOf(r.ctx, token) }

func (r controlled) NoteTask(token uint64) error {
	ctx, cancel := context.WithTimeout(r.ctx, notePatience)
	defer cancel()
	return r.noteTaskOf(ctx, token)
}

// noticeRollback follows a lookup of a view's live directory.
func (r *request) noticeRollback(v *view, dir client.Attr) {
	number := dir.RolledBack()
	if number == 0 {
		return
	}
	r.tasks.mu.Lock()
	isNew := v.rollback != number
	r.tasks.mu.Unlock()
	if !isNew {
		return
	} else if _, err := r.noteTask(r.ctx, v.task, v.task.Ended()); err == nil {
		r.tasks.mu.Lock()
		defer r.tasks.mu.Unlock()
		v.rollback = number
	}
}

// TasksBelow takes a name in the directory, or "" for that itself.
func (r controlled) TasksBelow(name string) ([]client.RunningTask, int, error) {
	dir, err := r.dir(fuse.X_OK)
	if err == nil && name != "" {
		dir, err = r.client.Lookup(r.ctx, client.Place{Dir: r.here(), Name: name})
	}
	if err != nil || !dir.IsDir() {
		return nil, 0, err
	}
	return r.client.TasksBelow(r.ctx, dir.Node)
}
