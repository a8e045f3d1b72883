package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// Restorer makes the two requests for which there is no plain system call. Each
// is about a name in a directory, or about the directory if the name is empty.
type Restorer interface {
	Rollback(dir, name, snapshot string) (undo string, err error)
	Clone(dir, name, snapshot, toDir, toName string) error
}

// A stage looks like this. Only the shot is rolled back. Files are called f0 to
// f2, and a directory d0 may come, go and move in any that is named here. These
// stay, so that a path to a file in them means one thing at a time.
//
//	side/
//	shot/  shot/a/  shot/a/c/  shot/b/  shot/b/ink
//	copy/  and so on, once the shot has been cloned
const (
	shotDir    = "shot"
	copyDir    = "copy"
	movingDir  = "d0"
	inkFile    = "shot/b/ink"
	stageFiles = 3
	stageSteps = 200
	// stageStay is long enough for data that is wrongly released to be gone.
	stageStay = 20 * time.Second
)

func shotDirs(top string) []string { return []string{top, top + "/a", top + "/b", top + "/a/c"} }

func stagePath(id string, below ...string) string {
	return path.Join(history.StagesDir, id+".stage", path.Join(below...))
}

// director changes one stage. After a step has failed, its methods do nothing.
type director struct {
	*client
	random    *rand.Rand
	id        history.WriterID
	steps     int
	failed    bool
	small     bool
	dirs      []string   // Those that stay.
	snapshots []snapshot // Each holds at least the shot.
}

func direct(ctx context.Context, c *client, random *rand.Rand) {
	d := newDirector(c, random, append(shotDirs(shotDir), "side"))
	d.edit(12)
	for d.steps < stageSteps && !d.failed && ctx.Err() == nil {
		d.edit(random.IntN(6))
		if len(d.snapshots) == 0 || random.IntN(2) == 0 {
			d.keep()
			d.edit(2 + random.IntN(6))
		}
		pick(random, []func(context.Context){d.rollBackShot, d.rollBackPart, d.rollBackUnderRival, d.clone})(ctx)
		d.thin()
		rest(ctx, about(random, 5*pace))
	}
	d.bowOut(ctx)
}

// rehearse rolls a small shot back after every change. It is for slow machines, where
// direct may need most of a short run for the forty steps before its first rollback.
func rehearse(ctx context.Context, c *client, random *rand.Rand) {
	d := newDirector(c, random, shotDirs(shotDir)[:3])
	d.small = true
	d.write(d.path(inkFile))
	d.keep()
	for d.steps < stageSteps && !d.failed && ctx.Err() == nil {
		d.edit(1)
		d.rollBackShot(ctx)
		d.thin()
		rest(ctx, about(random, time.Second/2))
	}
	d.bowOut(ctx)
}

// newDirector makes a stage with some directories, and the ink.
func newDirector(c *client, random *rand.Rand, dirs []string) *director {
	d := &director{client: c, random: random, id: uniqueID()}
	d.name(&history.Event{Kind: history.Mkdir, Path: d.path()})
	for i, dir := range dirs {
		// Directories are spread over the shards only near the top of the tree.
		made := d.path(fmt.Sprint("new", i))
		d.name(&history.Event{Kind: history.Mkdir, Path: made})
		d.name(&history.Event{Kind: history.Rename, Path: made, To: d.path(dir)})
		d.dirs = append(d.dirs, d.path(dir))
	}
	d.create(d.path(inkFile))
	return d
}

func (d *director) thin() {
	for len(d.snapshots) > 4 && !d.failed {
		d.drop(pick(d.random, d.snapshots))
	}
}

// bowOut leaves the stage to be inspected and removed.
func (d *director) bowOut(ctx context.Context) {
	// What is left must not depend on the snapshots that it came from.
	for len(d.snapshots) > 1 && !d.failed {
		d.drop(d.snapshots[0])
	}
	stay := stageStay
	if d.failed {
		stay = remainsStay
		rest(ctx, time.Second)
	}
	d.load.stages.add(d.id.String(), stay)
}

func (d *director) path(below ...string) string { return stagePath(d.id.String(), below...) }

func (d *director) step(e *history.Event, call func() error) {
	if !d.failed {
		d.steps++
		e.Stage, e.Who, e.N = d.id.String(), d.id.String(), d.steps
		d.failed = !d.change(e, call)
	}
}

