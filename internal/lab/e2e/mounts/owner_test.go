package mounts

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

const formerOwner, newOwner = 1001, 1002

func TestWhatAnotherMountHasGivenAway(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	playAll(t,
		scenario{"its former owner cannot change", testFormerOwner},
		scenario{"unless she has the capability", testCapableFormerOwner},
		scenario{"which root needs too", testRootAsFormerOwner},
	)
}

func TestANewOwnerCanChmodThroughAnOldDescriptor(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	playAll(t, scenario{"fchmod", func(t *testing.T, d dirs) {
		write(t, d.a+"/file", "")
		check(t, os.Mkdir(d.a+"/dir", 0o755))
		log := open(t, d.b+"/log", os.O_CREATE|os.O_WRONLY)
		check(t, os.Chown(d.a+"/log", newOwner, newOwner))
		for _, fd := range []int{giveAway(t, d, "/file"), giveAway(t, d, "/dir"), int(log.Fd())} {
			labtest.Eventually(t, 20*time.Second, chmodAsNewOwner(fd))
		}
		wantLagOfASecond(t, 20*time.Second, func(name string) func() error {
			write(t, d.a+name, "")
			return chmodAsNewOwner(giveAway(t, d, name))
		})
	}})
}

func chmodAsNewOwner(fd int) func() error {
	return func() (err error) {
		inBriefThread(func() { err = errors.Join(unix.Setfsuid(newOwner), unix.Fchmod(fd, 0o700)) })
		return err
	}
}

// Go ends a process that has 10,000 threads. All open files are polled at once.
func TestManyNewOwnersTakeFewThreads(t *testing.T) {
	needProcfs(t)
	const files = 600
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	var gifts []func() error
	var held []*os.File
	for i := range files {
		held = append(held, open(t, fmt.Sprint(d.b, "/", i), os.O_CREATE|os.O_RDONLY))
		gifts = append(gifts, func() error { return os.Chown(fmt.Sprint(d.a, "/", i), newOwner, newOwner) })
	}
	pid, _ := cluster.Process(secondMount)
	check(t, cluster.Pause(secondMount)) // So that one round finds them all.
	together(t, gifts...)
	check(t, cluster.Resume(secondMount))
	labtest.Eventually(t, time.Minute, func() (err error) {
		for _, file := range held {
			var cached unix.Statx_t // This is what the kernel would judge a chmod by.
			check(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_UID, &cached))
			if cached.Uid != newOwner {
				return fmt.Errorf("%s has its former owner", file.Name())
			}
		}
		inBriefThread(func() { err = errors.Join(unix.Setfsuid(newOwner), unix.Fchmod(int(held[files-1].Fd()), 0o600)) })
		return err
	})
	tables, err := filepath.Glob(fmt.Sprint("/proc/", pid, "/task/*/fd"))
	check(t, err)
	apart := slices.DeleteFunc(tables, func(table string) bool { // These lack the device.
		entries, _ := os.ReadDir(table)
		return len(entries) == 0 || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			target, _ := os.Readlink(table + "/" + entry.Name())
			return target == "/dev/fuse"
		})
	})
	if len(apart) > 20 {
		t.Errorf("the mount has %d threads for calls to itself", len(apart))
	}
}

// giveAway returns a descriptor whose kernel still knows the former owner.
func giveAway(t *testing.T, d dirs, name string) int {
	check(t, os.Chown(d.a+name, formerOwner, formerOwner))
	held := open(t, d.b+name, os.O_RDONLY)
	check(t, os.Chown(d.a+name, newOwner, newOwner))
	return int(held.Fd())
}

// asFormerOwner makes a call with only these of the capabilities over files.
func asFormerOwner(capabilities uint32, call func() error) (err error) {
	inBriefThread(func() {
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		err = errors.Join(unix.Setfsgid(formerOwner), unix.Setfsuid(formerOwner), unix.Capget(&header, &sets[0]))
		sets[0].Effective |= capabilities
		if err = errors.Join(err, unix.Capset(&header, &sets[0])); err == nil {
			err = call()
		}
	})
	return err
}

func testFormerOwner(t *testing.T, d dirs) {
	write(t, d.a+"/file", "")
	check(t, os.Mkdir(d.a+"/dir", 0o755))
	for _, name := range []string{"/file", "/dir"} {
		for call, change := range map[string]func(fd int) error{
			"fchmod":    func(fd int) error { return unix.Fchmod(fd, 0o4777) },
			"fchown":    func(fd int) error { return unix.Fchown(fd, formerOwner, formerOwner) },
			"fsetxattr": func(fd int) error { return unix.Fsetxattr(fd, acl.AccessName, sharedWith(formerOwner), 0) },
			"futimes":   func(fd int) error { return unix.Futimes(fd, []unix.Timeval{{Sec: 1}, {Sec: 1}}) },
		} {
			fd := giveAway(t, d, name)
			if err := asFormerOwner(0, func() error { return change(fd) }); !errors.Is(err, syscall.EPERM) {
				t.Errorf("%s of %s gave %v", call, name, err)
			}
		}
	}
}

func testCapableFormerOwner(t *testing.T, d dirs) {
	write(t, d.a+"/file", "")
	fd := giveAway(t, d, "/file")
	check(t, asFormerOwner(1<<unix.CAP_FOWNER, func() error { return unix.Fchmod(fd, 0o600) }))
}

func testRootAsFormerOwner(t *testing.T, d dirs) {
	needProcfs(t)
	write(t, d.a+"/file", "")
	fd := int(open(t, d.b+"/file", os.O_RDONLY).Fd())
	check(t, os.Chown(d.a+"/file", newOwner, newOwner))
	var err error
	inBriefThread(func() {
		header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
		err = unix.Capget(&header, &sets[0])
		sets[0].Effective &^= 1 << unix.CAP_FOWNER
		if err = errors.Join(err, unix.Capset(&header, &sets[0])); err == nil {
			err = unix.Fchmod(fd, 0o666)
		}
	})
	wantErrno(t, err, syscall.EPERM)
	check(t, unix.Fchmod(fd, 0o600))
}
