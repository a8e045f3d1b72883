package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// cached is a cluster whose mount b has --kernel-cache, and logs its requests. It starts with the file show/shot/frame.
type cached struct {
	dirs
	cluster *local.Cluster
}

// warmingLimit allows for a slow machine, on which a shard may refuse the mount leases for 30 s at a time.
const warmingLimit = 150 * time.Second

var cachingMount = local.Node{Kind: local.Mount, Index: 1}

func withKernelCache(t *testing.T) cached {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node == cachingMount {
			cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=")
			cmd.Args = append(cmd.Args, "--kernel-cache", "--trace")
		}
	}})
	c := cached{dirs{cluster.MountPath(0), cluster.MountPath(1)}, cluster}
	check(t, os.MkdirAll(c.a+"/show/shot", 0o755))
	write(t, c.a+"/show/shot/frame", "one")
	return c
}

// warm repeats a call until three in a row make no more than so many requests each.
func (c cached) warm(t *testing.T, requests int, call func()) {
	t.Helper()
	log := open(t, c.cluster.LogPath(cachingMount), os.O_RDONLY)
	labtest.Eventually(t, warmingLimit, func() error {
		call()
		_, err := log.Seek(0, io.SeekEnd)
		check(t, err)
		for range 3 {
			call()
		}
		lines, err := io.ReadAll(log)
		check(t, err)
		if got := strings.Count(string(lines), "rx "); got > 3*requests {
			return fmt.Errorf("three calls make %d requests, want %d at most", got, 3*requests)
		}
		return nil
	})
}

func (c cached) warmPath(t *testing.T, dir string) {
	t.Helper()
	c.warm(t, 0, func() { check(t, unix.Stat(c.b+dir, new(unix.Stat_t))) })
}

func TestKernelCacheShowsAChangeToADirectoryAtOnce(t *testing.T) {
	c := withKernelCache(t)
	var before, after unix.Stat_t
	c.warm(t, 1, func() {
		wantMissing(t, c.b+"/show/shot/next")
		check(t, unix.Stat(c.b+"/show/shot", &before))
	})
	write(t, c.a+"/show/shot/next", "")
	if check(t, unix.Stat(c.b+"/show/shot", &after)); after.Mtim == before.Mtim {
		t.Error("the directory has its old mtime")
	}
	wantFile(t, c.b+"/show/shot/next", "")

	shot := open(t, c.b+"/show/shot", unix.O_PATH)
	for _, mode := range []uint32{0o700, 0o750, 0o711} {
		c.warm(t, 0, func() { check(t, unix.Fstat(int(shot.Fd()), &before)) })
		check(t, unix.Chmod(c.a+"/show/shot", mode))
		if check(t, unix.Fstatat(int(shot.Fd()), ".", &after, 0)); after.Mode&0o777 != mode {
			t.Errorf("the mode is %o, want %o", after.Mode, mode)
		}
	}
}

func TestKernelCacheFollowsNoOldName(t *testing.T) {
	c := withKernelCache(t)
	shot := open(t, c.b+"/show/shot", os.O_RDONLY)
	c.warmPath(t, "/show/shot")
	check(t, unix.Rename(c.a+"/show/shot", c.a+"/old"))
	wantMissing(t, c.b+"/show/shot/frame")
	check(t, unix.Fstatat(int(shot.Fd()), "../show", new(unix.Stat_t), 0))

	// A name that this mount renames would take its timeout along.
	c.warmPath(t, "/old")
	check(t, unix.Rename(c.b+"/old", c.b+"/older"))
	check(t, unix.Rename(c.a+"/older", c.a+"/oldest"))
	wantMissing(t, c.b+"/older/frame")
}

func TestKernelCacheReadsWithoutRequestsAndSeesEveryWrite(t *testing.T) {
	c := withKernelCache(t)
	text := "one"
	for i, next := range []string{"two", "six", "seven", "ten", "nil", "eleven", "a"} {
		c.warm(t, 6, func() { // Its reads are among these until the file is leased.
			frame := open(t, c.b+"/show/shot/frame", os.O_RDONLY)
			for range 10 {
				wantAt(t, frame, 0, text)
			}
			check(t, frame.Close())
		})
		frame := open(t, c.b+"/show/shot/frame", os.O_RDONLY)
		c.warm(t, 0, func() { wantAt(t, frame, 0, text) })
		writer := open(t, []string{c.a, c.b}[i%2]+"/show/shot/frame", os.O_WRONLY)
		if writeAt(t, writer, 0, next); len(next) < len(text) {
			check(t, writer.Truncate(int64(len(next))))
		}
		check(t, writer.Close())
		got := make([]byte, 100)
		if n, _ := frame.ReadAt(got, 0); string(got[:n]) != next {
			t.Fatalf("read %q after %q had become %q", got[:n], text, next)
		}
		text = next
		check(t, frame.Close())
	}

	// The kernel notices nothing if the mtime is put back, and a stat under the next lease must not make the old pages count as good.
	then := time.Unix(1e9, 0)
	check(t, os.Chtimes(c.a+"/show/shot/frame", then, then))
	path := open(t, c.b+"/show/shot/frame", unix.O_PATH)
	c.warm(t, 0, func() { check(t, unix.Fstat(int(path.Fd()), new(unix.Stat_t))) })
	frame := open(t, path.Name(), os.O_RDONLY)
	c.warm(t, 0, func() { wantAt(t, frame, 0, "a") })
	write(t, c.a+"/show/shot/frame", "b")
	check(t, os.Chtimes(c.a+"/show/shot/frame", then, then))
	awaitLeases(t, c.b, 0, func() {
		for range 10 {
			check(t, unix.Stat(path.Name(), new(unix.Stat_t)))
		}
	})
	wantAt(t, frame, 0, "b")
}

