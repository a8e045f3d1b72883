//go:build knownbugs

package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestNoReadActsInTheFormerParentOfARemovedDirectory(t *testing.T) {
	t.Parallel()
	known.Bug(t, "mount-dotdot-acts-in-old-parent", func(t *testing.T) { playAll(t, scenario{"read", testReadAboveRemoved}) })
}

func testReadAboveRemoved(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	check(t, errors.Join(os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"), os.RemoveAll(d.a+"/sq2/shot")))
	if notes, _ := os.ReadFile(from(shot, "/../notes")); string(notes) == "sq1" {
		t.Error("the former parent's notes were read")
	}
	wantErrno(t, syscall.Stat(from(shot, "/notes"), new(syscall.Stat_t)), syscall.ENOENT)
	check(t, syscall.Fstat(int(shot.Fd()), new(syscall.Stat_t)))
	wantFile(t, d.b+"/sq1/notes", "sq1")
}

func TestAnOpenFileWithManyLinksKeepsItsPath(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	playAll(t, scenario{"links", testManyLinks}, scenario{"by-path", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `echo code >program; exec 9<program
			for i in {1..25}; do ln program $i; done
			chmod +x program; chown 1 program; rm 1; ls -l program; realpath program
			[[ $(readlink /proc/self/fd/9) == "$PWD/program" ]]`)
	}})
}

func TestAnOpenFileWithManyLinksKeepsItsPathInAContainer(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.Bug(t, "file-with-many-links-loses-its-path", func(t *testing.T) { playInContainers(t, scenario{"links", testManyLinks}) })
}

func testManyLinks(t *testing.T, d dirs) {
	write(t, d.a+"/program", "code")
	program := open(t, d.a+"/program", os.O_RDONLY)
	for i := range 20 {
		check(t, unix.Linkat(unix.AT_FDCWD, reopen(program), unix.AT_FDCWD, fmt.Sprint(d.a, "/", i), unix.AT_SYMLINK_FOLLOW))
	}
	check(t, syscall.Stat(d.a+"/program", new(syscall.Stat_t)))
	if path := pathOf(t, program); path != d.a+"/program" {
		t.Errorf("the open file is said to be %s", path)
	}
}

func TestAWriteByAMemberLeavesAFileSetgidWithoutAnyProcfs(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.Bug(t, "second-group-clears-setgid", func(t *testing.T) {
		cluster, blind := startBlind(t)
		testWriteByMember(t, dirs{blind, cluster.MountPath(0)})
	})
}

func TestNoACLIsReadAfterItsRemovalWithoutAnyProcfs(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.RacyBug(t, "removed-acl-shows-in-a-container", func(t *testing.T) {
		_, blind := startBlind(t)
		testRemovedACL(t, blind, 0o600, newOwner)
	})
}

func TestAStatThatEndsInAnotherNamespacesMountIsNotContinued(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "unshare")
	known.RacyBug(t, "two-calls-are-taken-for-one", func(t *testing.T) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		d, buffer := withoutLeases(t), make([]byte, 1<<20) // It is too large to move with the stack.
		status := (*unix.Stat_t)(unsafe.Pointer(&buffer[unix.PathMax]))
		stat := func(path string) {
			copy(buffer, path+"\x00")
			_, _, _ = unix.Syscall6(unix.SYS_NEWFSTATAT, 0, uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(status)), 0, 0, 0)
		}
		check(t, os.Mkdir(d.a+"/covered", 0o755))
		held := open(t, d.b+"/covered", unix.O_PATH)
		other := exec.Command("unshare", "-m", "sh", "-c", `mount -t tmpfs cover "$0" && echo && cat`, d.b+"/covered")
		orders, _ := other.StdinPipe()
		said, _ := other.StdoutPipe()
		check(t, other.Start())
		defer func() { _, _ = orders.Close(), other.Wait() }()
		_, err := said.Read(make([]byte, 1))
		check(t, err)
		for range 10 { // A shard gives the lease to one who keeps asking.
			stat(fmt.Sprint("/proc/", other.Process.Pid, "/root", d.b, "/covered"))
		}
		check(t, os.Chmod(d.a+"/covered", 0o700))
		if stat(reopen(held)); status.Mode&0o777 != 0o700 {
			t.Errorf("after a chmod, it has mode %o", status.Mode)
		}
	})
}

func TestAResetFreesAMountWithoutAnyProcfs(t *testing.T) {
	t.Parallel()
	needRoot(t)
	known.Bug(t, "lock-holder-goes-on-after-a-reset", func(t *testing.T) {
		cluster, proc := startWithHostProc(t)
		check(t, os.Remove(proc))
		testResetBesideLockHolder(t, cluster)
	})
}
