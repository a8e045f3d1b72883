package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// This file has the other ways to make a call by path. See history.ViaRing.

// ordinaryUser is the user and the group of callers that are not root.
const ordinaryUser = 60001

// possibleWays leaves out the ways that this process cannot take. The empty one is a plain call.
var possibleWays = sync.OnceValue(func() map[string]bool {
	return map[string]bool{
		"": true, history.ViaChdir: true, history.ViaPath: true,
		history.ViaRing: ringsWork(), history.ViaUser: unix.Geteuid() == 0,
	}
})

// pickWay falls back on a plain call. The report counts the calls that were made in each way.
func pickWay(random *rand.Rand, ways ...string) string {
	if way := pick(random, ways); possibleWays()[way] {
		return way
	}
	return ""
}

// ringWriter roams between the mounts, and opens and changes names through io_uring.
func ringWriter(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	w.via = pickWay(random, history.ViaRing)
	w.live(ctx, 2*pace, func() { w.roam(ctx) })
}

// userWriter does all that a busy writer does, as an ordinary user.
func userWriter(ctx context.Context, c *client, random *rand.Rand) {
	w := newWriter(c, random)
	w.via = pickWay(random, history.ViaUser)
	w.live(ctx, 2*pace, w.anything)
}

// at makes a call on a path in some way. It gives the call a directory and a name to use.
func (c *client) at(via, name string, call func(dir int, name string) error) error {
	switch via {
	case history.ViaUser:
		return asUser(func() error { return call(c.root, name) })
	case history.ViaChdir:
		return c.inDir(path.Dir(name), func() error { return call(unix.AT_FDCWD, path.Base(name)) })
	case history.ViaPath:
		return c.withFile(path.Dir(name), unix.O_PATH|unix.O_DIRECTORY, func(dir int) error { return call(dir, path.Base(name)) })
	}
	return call(c.root, name)
}

// asUser makes a call with an ordinary user's rights to files. Only this thread changes.
func asUser(call func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A change of user cancels the signal that ends this process when its parent dies.
	var signal int32
	if err := unix.Prctl(unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0, 0, 0); err != nil {
		return fmt.Errorf("become a user: %w", err)
	}
	if err := errors.Join(unix.Setfsgid(ordinaryUser), unix.Setfsuid(ordinaryUser)); err != nil {
		return fmt.Errorf("become a user: %w", err)
	}
	err := call()
	return errors.Join(err, unix.Setfsuid(0), unix.Setfsgid(unix.Getegid()), unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(signal), 0, 0, 0))
}

// inDir makes a call with a directory as the working directory. Only this thread changes.
func (c *client) inDir(dir string, call func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return fmt.Errorf("take a working directory of its own: %w", err)
	}
	home, err := open(unix.AT_FDCWD, ".", unix.O_PATH)
	if err != nil {
		return fmt.Errorf("open the working directory: %w", err)
	}
	err = again(func() error { return unix.Fchdir(c.root) })
	if err == nil {
		err = again(func() error { return unix.Chdir(dir) })
	}
	if err == nil {
		err = call()
	}
	return errors.Join(err, unix.Fchdir(home), unix.Close(home))
}

func (c *client) openVia(via, name string, flags int) (fd int, err error) {
	err = c.at(via, name, func(dir int, name string) error {
		if via == history.ViaRing {
			fd, err = ringOpen(dir, name, flags)
		} else {
			fd, err = open(dir, name, flags)
		}
		return err
	})
	return fd, err
}

// statVia returns a name's mode and size.
func (c *client) statVia(via, name string) (mode uint32, size int, err error) {
	stat := new(unix.Statx_t)
	err = c.at(via, name, func(dir int, name string) error {
		if via == history.ViaRing {
			stat, err = ringStat(dir, name)
			return err
		}
		return again(func() error { return unix.Statx(dir, name, 0, unix.STATX_BASIC_STATS, stat) })
	})
	return uint32(stat.Mode), int(stat.Size), err
}
