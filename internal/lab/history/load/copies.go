package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// copySnapshots sends one snapshot after another of a shared directory to an area, with
// "realmfs sync". It kills some of the runs, and repeats each until it succeeds. It keeps the
// last snapshot that it has sent, so that the next can go as the changes since then.
func copySnapshots(ctx context.Context, c *client, random *rand.Rand) {
	const snapshots = 8
	a, dir := newArea(history.CopyArea), pick(random, []string{"shot0", "shot1", "shot3"})
	ok := c.makeArea(a)
	var taken []snapshot
	for i := 0; ok && i < snapshots && ctx.Err() == nil; i++ {
		rest(ctx, about(random, 2*time.Second))
		var s snapshot
		s, ok = c.snapshot(dir)
		taken = append(taken, s)
		if ok {
			c.review(s)
			c = c.send(ctx, random, s, a)
		}
		for ; len(taken) > 1; taken = taken[1:] {
			c.load.snapshots.add(taken[0], 0)
		}
	}
	for _, s := range taken {
		c.load.snapshots.add(s, 0)
	}
	c.leave(ctx, a, !ok)
}

// send runs sync until it succeeds or ctx ends, and reads the copy. It returns the client
// that then serves the mount.
func (c *client) send(ctx context.Context, random *rand.Rand, s snapshot, a area) *client {
	for next := c.attach(ctx); next != nil; next = c.attach(ctx) {
		c = next
		running, stop := context.WithCancel(ctx)
		if random.IntN(2) == 0 {
			time.AfterFunc(about(random, 300*time.Millisecond), stop)
		}
		e := &history.Event{Kind: history.Copy, Area: a.name, Path: s.dir, Name: s.name}
		sent := c.change(e, func() error {
			err := c.load.Sync(running, path.Join(c.Dir, s.path()), path.Join(c.Dir, a.path()))
			if err != nil && running.Err() != nil {
				return errors.New(history.Interrupted)
			}
			return err
		})
		stop()
		if sent {
			e := &history.Event{Kind: history.Review, Area: a.name, Path: s.dir, Name: s.name, Entries: map[string]history.Entry{}}
			c.observe(e, func() error { return c.scan(a.path(snapDir, s.name), s.dir, e.Entries) })
			break
		}
		if e.Err != history.Interrupted {
			rest(ctx, time.Second)
			c.probe(a, func() {}) // Its error tells whether the mount has died.
		}
	}
	return c
}
