package mounts

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// killGuard is for the second mount, whose process id it returns.
func killGuard(t *testing.T, cluster *local.Cluster) int {
	pid, _ := cluster.Process(secondMount)
	lists, err := filepath.Glob(fmt.Sprint("/proc/", pid, "/task/*/children"))
	check(t, err)
	for _, list := range lists {
		var guard int
		children, _ := os.ReadFile(list) // The thread may have ended.
		if _, err := fmt.Sscan(string(children), &guard); err == nil {
			check(t, syscall.Kill(guard, syscall.SIGKILL))
		}
	}
	return pid
}

// The lookup waits for the top's lock, whose holder is removing a file to which a write has stalled.
func TestAMountThatDiesWithItsGuardDuringItsOwnLookupFreesItsCallers(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can free the callers if this fails")
	}
	source, err := unix.Mmap(-1, 0, page, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	awaitStall, resume := stallAt(t, source)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	pid, top := killGuard(t, cluster), cluster.MountPath(1)
	file, other := open(t, top+"/cache", os.O_CREATE|os.O_RDWR), open(t, top+"/other", os.O_CREATE|os.O_WRONLY)
	defer func() { _ = unix.Unmount(top, unix.MNT_FORCE) }()
	check(t, errors.Join(file.Truncate(2*page), file.Truncate(100)))
	_, err = file.Stat() // Otherwise the mount may raise the size during the read, in a call that needs the guard.
	check(t, err)
	var callers sync.WaitGroup
	callers.Go(func() { _, _ = other.Write(source) })
	awaitStall()
	for _, call := range []func(){func() { _ = os.Remove(other.Name()) }, func() { _, _ = send(file) }} {
		callers.Go(call)
		time.Sleep(time.Second) // If it has not got far enough by then, the test only shows less.
	}
	err = syscall.Kill(pid, syscall.SIGKILL)
	resume()
	within(t, 30*time.Second, "a call to the dead mount", func() error { callers.Wait(); return err })
}

// The mount's own thread waits for a write-back, which waits for the paused meta.
func TestAMountThatDiesWithItsGuardWhileItSavesStoresFreesItsCallers(t *testing.T) {
	needProcfs(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	pid, top := killGuard(t, cluster), cluster.MountPath(1)
	file, log := open(t, top+"/frame", os.O_CREATE|os.O_RDWR), open(t, top+"/log", os.O_CREATE|os.O_WRONLY)
	check(t, file.Truncate(1))
	memory := mapShared(t, file, page)
	defer func() { _ = unix.Unmount(top, unix.MNT_FORCE) }()
	check(t, file.Close()) // The lease goes, so the write-back will need the meta.
	memory[0] = '!'
	meta := local.Node{Kind: local.Meta}
	check(t, cluster.Pause(meta))
	defer cluster.Resume(meta)
	var caller sync.WaitGroup
	caller.Go(func() { _, _ = log.WriteString("done") })
	time.Sleep(time.Second) // If it has not got far enough by then, the test only shows less.
	err := syscall.Kill(pid, syscall.SIGKILL)
	within(t, 30*time.Second, "a call to the dead mount", func() error { caller.Wait(); return err })
}
