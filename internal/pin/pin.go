// Package pin runs a command with snapshots in the place of some directories, as 'realmfs pin' does.
// It asks the mounts for the directories to bind (layout.go), has package namespace start the command
// among them, and waits for all of its processes (supervise.go). It stores nothing: when this process
// ends, however that happens, the mounts let go of what they kept for it.
package pin

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/pin/namespace"
)

// Tree is a directory that the command may use.
type Tree struct {
	Path     string
	Live     bool
	Snapshot string // Of one that is not live. Empty for its present state.
}

// Task is a command and what it is to see.
type Task struct {
	Trees   []Tree
	Command []string
	// FindSnapshot says what a snapshot's name means for a directory.
	FindSnapshot func(dir control.Subject, name string) (client.Snapshot, error)
	// Tell gets remarks for the user.
	Tell func(format string, args ...any)
}

// Run returns how the command ended, once all its processes have. The error says that it did not run, in which case the status
// is 0, or that it must not count as done. The process must have no other children, and should exit afterwards.
func (t Task) Run() (syscall.WaitStatus, error) {
	s := newSupervisor(t.Tell)
	l, err := newLayout(t)
	defer l.close()
	if err != nil {
		return 0, err
	}
	dir, err := l.workingDirectory()
	if err != nil {
		return 0, err
	}
	if os.Geteuid() != 0 {
		if err := os.Setenv(control.GroupsVariable, strings.Trim(fmt.Sprint(control.Groups()), "[]")); err != nil {
			return 0, err
		}
	}
	status, err := s.run(l, namespace.Plan{Binds: l.binds, Dir: dir, Command: t.Command})
	return status, errors.Join(err, t.confirm(l))
}

func (s *supervisor) run(l *layout, plan namespace.Plan) (syscall.WaitStatus, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, fmt.Errorf("cannot adopt the command's processes: %w", err)
	}
	s.catchAll()
	defer s.close()
	pid, mounts, err := namespace.Start(plan)
	if err != nil {
		return 0, err
	} else if mounts == nil {
		return s.await(pid), errors.New("the command was not started")
	}
	w := &bindWatch{mounts: mounts, wanted: l.madeUp}
	go func() { // It ends with the process.
		if w.awaitLoss() {
			s.signals <- os.Kill
		}
	}()
	return s.await(pid), w.check()
}

// confirm waits for the command's writes, and asks each mount whether the task has failed.
func (t Task) confirm(l *layout) (failures error) {
	for _, m := range l.mounts {
		verdict, err := m.task.End()
		for _, path := range verdict.Refused {
			t.Tell("the command was refused %q, which is neither pinned nor --live", path)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%q: the command's writes cannot be confirmed: %w", m.point, err))
		} else if verdict.Failure != "" {
			failures = errors.Join(failures, fmt.Errorf("%q: %s", m.point, verdict.Failure))
		}
	}
	return errors.Join(failures, l.syncOutputs(failures != nil))
}
