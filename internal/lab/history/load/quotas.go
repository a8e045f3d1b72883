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

// rationedWrite divides the tight limit, so no write is cut short.
const rationedWrite = 4096

func (l *load) rationDir() string { return path.Join(history.StagesDir, l.name+history.RationSuffix) }

// rationShots lie near enough to the top to be spread over the shards.
func (l *load) rationShots() []string {
	return []string{path.Join(l.rationDir(), "a"), path.Join(l.rationDir(), "b"), path.Join(l.rationDir(), "c")}
}

// countedDirs get quotas that are never reached, so that all the load does is counted.
func countedDirs() []string { return append(history.Dirs()[1:], history.StagesDir) }

func (l *load) setQuotas() error {
	top := l.Mounts[0].Dir
	for _, dir := range append([]string{l.rationDir()}, l.rationShots()...) {
		if err := again(func() error { return unix.Mkdir(path.Join(top, dir), history.DirMode) }); err != nil {
			return err
		}
	}
	for _, dir := range append(countedDirs(), l.rationDir()) {
		if err := l.Keeper.SetQuota(path.Join(top, dir), history.QuotaOf(dir)); err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
	}
	return nil
}

// measure adds up what is below a directory, as du does.
func (c *client) measure(dir string, seen map[uint64]bool, sum *history.Amount) error {
	names, err := c.readDir(dir)
	for _, name := range names {
		stat, err := c.stat(path.Join(dir, name))
		if err != nil {
			return err
		} else if seen[stat.Ino] {
			continue
		}
		seen[stat.Ino] = true
		switch sum.Files++; stat.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			sum.Bytes += uint64(stat.Size)
		case unix.S_IFDIR:
			if err := c.measure(path.Join(dir, name), seen, sum); err != nil {
				return err
			}
		}
	}
	return err
}

// tally compares a directory with its quota, as seen from a directory at or below it,
// until they agree. It returns nil if they did not.
func (c *client) tally(ctx context.Context, dir, from string) *history.Event {
	for {
		e := &history.Event{Kind: history.Tally, Path: dir}
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			e.Detail = history.LastTally
		}
		ok := c.observe(e, func() (err error) {
			if err = c.measure(dir, map[uint64]bool{}, &e.Used); err == nil {
				e.Counted, e.Limit, err = c.load.Keeper.Quota(fmt.Sprintf("/proc/self/fd/%d/%s", c.root, from), dir)
			}
			return err
		})
		if ok && e.Counted == e.Used {
			return e
		} else if !ok || e.Detail != "" || errors.Is(ctx.Err(), context.Canceled) {
			return nil
		}
		rest(ctx, 5*pace)
	}
}

// ration fills one shot of a directory with a tight quota, makes room, and uses that
// at once. Only the first mount does, since several may overshoot.
func ration(ctx context.Context, c *client, random *rand.Rand) {
	if c.index > 0 {
		<-ctx.Done()
		return
	}
	rest(ctx, c.lull()+about(random, 10*pace))
	shot := pick(random, c.load.rationShots())
	tally := c.tally(ctx, c.load.rationDir(), shot)
	if tally == nil {
		return
	}
	used := tally.Used
	for range 2 {
		if !c.fill(ctx, random, shot, tally.Start, &used) || !c.makeRoom(random, &used) {
			return
		}
	}
}

// fill reports whether it was stopped by the quota, or went well beyond it.
func (c *client) fill(ctx context.Context, random *rand.Rand, shot string, since history.Time, used *history.Amount) bool {
	for range history.QuotaOf(shot).Files {
		e := &history.Event{Kind: history.Grow, Path: path.Join(shot, c.load.reel.unique()), Since: since, Used: *used}
		e.Counted = history.Amount{Files: 1, Bytes: uint64(random.IntN(2)) * rationedWrite}
		if !c.observe(e, func() error { return c.grow(e.Path, e.Counted.Bytes, used) }) || ctx.Err() != nil {
			return e.Err == "EDQUOT"
		}
	}
	return true
}

func (c *client) grow(name string, bytes uint64, used *history.Amount) error {
	fd, err := open(c.root, name, unix.O_CREAT|unix.O_EXCL|unix.O_WRONLY)
	if err != nil {
		return err
	}
	if used.Files++; bytes > 0 {
		if err = writeCells(fd, 1, 1, 0, int(bytes)/history.CellSize); err == nil {
			used.Bytes += bytes
		}
	}
	if late := unix.Close(fd); errors.Is(late, unix.EDQUOT) {
		return errors.New("EDQUOT from close")
	} else if late != nil {
		return late
	}
	return err
}

// makeRoom removes about half of the files, in all the shots.
func (c *client) makeRoom(random *rand.Rand, used *history.Amount) bool {
	for _, shot := range c.load.rationShots() {
		var names []string
		if !c.observe(&history.Event{Kind: history.Shrink, Path: shot}, func() (err error) { names, err = c.readDir(shot); return err }) {
			return false
		}
		for _, name := range names {
			e := &history.Event{Kind: history.Shrink, Path: path.Join(shot, name)}
			if random.IntN(2) == 0 && !c.observe(e, func() error {
				stat, err := c.stat(e.Path)
				if err != nil {
					return err
				}
				used.Files, used.Bytes = used.Files-1, used.Bytes-uint64(stat.Size)
				return c.unlink(e.Path, 0)
			}) {
				return false
			}
		}
	}
	return true
}

// auditQuotas waits for each count to come right, for longer than the judge would.
func (c *client) auditQuotas(ctx context.Context) error {
	names, err := c.readDir(history.StagesDir)
	var dirs []string
	for _, name := range names {
		if strings.HasSuffix(name, history.RationSuffix) {
			dirs = append(dirs, path.Join(history.StagesDir, name))
		}
	}
	if len(dirs) == 0 {
		return err // No load set any.
	}
	for _, dir := range append(dirs, countedDirs()...) {
		waiting, cancel := context.WithTimeout(ctx, 25*time.Second)
		agreed := c.tally(waiting, dir, dir) != nil
		if cancel(); !agreed {
			break
		}
	}
	return nil
}
