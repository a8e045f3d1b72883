// Package pin runs a command with snapshots in the place of some directories, as 'realmfs pin' does.
// It asks the mounts for the directories to bind (layout.go), has package namespace start the command
// among them, and waits for all of its processes (supervise.go). Package listener answers the calls that the namespaces
// would get wrong. It stores nothing: when this process ends, however that happens, the mounts let go of what they kept for it.
package pin

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/pin/listener"
	"github.com/realmfs/realmfs/internal/pin/namespace"
	"github.com/realmfs/realmfs/internal/wire"
)

// Tree is a directory that the command may use.
type Tree struct {
	Path     string
	Live     bool
	Snapshot string // Of one that is not live. Empty for its present state.
	// Sequence, unless it is 0, is that of the Snapshot. Without one it is that of a pin which is kept for the task's take.
	// Such a Path must have no symbolic links.
	Sequence uint64
	Origin   uint64 // Unless it is 0, a copy of the Snapshot will do, which has this.
	Inode    uint64 // Unless it is 0, the Path must lead to the one with this number.
}

// Link is a symbolic link, at an absolute path that leads through no other.
type Link struct{ Path, Target string }

// Task is a command and what it is to see.
type Task struct {
	Trees   []Tree
	Links   []Link // The command sees these, whatever the live tree has.
	Command []string
	Strict  bool            // It fails if it cannot read what exists.
	Take    client.TakeTask // For the stamps of its writes.
	Plan    *control.Plan   // Set for a task of a take.
	Label   string          // What a rollback says of it.
	// LeaveAfter, unless it is 0, is how long it waits for the processes that the command leaves behind. They then live on.
	LeaveAfter time.Duration
	OnLeave    func() // If set, it is called when some do.
	// FindSnapshot says what a snapshot's name means for a directory.
	FindSnapshot func(dir control.Subject, name string) (client.Snapshot, error)
	// Tell gets remarks for the user.
	Tell func(format string, args ...any)
	// OnOpened, if set, gets the control.Opened files by their absolute paths, once the command has ended. It is not called if they are not all known.
	OnOpened func([]control.Opened)
}

// Run returns how the command ended, once all its processes have. The error says that it did not run, in which case the status
// is 0, or that it must not count as done. The process must start no other children, and should exit afterwards.
func (t Task) Run() (syscall.WaitStatus, error) {
	runtime.LockOSThread() // A launch belongs to one thread.
	s := newSupervisor(t.Tell)
	s.leaveAfter, s.onLeave = t.LeaveAfter, t.OnLeave
	var l *layout
	err := UntilSettled(func() (err error) {
		if l, err = newLayout(t); err != nil {
			l.close()
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	defer l.close()
	dir, err := l.workingDirectory()
	if err != nil {
		return 0, err
	}
	// bash looks at that directory as it starts, and a refusal would fail a strict task.
	if err := os.Unsetenv("OLDPWD"); err != nil {
		return 0, err
	}
	if os.Geteuid() != 0 {
		if err := os.Setenv(control.GroupsVariable, strings.Trim(fmt.Sprint(control.Groups()), "[]")); err != nil {
			return 0, err
		}
	}
	ended := make(chan struct{})
	var noting sync.WaitGroup
	noting.Go(func() { l.keepNoting(ended) })
	defer noting.Wait() // It uses the layout's directories.
	defer close(ended)
	views := listener.ViewNames{GatePrefix: control.GatePrefix, LiveSuffix: control.Coverable}
	status, err := s.run(l, namespace.Plan{Binds: l.binds, Dir: dir, Command: t.Command, Duties: l.duties, Views: views})
	l.reportOpened()
	return status, errors.Join(err, t.confirm(l))
}

func (s *supervisor) run(l *layout, plan namespace.Plan) (syscall.WaitStatus, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, fmt.Errorf("cannot adopt the command's processes: %w", err)
	}
	s.catchAll()
	defer s.close()
	started, err := namespace.Start(plan, l.endLaunch, func(pidfd int) bool {
		return slices.ContainsFunc(l.mounts, func(m *mount) bool { return m.task.MapGroups(pidfd) == nil })
	})
	if err != nil {
		return 0, err
	} else if started.Mounts == nil {
		return s.await(started.ID), errors.New("the command was not started")
	}
	s.listener = started.Listener
	w := &bindWatch{mounts: started.Mounts, wanted: l.madeUp}
	go func() { // It ends with the process.
		if w.awaitLoss() {
			s.signals <- os.Kill
		}
	}()
	status := s.await(started.ID)
	if s.listener != nil {
		s.failure = errors.Join(s.failure, s.listener.Verdict())
	}
	return status, errors.Join(w.check(), s.failure)
}

// keepNoting lets a rollback name the task, and stop it.
func (l *layout) keepNoting(ended <-chan struct{}) {
	for {
		select {
		case <-ended:
			return
		case <-time.After(wire.NoteTaskEvery):
		}
		for _, m := range l.mounts {
			_ = m.task.Note() // The mount asks once more at the end.
		}
	}
}

// confirm waits for the command's writes, and asks each mount whether the task has failed.
func (t Task) confirm(l *layout) (failures error) {
	var told []string // Each bind of a mount has a task, and those share their failures.
	for _, m := range l.mounts {
		verdict, err := m.task.End()
		for _, path := range verdict.Refused {
			t.Tell("the command was refused %q, which is neither pinned nor --live", path)
		}
		if len(verdict.Withheld) > 0 {
			t.Tell("the command could not read old frames such as %q, since they are not of its take; if it needs them gone, remove them", verdict.Withheld)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%q: the command's writes cannot be confirmed: %w", m.point, err))
		} else if verdict.Failure != "" && !slices.Contains(told, verdict.Failure) {
			told = append(told, verdict.Failure)
			failures = errors.Join(failures, fmt.Errorf("%q: %s", m.point, verdict.Failure))
		}
	}
	return errors.Join(failures, l.syncOutputs(failures != nil))
}
