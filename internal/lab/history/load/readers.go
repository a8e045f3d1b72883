package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// snapshot says where to find one.
type snapshot struct {
	dir, name string
	as        string // What dir was called when the snapshot was taken.
	readOn    *mount // Another mount, which was asked to read it first.
}

func (s snapshot) path() string { return path.Join(s.dir, snapDir, s.name) }

// plainName turns an ancestor's _NAME_INODE into NAME.
func plainName(name string) string {
	name, _, _ = strings.Cut(strings.TrimPrefix(name, "_"), "_")
	return name
}

func (c *client) snapshot(dir string) (snapshot, bool) {
	s := snapshot{dir: dir, as: dir, name: fmt.Sprintf("%s-%d", c.load.name, c.load.changes.Add(1))}
	return s, c.change(&history.Event{Kind: history.Snapshot, Path: dir, Name: s.name}, func() error { return c.mkdir(s.path()) })
}

func (c *client) review(s snapshot) { c.reviewWith(c.scan, s) }

func (c *client) reviewWith(scan func(dir, as string, into map[string]history.Entry) error, s snapshot) {
	e := &history.Event{Kind: history.Review, Path: s.as, Name: plainName(s.name), Entries: map[string]history.Entry{}}
	c.observe(e, func() error { return scan(s.path(), s.as, e.Entries) })
}

// delete reports whether the snapshot is gone.
func (c *client) delete(s snapshot) bool {
	e := &history.Event{Kind: history.Delete, Path: s.as, Name: s.name}
	return c.change(e, func() error { return c.unlink(s.path(), unix.AT_REMOVEDIR) }) || e.Err == "ENOENT"
}

// isRemains reports whether a snapshot can be read only in part.
func isRemains(name string) bool {
	_, is := history.RemainsOf(plainName(name))
	return is
}

func (c *client) list(dir string) (found []snapshot) {
	e := &history.Event{Kind: history.List, Path: dir}
	c.observe(e, func() error {
		names, err := c.readDir(path.Join(dir, snapDir))
		for _, name := range names {
			if e.Names = append(e.Names, plainName(name)); !isRemains(name) {
				found = append(found, snapshot{dir: dir, name: name, as: dir})
			}
		}
		return err
	})
	return found
}

// takeSnapshot has one other mount read the snapshot as soon as it returns.
// The rest come to it later, with nothing of it in their caches.
func takeSnapshot(ctx context.Context, c *client, random *rand.Rand) {
	defer rest(ctx, about(random, 8*pace))
	s, ok := c.snapshot(pick(random, append(history.Dirs(), ".", "shot0")))
	lifetime := about(random, 2*time.Second)
	if luck := random.IntN(100); luck < 3 {
		lifetime = about(random, time.Minute)
	} else if luck < 20 {
		lifetime = about(random, 15*time.Second)
	}
	defer func() { c.load.snapshots.add(s, lifetime) }()
	if !ok {
		return
	}
	for _, other := range c.load.mounts {
		select {
		case other.taken <- s.dir:
		default:
		}
	}
	for _, i := range random.Perm(len(c.load.mounts)) {
		if other := c.load.mounts[i]; other != c.mount {
			select {
			case other.fresh <- s:
				s.readOn = other
				return
			default:
			}
		}
	}
	c.review(s)
}

func reviewFresh(ctx context.Context, c *client, _ *rand.Rand) {
	select {
	case <-ctx.Done():
	case s := <-c.fresh:
		c.review(s)
	}
}

// reviewAny also reads through the names under which ancestors' snapshots show.
func reviewAny(ctx context.Context, c *client, random *rand.Rand) {
	if found := c.list(pick(random, history.Dirs())); len(found) > 0 {
		c.review(pick(random, found))
	}
	rest(ctx, about(random, 8*pace))
}

// deleteSnapshot first reads it once more, on another mount than the first time.
func deleteSnapshot(ctx context.Context, c *client, random *rand.Rand) {
	s, ok := c.load.snapshots.take()
	if ok && s.readOn == c.mount {
		c.load.snapshots.add(s, 0)
		ok = false
	}
	if !ok {
		rest(ctx, about(random, 2*pace))
		return
	}
	c.review(s)
	if !c.delete(s) {
		c.load.snapshots.add(s, time.Second)
	}
}

// vandal tries to delete snapshots through a mount that may not.
func vandal(ctx context.Context, c *client, random *rand.Rand) {
	for _, s := range c.list(pick(random, history.Dirs())) {
		if start := c.load.Recorder.Now(); c.unlink(s.path(), unix.AT_REMOVEDIR) == nil {
			c.load.Recorder.Add(&history.Event{Kind: history.Alarm, Name: "roles", Start: start, End: start, Data: "a render node deleted " + s.path()})
		}
	}
	rest(ctx, about(random, 50*pace))
}

// peek lists a shared directory, and then keeps opening a few names there, some
// of which don't exist yet, so that whatever is cached has time to go stale.
func peek(ctx context.Context, c *client, random *rand.Rand) {
	dir := pick(random, history.Dirs())
	e := &history.Event{Kind: history.Readdir, Path: dir}
	c.observe(e, func() (err error) { e.Names, err = c.readDir(dir); return err })
	var targets []string
	for _, name := range e.Names {
		if owner := history.Owner(name); strings.HasPrefix(name, owner+".d") {
			targets = append(targets, path.Join(dir, name, fileName(random)))
		} else if owner != "" {
			targets = append(targets, path.Join(dir, name), path.Join(dir, owner+"."+fileName(random)))
		}
	}
	random.Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
	for i := 0; i < 40 && len(targets) > 0 && ctx.Err() == nil && !c.dead.Load(); i++ {
		e := &history.Event{Kind: history.Peek, Path: pick(random, targets[:min(len(targets), 6)])}
		c.observe(e, func() error {
			data, err := c.readFile(e.Path)
			e.Data = history.Describe(data, history.Owner(e.Path))
			return err
		})
		rest(ctx, about(random, pace/2))
	}
	rest(ctx, pace)
}

// retire clears away what a writer left when it failed.
func retire(ctx context.Context, c *client, _ *rand.Rand) {
	writer, ok := c.load.remains.take()
	if !ok {
		rest(ctx, time.Second)
		return
	}
	if !c.change(&history.Event{Kind: history.Retire, Name: writer}, func() error {
		for _, dir := range history.Dirs() {
			names, err := c.readDir(dir)
			for _, name := range names {
				if err == nil && history.Owner(name) == writer {
					err = c.removeAll(path.Join(dir, name))
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	}) {
		c.load.remains.add(writer, time.Second)
	}
}

// Clear deletes every file and snapshot in a tree, if it is a load's.
func Clear(dir string, keeper Keeper) error {
	root, err := open(unix.AT_FDCWD, dir, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return fmt.Errorf("open %s: %w", dir, err)
	}
	c := &client{root: root, mount: &mount{load: newLoad(Config{Keeper: keeper})}}
	if _, err = c.stat(path.Join(history.LogDirs()[0], history.LogName)); err != nil {
		err = fmt.Errorf("%s does not hold a load's tree: %w", dir, err)
	} else if err = c.releaseReels(); err == nil {
		err = c.empty(".")
	}
	return errors.Join(err, unix.Close(root))
}
