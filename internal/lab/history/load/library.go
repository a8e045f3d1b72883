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
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// A library looks like this. Each of its three sets has the files f0 and f1, which come and
// go, and a directory sub with one more. New things are made under the name "new".
//
//	a/out/  a/approved/  b/out/
const (
	librarySteps = 300
	openDirMode  = 0o755
	// readersAtOnce bounds the readings of one library that may wait for one silent mount.
	readersAtOnce = 12
)

func librarySets() []string { return []string{"a/out", "a/approved", "b/out"} }

func setFiles() []string { return []string{"f0", "f1", "sub/f0"} }

// publisher changes one library. After a step has failed, its methods do nothing.
type publisher struct {
	*client
	ctx    context.Context
	random *rand.Rand
	area   area
	roams  bool // It makes each step on another mount.
	// unwatched is set while no reader may be told of a change, since that would refresh its mount's caches.
	unwatched bool
	model     *history.Library
	steps     int
	failed    bool
	snapshot  string // The one to roll back to, if any.

	// watchers take a path that is about to change or has changed, one channel for each mount.
	watchers []chan string
}

// publishSeldom leaves a library alone for seconds to tens of seconds, while all mounts read it.
func publishSeldom(ctx context.Context, c *client, random *rand.Rand) {
	publish(ctx, c, random, false, func() time.Duration {
		return 2*time.Second + about(random, pick(random, []time.Duration{time.Second, 3 * time.Second, 12 * time.Second}))
	})
}

// publishAnywhere makes each change on a mount that has just read what another has changed.
func publishAnywhere(ctx context.Context, c *client, random *rand.Rand) {
	publish(ctx, c, random, true, func() time.Duration { return about(random, 3*time.Second/2) })
}

func publish(ctx context.Context, c *client, random *rand.Rand, roams bool, quiet func() time.Duration) {
	p := &publisher{client: c, ctx: ctx, random: random, area: newArea(history.LibraryArea), roams: roams, model: history.NewLibrary()}
	for _, dir := range []string{".", "a", "b"} {
		p.makeDir(dir)
	}
	for _, set := range librarySets() {
		p.makeSet(set)
	}
	reading, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	if !p.failed {
		p.startReaders(reading, &readers)
	}
	for p.steps < librarySteps && !p.failed {
		if rest(ctx, quiet()); ctx.Err() != nil {
			break
		}
		pick(random, []func(){
			p.overwrite, p.replaceFile, p.addOrRemove, p.moveFile, p.protect, p.approve, p.swapSets, p.swapSets, p.rollBack, p.rollBack,
		})()
	}
	rest(ctx, time.Second)
	stop()
	// A reader that waits for a silent mount must not keep this one from starting the next library.
	c.load.stragglers.Go(readers.Wait)
	c.leave(ctx, p.area, p.failed)
}

// step makes a change. All mounts read its paths just before, and again just after.
func (p *publisher) step(e *history.Event, call func() error) {
	if p.failed {
		return
	}
	if p.roams {
		p.client = p.anyMount(p.ctx, p.random)
	}
	p.warn(e)
	p.steps++
	e.Area, e.Who, e.N = p.area.name, p.area.name, p.steps
	p.model.Apply(e)
	p.failed = !p.change(e, call)
	p.announce(e)
}

// warn gives the readers a moment to fill their mounts' caches with what is about to change.
func (p *publisher) warn(e *history.Event) {
	if len(p.watchers) > 0 && !p.unwatched {
		p.announce(e)
		rest(p.ctx, pace/2)
	}
}

func (p *publisher) announce(e *history.Event) {
	if p.unwatched {
		return
	}
	for _, watcher := range p.watchers {
		for _, name := range []string{e.Path, e.To} {
			if name == "" {
				continue
			}
			select {
			case watcher <- name:
			default:
			}
		}
	}
}

func (p *publisher) someWay() string {
	return pickWay(p.random, "", history.ViaRing, history.ViaChdir, history.ViaPath)
}

func (p *publisher) name(e *history.Event) {
	if e.Via = p.someWay(); e.Path == "." || e.Kind == history.Chmod && e.Via == history.ViaRing {
		e.Via = ""
	}
	p.step(e, func() error {
		return p.changeName(&history.Event{Kind: e.Kind, Via: e.Via, Path: p.area.path(e.Path), To: p.area.path(e.To), Mode: e.Mode})
	})
}

// useFile makes a step that opens a file, uses it and closes it.
func (p *publisher) useFile(e *history.Event, flags int, use func(fd int) error) {
	e.Via = p.someWay()
	p.step(e, func() error {
		fd, err := p.openVia(e.Via, p.area.path(e.Path), flags)
		if err != nil {
			return err
		}
		return errors.Join(use(fd), unix.Close(fd))
	})
}

func (p *publisher) write(name string) {
	e := &history.Event{Kind: history.Write, Path: name, Length: p.steps + 1}
	p.useFile(e, unix.O_WRONLY, func(fd int) error { return writeCells(fd, p.area.id, e.N, 0, e.Length) })
}

func (p *publisher) makeFile(name string) {
	p.useFile(&history.Event{Kind: history.Open, Path: name}, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY, func(int) error { return nil })
	p.write(name)
}

func (p *publisher) makeDir(name string) {
	p.name(&history.Event{Kind: history.Mkdir, Path: name})
	p.name(&history.Event{Kind: history.Chmod, Path: name, Mode: openDirMode})
}

// makeSet starts near the top of the tree, where directories are spread over the shards.
func (p *publisher) makeSet(set string) {
	p.makeDir("new")
	p.name(&history.Event{Kind: history.Rename, Path: "new", To: set})
	p.makeFile(set + "/f0")
	p.makeDir(set + "/sub")
	p.makeFile(set + "/sub/f0")
}

func (p *publisher) has(name string) bool {
	_, ok := p.model.Latest()[name]
	return ok
}

func (p *publisher) someFile() string {
	return path.Join(pick(p.random, librarySets()), pick(p.random, setFiles()))
}

func (p *publisher) overwrite() {
	if name := p.someFile(); p.has(name) {
		p.write(name)
	} else {
		p.makeFile(name)
	}
}

// replaceFile prepares the file in another directory, so that the rename is the first change in its own.
func (p *publisher) replaceFile() {
	p.makeFile("new")
	p.name(&history.Event{Kind: history.Rename, Path: "new", To: p.someFile()})
}

func (p *publisher) addOrRemove() { p.toggle(p.someFile()) }

func (p *publisher) toggle(name string) {
	if p.has(name) {
		p.name(&history.Event{Kind: history.Unlink, Path: name})
	} else {
		p.makeFile(name)
	}
}

func (p *publisher) moveFile() { p.move(p.someFile(), p.someFile()) }

func (p *publisher) move(from, to string) {
	if from != to && p.has(from) {
		p.name(&history.Event{Kind: history.Rename, Path: from, To: to})
	}
}

// protect closes a directory to other users or opens it again, or changes a file's mode.
func (p *publisher) protect() {
	name := p.someFile()
	if p.has(name) && p.random.IntN(2) == 0 {
		p.name(&history.Event{Kind: history.Chmod, Path: name, Mode: history.FileMode | uint32(p.steps%0o100)})
		return
	}
	dir := path.Dir(name)
	p.name(&history.Event{Kind: history.Chmod, Path: dir, Mode: p.model.Latest()[dir].Mode&0o777 ^ openDirMode ^ history.DirMode})
}

// approve renames out to approved and makes a new out, and then works in that.
func (p *publisher) approve() {
	const out, approved = "a/out", "a/approved"
	state := p.model.Latest()
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(state))) {
		switch {
		case !strings.HasPrefix(name, approved+"/"):
		case state[name].IsDir():
			p.name(&history.Event{Kind: history.Rmdir, Path: name})
		default:
			p.name(&history.Event{Kind: history.Unlink, Path: name})
		}
	}
	p.name(&history.Event{Kind: history.Rename, Path: out, To: approved})
	p.makeSet(out)
	p.workIn(out)
}

// swapSets replaces two directories in one step, and then works in one of them. Mostly that
// change is the first call by which its mount can learn of the replacement.
func (p *publisher) swapSets() {
	order := p.random.Perm(len(librarySets()))
	first, second := librarySets()[order[0]], librarySets()[order[1]]
	e := &history.Event{Kind: history.Exchange, Path: first, To: second}
	p.warn(e)
	p.unwatched = p.roams && p.random.IntN(4) > 0
	p.name(e)
	p.workIn(first)
	p.unwatched = false
}