func TestKernelCacheIsExactBesideBusyReaders(t *testing.T) {
	c := withKernelCache(t)
	write(t, c.a+"/show/shot/frame", "0")
	var published atomic.Int64
	reader := func() error {
		want := published.Load()
		data, err := os.ReadFile(c.b + "/show/shot/frame")
		if got, _ := strconv.ParseInt(string(data), 10, 64); err == nil && got < want {
			return fmt.Errorf("read %q after %d was published", data, want)
		}
		return err
	}
	for version := int64(1); version <= 2; version++ {
		next := fmt.Sprint(c.a, "/next", version)
		check(t, os.Mkdir(next, 0o755))
		write(t, next+"/frame", fmt.Sprint(version))
		c.warmPath(t, "/show/shot")
		beside(t, func() error {
			err := unix.Renameat2(unix.AT_FDCWD, next, unix.AT_FDCWD, c.a+"/show/shot", unix.RENAME_EXCHANGE)
			published.Store(version)
			return errors.Join(err, reader())
		}, reader, reader, reader, reader)
	}
}

func TestKernelCacheRefusesChangesBelowANameThatAPauseMayHaveKept(t *testing.T) {
	c := withKernelCache(t)
	var shot int
	path := "/show"
	labtest.Eventually(t, warmingLimit, func() error { // The pause must come before the mount knows that its answer has arrived.
		path += "x"
		check(t, os.MkdirAll(c.a+path+"/shot/pass", 0o755))
		shot = int(open(t, c.b+path+"/shot", os.O_RDONLY).Fd())
		c.warmPath(t, path)
		time.Sleep(90 * time.Millisecond) // The name runs out.
		pid, _ := c.cluster.Process(cachingMount)
		fd, err := unix.Open(c.b+path, unix.O_PATH|unix.O_CLOEXEC, 0)
		check(t, errors.Join(err, unix.Kill(pid, unix.SIGSTOP), unix.Close(fd)))
		check(t, errors.Join(os.Rename(c.a+path, c.a+path+".old"), c.cluster.Resume(cachingMount)))
		if err := unix.Mkdirat(shot, "new", 0o755); !errors.Is(err, syscall.ESTALE) {
			return errors.Join(errors.New("a mkdir was not refused"), err)
		}
		return nil
	})
	wantErrno(t, unix.Unlinkat(shot, "pass", unix.AT_REMOVEDIR), syscall.ESTALE)
	wantErrno(t, unix.Fchmod(shot, 0o700), syscall.ESTALE)
	wantErrno(t, unix.Fsetxattr(shot, "user.state", nil, 0), syscall.ESTALE)
	wantErrno(t, unix.Mkdirat(shot, "../../beside", 0o755), syscall.ESTALE)
	_, err := unix.Openat(shot, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	wantErrno(t, err, syscall.ESTALE)
	write(t, c.b+path+".old/shot/frame", "by its true path")
}

// A read through the kernel's pages could give their padding if the file grew, whatever the file holds.
func TestAProgramIsReadPastTheKernelsPages(t *testing.T) {
	t.Parallel()
	if isLinuxBefore(t, 6, 6) {
		t.Skip("on this kernel all reads use its pages")
	}
	d := withLeases(t, true)
	const size = 8 << 20 // That is more than the kernel reads ahead.
	write(t, d.a+"/lib.so", "\x7fELF"+random(size-4))
	pages, err := unix.Mmap(int(open(t, d.b+"/lib.so", os.O_RDONLY).Fd()), 0, size, unix.PROT_READ, unix.MAP_PRIVATE)
	check(t, err)
	defer unix.Munmap(pages)
	wantLoad(t, pages, 1, 'E')
	read(t, d.b+"/lib.so")
	var present byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&pages[size-page])), 1, uintptr(unsafe.Pointer(&present)))
	if errno != 0 || present&1 != 0 {
		t.Errorf("the read has used the last page (errno %d)", errno)
	}
}

func TestKernelCacheLetsNobodyClimbToAFormerParent(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can keep a mount from reaching itself")
	}
	c := withKernelCache(t)
	shot := holdShot(t, c.dirs)
	parent, whole := open(t, c.b+"/sq1", unix.O_PATH), copyOfMount(t, c.b)
	strand(t, c.cluster, c.dirs)
	defer func() { check(t, unix.MoveMount(whole, "", unix.AT_FDCWD, c.b, unix.MOVE_MOUNT_F_EMPTY_PATH)) }()
	c.warm(t, 0, func() { check(t, unix.Fstat(int(parent.Fd()), new(unix.Stat_t))) })
	beside(t, func() error {
		for range 3 { // The mount tries for a second each time.
			if err := unix.Unlink(from(shot, "/../notes")); !errors.Is(err, syscall.ESTALE) {
				return errors.Join(errors.New("a climb was not refused"), err)
			}
		}
		return nil
	}, func() error { return unix.Fstat(int(parent.Fd()), new(unix.Stat_t)) })
	wantFile(t, c.a+"/sq1/notes", "sq1")
}
