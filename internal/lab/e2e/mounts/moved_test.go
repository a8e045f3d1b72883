package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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
	"github.com/realmfs/realmfs/internal/realm"
)

func TestDirectoriesThatAnotherMountHasMoved(t *testing.T) {
	t.Parallel()
	for _, noLeases := range []bool{false, true} {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
			cmd.Env = append(cmd.Environ(), fmt.Sprint(client.ReadLeasesVariable, "=", !noLeases))
		}})
		for _, s := range movedScenarios {
			t.Run(fmt.Sprint(s.name, ", no leases ", noLeases), func(t *testing.T) {
				d := dirs{cluster.MountPath(0) + "/" + s.name, cluster.MountPath(1) + "/" + s.name}
				check(t, os.Mkdir(d.a, 0o755))
				s.run(t, d)
			})
		}
	}
}

var movedScenarios = []scenario{
	{"the parent is the new one at once", testParentAfterMoves},
	{"getcwd follows after any use of the directory", testPathAfterAStat},
	{"also in a symbolic link", testParentInASymlink},
	{"so is an ancestor's", testGrandparentAfterMove},
	{"whoever entered by the new name is not disturbed", testParentBesideANewcomer},
	{"the old parent can be moved inside", testOldParentMovesInside},
	{"a busy mount gives the new parent or an error", testParentOnABusyMount},
	{"the new path can be very long", testParentAtALongPath},
}

// holdShot returns sq1/shot on the second mount, like a working directory. Each sequence has its name in its notes.
func holdShot(t *testing.T, d dirs) *os.File {
	check(t, errors.Join(os.MkdirAll(d.a+"/sq1/shot/render", 0o755), os.Mkdir(d.a+"/sq2", 0o755)))
	write(t, d.a+"/sq1/notes", "sq1")
	write(t, d.a+"/sq2/notes", "sq2")
	return open(t, d.b+"/sq1/shot", unix.O_PATH)
}

// from returns a path that starts at an open directory.
func from(dir *os.File, path string) string { return fmt.Sprint("/proc/self/fd/", dir.Fd(), path) }

// pathOf is what getcwd would say in a directory.
func pathOf(t *testing.T, dir *os.File) string {
	path, err := os.Readlink(from(dir, ""))
	check(t, err)
	return path
}

func testParentAfterMoves(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	for _, move := range [][2]string{{"sq1", "sq2"}, {"sq2", "sq1"}, {"sq1", "sq2"}} {
		check(t, os.Rename(d.a+"/"+move[0]+"/shot", d.a+"/"+move[1]+"/shot"))
		wantFile(t, from(shot, "/../notes"), move[1])
		if got, want := pathOf(t, shot), d.b+"/"+move[1]+"/shot"; got != want {
			t.Fatalf("the directory is said to be %s, and is %s", got, want)
		}
	}
	check(t, os.Remove(from(shot, "/../notes")))
	wantMissing(t, d.a+"/sq2/notes")
	wantFile(t, d.a+"/sq1/notes", "sq1")
	check(t, os.Rename(d.b+"/sq2/shot", d.b+"/sq1/shot"))
	wantFile(t, from(shot, "/../notes"), "sq1")
}

func testParentInASymlink(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	check(t, os.Symlink("../notes", d.a+"/sq1/shot/notes"))
	wantFile(t, from(shot, "/notes"), "sq1")
	check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
	wantFile(t, from(shot, "/notes"), "sq2")
}

func testGrandparentAfterMove(t *testing.T, d dirs) {
	render := open(t, from(holdShot(t, d), "/render"), unix.O_PATH)
	check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/-a 'new' name"))
	wantMissing(t, d.b+"/sq1/shot")
	check(t, os.RemoveAll(d.a+"/sq1"))
	wantFile(t, from(render, "/../../notes"), "sq2")
}

func testParentBesideANewcomer(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
	newcomer := open(t, d.b+"/sq2/shot", unix.O_PATH)
	wantFile(t, from(shot, "/../notes"), "sq2")
	if got := pathOf(t, newcomer); got != d.b+"/sq2/shot" {
		t.Fatalf("the newcomer is said to be in %s", got)
	}
	if got := pathOf(t, shot); !strings.HasSuffix(got, " (deleted)") {
		t.Fatalf("the directory is said to be %s", got)
	}
	check(t, os.Rename(d.b+"/sq2/shot", d.b+"/sq1/shot")) // The kernel moves only the newcomer's.
	wantFile(t, from(shot, "/../notes"), "sq1")
	wantFile(t, from(newcomer, "/../notes"), "sq1")
}

