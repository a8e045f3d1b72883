package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// Keeper makes a supervisor's requests about a directory.
type Keeper interface {
	// Snapshots has the directory's own, as a history.List of a reel does.
	Snapshots(dir string) (map[string]history.Entry, error)
	Hold(dir, snapshot string) error
	Release(dir, snapshot string) error
	// Frames has history.IsEmpty and history.IsOpen, where they apply, for each frame's name.
	Frames(dir, snapshot string) (map[string]history.Entry, error)
	Schedule(dir, name string, every time.Duration, keep int) error
	IsScheduled(dir, name string) (bool, error)
	// Unschedule does nothing if there is no such schedule.
	Unschedule(dir, name string) error
	// Size returns what "realmfs du" does, with the directories among the files.
	Size(dir string) (history.Amount, error)
	SetQuota(dir string, limit history.Amount) error
	// Quota asks a directory about the quota above it whose path ends in of. It
	// returns no limit if there is none.
	Quota(dir, of string) (used, limit history.Amount, err error)
}

const (
	reelSuffix = ".reel"
	sourceFile = "source"
)

// reel is what the mounts of a load share of its reel. See history.Frames.
type reel struct {
	name      string
	calls     atomic.Int64
	scheduled atomic.Bool
	approvals agenda[approval] // To be released and deleted.

	mu       sync.Mutex
	lastHeld string // Of the scheduled snapshots.
}

// approval is a snapshot that may be held.
type approval struct {
	name         string
	held, byHand bool
}

func (r *reel) path(below ...string) string {
	return path.Join(history.StagesDir, r.name+reelSuffix, path.Join(below...))
}

// unique returns a name that is no frame's.
func (r *reel) unique() string {
	return strings.Map(func(c rune) rune { return c - '0' + 'g' }, fmt.Sprint(r.calls.Add(1)))
}

func (c *client) reelDir(r *reel) string { return fmt.Sprintf("/proc/self/fd/%d/%s", c.root, r.path()) }

// onReel records a call.
func (c *client) onReel(r *reel, e *history.Event, call func() error) bool {
	e.Reel, e.Who, e.N = r.name, r.name+uniqueID().String(), 1
	return c.change(e, call)
}

// anyMount returns a mount that works, which may be this one.
func (c *client) anyMount(ctx context.Context, random *rand.Rand) *client {
	if other := pick(random, c.load.mounts).attach(ctx); other != nil {
		return other
	}
	return c
}

// render makes frames, slowly enough for snapshots to meet each of their states.
// It waits for no other mount, since its own may wait for it to hear of a loss.
func render(ctx context.Context, c *client, random *rand.Rand) {
	r, id := c.load.reel, uniqueID()
	var made []string
	for number := 1001; number < 10000 && ctx.Err() == nil; number++ {
		name := fmt.Sprintf("%s.%d.exr", id, number)
		made = append(made, name)
		ok := c.renderFrame(ctx, random, name)
		for ok && len(made) > 12 {
			old := pick(random, made[:10]) // So that there are gaps.
			made = slices.DeleteFunc(made, func(name string) bool { return name == old })
			ok = c.onReel(r, &history.Event{Kind: history.Unlink, Path: old}, func() error { return c.unlink(r.path(old), 0) })
		}
		if !ok {
			rest(ctx, time.Second)
			return
		}
		rest(ctx, c.lull()+about(random, 2*pace))
	}
}

func (c *client) renderFrame(ctx context.Context, random *rand.Rand, name string) bool {
	r, fd := c.load.reel, -1
	call := func(kind history.Kind, do func() error) bool {
		return c.onReel(r, &history.Event{Kind: kind, Path: name}, do)
	}
	ok := call(history.Open, func() (err error) {
		fd, err = open(c.root, r.path(name), unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY)
		return err
	})
	if !ok {
		return false
	}
	for part := range random.IntN(3) {
		rest(ctx, about(random, 2*pace))
		ok = ok && call(history.Write, func() error { return writeCells(fd, 1, 1, part, 1) })
		if random.IntN(3) > 0 {
			ok = ok && call(history.Fsync, func() error { return again(func() error { return unix.Fsync(fd) }) })
		}
	}
	if ok && random.IntN(4) > 0 {
		rest(ctx, about(random, 8*pace))
	}
	return call(history.Close, func() error { return unix.Close(fd) }) && ok
}

