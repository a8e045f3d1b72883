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
		w.writeUnderSnapshots(ctx, mostSnapshots, func(h *handle, _ string) {
			for range writes {
				w.write(h, 0, objectCells+objectCells/8)
			}
			w.close(h)
		})
	})
}

// frameWriter now and then saves a frame of 10 to 30 MiB. Snapshots are taken meanwhile, and one afterwards.
func frameWriter(ctx context.Context, c *client, random *rand.Rand) {
	const leastCells, mostCells, mostSnapshots = 10 * objectCells, 30 * objectCells, 3
	w := newWriter(c, random)
	w.buffer = alignedBuffer(mostCells)
	w.live(ctx, 10*time.Second, func() {
		w.writeUnderSnapshots(ctx, mostSnapshots, func(h *handle, dir string) {
			size, piece := leastCells+random.IntN(mostCells-leastCells), pick(random, []int{objectCells / 4, 3 * objectCells, mostCells})
			for done := 0; done < size; done += piece {
				w.write(h, done, min(piece, size-done))
			}
			w.write(h, 0, 64) // The table of offsets, which an image's writer fills in last.
			w.close(h)
			if other := c.otherMount(ctx, random); other != nil && !w.failed {
				w.failed = !other.snapshotWhile(ctx, dir, 1)
			}
		})
	})
}

// writeUnderSnapshots has a new file in a new directory written and closed, while another mount
// takes snapshots of the directory. Then it removes both.
func (w *writer) writeUnderSnapshots(ctx context.Context, mostSnapshots int, write func(h *handle, dir string)) {
	other := w.otherMount(ctx, w.random)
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
	write(h, dir)
	stop()
	w.name(&history.Event{Kind: history.Unlink, Path: name})
	delete(w.files, name)
	w.failed = !<-sound || w.failed
	w.removeBelow(dir)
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
