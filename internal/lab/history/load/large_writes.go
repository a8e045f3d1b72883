package load

import (
	"context"
	"math/rand/v2"
	"path"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// largeWriter overwrites a file again and again with writes that the kernel splits in two,
// while another mount takes snapshots of it as fast as it can. None may hold half a write.
// The file goes at once, so that few other snapshots have to read it.
func largeWriter(ctx context.Context, c *client, random *rand.Rand) {
	const writes, mostSnapshots = 8, 6
	w := newWriter(c, random)
	w.live(ctx, 6*time.Second, func() {
		other := c.otherMount(ctx, random)
		if other == nil {
			return
		}
		dir := w.place("d0")
		w.name(&history.Event{Kind: history.Mkdir, Path: dir})
		w.dirs = append(w.dirs, dir)
		name := path.Join(dir, "f0")
		h := w.open(history.Open, name, w.fileAt(name))
		if w.failed {
			return
		}
		writing, stop := context.WithCancel(ctx)
		sound := make(chan bool)
		go func() { sound <- other.snapshotWhile(writing, dir, mostSnapshots) }()
		for range writes {
			w.write(h, 0, objectCells+objectCells/8)
		}
		w.close(h)
		stop()
		w.name(&history.Event{Kind: history.Unlink, Path: name})
		delete(w.files, name)
		w.failed = !<-sound || w.failed
		w.removeBelow(dir)
	})
}

// snapshotWhile takes snapshots of a directory until ctx ends, and then reads and deletes them.
// It reports whether none can be left.
func (c *client) snapshotWhile(ctx context.Context, dir string, most int) bool {
	var taken []snapshot
	sound := true
	for sound && len(taken) < most && ctx.Err() == nil {
		s, ok := c.snapshot(dir)
		taken, sound = append(taken, s), ok
	}
	for _, s := range taken {
		c.review(s)
		sound = c.delete(s) && sound
	}
	return sound
}
