package load

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// burst changes one directory many times in a row, while another mount now and then does too.
// See history.BurstArea.
func burst(ctx context.Context, c *client, random *rand.Rand) {
	const changes, stretch, interruptAt = 60, 12, 8
	rest(ctx, about(random, 3*time.Second))
	a, other := newArea(history.BurstArea), c.otherMount(ctx, random)
	if other == nil {
		return
	}
	if !c.makeArea(a) {
		c.leave(ctx, a, true)
		return
	}
	var failed atomic.Bool
	turns, done := make(chan int, 1), make(chan struct{})
	theirs := forkRandom(random)
	go func() {
		defer close(done)
		for n := range turns {
			if !failed.Load() && !other.changeAndLook(a, "guest", n, theirs, c) {
				failed.Store(true)
			}
		}
	}()
	for n := 1; n <= changes && !failed.Load() && ctx.Err() == nil; n++ {
		switch n % stretch {
		case 1:
			rest(ctx, 1200*time.Millisecond) // No lease is granted just after another mount's change.
		case interruptAt:
			turns <- n
		}
		if !c.changeAndLook(a, "own", n, random, c) {
			failed.Store(true)
		}
	}
	close(turns)
	<-done
	c.leave(ctx, a, failed.Load())
}

// changeAndLook replaces a name by a file of some size, and at times removes it. After each change
// it looks at the name through a witness. It reports whether the changes succeeded.
func (c *client) changeAndLook(a area, name string, size int, random *rand.Rand, witness *client) bool {
	if !c.change(&history.Event{Kind: history.Rename, Area: a.name, Path: name, Length: size}, func() error {
		temporary := a.path(name + ".new")
		err := c.withFile(temporary, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, func(fd int) error {
			return again(func() error { return unix.Ftruncate(fd, int64(size)) })
		})
		if err != nil {
			return err
		}
		return again(func() error { return unix.Renameat(c.root, temporary, c.root, a.path(name)) })
	}) {
		return false
	}
	witness.lookAt(a, name)
	if random.IntN(3) > 0 {
		return true
	}
	if !c.change(&history.Event{Kind: history.Unlink, Area: a.name, Path: name}, func() error { return c.unlink(a.path(name), 0) }) {
		return false
	}
	witness.lookAt(a, name)
	return true
}

func (c *client) lookAt(a area, name string) {
	e := &history.Event{Kind: history.Stat, Area: a.name, Path: name}
	c.observe(e, func() error {
		stat, err := c.stat(a.path(name))
		e.Length = int(stat.Size)
		return err
	})
	listing := &history.Event{Kind: history.Readdir, Area: a.name, Path: name}
	c.observe(listing, func() (err error) { listing.Names, err = c.readDir(a.path()); return err })
}