// supervise takes a snapshot, checks its frames, and may hold it while somebody deletes it.
func supervise(ctx context.Context, c *client, random *rand.Rand) {
	defer rest(ctx, about(random, 20*pace))
	r, other := c.load.reel, c.anyMount(ctx, random)
	a := approval{name: "by-hand-" + r.unique(), byHand: true}
	defer func() { r.approvals.add(a, about(random, 2*time.Second)) }()
	if !c.onReel(r, &history.Event{Kind: history.Snapshot, Name: a.name}, func() error { return c.mkdir(r.path(snapDir, a.name)) }) {
		return
	}
	e := &history.Event{Kind: history.Frames, Name: a.name}
	other.onReel(r, e, func() (err error) { e.Entries, err = c.load.Keeper.Frames(other.reelDir(r), a.name); return err })
	if random.IntN(2) == 0 {
		return
	}
	var rival sync.WaitGroup
	defer rival.Wait()
	if random.IntN(2) == 0 {
		rival.Go(func() { other.discard(a.name) })
	}
	a.held = c.hold(a.name)
}

func (c *client) hold(snapshot string) bool {
	r := c.load.reel
	return c.onReel(r, &history.Event{Kind: history.Hold, Name: snapshot}, func() error { return c.load.Keeper.Hold(c.reelDir(r), snapshot) })
}

// discard reports whether the snapshot is gone.
func (c *client) discard(snapshot string) bool {
	r, e := c.load.reel, &history.Event{Kind: history.Delete, Name: snapshot}
	return c.onReel(r, e, func() error { return c.unlink(r.path(snapDir, snapshot), unix.AT_REMOVEDIR) }) || e.Err == "ENOENT"
}

// tidy tries to delete what is held. Then it releases it, and deletes it unless the schedule will.
func tidy(ctx context.Context, c *client, random *rand.Rand) {
	r := c.load.reel
	a, ok := r.approvals.take()
	if !ok {
		rest(ctx, about(random, 5*pace))
		return
	}
	if a.held {
		c.discard(a.name)
		a.held = false
	}
	e := &history.Event{Kind: history.Release, Name: a.name}
	released := c.onReel(r, e, func() error { return c.load.Keeper.Release(c.reelDir(r), a.name) }) || e.Err == "ENOENT"
	if !released || a.byHand && !c.discard(a.name) {
		r.approvals.add(a, time.Second)
	}
}

// watchSchedule lists the reel's snapshots, and at times holds the next to expire.
// The first mount starts the schedule.
func watchSchedule(ctx context.Context, c *client, random *rand.Rand) {
	defer rest(ctx, about(random, 25*pace))
	r := c.load.reel
	if c.index == 0 && !r.scheduled.Load() {
		e := &history.Event{Kind: history.Schedule}
		r.scheduled.Store(c.onReel(r, e, func() error {
			return c.load.Keeper.Schedule(c.reelDir(r), r.name, history.ScheduleEvery, history.ScheduleKeeps)
		}) || e.Err == "EEXIST")
	}
	if names := c.listReel(r); len(names) >= history.ScheduleKeeps && random.IntN(4) == 0 {
		if name := names[len(names)-history.ScheduleKeeps]; r.claim(name) {
			r.approvals.add(approval{name: name, held: c.hold(name)}, about(random, 4*time.Second))
		}
	}
}

// claim lets nobody hold a scheduled snapshot a second time.
func (r *reel) claim(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	fresh := name > r.lastHeld
	r.lastHeld = max(r.lastHeld, name)
	return fresh
}

