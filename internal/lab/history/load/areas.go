package load

import (
	"context"
	"math/rand/v2"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// area is one workload's directory. See history.LibraryArea.
type area struct {
	id   history.WriterID
	name string
}

func newArea(extension string) area {
	id := uniqueID()
	return area{id, id.String() + extension}
}

func (a area) path(below ...string) string {
	return path.Join(history.StagesDir, a.name, path.Join(below...))
}

// makeArea reports whether the directory is there.
func (c *client) makeArea(a area) bool {
	return c.change(&history.Event{Kind: history.Mkdir, Area: a.name, Path: "."}, func() error { return c.mkdir(a.path()) })
}

// snapshotArea reports whether the snapshot is there.
func (c *client) snapshotArea(a area, name string) bool {
	e := &history.Event{Kind: history.Snapshot, Area: a.name, Path: ".", Name: name}
	return c.change(e, func() error { return c.mkdir(a.path(snapDir, name)) })
}

// leave has an area removed, once a call that failed in it can no longer take effect.
func (c *client) leave(ctx context.Context, a area, failed bool) {
	if failed {
		c.load.areas.add(a, remainsStay)
		rest(ctx, time.Second)
	} else {
		c.load.areas.add(a, time.Second)
	}
}

// clearArea removes an area that is due, and reports whether there was one.
func (c *client) clearArea() bool {
	a, ok := c.load.areas.take()
	if !ok {
		return false
	}
	e := &history.Event{Kind: history.Retire, Area: a.name, Path: "."}
	if !c.change(e, func() error { return c.removeAll(a.path()) }) && e.Err != "ENOENT" {
		c.load.areas.add(a, time.Second)
	}
	return true
}

func clearAreas(ctx context.Context, c *client, _ *rand.Rand) {
	if !c.clearArea() {
		rest(ctx, time.Second)
	}
}

// silentAfter is how long a probe waits before it takes its mount for silent.
const silentAfter = time.Second

// probe makes a change that needs the servers, which is how a writer notices that its mount
// has fallen silent. It then calls meanwhile. When the change has returned, probe reports
// whether it was prompt and succeeded.
func (c *client) probe(a area, meanwhile func()) bool {
	alarm := time.AfterFunc(silentAfter, meanwhile)
	e := &history.Event{Kind: history.Chmod, Area: a.name, Path: ".", Mode: history.DirMode | uint32(c.load.changes.Load()%0o100)}
	ok := c.change(e, func() error { return again(func() error { return unix.Fchmodat(c.root, a.path(), e.Mode, 0) }) })
	return alarm.Stop() && ok
}

// otherMount returns a mount other than this one if the load has any, or nil once ctx has ended.
func (c *client) otherMount(ctx context.Context, random *rand.Rand) *client {
	for {
		if m := pick(random, c.load.mounts); m != c.mount || len(c.load.mounts) == 1 {
			return m.attach(ctx)
		}
	}
}

func forkRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }
