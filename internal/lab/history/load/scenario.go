package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// Supervisor makes the requests of scenarios that no plain system call makes.
type Supervisor interface {
	// Flush takes a snapshot, once reachable writers have had some time to flush.
	Flush(dir, snapshot string, wait time.Duration) error
	// Preview returns what binds a rollback to the changes that it would take back now.
	Preview(dir, snapshot string) ([]byte, error)
	RollbackOnce(dir, snapshot, id string, preview []byte) (undo string, err error)
	// Diff returns sorted lines such as "added f", with commas between them.
	Diff(dir, from, to string) (string, error)
	// Verdict returns that of "realmfs snapshot frames".
	Verdict(dir, snapshot, frameRange string) (string, error)
}

// scenario is one playing of a function of scenarios.go. See history.ScenarioArea.
// Once a step has failed, the later ones do nothing.
type scenario struct {
	ctx     context.Context
	load    *load
	home    *client
	area    area
	random  *rand.Rand
	writers []string // The mounts that have written in the area.
	failed  atomic.Bool
}

// playing returns a job that plays each scenario once, in a random order, with rests in between.
func playing(all []func(*scenario), gap time.Duration) job {
	return func(ctx context.Context, c *client, random *rand.Rand) {
		for _, i := range random.Perm(len(all)) {
			for c.clearArea() {
			}
			if ctx.Err() != nil || c.dead.Load() {
				return
			}
			s := &scenario{ctx: ctx, load: c.load, home: c, area: newArea(history.ScenarioArea), random: random}
			s.failed.Store(!c.makeArea(s.area))
			all[i](s)
			c.leave(ctx, s.area, s.failed.Load())
			rest(ctx, about(random, gap))
		}
	}
}

// place is a scenario's area, as one mount shows it.
type place struct {
	*client
	dir string
}

// at returns a path that any system call can take.
func (p place) at(name string) string { return p.dir + "/" + name }

func (s *scenario) placeOn(c *client) place {
	return place{c, fmt.Sprintf("/proc/self/fd/%d/%s", c.root, s.area.path())}
}

// step is an event that is being prepared.
type step struct {
	*scenario
	e      *history.Event
	mount  *mount
	client *client // If set, the call goes to this process, and not to the mount.
}

// step prepares a call through any mount.
func (s *scenario) step(kind history.Kind, name string) step {
	return step{s, &history.Event{Kind: kind, Area: s.area.name, Path: name}, pick(s.random, s.load.mounts), nil}
}

// change is step for a call that may have to wait for the area's earlier writers.
func (s *scenario) change(kind history.Kind, name string) step { return s.step(kind, name).mayWait() }

func (t step) mayWait() step {
	t.e.Nodes = slices.Clone(t.writers)
	if !slices.Contains(t.writers, t.mount.Name) {
		t.writers = append(t.writers, t.mount.Name)
	}
	return t
}

// of names the snapshot that the call is about.
func (t step) of(snapshot string) step { t.e.Name = snapshot; return t }

// want says which answers a promise allows. An error's answer is the name of its errno.
func (t step) want(promise string, answers ...string) step {
	t.e.Promise, t.e.Want = promise, answers
	return t
}

// ask makes the call, and returns its answer.
func (t step) ask(call func(place) (string, error)) string {
	if t.failed.Load() {
		return ""
	}
	c := t.client
	if c == nil {
		c = t.mount.attach(t.ctx)
	}
	if c == nil || !c.change(t.e, func() (err error) { t.e.Data, err = call(t.placeOn(c)); return err }) && !slices.Contains(t.e.Want, t.e.Err) {
		t.failed.Store(true)
	}
	return t.e.Data
}

// do is ask for a call that has no answer but its error.
func (t step) do(call func(place) error) { t.ask(func(p place) (string, error) { return "", call(p) }) }

// read reads the step's file.
func (t step) read() { t.ask(func(p place) (string, error) { return p.read(t.e.Path) }) }

func (p place) read(name string) (string, error) {
	data, err := p.readFile(p.at(name))
	return string(data), err
}

func (p place) save(name, data string) error {
	return p.withFile(p.at(name), unix.O_CREAT|unix.O_TRUNC|unix.O_WRONLY, func(fd int) error { return writeAtStart(fd, data) })
}

func writeAtStart(fd int, data string) error { return writeAtOffset(fd, []byte(data), 0) }

func writeAtOffset(fd int, data []byte, offset int64) error {
	return again(func() error {
		n, err := unix.Pwrite(fd, data, offset)
		if err == nil && n < len(data) {
			return errors.New(history.ShortWrite)
		}
		return err
	})
}

func (s *scenario) save(name, data string) {
	s.change(history.Save, name).do(func(p place) error { return p.save(name, data) })
}

func (s *scenario) snapshot(name string) {
	s.step(history.Snapshot, ".").of(name).do(func(p place) error { return p.mkdir(p.at(inSnapshot(name, ""))) })
}

func inSnapshot(snapshot, name string) string { return snapDir + "/" + snapshot + "/" + name }

// holding makes a call that keeps a file open, and runs more steps when that calls meanwhile. It
// reports whether they ended in time. If they are held up, the call goes on without them: after a
// fence, its mount may be refusing all changes until the file is closed.
func (t step) holding(call func(p place, meanwhile func() bool) (string, error), steps func()) {
	var others sync.WaitGroup
	t.ask(func(p place) (string, error) {
		return call(p, func() bool {
			done := make(chan struct{})
			others.Go(func() { defer close(done); steps() })
			select {
			case <-done:
				return !t.failed.Load()
			case <-time.After(silentAfter):
				return false
			}
		})
	})
	others.Wait()
}