func (d *director) name(e *history.Event) { d.step(e, func() error { return d.changeName(e) }) }

// links returns how many names a file has, and 0 if it does not exist.
func (d *director) links(name string) int {
	stat, err := d.stat(name)
	if err != nil && !errors.Is(err, unix.ENOENT) && !d.failed {
		d.failed = !d.observe(&history.Event{Kind: history.Glance, Stage: d.id.String(), Path: name}, func() error { return err })
	}
	return int(stat.Nlink)
}

// withFile opens a file, uses it and closes it.
func (c *client) withFile(name string, flags int, use func(fd int) error) error {
	fd, err := open(c.root, name, flags)
	if err != nil {
		return err
	}
	return errors.Join(use(fd), unix.Close(fd))
}

func writeCells(fd int, id history.WriterID, call, offset, length int) error {
	data := make([]byte, length*history.CellSize)
	history.Fill(data, id, call, offset)
	return again(func() error {
		n, err := unix.Pwrite(fd, data, int64(offset)*history.CellSize)
		if err == nil && n < len(data) {
			return errors.New(history.ShortWrite)
		}
		return err
	})
}

func (d *director) create(name string) {
	d.step(&history.Event{Kind: history.Open, Path: name}, func() error {
		return d.withFile(name, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, func(int) error { return nil })
	})
}

func (d *director) write(name string) {
	e := &history.Event{Kind: history.Write, Path: name, Offset: d.random.IntN(64), Length: 1 + d.random.IntN(2048)}
	if d.random.IntN(40) == 0 {
		e.Offset = objectCells - e.Length/2
	}
	d.step(e, func() error {
		return d.withFile(name, unix.O_WRONLY, func(fd int) error { return writeCells(fd, d.id, e.N, e.Offset, e.Length) })
	})
}

func (d *director) someFile() string {
	dir := pick(d.random, d.dirs)
	if moving := path.Join(dir, movingDir); d.random.IntN(2) == 0 && d.links(moving) > 0 {
		dir = moving
	}
	return path.Join(dir, fmt.Sprint("f", d.random.IntN(stageFiles)))
}

func (d *director) edit(times int) {
	for range times {
		name, other := d.someFile(), d.someFile()
		switch links, luck := d.links(name), d.random.IntN(8); {
		case luck == 0:
			d.tendMovingDir()
		case links == 0:
			d.create(name)
			d.write(name)
		case luck == 1 && d.links(other) == 0:
			d.name(&history.Event{Kind: history.Link, Path: name, To: other})
		case luck == 2 || links > 1:
			d.name(&history.Event{Kind: history.Unlink, Path: name})
		case luck == 3:
			d.name(&history.Event{Kind: history.Chmod, Path: name, Mode: history.FileMode | uint32(d.steps%0o100)})
		case luck <= 5 && name != other:
			d.name(&history.Event{Kind: history.Rename, Path: name, To: other})
		default:
			d.write(name)
		}
	}
}

func (d *director) tendMovingDir() {
	dir, other := path.Join(pick(d.random, d.dirs), movingDir), path.Join(pick(d.random, d.dirs), movingDir)
	switch {
	case d.links(dir) == 0:
		d.name(&history.Event{Kind: history.Mkdir, Path: dir})
	case d.links(other) == 0:
		d.name(&history.Event{Kind: history.Rename, Path: dir, To: other})
	default:
		for i := range stageFiles {
			if name := path.Join(dir, fmt.Sprint("f", i)); d.links(name) > 0 {
				d.name(&history.Event{Kind: history.Unlink, Path: name})
			}
		}
		d.name(&history.Event{Kind: history.Rmdir, Path: dir})
	}
}

func (d *director) keep() {
	s := snapshot{dir: pick(d.random, []string{d.path(), d.path(shotDir)}), name: fmt.Sprint("s", d.steps)}
	d.step(&history.Event{Kind: history.Snapshot, Path: s.dir, Name: s.name}, func() error { return d.mkdir(s.path()) })
	d.snapshots = append(d.snapshots, s)
}

func (d *director) survey(s snapshot) {
	d.failed = d.failed || !d.client.survey(d.id.String(), s)
}

