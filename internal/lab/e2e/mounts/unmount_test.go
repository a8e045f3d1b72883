package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

var secondMount = local.Node{Kind: local.Mount, Index: 1}

// These tests are not parallel: another test's fork would inherit the descriptor, and keep the mount busy.
func TestAnUnmountRightAfterACloseLeavesTheFileFinished(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount can outlast an unmount")
	}
	for _, pinned := range []bool{false, true} { // The pin alone would keep the connection too.
		t.Run(fmt.Sprint("pinned=", pinned), func(t *testing.T) {
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
			testUnmountRightAfterAClose(t, cluster, cluster.MountPath(1), pinned)
		})
	}
}

func TestAnUnmountRightAfterACloseOnAMountThatHasMoved(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can bind a mount")
	}
	cluster, top := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2}), labtest.Dir(t)
	check(t, unix.Mount(cluster.MountPath(1), top, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(top, unix.MNT_DETACH) })
	check(t, unix.Unmount(cluster.MountPath(1), 0))
	labtest.DropCopies(t, cluster.MountPath(1))
	testUnmountRightAfterAClose(t, cluster, top, false)
}

// The mapping puts the file's release off until the mount is paused, so that the unmount overtakes it.
func testUnmountRightAfterAClose(t *testing.T, cluster *local.Cluster, top string, pinned bool) {
	file := open(t, top+"/cache.0001.vdb", os.O_CREATE|os.O_RDWR)
	_, err := file.WriteString("whole")
	check(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
	check(t, err)
	if pinned {
		wantLoad(t, mapping, 0, 'w') // Now the mount also pins its directory of secrets, which must not keep it busy.
	}
	check(t, errors.Join(file.Close(), cluster.Pause(secondMount), unix.Munmap(mapping)))
	check(t, errors.Join(unix.Unmount(top, 0), cluster.Resume(secondMount)))
	labtest.DropCopies(t, top)
	if report := framesAfterTheUnmount(t, cluster); strings.Contains(report, "being written") || strings.Contains(report, "left unfinished") {
		t.Errorf("the file was closed before the unmount:\n%s", report)
	}
}

// When the mount wakes, it finds the same as after a clean unmount: a close, and then no file system.
func TestAForcedUnmountUnderAWriterLeavesTheFileUnfinished(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can force an unmount")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	file := open(t, cluster.MountPath(1)+"/cache.0001.vdb", os.O_CREATE|os.O_WRONLY)
	_, err := file.WriteString("half")
	inherited, dupErr := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	check(t, errors.Join(err, dupErr, unix.Close(inherited), cluster.Pause(secondMount)))
	check(t, unix.Unmount(cluster.MountPath(1), unix.MNT_FORCE|unix.MNT_DETACH))
	_ = file.Close() // The connection has ended.
	check(t, cluster.Resume(secondMount))
	if report := framesAfterTheUnmount(t, cluster); !strings.Contains(report, "left unfinished") {
		t.Errorf("the file was open at the unmount:\n%s", report)
	}
}

func framesAfterTheUnmount(t *testing.T, cluster *local.Cluster) string {
	labtest.Eventually(t, time.Minute, func() error {
		if pid, _ := cluster.Process(secondMount); pid != 0 {
			return errors.New("the mount's process has not ended")
		}
		return nil
	})
	other := cluster.MountPath(0)
	check(t, os.Mkdir(other+"/.snap/after", 0o755))
	report, _ := exec.Command(labtest.Binary(t), "snapshot", "frames", other, "after").CombinedOutput()
	return string(report)
}

func TestAFileThatHasShrunkCanBeMappedOnADetachedMount(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can call umount(2)")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	write(t, d.a+"/cache", strings.Repeat("x", 5*page))
	file := open(t, d.a+"/cache", os.O_RDWR)
	memory := mapToRead(t, file, 5*page)
	check(t, errors.Join(unix.Unmount(d.a, unix.MNT_DETACH), file.Truncate(3*page+100)))
	wantLoad(t, memory, 3*page+99, 'x')
	check(t, errors.Join(os.Truncate(d.b+"/cache", page+100), unix.Flock(int(file.Fd()), unix.LOCK_EX)))
	wantLoad(t, memory, page+99, 'x')
}

// So it is with a container that has borrowed a mount, once the host has unmounted that.
func TestAFileThatHasShrunkCanBeMappedOnAMountThatCannotReachItself(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 2)
	write(t, d.b+"/cache", strings.Repeat("x", 5*page))
	path := from(open(t, d.b, unix.O_PATH), "/cache")
	detachSecondMount(t, cluster)
	file := open(t, path, os.O_RDWR)
	memory := mapToRead(t, file, 5*page)
	check(t, file.Truncate(3*page+100))
	wantLoad(t, memory, 3*page+99, 'x')
	check(t, errors.Join(os.Truncate(d.a+"/cache", page+100), unix.Fstat(int(file.Fd()), new(unix.Stat_t))))
	wantLoad(t, memory, page+99, 'x')
	write(t, path, "new")
	wantLoad(t, memory, 2, 'w')
}

func TestAMountThatCannotReachItselfSeeksToNoOldEnd(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 2)
	write(t, d.b+"/log", "")
	path := from(open(t, d.b, unix.O_PATH), "/log")
	detachSecondMount(t, cluster)
	file := open(t, path, os.O_RDWR)
	writeAt(t, file, 0, "first second")
	check(t, errors.Join(file.Sync(), os.Truncate(d.a+"/log", 0)))
	writeAt(t, file, 0, "third")
	end, err := file.Seek(0, unix.SEEK_END)
	if errors.Is(err, unix.ESTALE) {
		end, err = file.Seek(0, unix.SEEK_END)
	}
	if end != 5 {
		t.Errorf("the end is at %d (%v)", end, err)
	}
}
