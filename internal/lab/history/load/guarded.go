package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

const counterBytes = 8

// incrementGuarded raises a counter that a lock on another file guards, through a mapping or a
// descriptor. It reads the counter before it takes the lock too, so that a cache has the old
// number, and it closes the counter only some time after the unlock.
func incrementGuarded(ctx context.Context, c *client, random *rand.Rand) {
	defer rest(ctx, about(random, 2*pace))
	kind, mapped := pickLockKind(random), random.IntN(2) == 0
	e := &history.Event{Kind: history.Increment, Promise: "S48", Path: path.Join(history.StagesDir, fmt.Sprint("guarded-by-", kind, ".counter"))}
	raise := func(n counter) error {
		if _, err := n.read(); err != nil {
			return err
		}
		defer rest(ctx, about(random, pace))
		return c.withFile(e.Path+".lock", unix.O_CREAT|unix.O_RDWR, func(lock int) (err error) {
			if err = kind.lock(lock); err != nil {
				return err
			}
			if e.Offset, err = n.read(); err != nil {
				return err
			}
			if err = n.write(e.Offset + 1); err != nil {
				return err
			}
			return kind.unlock(lock)
		})
	}
	if mapped {
		e.Name = "mapped"
	}
	c.observe(e, func() error {
		return c.withFile(e.Path, unix.O_CREAT|unix.O_RDWR, func(fd int) error {
			if err := lengthen(fd, counterBytes); err != nil {
				return err
			}
			if !mapped {
				return raise(counter{fd: fd})
			}
			return withMapping(fd, counterBytes, func(memory []byte) error { return raise(counter{fd, memory}) })
		})
	})
}

// lengthen gives a new file its size, and leaves an old one alone.
func lengthen(fd int, size int64) error {
	var stat unix.Stat_t
	if err := again(func() error { return unix.Fstat(fd, &stat) }); err != nil || stat.Size == size {
		return err
	}
	return again(func() error { return unix.Ftruncate(fd, size) })
}

func withMapping(fd, size int, use func(memory []byte) error) error {
	memory, err := unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map: %w", err)
	}
	return errors.Join(use(memory), unix.Munmap(memory))
}

// counter is an open file that holds one number. It is used through its mapping, if it has one.
type counter struct {
	fd     int
	memory []byte
}

func (c counter) read() (_ int, err error) {
	number := make([]byte, counterBytes)
	if c.memory != nil {
		err = useMapping(func() { copy(number, c.memory) })
	} else {
		err = again(func() error { _, err := unix.Pread(c.fd, number, 0); return err })
	}
	return int(binary.BigEndian.Uint64(number)), err
}

func (c counter) write(n int) error {
	number := binary.BigEndian.AppendUint64(nil, uint64(n))
	if c.memory != nil {
		return useMapping(func() { copy(c.memory, number) })
	}
	return again(func() error { _, err := unix.Pwrite(c.fd, number, 0); return err })
}