// workIn makes calls whose paths lead through a directory that has just been replaced.
// A publisher that stays on one mount leaves the library quiet instead.
func (p *publisher) workIn(set string) {
	if p.roams {
		name := path.Join(set, pick(p.random, setFiles()))
		p.move(path.Join(set, "f0"), path.Join(set, "f1"))
		p.toggle(name)
	}
}

// rollBack takes a snapshot if there is none, and otherwise goes back to it.
func (p *publisher) rollBack() {
	if p.snapshot == "" {
		p.snapshot = fmt.Sprint("s", p.steps)
		p.step(&history.Event{Kind: history.Snapshot, Path: ".", Name: p.snapshot}, func() error { return p.mkdir(p.area.path(snapDir, p.snapshot)) })
		p.overwrite()
		return
	}
	p.step(&history.Event{Kind: history.Rollback, Path: ".", Name: p.snapshot}, func() error {
		_, err := p.load.Restorer.Rollback(fmt.Sprintf("/proc/self/fd/%d/%s", p.root, p.area.path()), "", p.snapshot)
		return err
	})
	p.snapshot = ""
	p.workIn(pick(p.random, librarySets()))
}

// startReaders has every mount read the library at random, and wherever it changes. Several
// readers take turns, so that some calls begin after a change while their mount is paused.
func (p *publisher) startReaders(ctx context.Context, readers *sync.WaitGroup) {
	for _, m := range slices.Concat(p.load.mounts, p.load.renderNodes) {
		changes := make(chan string)
		p.watchers = append(p.watchers, changes)
		for i := range readersAtOnce {
			random := forkRandom(p.random)
			readers.Go(func() {
				m.repeat(ctx, func(ctx context.Context, c *client, random *rand.Rand) {
					if i == 0 {
						c.consult(p.area, ".", random)
						// At times the mount has had nothing to ask for a while.
						rest(ctx, pick(random, append(slices.Repeat([]time.Duration{about(random, 2*pace)}, 20), about(random, time.Second))))
						return
					}
					select {
					case <-ctx.Done():
					case name := <-changes:
						if c = m.attach(ctx); c != nil { // The mount may have been killed during the wait.
							c.consult(p.area, name, random)
						}
					}
				}, random)
			})
		}
	}
}

// consult reads one of the paths at or below a name, or the directory that has it.
func (c *client) consult(a area, near string, random *rand.Rand) {
	var files []string
	for _, set := range librarySets() {
		for _, file := range setFiles() {
			if name := path.Join(set, file); history.Within(name, near) {
				files = append(files, name)
			}
		}
	}
	e := &history.Event{Kind: history.Readdir, Area: a.name, Path: "."}
	if len(files) > 0 {
		e.Kind, e.Path = pick(random, []history.Kind{history.Stat, history.Stat, history.Peek, history.Peek, history.Readdir}), pick(random, files)
	}
	e.Via = pickWay(random, "", "", history.ViaRing, history.ViaChdir, history.ViaPath)
	if e.Kind == history.Readdir || e.Kind == history.Stat && random.IntN(5) == 0 {
		e.Path = path.Dir(e.Path)
	}
	if e.Kind == history.Stat && random.IntN(3) == 0 {
		e.Via = pickWay(random, history.ViaUser)
	}
	c.observe(e, func() error {
		var errno unix.Errno
		err := c.readLibrary(a, e)
		if errors.As(err, &errno) && (errno == unix.ENOENT || errno == unix.EACCES) {
			e.Data, e.Names = unix.ErrnoName(errno), nil
			return nil
		}
		return err
	})
}

func (c *client) readLibrary(a area, e *history.Event) (err error) {
	if e.Kind == history.Stat {
		e.Mode, e.Length, err = c.statVia(e.Via, a.path(e.Path))
		if e.Mode&unix.S_IFMT == unix.S_IFDIR {
			e.Length = 0
		}
		return err
	}
	fd, err := c.openVia(e.Via, a.path(e.Path), unix.O_RDONLY)
	if err != nil {
		return err
	}
	if e.Kind == history.Readdir {
		err = drainOpen(fd, unix.Getdents, func(more []byte) { _, _, e.Names = unix.ParseDirent(more, -1, e.Names) })
		if slices.Sort(e.Names); errors.Is(err, unix.ESTALE) && len(e.Names) == 0 {
			e.Data = history.NoLongerThere
			return nil
		}
		return err
	}
	var data []byte
	err = drainOpen(fd, unix.Read, func(more []byte) { data = append(data, more...) })
	e.Data = history.Describe(data, a.id.String())
	return err
}
