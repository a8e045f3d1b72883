package mounts

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/local"
)

// These tests hold a call between its lookups and its change. What they demand is also true if a call is too slow to be held there.

// settle lets a call get as far as it can.
func settle() { time.Sleep(300 * time.Millisecond) }

func inBackground(call func() error) (wait func() error) {
	done := make(chan error, 1)
	go func() { done <- call() }()
	return func() error { return <-done }
}

func exchange(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}

// overtake makes the first mount's changes wait behind a write that no store takes, and meanwhile runs something else.
func overtake(t *testing.T, cluster *local.Cluster, meanwhile func() error, changes ...func() error) {
	ahead := open(t, cluster.MountPath(0)+"/ahead", os.O_CREATE|os.O_WRONLY)
	eachStore(t, cluster, cluster.Pause)
	_, err := ahead.WriteString("x")
	for i, change := range changes {
		changes[i] = inBackground(change)
		settle()
	}
	err = errors.Join(err, meanwhile())
	settle()
	eachStore(t, cluster, cluster.Resume)
	together(t, changes...)
	check(t, errors.Join(err, ahead.Close()))
}

// checkWorkingDir compares what a descriptor reaches with the directory that has the file "mine", which is at one of some paths.
func checkWorkingDir(dir *os.File, paths ...string) error {
	i := slices.IndexFunc(paths, func(path string) bool { return unix.Access(path+"/mine", unix.F_OK) == nil })
	if i < 0 {
		return errors.New("the working directory has gone")
	}
	var reached, parent unix.Stat_t
	names, err := os.ReadDir(from(dir, ""))
	err = errors.Join(err, unix.Fstatat(int(dir.Fd()), "..", &reached, 0), unix.Stat(paths[i][:strings.LastIndex(paths[i], "/")], &parent))
	switch {
	case err != nil:
		return fmt.Errorf("in %s: %w", paths[i], err)
	case !slices.ContainsFunc(names, func(e os.DirEntry) bool { return e.Name() == "mine" }):
		return fmt.Errorf("from inside, %s lists as %v", paths[i], names)
	case reached.Ino != parent.Ino:
		return fmt.Errorf("from inside %s, .. is inode %d, and not %d", paths[i], reached.Ino, parent.Ino)
	}
	return errors.Join(unix.Mknodat(int(dir.Fd()), "new", 0o644, 0), unix.Unlinkat(int(dir.Fd()), "new", 0))
}

func TestAChangeOfADirectoryThatIsSwappedMeanwhileSparesItsUsers(t *testing.T) {
	t.Parallel()
	cluster, top := startAsRoot(t, 2)
	for name, change := range map[string]func(shot string) error{
		"removed":   func(shot string) error { return unix.Rmdir(shot + "/queue/job") },
		"replaced":  func(shot string) error { return unix.Rename(shot+"/done/other", shot+"/queue/job") },
		"moved":     func(shot string) error { return unix.Rename(shot+"/queue/job", shot+"/done/job") },
		"exchanged": func(shot string) error { return exchange(shot+"/done/other", shot+"/queue/job") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := top.a+"/"+name, top.b+"/"+name
			check(t, errors.Join(os.MkdirAll(b+"/queue/job", 0o755), os.Mkdir(b+"/queue/next", 0o755), os.MkdirAll(b+"/done/other", 0o755)))
			write(t, b+"/queue/job/mine", "")
			dir := open(t, a+"/queue/job", unix.O_PATH)
			swap := func() error {
				err := exchange(b+"/queue/job", b+"/queue/next")
				go os.Stat(a + "/queue/job") // An onlooker is told of the other directory, and then waits for the change.
				return err
			}
			save := func() error { return unix.Mknodat(int(dir.Fd()), "frame", 0o644, 0) } // It keeps the directory locked.
			overtake(t, cluster, swap, save, func() error { return change(a) })
			check(t, checkWorkingDir(dir, b+"/queue/next"))
		})
	}
}

func TestARemovalOfAFileThatIsSwappedMeanwhileSparesItsWatchers(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 2)
	write(t, d.b+"/frame", "kept")
	write(t, d.b+"/other", "removed")
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	check(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, d.a+"/frame", unix.IN_DELETE_SELF)
	check(t, err)
	overtake(t, cluster, func() error { return exchange(d.b+"/frame", d.b+"/other") }, func() error { return unix.Unlink(d.a + "/frame") })
	wantMissing(t, d.b+"/frame")
	wantFile(t, d.b+"/other", "kept")
	if _, err := unix.Read(events, make([]byte, 4096)); !errors.Is(err, syscall.EAGAIN) {
		t.Errorf("the kernel has taken the file that was kept for removed: %v", err)
	}
}