func testOldParentMovesInside(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	check(t, os.Rename(d.a+"/sq1/shot", d.a+"/shot"))
	check(t, syscall.Rename(d.b+"/sq1", from(shot, "/../shot/sq1")))
	wantFile(t, d.a+"/shot/sq1/notes", "sq1")
}

// Renames between directories hold the lock that the kernel tries for.
func testParentOnABusyMount(t *testing.T, d dirs) {
	shot := holdShot(t, d)
	tasks := []func() error{repeat(time.Second, func(step int) error {
		was, now := fmt.Sprint("sq", 2-step%2), fmt.Sprint("sq", 1+step%2)
		if err := os.Rename(d.a+"/"+was+"/shot", d.a+"/"+now+"/shot"); err != nil {
			return err
		}
		got, err := os.ReadFile(from(shot, "/../notes"))
		if string(got) != now && !errors.Is(err, syscall.ESTALE) {
			return errors.Join(fmt.Errorf("read %q in %s", got, now), err)
		}
		return nil
	})}
	for i := range 2 {
		here, there := fmt.Sprint(d.b, "/sq1/", i), fmt.Sprint(d.b, "/sq2/", i)
		write(t, here, "")
		tasks = append(tasks, repeat(time.Second, func(int) error {
			return errors.Join(syscall.Rename(here, there), syscall.Rename(there, here))
		}))
	}
	together(t, tasks...)
}

func testParentAtALongPath(t *testing.T, d dirs) {
	shot, deep := holdShot(t, d), open(t, d.a, unix.O_PATH)
	for range 20 {
		step := from(deep, "/"+strings.Repeat("x", 255))
		check(t, os.Mkdir(step, 0o755))
		deep = open(t, step, unix.O_PATH)
	}
	write(t, from(deep, "/notes"), "deep")
	check(t, os.Rename(d.a+"/sq1/shot", from(deep, "/shot")))
	wantFile(t, from(shot, "/../notes"), "deep")
}

func TestAMoveIsFollowedOnAMountThatHasBeenCovered(t *testing.T) {
	t.Parallel()
	cluster, _ := startAsRoot(t, 2)
	d := dirs{cluster.MountPath(0), mountUntraced(t, cluster)}
	shot := holdShot(t, d)
	check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
	check(t, unix.Mount("cover", d.b, "tmpfs", 0, ""))
	defer unix.Unmount(d.b, unix.MNT_DETACH)
	write(t, from(shot, "/frame"), "pixels")
	wantFile(t, from(shot, "/../notes"), "sq2")
}

func TestAParentThatCannotBeReachedGivesAnError(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 2)
	shot := holdShot(t, d)
	strand(t, cluster, d)
	wantErrno(t, syscall.Unlink(from(shot, "/../notes")), syscall.ESTALE)
	check(t, syscall.Rmdir(from(shot, "/render")))
	wantFile(t, d.a+"/sq1/notes", "sq1")
}

// strand moves the held shot where the second mount cannot follow. That has been detached with nothing open, and has given up its private copy.
func strand(t *testing.T, cluster *local.Cluster, d dirs) {
	check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
	detachSecondMount(t, cluster)
}

// detachSecondMount returns once that has given up its private copy, and so cannot reach itself.
func detachSecondMount(t *testing.T, cluster *local.Cluster) {
	check(t, unix.Unmount(cluster.MountPath(1), unix.MNT_DETACH))
	pid, _ := cluster.Process(secondMount)
	labtest.Eventually(t, time.Minute, func() error {
		links, err := filepath.Glob(fmt.Sprint("/proc/", pid, "/fd/*"))
		for _, link := range links {
			if target, _ := os.Readlink(link); strings.HasPrefix(target, "/.realmfs-") {
				return errors.New("the mount still has its copy")
			}
		}
		return err
	})
}

