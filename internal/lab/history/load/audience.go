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

// What the others do to a stage. Its director never waits long for any of them.

// aftermath is how long a rollback or a clone is watched after its caller has failed.
const aftermath = 3 * time.Second

// summons asks for a stage to be watched until a channel is closed.
type summons struct {
	stage string
	over  chan struct{}
}

// summon calls on the watchers that are free, of which each mount has two.
func (l *load) summon(stage string) (over func()) {
	s := summons{stage, make(chan struct{})}
	for _, m := range l.mounts {
		for _, watcher := range []chan summons{m.glances, m.captures} {
			select {
			case watcher <- s:
			default:
			}
		}
	}
	return func() { close(s.over) }
}

// watch looks again and again, less and less often, and once more at the end.
func (m *mount) watch(ctx context.Context, calls chan summons, look func(c *client, stage string) bool) {
	select {
	case <-ctx.Done():
	case s := <-calls:
		c := m.attach(ctx) // The mount may have been killed during the wait.
		for pause := time.Duration(0); c != nil && look(c, s.stage); pause = min(pause+time.Millisecond/4, pace) {
			select {
			case <-s.over:
				look(c, s.stage)
				return
			case <-time.After(pause):
			}
		}
	}
}

func glance(ctx context.Context, c *client, random *rand.Rand) {
	c.watch(ctx, c.glances, func(c *client, stage string) bool {
		e := &history.Event{Kind: history.Glance, Stage: stage, Path: stagePath(stage)}
		return c.observe(e, func() error {
			for range 12 {
				dir := pick(random, shotDirs(pick(random, []string{shotDir, shotDir, copyDir})))
				name := stagePath(stage, dir, fmt.Sprint("f", random.IntN(stageFiles)))
				switch data, err := c.readFile(name); {
				case err == nil:
					e.Names = append(e.Names, name+"="+history.Describe(data, stage))
				case errors.Is(err, unix.ENOENT):
					e.Names = append(e.Names, name)
				default:
					return err
				}
			}
			return nil
		})
	})
}

// capture takes snapshots above, at and below what is being restored. The names
// change in the last few milliseconds, so it takes many, and then reads the last.
func capture(ctx context.Context, c *client, random *rand.Rand) {
	const most, read = 24, 5
	var stage string
	var taken []snapshot
	c.watch(ctx, c.captures, func(now *client, watched string) bool {
		c, stage = now, watched
		s := snapshot{dir: stagePath(stage, pick(random, []string{".", ".", shotDir, "shot/a"})), name: fmt.Sprintf("%s-%d", c.load.name, c.load.changes.Add(1))}
		if !c.change(&history.Event{Kind: history.Snapshot, Stage: stage, Path: s.dir, Name: s.name}, func() error { return c.mkdir(s.path()) }) {
			return false
		}
		taken = append(taken, s)
		return len(taken) < most
	})
	for i, s := range taken {
		if i >= len(taken)-read {
			c.survey(stage, s)
		}
		c.change(&history.Event{Kind: history.Delete, Stage: stage, Path: s.dir, Name: s.name}, func() error { return c.unlink(s.path(), unix.AT_REMOVEDIR) })
	}
	rest(ctx, about(random, 20*pace))
}

// survey reads a snapshot of a stage, or the live directory if it has no name.
func (c *client) survey(stage string, s snapshot) bool {
	e := &history.Event{Kind: history.Review, Stage: stage, Path: s.dir, Name: s.name, Entries: map[string]history.Entry{}}
	at := s.path()
	if s.name == "" {
		at = s.dir
	}
	return c.observe(e, func() error { return c.scan(at, s.dir, e.Entries) })
}

// loan asks a rival to write a stage's ink until that has been rolled back.
type loan struct {
	id      history.WriterID
	step    int
	writing chan bool     // The rival says whether it has had a write confirmed.
	over    chan struct{} // Gives one value once the step is recorded, and is closed after the rollback.
}

// scribble ends with a write and an fsync that begin after the rollback has returned.
func scribble(ctx context.Context, c *client, random *rand.Rand) {
	var l loan
	select {
	case <-ctx.Done():
		return
	case l = <-c.loans:
		<-l.over
	}
	defer close(l.writing)
	if c = c.attach(ctx); c == nil {
		return
	}
	// Some sit on their unconfirmed writes, and some are idle when the rollback comes.
	gap, syncEvery := pick(random, []time.Duration{pace / 8, pace, 10 * pace}), pick(random, []int{1, 4, 1000})
	e := &history.Event{Kind: history.Scribble, Stage: l.id.String(), Path: stagePath(l.id.String(), inkFile), Handle: l.step}
	c.observe(e, func() error {
		err := c.withFile(e.Path, unix.O_WRONLY, func(fd int) error {
			for last := false; ; {
				e.Length++
				if err := writeCells(fd, l.id, l.step, e.Length-1, 1); err != nil {
					return fmt.Errorf("write: %w", err)
				}
				if last || (e.Length-1)%syncEvery == 0 {
					if err := again(func() error { return unix.Fsync(fd) }); err != nil {
						return fmt.Errorf("fsync: %w", err)
					}
					e.Offset = e.Length
				}
				if last {
					return nil
				} else if e.Length == 1 {
					l.writing <- true
				}
				select {
				case <-l.over:
					last = true
				case <-time.After(about(random, gap)):
				}
			}
		})
		if errors.Is(err, unix.EIO) { // An earlier refusal, which the judge allows, must not hide it.
			return unix.EIO
		}
		return err
	})
}

// inspect reads all of a stage that its director has left.
func (c *client) inspect(stage string) {
	if _, err := c.stat(stagePath(stage, inkFile)); err != nil {
		return // It may never have been set up.
	}
	c.survey(stage, snapshot{dir: stagePath(stage)})
	for _, dir := range []string{stagePath(stage), stagePath(stage, shotDir)} {
		names, _ := c.readDir(path.Join(dir, snapDir)) // The writers' listings are the ones that are judged.
		for _, name := range names {
			// A watcher may still come to delete its own.
			if strings.HasPrefix(name, "s") || strings.HasPrefix(name, "before-") && !isRemains(name) {
				c.survey(stage, snapshot{dir: dir, name: name})
			}
		}
	}
}

// strike inspects a stage, mostly on a mount that has none of it cached, and removes it.
func strike(ctx context.Context, c *client, random *rand.Rand) {
	rest(ctx, about(random, time.Second))
	stage, ok := c.load.stages.take()
	if !ok {
		return
	}
	c.inspect(stage)
	e := &history.Event{Kind: history.Retire, Stage: stage, Path: stagePath(stage)}
	if !c.change(e, func() error { return c.removeAll(e.Path) }) && e.Err != "ENOENT" {
		c.load.stages.add(stage, time.Second)
	}
}
