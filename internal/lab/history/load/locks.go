package load

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// lockKind is "flock" or "fcntl".
type lockKind string

func pickLockKind(random *rand.Rand) lockKind { return pick(random, []lockKind{"flock", "fcntl"}) }

func (k lockKind) lock(fd int) error   { return k.set(fd, unix.LOCK_EX, unix.F_WRLCK) }
func (k lockKind) unlock(fd int) error { return k.set(fd, unix.LOCK_UN, unix.F_UNLCK) }

func (k lockKind) set(fd, flock int, fcntl int16) error {
	return again(func() error {
		if k == "flock" {
			return unix.Flock(fd, flock)
		}
		return unix.FcntlFlock(uintptr(fd), unix.F_OFD_SETLKW, &unix.Flock_t{Type: fcntl})
	})
}

// increment raises a counter that all mounts share. Each kind of lock has its own.
func increment(ctx context.Context, c *client, random *rand.Rand) {
	defer rest(ctx, about(random, pace))
	kind := pickLockKind(random)
	e := &history.Event{Kind: history.Increment, Path: c.load.reel.path(string(kind))}
	c.observe(e, func() error {
		return c.withFile(e.Path, unix.O_CREAT|unix.O_RDWR, func(fd int) error {
			number := make([]byte, 8)
			if err := kind.lock(fd); err != nil {
				return err
			}
			if err := again(func() error { _, err := unix.Pread(fd, number, 0); return err }); err != nil {
				return err
			}
			e.Offset = int(binary.BigEndian.Uint64(number))
			binary.BigEndian.PutUint64(number, uint64(e.Offset+1))
			rest(ctx, about(random, pace/4)) // Time for a fence to take the lock.
			if err := again(func() error { _, err := unix.Pwrite(fd, number, 0); return err }); err != nil {
				return err
			}
			return kind.unlock(fd)
		})
	})
}