// listReel returns the scheduled snapshots, oldest first.
func (c *client) listReel(r *reel) []string {
	e := &history.Event{Kind: history.List, Reel: r.name, Entries: map[string]history.Entry{}}
	c.observe(e, func() error {
		if scheduled, err := c.load.Keeper.IsScheduled(c.reelDir(r), r.name); err != nil {
			return err
		} else if scheduled {
			e.Data = history.IsScheduled
		}
		all, err := c.load.Keeper.Snapshots(c.reelDir(r))
		maps.Copy(e.Entries, all)
		return err
	})
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.Entries)), func(name string) bool { return !strings.HasPrefix(name, r.name) })
}

func (c *client) auditReels(ctx context.Context) error {
	reels, err := c.reels()
	for _, r := range reels {
		c.auditReel(ctx, r)
	}
	return err
}

// auditReel waits for the schedule's next snapshot, for longer than the judge would, and ends it.
func (c *client) auditReel(ctx context.Context, r *reel) {
	waiting, cancel := context.WithTimeout(ctx, 25*time.Second)
	defer cancel()
	for first := c.listReel(r); waiting.Err() == nil; rest(waiting, 5*pace) {
		if now := c.listReel(r); len(now) > 0 && !slices.Contains(first, now[len(now)-1]) {
			break
		}
	}
	c.onReel(r, &history.Event{Kind: history.Unschedule}, func() error { return c.load.Keeper.Unschedule(c.reelDir(r), r.name) })
}

// reels returns those of all loads.
func (c *client) reels() (all []*reel, _ error) {
	names, err := c.readDir(history.StagesDir)
	for _, name := range names {
		if name, ok := strings.CutSuffix(name, reelSuffix); ok {
			all = append(all, &reel{name: name})
		}
	}
	return all, err
}

// releaseReels lets all their snapshots be deleted, and no more be taken.
func (c *client) releaseReels() error {
	reels, err := c.reels()
	for _, r := range reels {
		err = errors.Join(err, c.load.Keeper.Unschedule(c.reelDir(r), r.name), c.releaseAll(c.reelDir(r)))
	}
	return err
}

// releaseAll takes the holds off a directory's snapshots.
func (c *client) releaseAll(dir string) error {
	all, err := c.load.Keeper.Snapshots(dir)
	for name, entry := range all {
		if entry.Data == history.IsHeld {
			err = errors.Join(err, c.load.Keeper.Release(dir, name))
		}
	}
	return err
}

// replaceSource saves a file that holds its own first name, and renames it to the source.
func replaceSource(ctx context.Context, c *client, random *rand.Rand) {
	rest(ctx, c.lull()+about(random, 10*pace))
	r := c.load.reel
	name := r.unique()
	if c.onReel(r, &history.Event{Kind: history.Rewrite, Path: name}, func() error {
		return c.withFile(r.path(name), unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, func(fd int) error {
			return again(func() error { _, err := unix.Write(fd, []byte(name)); return err })
		})
	}) {
		c.onReel(r, &history.Event{Kind: history.Rename, Path: name, To: sourceFile, Data: name}, func() error {
			return c.changeName(&history.Event{Kind: history.Rename, Path: r.path(name), To: r.path(sourceFile)})
		})
	}
}

// linkSource gives the source another name, reads that, and removes it. If the source
// has been replaced meanwhile, the next link meets a cached name for a file that has none.
func linkSource(ctx context.Context, c *client, random *rand.Rand) {
	if random.IntN(2) == 0 {
		rest(ctx, c.lull()+about(random, 5*pace))
	}
	r := c.load.reel
	name := r.unique()
	if !c.onReel(r, &history.Event{Kind: history.Link, Path: name}, func() error {
		return c.changeName(&history.Event{Kind: history.Link, Path: r.path(sourceFile), To: r.path(name)})
	}) {
		rest(ctx, pace)
		return
	}
	rest(ctx, about(random, 2*pace))
	e := &history.Event{Kind: history.Peek, Path: name}
	c.onReel(r, e, func() error { data, err := c.readFile(r.path(name)); e.Data = string(data); return err })
	c.onReel(r, &history.Event{Kind: history.Unlink, Path: name}, func() error { return c.unlink(r.path(name), 0) })
}
