package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// shardReads returns how many reads of shards a mount makes for each call of a function. Asking costs a few too.
func shardReads(t *testing.T, mount string, do func()) uint64 {
	before, err := control.Counters(mount)
	check(t, err)
	const calls = 5
	for range calls {
		do()
	}
	after, err := control.Counters(mount)
	check(t, err)
	return (after.MetaReads - before.MetaReads) / calls
}

// awaitLeases repeats a call until it costs a mount no more than so many reads of shards.
func awaitLeases(t *testing.T, mount string, reads uint64, call func()) {
	labtest.Eventually(t, time.Minute, func() error {
		if got := shardReads(t, mount, call); got > reads {
			return fmt.Errorf("a call takes %d reads, want %d at most", got, reads)
		}
		return nil
	})
}

func TestACallWithoutClocksAsksEachShardOnce(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount sees its callers' system calls")
	}
	const depth, shards = 20, 4
	d, path := withoutLeases(t), strings.Repeat("/d", depth)
	check(t, os.MkdirAll(d.a+path, 0o755))
	write(t, d.a+path+"/frame", "one")
	awaitLeases(t, d.b, 2*shards-1, func() { check(t, unix.Fstatat(unix.AT_FDCWD, d.b+path, new(unix.Stat_t), 0)) })
	link, top := t.TempDir()+"/farm", int(open(t, d.b, unix.O_PATH).Fd())
	check(t, os.Symlink(d.b, link))
	awaitLeases(t, d.b, 2*shards-1, func() { check(t, unix.Fstatat(unix.AT_FDCWD, link+path, new(unix.Stat_t), 0)) })
	awaitLeases(t, d.b, 2*shards-1, func() { check(t, unix.Fstatat(top, path[1:], new(unix.Stat_t), 0)) })
	awaitLeases(t, d.b, 2*shards-1, func() {
		fd, err := unix.Open(d.b+path+"/frame", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		check(t, errors.Join(err, unix.Close(fd)))
	})

	// The kind of call does not matter, nor how its path reaches the mount.
	missing := d.b + path + "/missing"
	for name, call := range map[string]func() error{
		"unlink":         func() error { return unix.Unlink(missing) },
		"mkdir":          func() error { return unix.Mkdir(missing+"/shot", 0o755) },
		"create":         func() error { return os.WriteFile(missing+"/frame", nil, 0o644) },
		"rename":         func() error { return unix.Rename(missing+"/frame", "frame") },
		"stat by procfs": func() error { return unix.Stat(fmt.Sprint("/proc/self/fd/", top, path, "/missing"), new(unix.Stat_t)) },
	} {
		awaitLeases(t, d.b, 2*shards-1, func() {
			if err := call(); !errors.Is(err, unix.ENOENT) {
				t.Fatalf("%s gave %v", name, err)
			}
		})
	}
}

func TestACreateWithoutClocksNeedsNoReadOfItsFile(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount sees its callers' system calls")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	d, made := withoutLeases(t), 0
	create := func() int {
		made++
		fd, err := unix.Open(fmt.Sprint(d.a, "/", made), unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
		check(t, err)
		return fd
	}
	stats := func() uint64 {
		counters, err := control.Counters(d.a)
		check(t, err)
		return counters.Calls["stat"]
	}
	labtest.Eventually(t, time.Minute, func() error {
		const creates = 10
		before := stats()
		for range creates {
			check(t, unix.Close(create()))
		}
		if got := stats() - before; got >= creates {
			return fmt.Errorf("%d creates took %d reads of inodes", creates, got)
		}
		return nil
	})

	fd, attr := create(), unix.Stat_t{}
	check(t, errors.Join(os.Chmod(fmt.Sprint(d.b, "/", made), 0o640), unix.Fstat(fd, &attr), unix.Close(fd)))
	if attr.Mode&0o777 != 0o640 {
		t.Errorf("the creator's next call shows the mode %o, which another mount has changed", attr.Mode)
	}
}

// Each first call ends with its lookup of a directory, and the second begins there. They have the same arguments.
func TestTwoCallsWithoutClocksAreNotTakenForOne(t *testing.T) {
	t.Parallel()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	d, buffer := withoutLeases(t), make([]byte, 1<<20) // It is too large to move with the stack.
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	shot := open(t, d.b+"/shot", unix.O_PATH).Fd()
	for what, c := range map[string]struct{ number, flags uintptr }{
		"path": {unix.SYS_OPENAT, unix.O_PATH | unix.O_CLOEXEC}, "write": {unix.SYS_OPENAT, unix.O_WRONLY | unix.O_CLOEXEC}, "unlink": {unix.SYS_UNLINKAT, 0},
	} {
		call := func(path string) unix.Errno {
			copy(buffer, path+"\x00")
			fd, _, errno := unix.Syscall6(c.number, shot, uintptr(unsafe.Pointer(&buffer[0])), c.flags, 0, 0, 0)
			if errno == 0 && c.number == unix.SYS_OPENAT {
				check(t, unix.Close(int(fd)))
			}
			return errno
		}
		for i, way := range []string{"", fmt.Sprintf("/proc/self/fd/%d/", shot)} {
			name := fmt.Sprint(what, i)
			for range 10 { // A shard gives the lease to one who keeps asking.
				_ = call(name)
			}
			_ = call("../shot/") // All but the first get EISDIR.
			write(t, d.a+"/shot/"+name, "one")
			if errno := call(way + name); errno != 0 {
				t.Errorf("%s has been made, but the call gave %v", way+name, errno)
			}
		}
	}
}

// Each first call ends with its lookup of a node, and the second reaches that by a descriptor. They have the same arguments.
func TestAStatWithoutClocksThatEndsAtItsLookupIsNotContinued(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount sees its callers' system calls")
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	d, buffer := withoutLeases(t), make([]byte, 1<<20) // It is too large to move with the stack.
	status := (*unix.Stat_t)(unsafe.Pointer(&buffer[unix.PathMax]))
	stat := func(path string) unix.Errno {
		copy(buffer, path+"\x00")
		_, _, errno := unix.Syscall6(unix.SYS_NEWFSTATAT, 0, uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(status)), 0, 0, 0)
		return errno
	}
	write(t, d.a+"/open", "")
	write(t, d.a+"/named", "")
	check(t, os.Mkdir(d.a+"/covered", 0o755))
	held := map[string]*os.File{
		"/open": open(t, d.b+"/open", os.O_RDONLY), "/named": open(t, d.b+"/named", unix.O_PATH), "/covered": open(t, d.b+"/covered", os.O_RDONLY),
	}
	check(t, unix.Mount("cover", d.b+"/covered", "tmpfs", 0, ""))
	defer func() { check(t, unix.Unmount(d.b+"/covered", unix.MNT_DETACH)) }()
	for name, file := range held {
		byDescriptor := fmt.Sprint("/proc/self/fd/", file.Fd())
		for range 10 { // A shard gives the lease to one who keeps asking.
			_ = stat(d.b + name + "/") // The files give ENOTDIR.
		}
		check(t, os.Chmod(d.a+name, 0o700))
		if errno := stat(byDescriptor); errno != 0 || status.Mode&0o777 != 0o700 {
			t.Errorf("after a chmod, %s has mode %o and error %d", name, status.Mode, errno)
		}
	}
}

// No test can stop a mount's clocks. But a call that hears from a shard does not depend on them.
func TestOnlyAReadGoesByAReadLease(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount sees its callers' system calls")
	}
	d := withLeases(t, true)
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	for _, path := range []string{d.b + "/missing", d.b + "/shot/missing"} {
		for name, call := range map[string]func(){
			"unlink":   func() { _ = unix.Unlink(path) },
			"chmod":    func() { _ = unix.Chmod(path, 0) },
			"chdir":    func() { _ = unix.Chdir(path) },
			"open":     func() { _, _ = unix.Open(path, unix.O_WRONLY, 0) },
			"readlink": func() { _, _ = os.Readlink(path) },
			// rm -r, tar -C and the snapshot commands begin so.
			"open for reading":  func() { _, _ = unix.Open(path, unix.O_RDONLY, 0) },
			"a call on no list": func() { _, _, _ = unix.NameToHandleAt(unix.AT_FDCWD, path, 0) },
		} {
			awaitLeases(t, d.b, 0, func() { _ = unix.Stat(path, new(unix.Stat_t)) })
			if shardReads(t, d.b, call) == 0 {
				t.Errorf("%s of %s asks no shard", name, path)
			}
		}
	}
}