func TestNoRaceFailsTheSavesOfOneFileByRename(t *testing.T) {
	t.Parallel()
	cluster, _ := startAsRoot(t, 3)
	var savers []func() error
	for i := range 3 {
		mount := cluster.MountPath(i)
		savers = append(savers, func() (err error) {
			for n, temporary := 0, fmt.Sprint(mount, "/status.", i); n < 200 && err == nil; n++ {
				err = errors.Join(unix.Mknod(temporary, 0o644, 0), unix.Rename(temporary, mount+"/status"))
				if n%10 == 0 && err == nil {
					err = allow(unix.Unlink(mount+"/status"), syscall.ENOENT)
				}
			}
			return err
		})
	}
	together(t, savers...)
}

func TestNoRaceFailsTheRemovalOfADirectoryThatOthersRemoveAndMakeAgain(t *testing.T) {
	t.Parallel()
	cluster, _ := startAsRoot(t, 4)
	var users []func() error
	for i := range 4 {
		dir := cluster.MountPath(i) + "/scratch"
		users = append(users, func() (err error) {
			for n := 0; n < 200 && err == nil; n++ {
				err = errors.Join(allow(unix.Mkdir(dir, 0o755), syscall.EEXIST), allow(unix.Rmdir(dir), syscall.ENOENT))
			}
			return err
		})
	}
	together(t, users...)
}

func TestNoRaceFailsThePublishingOfADirectory(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 3)
	check(t, os.Mkdir(d.a+"/old", 0o755))
	var publishers []func() error
	for i := range 3 {
		mount := cluster.MountPath(i)
		publishers = append(publishers, func() (err error) {
			for n, next := 0, fmt.Sprint(mount, "/new.", i); n < 100 && err == nil; n++ {
				aside := fmt.Sprint(mount, []string{"/old.", "/old/"}[n%2], i, ".", n)
				err = errors.Join(os.MkdirAll(next+"/textures", 0o755), allow(unix.Rename(mount+"/current", aside), syscall.ENOENT),
					allow(unix.Rename(next, mount+"/current"), syscall.ENOTEMPTY))
			}
			return err
		})
	}
	together(t, publishers...)
}

func TestARemountFailsNoRacedSaveByRename(t *testing.T) {
	t.Parallel()
	cluster, _ := startAsRoot(t, 3)
	var savers []func() error
	for i := range 6 {
		mount := cluster.MountPath(i % 3)
		temporary := fmt.Sprint(mount, "/status.", i)
		savers = append(savers, func() error {
			return errors.Join(unix.Mknod(temporary, 0o644, 0), unix.Rename(temporary, mount+"/status"))
		})
	}
	beside(t, func() (err error) {
		for i := 0; i < 36 && err == nil; i++ {
			err = remount(t, cluster.MountPath(i%3))
		}
		return err
	}, savers...)
}

