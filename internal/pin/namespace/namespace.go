// Package namespace starts a command in a mount namespace of its own, in which some directories are bound
// over others. It knows nothing of realmfs, and stores nothing.
//
// A caller that may mount makes the namespace on one of its own threads. Any other needs a user namespace, which
// a process with several threads cannot enter. It starts its own program again there, as a helper that
// makes the binds, gives up the rights that came with the namespace, and becomes the command.
// A helper also starts any command that needs a seccomp filter, which no thread of the caller may keep.
package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/pin/listener"
)

// Plan says what a command is to see.
type Plan struct {
	Binds   []Bind // They are made in this order.
	Dir     string // The working directory, to be found again after the binds. Empty to keep it.
	Command []string
	Duties  listener.Duties // The least that its listener must do. A user namespace may add to them.
	Views   listener.ViewNames
}

// Started is a command that has been started.
type Started struct {
	ID int
	// Mounts is the namespace's table of mounts, in the form of /proc/PID/mountinfo. It is
	// nil if a helper has failed, in which case the child says why and exits with StatusFailed.
	Mounts   *os.File
	Listener *listener.Process // Another child, or nil.
}

// Bind shows at one path what another led to before any bind was made.
type Bind struct {
	Source, Target string
	Recursive      bool // The mounts below Source come along.
	Replaces       bool // Target is a mount point, whose present mount is taken away if the kernel allows that.
	// Flags, unless it is 0, takes the place of the source's MS_RDONLY, MS_NOSUID and so on. A user namespace can take none away.
	Flags uintptr
	Inode uint64 // Unless it is 0, Source must lead to the one with this number.
}

// These are the exit statuses of env(1) for a command that did not run.
const (
	StatusFailed        = 125
	statusNotExecutable = 126
	statusNotFound      = 127
)

// ErrReplaced says that a path has ceased to lead to the directory that is meant.
var ErrReplaced = errors.New("another directory has taken its place meanwhile")

const shell = "/bin/sh"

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
// The thread calls afterWalks once it has walked the last of the plan's paths, and before the command is looked for.
// If the caller cannot map all its groups in a user namespace, mapGroups is asked to. It takes a pidfd, and reports success.
func Start(plan Plan, afterWalks func() error, mapGroups func(pidfd int) bool) (started Started, err error) {
	runtime.LockOSThread()
	err = unix.Unshare(unix.CLONE_NEWNS)
	needsUserNamespace := errors.Is(err, unix.EPERM)
	if err != nil && !needsUserNamespace {
		return started, forbidden(err)
	} else if needsUserNamespace || plan.Duties != listener.None {
		if err := afterWalks(); err != nil {
			return started, err
		} else if needsUserNamespace {
			return startHelper(order{Plan: plan, InUserNamespace: true, Bounding: boundingSet()}, mapGroups)
		}
		return startHelper(order{Plan: plan}, nil)
	}
	if started.Mounts, err = plan.arrange(); err != nil {
		return started, err
	} else if err := afterWalks(); err != nil {
		return Started{}, errors.Join(err, started.Mounts.Close())
	}
	err = plan.launch(func(program string, args []string) (err error) {
		started.ID, err = syscall.ForkExec(program, args, childAttributes())
		return err
	})
	if err != nil {
		return Started{}, errors.Join(err, started.Mounts.Close())
	}
	return started, nil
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
	parents := map[string]int{}
	defer func() {
		for _, parent := range parents {
			_ = unix.Close(parent)
		}
	}()
	for i, b := range p.Binds {
		var err error
		if copies[i], err = b.copySource(parents); errors.Is(err, unix.EPERM) {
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
		if b.Flags == 0 {
			continue
		}
		if err := unix.Mount("", b.Target, "", unix.MS_REMOUNT|unix.MS_BIND|b.Flags, ""); err != nil {
			return nil, fmt.Errorf("cannot set the flags of the mount on %q: %w", b.Target, err)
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

// copySource returns a mount that is not attached. Each walk may cost a round trip, so it keeps the directories open in which it finds plain sources.
func (b Bind) copySource(parents map[string]int) (copied int, err error) {
	const flags = unix.OPEN_TREE_CLONE | unix.OPEN_TREE_CLOEXEC
	if b.Recursive {
		copied, err = unix.OpenTree(unix.AT_FDCWD, b.Source, flags|unix.AT_RECURSIVE)
	} else {
		dir, name := path.Split(b.Source)
		parent, isOpen := parents[dir]
		if !isOpen {
			if parent, err = unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err != nil {
				return 0, err
			}
			parents[dir] = parent
		}
		copied, err = unix.OpenTree(parent, name, flags)
	}
	if err != nil || b.Inode == 0 {
		return copied, err
	}
	var stat unix.Statx_t
	if err = unix.Statx(copied, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat); err != nil || stat.Ino != b.Inode {
		return 0, errors.Join(cmp.Or(err, ErrReplaced), unix.Close(copied))
	}
	return copied, nil
}

// launch finds the command's program among what the command will see, and gives it to start.
func (p Plan) launch(start func(program string, args []string) error) error {
	program, err := exec.LookPath(p.Command[0])
	if err == nil || errors.Is(err, exec.ErrDot) { // The user's PATH counts as it does for a shell.
		err = start(program, p.Command)
		if errors.Is(err, unix.ENOEXEC) { // It is a script without "#!", which execvp(3) too gives to the shell.
			err = start(shell, append([]string{shell, "--", program}, p.Command[1:]...))
		}
	} else {
		err = errors.Unwrap(err)
	}
	if err != nil {
		return commandError{fmt.Errorf("cannot run %q: %w", p.Command[0], err)}
	}
	return nil
}