// The first stat ends at the lookup of a directory, by a mount in another namespace. The second has the same registers.
func TestACallThatStartsWhereTheLastHasEndedIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "unshare")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	d, buffer := withoutLeases(t), make([]byte, 1<<20) // It is too large to move with the stack.
	check(t, os.Mkdir(d.a+"/covered", 0o755))
	other := exec.Command("unshare", "--mount", "sh", "-c", `mount -t tmpfs cover "$0" && echo && exec sleep 600`, d.b+"/covered")
	mounted, err := other.StdoutPipe()
	check(t, errors.Join(err, other.Start()))
	defer func() { _, _ = other.Process.Kill(), other.Wait() }()
	_, err = mounted.Read(buffer)
	check(t, err)
	fd, status := open(t, d.b+"/covered", unix.O_PATH).Fd(), (*unix.Stat_t)(unsafe.Pointer(&buffer[unix.PathMax]))
	stat := func(path string) unix.Errno {
		copy(buffer, path+"\x00")
		_, _, errno := unix.Syscall6(unix.SYS_NEWFSTATAT, fd, uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(status)), unix.AT_EMPTY_PATH, 0, 0)
		return errno
	}
	for range 10 { // A shard gives the lease to one who keeps asking.
		_ = stat(fmt.Sprint("/proc/", other.Process.Pid, "/root", d.b, "/covered"))
	}
	check(t, os.Chmod(d.a+"/covered", 0o700))
	if errno := stat(""); errno != 0 || status.Mode&0o777 != 0o700 {
		t.Errorf("after a chmod, it has mode %o and error %d", status.Mode, errno)
	}
}

func TestAStatThatEndsInAnotherNamespacesMountIsNotContinued(t *testing.T) {
	t.Parallel()
	needRoot(t)
	testStatAfterOneInAnotherNamespace(t, withoutLeases(t), reopen)
}

func TestAStatIsNotContinuedThroughALinkThatChangesMeanwhile(t *testing.T) {
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	d, link, changed := dirs{cluster.MountPath(0), cluster.MountPath(1)}, t.TempDir()+"/link", make(chan error, 1)
	testStatAfterOneInAnotherNamespace(t, d, func(dir *os.File) string {
		check(t, errors.Join(os.Symlink(reopen(dir), link), os.Symlink(dir.Name(), link+".new"), cluster.Pause(secondMount)))
		// The kernel has followed the link by then.
		time.AfterFunc(50*time.Millisecond, func() { changed <- errors.Join(os.Rename(link+".new", link), cluster.Resume(secondMount)) })
		return link
	})
	check(t, <-changed)
}

func TestAMountThatCountsNoCallsAsksAtEveryStep(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false", "REALMFS_COUNT_CALLS=0")
	}})
	const depth = 20
	d, path := dirs{cluster.MountPath(0), cluster.MountPath(1)}, strings.Repeat("/d", depth)
	check(t, os.MkdirAll(d.b+path, 0o755))
	// Directories that the kernel has forgotten would get loans of their attributes, with which a walk goes on.
	open(t, d.b+path, os.O_RDONLY)
	for range 3 { // The first ones bring the leases.
		if reads := shardReads(t, d.b, func() { check(t, unix.Stat(d.b+path, new(unix.Stat_t))) }); reads <= depth {
			t.Errorf("a path of %d steps took %d reads", depth, reads)
		}
	}
	testStatAfterOneInAnotherNamespace(t, d, reopen)
}

// testStatAfterOneInAnotherNamespace makes its last call by the path that way gives for the directory.
func testStatAfterOneInAnotherNamespace(t *testing.T, d dirs, way func(*os.File) string) {
	labtest.NeedTool(t, "unshare")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	buffer := make([]byte, 1<<20) // It is too large to move with the stack.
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
	if stat(way(held)); status.Mode&0o777 != 0o700 {
		t.Errorf("after a chmod, it has mode %o", status.Mode)
	}
}
