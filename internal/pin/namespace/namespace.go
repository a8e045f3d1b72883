// Package namespace starts a command in a mount namespace of its own, in which some directories are bound
// over others. It knows nothing of realmfs, and stores nothing.
//
// A caller that may mount makes the namespace on one of its own threads. Any other needs a user namespace, which
// a process with several threads cannot enter. It starts its own program again there, as a helper that
// makes the binds, gives up the rights that came with the namespace, and becomes the command.
package namespace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Plan says what a command is to see.
type Plan struct {
	Binds   []Bind // They are made in this order.
	Dir     string // The working directory, to be found again after the binds. Empty to keep it.
	Command []string
}

// Bind shows at one path what another led to before any bind was made.
type Bind struct {
	Source, Target string
	Recursive      bool // The mounts below Source come along.
	Replaces       bool // Target is a mount point, whose present mount is taken away if the kernel allows that.
}

// These are the exit statuses of env(1) for a command that did not run.
const (
	StatusFailed        = 125
	statusNotExecutable = 126
	statusNotFound      = 127
)

// commandError is a failure of the command itself to start.
type commandError struct{ error }

func (e commandError) Unwrap() error { return e.error }

// StatusOf returns the exit status for an error of Start.
func StatusOf(err error) int {
	switch _, isCommand := errors.AsType[commandError](err); {
	case !isCommand:
		return StatusFailed
	case errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist):
		return statusNotFound
	}
	return statusNotExecutable
}

// Start starts the command as a child, which is killed if the calling goroutine ends. That goroutine keeps
// its thread, and may itself see the binds from then on.
//
// It also returns the namespace's table of mounts, in the form of /proc/PID/mountinfo. That is nil if a
// helper has failed, in which case the child says why and exits with StatusFailed.
func Start(plan Plan) (pid int, mounts *os.File, err error) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); errors.Is(err, unix.EPERM) {
		return startHelper(plan)
	} else if err != nil {
		return 0, nil, forbidden(err)
	}
	if mounts, err = plan.arrange(); err != nil {
		return 0, nil, err
	}
	err = plan.launch(func(program string) (err error) {
		pid, err = syscall.ForkExec(program, plan.Command, childAttributes())
		return err
	})
	if err != nil {
		return 0, nil, errors.Join(err, mounts.Close())
	}
	return pid, mounts, nil
}

func childAttributes() *syscall.ProcAttr {
	return &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}}
}

func forbidden(cause error) error {
	return fmt.Errorf(`this machine does not let this user make a mount namespace: %w
Run it as root, and let the command change its user: realmfs pin ... -- setpriv --reuid USER --regid GROUP --init-groups COMMAND
Or have an administrator allow user namespaces: see the sysctls user.max_user_namespaces, user.max_mnt_namespaces,
kernel.unprivileged_userns_clone and kernel.apparmor_restrict_unprivileged_userns.
A container needs seccomp and AppArmor profiles that allow unshare and mount, or can itself be started under 'realmfs pin'`, cause)
}

// arrange makes the binds in the calling thread's new namespace, and returns its table of mounts.
func (p Plan) arrange() (*os.File, error) {
	// Later mounts of the machine still arrive here, and none of ours leaves.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return nil, forbidden(err)
	}
	copies := make([]int, len(p.Binds))
	for i, b := range p.Binds {
		flags := uint(unix.OPEN_TREE_CLONE | unix.OPEN_TREE_CLOEXEC)
		if b.Recursive {
			flags |= unix.AT_RECURSIVE
		}
		var err error
		if copies[i], err = unix.OpenTree(unix.AT_FDCWD, b.Source, flags); errors.Is(err, unix.EPERM) {
			return nil, forbidden(err)
		} else if err != nil {
			return nil, fmt.Errorf("cannot bind %q: %w", b.Target, err)
		}
		defer unix.Close(copies[i])
	}
	for i, b := range p.Binds {
		if b.Replaces {
			_ = unix.Unmount(b.Target, unix.MNT_DETACH) // In a user namespace it can only be covered.
		}
		if err := unix.MoveMount(copies[i], "", unix.AT_FDCWD, b.Target, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return nil, fmt.Errorf("cannot mount on %q: %w", b.Target, err)
		}
	}
	if p.Dir != "" {
		if err := unix.Chdir(p.Dir); err != nil {
			return nil, fmt.Errorf("cannot enter the working directory %q as the command would see it: %w", p.Dir, err)
		}
	}
	// Go's poller must not watch it, since a look consumes the news of a change.
	table, err := unix.Open("/proc/thread-self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("cannot open the table of mounts: %w", err)
	}
	return os.NewFile(uintptr(table), "mountinfo"), nil
}

// launch finds the command's program among what the command will see, and gives it to start.
func (p Plan) launch(start func(program string) error) error {
	program, err := exec.LookPath(p.Command[0])
	if err == nil || errors.Is(err, exec.ErrDot) { // The user's PATH counts as it does for a shell.
		err = start(program)
	} else {
		err = errors.Unwrap(err)
	}
	if err != nil {
		return commandError{fmt.Errorf("cannot run %q: %w", p.Command[0], err)}
	}
	return nil
}
