package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestWhatTheKernelTestsBeforeItAsks(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	playAll(t,
		scenario{"a link", func(t *testing.T, d dirs) { testGuardingBit(t, d, 0o666, 0o4666) }},
		scenario{"a link to what runs as its group", func(t *testing.T, d dirs) { testGuardingBit(t, d, 0o2666, 0o2676) }},
		scenario{"an attribute of a sticky directory", func(t *testing.T, d dirs) { testGuardingBit(t, d, 0o777, 0o1777) }},
		scenario{"a former owner's touch", testFormerOwnersTouch},
	)
}

func testFormerOwnersTouch(t *testing.T, d dirs) {
	for mode, want := range map[uint32]error{0o644: syscall.EACCES, 0o666: nil} {
		name := fmt.Sprint("/", mode)
		write(t, d.a+name, "")
		check(t, unix.Chmod(d.a+name, mode))
		path := fmt.Sprint("/proc/self/fd/", giveAway(t, d, name))
		if err := asFormerOwner(0, func() error { return unix.UtimesNanoAt(unix.AT_FDCWD, path, nil, 0) }); !errors.Is(err, want) {
			t.Errorf("with the mode %o it gives %v, want %v", mode, err, want)
		}
	}
}

func asNewOwner(call func() error) (err error) {
	inBriefThread(func() {
		if err = unix.Setfsuid(newOwner); err == nil {
			err = call()
		}
	})
	return err
}

// testGuardingBit takes a mode under which another user may make a call, and one under which she may not.
func testGuardingBit(t *testing.T, d dirs, open, guarded uint32) {
	check(t, os.Chmod(d.a, 0o777))
	links, refusal := 0, error(syscall.EPERM)
	call := func(path string) error {
		links++
		return unix.Linkat(unix.AT_FDCWD, path, unix.AT_FDCWD, fmt.Sprint(d.b, "/", links), unix.AT_SYMLINK_FOLLOW)
	}
	if guarded&syscall.S_ISVTX != 0 {
		check(t, os.Mkdir(d.a+"/it", 0o777))
		call = func(path string) error { return unix.Setxattr(path, "user.note", []byte("x"), 0) }
	} else if write(t, d.a+"/it", ""); read(t, "/proc/sys/fs/protected_hardlinks") == "0\n" {
		refusal = nil
	}
	want := func(path string, mode uint32, want error) {
		t.Helper()
		check(t, unix.Chmod(d.a+"/it", mode))
		if err := asNewOwner(func() error { return call(path) }); !errors.Is(err, want) {
			t.Errorf("%s with the mode %o gives %v, want %v", path, mode, err, want)
		}
	}
	for range 2 {
		want(d.b+"/it", open, nil)
		want(d.b+"/it", guarded, refusal)
	}
	want(d.b+"/it", open, nil)

	held, err := os.Open(d.b + "/it")
	check(t, err)
	defer held.Close()
	want(reopen(held), guarded, refusal)
	check(t, unix.Chmod(d.a+"/it", open))
	labtest.Eventually(t, time.Minute, func() error { return asNewOwner(func() error { return call(reopen(held)) }) })
}

func TestANewOwnerCanChmodThroughADescriptorWithoutAHandle(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	write(t, d.a+"/file", "")
	check(t, errors.Join(os.Mkdir(d.a+"/dir", 0o755), unix.Mkfifo(d.a+"/fifo", 0o600)))
	held := map[string]*os.File{
		"/file": open(t, d.b+"/file", unix.O_PATH), "/dir": open(t, d.b+"/dir", unix.O_PATH), "/fifo": open(t, d.b+"/fifo", os.O_RDWR),
		"/": open(t, d.b, unix.O_PATH),
	}
	giveAll := func(owner int) {
		for name := range held {
			check(t, os.Chown(d.a+name, owner, owner))
		}
		for _, file := range held {
			labtest.Eventually(t, time.Minute, func() (err error) {
				inBriefThread(func() { err = errors.Join(unix.Setfsuid(owner), unix.Chmod(reopen(file), 0o755)) })
				return err
			})
		}
	}
	giveAll(newOwner)
	check(t, remount(t, d.b))
	giveAll(formerOwner)
}

// The shell that opens the FIFO ends at once, and leaves it to its child.
func TestAnInheritedFIFOGetsItsNewOwner(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	playAll(t, scenario{"fifo", func(t *testing.T, d dirs) {
		check(t, unix.Mkfifo(d.a+"/fifo", 0o600))
		output, err := exec.Command("sh", "-c", `exec 3<>"$0"; sleep 600 >&- 2>&- & echo $!`, d.b+"/fifo").Output()
		check(t, err)
		var child int
		_, err = fmt.Sscan(string(output), &child)
		check(t, err)
		defer unix.Kill(child, unix.SIGKILL)
		check(t, os.Chown(d.a+"/fifo", newOwner, newOwner))
		labtest.Eventually(t, 5*time.Minute, func() error {
			var held unix.Statx_t // This is what the kernel would judge a chmod by.
			err := unix.Statx(unix.AT_FDCWD, fmt.Sprint("/proc/", child, "/fd/3"), unix.AT_STATX_DONT_SYNC, unix.STATX_UID, &held)
			if err == nil && held.Uid != newOwner {
				return errors.New("the FIFO has its former owner")
			}
			return err
		})
	}})
}