func TestTheRenameOfALogThatTwoMountsWriteKeepsItsDescriptorsPath(t *testing.T) {
	t.Parallel()
	_, d := startAsRoot(t, 2)
	var paths []string
	for i := range 5 { // A holder that takes over 200 ms to hand the lease over counts as stuck.
		name := fmt.Sprint("/log", i)
		ours := open(t, d.a+name, os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		_, err := open(t, d.b+name, os.O_WRONLY|os.O_APPEND).WriteString("line\n")
		check(t, errors.Join(err, unix.Rename(d.a+name, d.a+name+".1")))
		if paths = append(paths, pathOf(t, ours)); paths[i] == d.a+name+".1" {
			return
		}
	}
	t.Errorf("the descriptors' paths are %q", paths)
}

func allow(err error, allowed ...syscall.Errno) error {
	if slices.ContainsFunc(allowed, func(errno syscall.Errno) bool { return errors.Is(err, errno) }) {
		return nil
	}
	return err
}

// bindOver hides a directory under one that has the file "bound".
func bindOver(t *testing.T, dir string) {
	source := t.TempDir()
	write(t, source+"/bound", "")
	check(t, unix.Mount(source, dir, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // If the bind has gone, the test has said so.
}

func checkBind(dir string) error {
	if err := unix.Access(dir+"/bound", unix.F_OK); err != nil {
		return fmt.Errorf("the bind on %s has been unmounted: %w", dir, err)
	}
	return nil
}

// chmods returns a step for each directory on a way, which gives that another mode each time.
func chmods(top, way string) (steps []func() error) {
	for name := range strings.SplitSeq(strings.Trim(way, "/"), "/") {
		top += "/" + name
		dir, mode := top, uint32(0o755)
		steps = append(steps, func() error {
			time.Sleep(rand.N(20 * time.Millisecond)) // The other mount must get its leases back.
			mode ^= 0o020
			return unix.Chmod(dir, mode)
		})
	}
	return steps
}

func TestAChmodBesideARenameUnmountsNothing(t *testing.T) {
	t.Parallel()
	_, d := startAsRoot(t, 2)
	shot := d.a + shotsWay
	check(t, os.MkdirAll(shot+"/assets", 0o755))
	bindOver(t, shot+"/assets")
	var renames []func() error
	for i := range 3 {
		old, next := fmt.Sprint(shot, "/tmp", i), fmt.Sprint(shot, "/frame", i)
		write(t, old, "")
		renames = append(renames, func() (err error) {
			for n := 0; n < 25 && err == nil; n++ {
				err = errors.Join(unix.Rename(old, next), unix.Rename(next, old))
			}
			return err
		})
	}
	beside(t, func() error {
		for i, rename := range renames {
			renames[i] = inBackground(rename)
		}
		return errors.Join(renames[0](), renames[1](), renames[2]())
	}, chmods(d.b, shotsWay)...)
	check(t, checkBind(shot+"/assets"))
}

// stallLock makes a file, and returns a call that keeps it locked while the stores are paused.
func stallLock(t *testing.T, path string) func() error {
	file := open(t, path, os.O_CREATE|os.O_WRONLY)
	return func() error {
		_, err := file.WriteString("x")
		return errors.Join(err, file.Sync())
	}
}

func TestARenameOfALogSplitsNoAppendThatWaits(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 3)
	record, holder := strings.Repeat("a", 4<<20), local.Node{Kind: local.Mount, Index: 2}
	appendTo := func(mount, text string) func() error {
		file := open(t, mount+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		return func() error {
			_, err := file.WriteString(text)
			return errors.Join(err, file.Close())
		}
	}
	large, small, lockTarget := appendTo(d.a, record), appendTo(d.b, "b"), stallLock(t, d.a+"/log.1")
	_, err := open(t, cluster.MountPath(2)+"/log", os.O_WRONLY|os.O_APPEND).WriteString("c")
	check(t, errors.Join(err, cluster.Pause(holder)))
	eachStore(t, cluster, cluster.Pause)
	var calls []func() error
	view := func() error { return allow(openAndClose(unix.AT_FDCWD, d.a+"/log", os.O_RDONLY), syscall.ENOENT) }
	for _, call := range []func() error{large, small, lockTarget, func() error { return unix.Rename(d.a+"/log", d.a+"/log.1") }, view} {
		calls = append(calls, inBackground(call))
		settle()
	}
	eachStore(t, cluster, cluster.Resume)
	settle()
	check(t, cluster.Resume(holder))
	together(t, calls...)
	if log := read(t, d.b+"/log.1"); !strings.Contains(log, record) {
		t.Errorf("another mount's byte is at %d of %d", strings.Index(log, "b"), len(log))
	}
}

func TestARenameWaitsForNoWriteThatBeginsAfterItsLookups(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 2)
	var locks, renames, writes []func() error
	for i := range 10 { // The kernel locks the source first in half of them.
		shot := fmt.Sprint("/shot", i)
		check(t, os.Mkdir(d.a+shot, 0o755))
		frame := open(t, d.a+shot+"/frame", os.O_CREATE|os.O_WRONLY)
		locks = append(locks, stallLock(t, d.a+shot+"/new"))
		renames = append(renames, func() error { return unix.Rename(d.a+shot+"/new", d.a+shot+"/frame") })
		writes = append(writes, func() error { _, err := frame.WriteString("a"); return err })
	}
	for i := range 10 {
		writeAt(t, open(t, fmt.Sprint(d.b, "/shot", i, "/frame"), os.O_WRONLY), 0, "b")
	}
	check(t, cluster.Pause(secondMount))
	eachStore(t, cluster, cluster.Pause)
	for _, calls := range [][]func() error{locks, renames, writes} {
		for i, call := range calls {
			calls[i] = inBackground(call)
		}
		settle()
	}
	eachStore(t, cluster, cluster.Resume)
	var hasWaited atomic.Bool
	giveUp := time.AfterFunc(20*time.Second, func() { hasWaited.Store(true); _ = cluster.Resume(secondMount) })
	together(t, renames...)
	giveUp.Stop()
	check(t, cluster.Resume(secondMount))
	if together(t, slices.Concat(locks, writes)...); hasWaited.Load() {
		t.Error("a rename has waited for the paused mount, with its directory locked")
	}
}

func TestOnAnOldKernelAMappedFileReplacesOneThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	mount := startAsOnAnOldKernel(t).MountPath(0)
	for round := range 30 {
		names := []string{fmt.Sprint(mount, "/cache", round), fmt.Sprint(mount, "/new", round)}
		write(t, names[round%2], string(make([]byte, page))) // The kernel locks the two in the order of their addresses.
		write(t, names[1-round%2], string(make([]byte, page)))
		old, counter := open(t, names[0], os.O_WRONLY), (*atomic.Uint32)(unsafe.Pointer(&mapShared(t, open(t, names[1], os.O_RDWR), page)[0]))
		writing := make(chan struct{}, 1)
		beside(t, func() error {
			for range 5 {
				<-writing
			}
			return unix.Rename(names[1], names[0])
		}, func() error {
			select {
			case writing <- struct{}{}:
			default:
			}
			_, err := old.WriteAt([]byte("old"), 0)
			return err
		}, func() error { counter.Add(1); return nil })
	}
}
