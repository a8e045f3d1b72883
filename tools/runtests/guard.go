package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// guardName is the name under which this program starts itself to run one job.
const guardName = "runtests-guard"

// cleanUpLimit is how long killed processes may take to go.
const cleanUpLimit = time.Minute

// guard runs a command until it exits or ctx ends, and then removes every process, mount
// and temporary file that it left. The arguments are a scratch directory, a name to which
// those files are moved instead if the command fails, and the command.
//
// Namespaces would do the same, but a mount must see the host's processes, and a
// mount namespace would keep alive every mount that others had when it was made.
func guard(ctx context.Context, args []string) (exitCode int) {
	if err := runGuarded(ctx, args[0], args[1], args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

func runGuarded(ctx context.Context, scratch, left string, args []string) error {
	// Orphans, such as the nodes of a detached cluster, become children of this process.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return err
	}
	tmp, err := makeScratch(scratch)
	if err != nil {
		return err
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "TMPDIR="+tmp), os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		return err
	}
	exited, allGone := make(chan error, 1), make(chan struct{})
	go func() {
		defer close(allGone)
		reap(cmd.Process.Pid, exited)
	}()
	select {
	case err = <-exited:
	case <-ctx.Done():
		err = errors.New("stopped")
	}

	for deadline := time.After(cleanUpLimit); ; {
		select {
		case <-allGone:
			if unmountAll(tmp); err != nil && len(mountsIn(tmp)) == 0 {
				return errors.Join(err, os.Rename(tmp, left))
			}
			removeScratch(tmp)
			return err
		case <-deadline:
			return errors.Join(err, fmt.Errorf("these processes cannot be killed: %v", descendants()))
		case <-time.After(20 * time.Millisecond):
			for _, pid := range descendants() {
				_ = syscall.Kill(pid, syscall.SIGKILL) // It may be gone already.
			}
			unmountAll(tmp) // That frees a process which waits for its own mount.
		}
	}
}

// reap waits for children until none is left, and reports how one of them exited.
func reap(pid int, exited chan<- error) {
	for {
		var status syscall.WaitStatus
		child, err := syscall.Wait4(-1, &status, syscall.WALL, nil)
		switch {
		case errors.Is(err, syscall.ECHILD):
			return
		case child != pid:
			continue
		case status.Signaled():
			exited <- fmt.Errorf("ended by a signal: %v", status.Signal())
		case status.ExitStatus() != 0:
			exited <- fmt.Errorf("exit status %d", status.ExitStatus())
		default:
			exited <- nil
		}
		pid = 0 // The number may be used again.
	}
}

// descendants returns this process's children, theirs, and so on.
func descendants() []int {
	children := map[int][]int{}
	files, _ := filepath.Glob("/proc/[0-9]*/status") // The pattern is well formed.
	for _, file := range files {
		status, _ := os.ReadFile(file) // It may be gone already.
		_, rest, _ := strings.Cut(string(status), "\nPPid:")
		var parent int
		if _, err := fmt.Sscan(rest, &parent); err == nil {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			children[parent] = append(children[parent], pid)
		}
	}
	family := []int{os.Getpid()}
	for i := 0; i < len(family); i++ {
		family = append(family, children[family[i]]...)
		delete(children, family[i])
	}
	return family[1:]
}

// makeScratch makes a directory that all users can use, as they can /tmp. Its
// name is short, since the path of a socket is limited to 107 bytes.
func makeScratch(parent string) (string, error) {
	dir, err := os.MkdirTemp(parent, "")
	if err != nil {
		return "", err
	}
	if err := os.Chmod(dir, 0o777|os.ModeSticky); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(dir) // That is how the table of mounts names it.
}

// removeScratch leaves a directory alone if something stays mounted in it, since that could be anybody's files.
func removeScratch(dir string) {
	unmountAll(dir)
	if left := mountsIn(dir); len(left) > 0 {
		fmt.Fprintln(os.Stderr, "these are still mounted:", left)
	} else if err := os.RemoveAll(dir); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

func unmountAll(dir string) {
	for _, point := range slices.Backward(mountsIn(dir)) {
		// Force aborts a FUSE connection. A mount may have gone with the one that it was in.
		_ = unix.Unmount(point, unix.MNT_FORCE|unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
}

var unescapeMountPoint = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

func mountsIn(dir string) (points []string) {
	table, err := os.ReadFile("/proc/self/mounts")
	if err != nil {
		panic(err) // Without the table, nothing can safely be removed.
	}
	for line := range strings.Lines(string(table)) {
		if point := unescapeMountPoint.Replace(strings.Split(line, " ")[1]); strings.HasPrefix(point, dir+"/") {
			points = append(points, point)
		}
	}
	return points
}
