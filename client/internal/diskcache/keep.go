package diskcache

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// keepLimit is how long a range may wait for the disk before Keep takes the disk to hang.
const keepLimit = time.Minute

var errHung = errors.New("it has taken no write for a minute")

// Keep is Put for a caller who must know that the range is on the disk. Unlike Put, it waits for the disk.
func (c *Cache) Keep(ctx context.Context, key Key, data []byte) error {
	if _, sound := c.Get(context.WithoutCancel(ctx), key); sound { // It removes a damaged file.
		return nil
	}
	for !c.has(key) {
		f, queued := c.enqueue(key, data)
		if !queued {
			if err := cmp.Or(c.checkQueue(), wire.Sleep(ctx, backlogPoll)); err != nil {
				return err
			}
			continue
		}
		if time.Since(f.since) > keepLimit {
			return errHung
		}
		select {
		case <-f.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.mu.Lock()
		failure := c.failure
		c.mu.Unlock()
		if failure != nil {
			return failure
		}
	}
	return nil
}

// has reports whether a range has a file of its own, which may be damaged.
func (c *Cache) has(key Key) bool {
	root := c.root.Load()
	if root == nil {
		return false
	}
	defer c.gate.enter()()
	_, err := root.Lstat(entryOf(key).path())
	return err == nil
}

// checkQueue looks at one range in the queue. If the disk hangs, all of them grow old.
func (c *Cache) checkQueue() (err error) {
	c.filling.Range(func(_, f any) bool {
		if time.Since(f.(fill).since) > keepLimit {
			err = errHung
		}
		return false
	})
	return err
}