// cover binds a directory at a mount's former place, where its guides now go.
func cover(t *testing.T, d dirs, with string) {
	check(t, unix.Mount(with, d.b, "", unix.MS_BIND, ""))
	t.Cleanup(func() { check(t, unix.Unmount(d.b, unix.MNT_DETACH)) })
}

func startAsRoot(t *testing.T, mounts int) (*local.Cluster, dirs) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can cover a mount, or look at its callers")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: mounts, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	return cluster, dirs{cluster.MountPath(0), cluster.MountPath(1)}
}

func TestOnlyCallsThatClimbFailInADirectoryThatCannotBeFollowed(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 2)
	shot := holdShot(t, d)
	write(t, d.a+"/sq1/shot/texture", "wood")
	check(t, errors.Join(os.Mkdir(d.a+"/top", 0o755), os.Symlink("..", d.a+"/top/up")))
	check(t, errors.Join(os.Symlink("texture", d.a+"/sq1/shot/link"), os.Symlink("..", d.a+"/sq1/shot/up")))
	top, whole := open(t, d.b+"/top", unix.O_PATH), copyOfMount(t, d.b)
	check(t, os.Rename(d.a+"/top", d.a+"/sq2/top"))
	strand(t, cluster, d)

	wantFile(t, from(shot, "/link"), "wood")
	write(t, from(shot, "/frame"), "pixels")
	wantErrno(t, syscall.Unlink(from(shot, "/up/notes")), syscall.ESTALE)
	wantErrno(t, syscall.Chmod(from(shot, "/up"), 0o700), syscall.ESTALE)
	wantErrno(t, syscall.Stat(from(top, "/up"), new(syscall.Stat_t)), syscall.ESTALE)
	check(t, unix.MoveMount(whole, "", unix.AT_FDCWD, d.b, unix.MOVE_MOUNT_F_EMPTY_PATH))
	wantFile(t, d.a+"/sq1/notes", "sq1")
	wantFile(t, from(shot, "/up/notes"), "sq2")
}

func copyOfMount(t *testing.T, top string) (fd int) {
	fd, err := unix.OpenTree(unix.AT_FDCWD, top, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	check(t, err)
	t.Cleanup(func() { unix.Close(fd) })
	return fd
}

func TestFewThreadsFollowDirectoriesAtOnce(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 3)
	holdShot(t, d)
	var calls []func() error
	for i := range 48 {
		check(t, os.Mkdir(fmt.Sprint(d.a, "/sq1/", i), 0o755))
		held := open(t, fmt.Sprint(d.b, "/sq1/", i), unix.O_PATH)
		check(t, os.Rename(fmt.Sprint(d.a, "/sq1/", i), fmt.Sprint(d.a, "/sq2/", i)))
		calls = append(calls, func() error { return os.Mkdir(from(held, "/made"), 0o755) })
	}
	strand(t, cluster, d)
	cover(t, d, cluster.MountPath(2))
	cover := local.Node{Kind: local.Mount, Index: 2}
	check(t, cluster.Pause(cover)) // Every guide waits for it.
	defer cluster.Resume(cover)
	together(t, calls...)

	if guides := guidesOf(t, cluster); guides > 40 {
		t.Fatalf("the mount has %d guides", guides)
	}
}

// guidesOf counts the threads of the second mount that wait in a walk.
func guidesOf(t *testing.T, cluster *local.Cluster) (guides int) {
	pid, _ := cluster.Process(secondMount)
	calls, err := filepath.Glob(fmt.Sprint("/proc/", pid, "/task/*/syscall"))
	check(t, err)
	for _, name := range calls {
		call, _ := os.ReadFile(name) // The thread may have ended.
		if strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_OPENAT2, " ")) {
			guides++
		}
	}
	return guides
}

// Where the guide expects the new parent, it finds a link to a paused mount, from which it would not return.
func TestNoGuideFollowsALinkThatHasReplacedADirectory(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 3)
	shot, replaced := holdShot(t, d), labtest.Dir(t)
	check(t, os.Symlink(cluster.MountPath(2)+"/sq2", replaced+"/sq2"))
	strand(t, cluster, d)
	cover(t, d, replaced)
	trap := local.Node{Kind: local.Mount, Index: 2}
	check(t, cluster.Pause(trap))
	defer cluster.Resume(trap)
	wantErrno(t, syscall.Stat(from(shot, "/../notes"), new(syscall.Stat_t)), syscall.ESTALE)
	labtest.Eventually(t, 20*time.Second, func() error {
		if guidesOf(t, cluster) > 0 {
			return errors.New("the guide has followed the link")
		}
		return nil
	})
}

