package save

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/conn"
)

var errTaskFailed = fmt.Errorf("the caller's task has lost writes or locks: %w", syscall.EIO)

// Task stands for some programs whose supervisor asks in the end whether they have lost anything, as 'realmfs pin' does.
// That answer is the report of their losses, so those do not leave the client stuck. It refuses the task's
// own changes from then on, and takes everybody else's. The zero value is a task that has not failed.
type Task struct {
	Take TakeTask // It goes into the stamps of its changes, and is set before the first.

	failed, barred, ended, spoilt atomic.Bool

	sizes map[uint64]uint64 // At which it has left the files that it has made or edited for a take, by inode. Committer.mu guards it.
}

// Spoil says that the task has missed an input, so that its take does not answer for what it writes from now on.
func (t *Task) Spoil() { t.spoilt.Store(true) }

// Bar refuses the task's changes from now on. It fails only if it tries one.
func (t *Task) Bar() { t.barred.Store(true) }

// End precedes the supervisor's question. No later loss is reported by it.
func (t *Task) End() { t.ended.Store(true) }

// Ended reports whether End has been called.
func (t *Task) Ended() bool { return t.ended.Load() }

// Failed reports whether the task may have lost a write or a lock.
func (t *Task) Failed() bool { return t.failed.Load() }

// Origin says who may have made a call.
type Origin struct {
	Tasks   []*Task
	Outside bool // It may be a program of no task, which must be told of a loss itself.
	Unknown bool // It may be a program of a task that is not listed, so a loss counts in Client.Losses.
}

// Or returns the origin of a call that may have either.
func (o Origin) Or(other Origin) Origin {
	for _, t := range other.Tasks {
		if !slices.Contains(o.Tasks, t) {
			o.Tasks = append(slices.Clip(o.Tasks), t)
		}
	}
	return Origin{o.Tasks, o.Outside || other.Outside, o.Unknown || other.Unknown}
}

// HasFailed reports whether any of the tasks has, or is barred and so would by a change.
func (o Origin) HasFailed() bool {
	return slices.ContainsFunc(o.Tasks, func(t *Task) bool { return t.Failed() || t.barred.Load() })
}

// Fail fails all the tasks.
func (o Origin) Fail() {
	for _, t := range o.Tasks {
		t.failed.Store(true)
	}
}

// FailTasksAfter takes the error of a call. If that is due to a lost session, the tasks
// of the caller's origin fail, since their program may ignore it.
func (by Caller) FailTasksAfter(err error) {
	if isFenceError(err) || errors.Is(err, errUnknown) || errors.Is(err, errTaskFailed) {
		by.origin().Fail()
	}
}

func isFenceError(err error) bool {
	return slices.ContainsFunc([]error{errFenced, errLost, errLocks, errStuck}, func(target error) bool { return errors.Is(err, target) })
}

// chargeLocked fails the tasks that may have lost something. It reports whether nobody else needs to be told.
func (c *Committer) chargeLocked(o Origin) (reported bool) {
	if o.Fail(); o.Unknown {
		c.losses++
	}
	return !o.Outside && slices.ContainsFunc(o.Tasks, func(t *Task) bool { return !t.Ended() })
}

// mappersLocked returns who may have written through a mapping of the handle. The
// kernel does not say, and any task may have inherited a descriptor from outside.
func (f *File) mappersLocked() Origin { return f.users.Or(Origin{Unknown: f.users.Outside}) }

// noteAuthorLocked comes just before a change is logged.
func (f *File) noteAuthorLocked(by Caller, writeBack bool) {
	author := by.origin()
	if writeBack {
		author = f.mappersLocked()
		for _, other := range f.inode.mappers { // The kernel writes a page back through any handle that has it mapped.
			if author = author.Or(other.mappersLocked()); f.writer != nil && (other.writer == nil || *other.writer != *f.writer) {
				f.writer = nil
			}
		}
	} else {
		f.writer = cmp.Or(by.Writer, f.writer)
	}
	if len(f.inode.changes) > 0 && f.flushed < f.writes {
		author = f.authors.Or(author)
	}
	f.authors = author
}

// Settle returns once all that the client has accepted is confirmed or lost. Task.Failed and Losses then say which.
func (c *Committer) Settle(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.session
	err := c.BarrierLocked(ctx)
	if c.closed {
		return conn.ErrClosed
	} else if s.ended {
		return nil
	}
	return err
}