// drop reads a snapshot, which must have survived all since, and deletes it.
func (d *director) drop(s snapshot) {
	d.survey(s)
	d.step(&history.Event{Kind: history.Delete, Path: s.dir, Name: s.name}, func() error { return d.unlink(s.path(), unix.AT_REMOVEDIR) })
	d.snapshots = slices.DeleteFunc(d.snapshots, func(other snapshot) bool { return other == s })
}

// subject splits a path as a Restorer wants it, and keeps it with this client.
func (d *director) subject(name string) (dir, base string) {
	if !slices.Contains(d.dirs, name) {
		name, base = path.Split(name)
	}
	return fmt.Sprintf("/proc/self/fd/%d/%s", d.root, name), base
}

// restore makes a step while others watch. Often its source then goes at once.
func (d *director) restore(e *history.Event, from snapshot, call func() error) {
	if d.failed {
		return
	}
	over := d.load.summon(d.id.String())
	if d.step(e, call); d.failed {
		time.AfterFunc(aftermath, over)
		return
	}
	over()
	if d.random.IntN(3) == 0 {
		d.drop(from)
	}
	d.survey(snapshot{dir: d.path()})
}

func (d *director) rollBack(name string, to snapshot) (undo snapshot) {
	e := &history.Event{Kind: history.Rollback, Path: name, Name: to.name, Small: d.small}
	d.restore(e, to, func() (err error) {
		dir, base := d.subject(name)
		decorated, err := d.load.Restorer.Rollback(dir, base, to.name)
		e.To = plainName(decorated)
		return err
	})
	return snapshot{dir: to.dir, name: e.To}
}

func (d *director) rollBackShot(context.Context) {
	undo := d.rollBack(d.path(shotDir), pick(d.random, d.snapshots))
	d.snapshots = append(d.snapshots, undo)
}

// somePart returns a file or a moving directory that a snapshot has in the shot, or "".
func (d *director) somePart(s snapshot) string {
	for range 4 {
		name := path.Join(pick(d.random, shotDirs(d.path(shotDir))), pick(d.random, []string{"f0", "f1", "f2", movingDir, movingDir}))
		if d.links(s.path()+name[len(s.dir):]) > 0 {
			return name
		}
	}
	return ""
}

func (d *director) rollBackPart(context.Context) {
	to := pick(d.random, d.snapshots)
	name := d.somePart(to)
	if name == "" || d.random.IntN(3) == 0 {
		name = pick(d.random, shotDirs(d.path(shotDir))[1:])
	}
	undo := d.rollBack(name, to)
	d.snapshots = append(d.snapshots, undo)
}

// rollBackUnderRival lets the rival write for a while, in which it may be faulted.
func (d *director) rollBackUnderRival(ctx context.Context) {
	const patience = 5 * time.Second
	if d.failed {
		return
	}
	l := loan{id: d.id, step: d.steps + 1, writing: make(chan bool, 1), over: make(chan struct{})}
	select {
	case pick(d.random, d.load.mounts).loans <- l:
	default:
		return
	}
	d.step(&history.Event{Kind: history.Lend, Path: d.path(inkFile)}, func() error { return nil })
	l.over <- struct{}{}
	select {
	case writing := <-l.writing:
		d.failed = !writing
	case <-time.After(patience):
		d.failed = true
	}
	rest(ctx, about(d.random, 10*pace))
	undo := d.rollBack(d.path(shotDir), pick(d.random, d.snapshots))
	close(l.over)
	d.drop(undo)
}

func (d *director) clone(context.Context) {
	from := pick(d.random, d.snapshots)
	name, to := d.path(shotDir), d.path(copyDir)
	whole := !slices.Contains(d.dirs, to)
	if !whole {
		name = d.somePart(from)
		if to = path.Join(pick(d.random, d.dirs), path.Base(name)); name == "" || d.links(to) > 0 {
			return
		}
	}
	d.restore(&history.Event{Kind: history.Clone, Path: name, To: to, Name: from.name}, from, func() error {
		dir, base := d.subject(name)
		toDir, toBase := d.subject(to)
		return d.load.Restorer.Clone(dir, base, from.name, toDir, toBase)
	})
	if whole {
		d.dirs = append(d.dirs, shotDirs(to)...)
	}
}