// The second crew has the top's shard, and the first has the other one and the timeline.
func TestACallThatDoesNotClimbNeedsNoShardOfTheNewParent(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root's mount can look at its callers")
	}
	cluster := labtest.Start(t, local.Options{Metas: 6, Seats: 3, Shards: 2, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	d, byShard := dirs{cluster.MountPath(0), cluster.MountPath(1)}, map[bool]string{}
	for i := 0; len(byShard) < 2; i++ {
		var stat syscall.Stat_t
		name := fmt.Sprint("/", i)
		check(t, errors.Join(os.Mkdir(d.a+name, 0o755), syscall.Stat(d.a+name, &stat)))
		byShard[realm.Ino(stat.Ino).Shard() == realm.Ino(client.Root.Ino).Shard()] = name
	}
	shot := open(t, d.b+byShard[false], unix.O_PATH)
	check(t, os.Rename(d.a+byShard[false], d.a+byShard[true]+"/shot"))
	time.Sleep(client.MaxAge) // Now even a call that does not climb finds the move.
	for _, meta := range cluster.Nodes(local.Meta)[3:] {
		check(t, cluster.Pause(meta))
		defer cluster.Resume(meta)
	}
	// On a slow machine the mount may fail to see a call's paths in time, and then that one waits.
	ended, fd := make(chan error, 10), int(shot.Fd())
	for range cap(ended) {
		go func() { ended <- syscall.Fstat(fd, new(syscall.Stat_t)) }()
		select {
		case err := <-ended:
			check(t, err)
			return
		case <-time.After(3 * time.Second):
		}
	}
	t.Fatal("the calls wait for a shard that they do not need")
}

// A mount that looked for paths in its caller's arguments would wait here, since unused ones can hold anything.
func TestACallWaitsForNoMemoryThatItDoesNotUse(t *testing.T) {
	t.Parallel()
	cluster, d := startAsRoot(t, 3)
	shot := holdShot(t, d)
	write(t, d.a+"/texture", "wood")
	mapped, err := unix.Mmap(int(open(t, cluster.MountPath(2)+"/texture", os.O_RDONLY).Fd()), 0, 4, unix.PROT_READ, unix.MAP_PRIVATE)
	check(t, err)
	defer unix.Munmap(mapped)
	eachStore(t, cluster, cluster.Pause)
	defer eachStore(t, cluster, cluster.Resume)
	within(t, 30*time.Second, "a call that needs no store", func() error {
		name := []byte("render\x00")
		_, _, errno := unix.Syscall6(unix.SYS_FACCESSAT, shot.Fd(), uintptr(unsafe.Pointer(&name[0])), unix.F_OK, uintptr(unsafe.Pointer(&mapped[0])), 0, 0)
		if errno != 0 {
			return errno
		}
		return nil
	})
}

// A change that waits for the servers holds locks of the kernel, without which no dentry moves.
func TestTheParentOfAMovedDirectoryIsWaitedForDuringAnOutage(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(top string) error{
		"a rename elsewhere":         func(top string) error { return os.Rename(top+"/from/frame", top+"/to/frame") },
		"a change in the new parent": func(top string) error { return os.Mkdir(top+"/sq2/made", 0o755) },
		"a chmod of the new parent":  func(top string) error { return os.Chmod(top+"/sq2", 0o775) },
		"an fsync of the old parent": func(top string) error {
			dir, err := os.Open(top + "/sq1")
			if err != nil {
				return err
			}
			return errors.Join(dir.Sync(), dir.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
			d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
			shot := holdShot(t, d)
			check(t, errors.Join(os.Mkdir(d.b+"/from", 0o755), os.Mkdir(d.b+"/to", 0o755)))
			check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
			write(t, d.b+"/from/frame", "")
			eachStore(t, cluster, cluster.Pause)
			// If this process had the file open, a program that another test starts would wait to close its copy.
			save := exec.Command("sh", "-c", `head -c 100000 /dev/zero >"$0"`, d.b+"/from/log")
			check(t, save.Start())
			time.Sleep(time.Second) // If the save or the change comes later, nothing is in the way.
			changed, found := make(chan error, 1), make(chan error, 1)
			go func() { changed <- change(d.b) }()
			time.Sleep(time.Second)
			go func() { found <- syscall.Stat(from(shot, "/../notes"), new(syscall.Stat_t)) }()
			time.Sleep(15 * time.Second)
			eachStore(t, cluster, cluster.Resume)
			check(t, errors.Join(save.Wait(), <-changed, <-found))
		})
	}
}

// The bystander has the caller's ids, and is stalled in another kind of call on another mount.
func TestABystanderLetsNobodyChangeTheFormerParentOfARemovedDirectory(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	shot := holdShot(t, d)
	check(t, errors.Join(os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"), os.RemoveAll(d.a+"/sq2/shot")))
	inGroup := func(call func() error) (err error) {
		inBriefThread(func() { _, err = unix.Setfsgid(2077), call() })
		return err
	}
	remove := func() error { return syscall.Unlink(from(shot, "/../notes")) }
	check(t, inGroup(func() error { return syscall.Fstat(int(shot.Fd()), new(syscall.Stat_t)) }))
	wantErrno(t, inGroup(remove), syscall.ENOENT)

	other, thread := local.Node{Kind: local.Mount}, make(chan int, 1)
	check(t, cluster.Pause(other))
	var resumed atomic.Bool
	defer func() { resumed.Store(true); check(t, cluster.Resume(other)); <-thread }()
	go func() {
		defer close(thread)
		_ = inGroup(func() error {
			for thread <- unix.Gettid(); !resumed.Load(); { // The pause may take a moment.
				_ = syscall.Stat(d.a+"/sq1", new(syscall.Stat_t))
			}
			return nil
		})
	}()
	wchan := fmt.Sprint("/proc/self/task/", <-thread, "/wchan")
	labtest.Eventually(t, time.Minute, func() error {
		if function, err := os.ReadFile(wchan); string(function) != "request_wait_answer" {
			return errors.Join(fmt.Errorf("the bystander is in %q", function), err)
		}
		return nil
	})
	wantErrno(t, inGroup(remove), syscall.ENOENT)
	wantFile(t, d.b+"/sq1/notes", "sq1")
}

func TestTheParentOfARemovedDirectoryCanBeRead(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"read", func(t *testing.T, d dirs) {
		shot := holdShot(t, d)
		check(t, os.RemoveAll(d.a+"/sq1/shot"))
		wantFile(t, from(shot, "/../notes"), "sq1")
		open(t, from(shot, "/.."), unix.O_DIRECTORY) // This is how find and du leave a directory.
	}}, scenario{"moved back", func(t *testing.T, d dirs) {
		shot := holdShot(t, d)
		labtest.Shell(t, d.a, "mv sq1/shot sq2; mv sq2/shot sq1/old; rm -r sq1/old")
		wantFile(t, from(shot, "/../notes"), "sq1")
	}})
}

func TestNoReadActsInTheFormerParentOfARemovedDirectory(t *testing.T) {
	t.Parallel()
	read := scenario{"read", func(t *testing.T, d dirs) {
		shot := holdShot(t, d)
		check(t, errors.Join(os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"), os.RemoveAll(d.a+"/sq2/shot")))
		_, err := os.ReadFile(from(shot, "/../notes"))
		wantErrno(t, err, syscall.ESTALE)
		wantErrno(t, syscall.Stat(from(shot, "/.."), new(syscall.Stat_t)), syscall.ESTALE)
		wantErrno(t, syscall.Stat(from(shot, "/notes"), new(syscall.Stat_t)), syscall.ENOENT)
		check(t, syscall.Fstat(int(shot.Fd()), new(syscall.Stat_t)))
		wantFile(t, d.b+"/sq1/notes", "sq1")
	}}
	t.Run("traced", func(t *testing.T) { playAll(t, read) })
	t.Run("untraced", func(t *testing.T) { playUntraced(t, read) })
}
