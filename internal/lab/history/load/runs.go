package load

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// cacheScenarios lists those that try a mount's cache of names and attributes for some seconds.
func cacheScenarios() []func(*scenario) {
	all := []func(*scenario){syncBesideRival}
	if possibleWays()[history.ViaUser] {
		all = append(all, giveDirectoryAway)
	}
	return all
}

// on has the call go through a certain mount.
func (t step) on(m *mount) step { t.mount = m; return t }

// syncer changes the names that start with its prefix, as rsync does. Nobody else changes those.
type syncer struct {
	*scenario
	prefix string
	files  map[string]string // What each name must hold.
	count  int
}

func (s *scenario) newSyncer(prefix string) *syncer {
	own := &scenario{ctx: s.ctx, load: s.load, home: s.home, area: s.area, random: forkRandom(s.random)}
	own.failed.Store(s.failed.Load())
	return &syncer{scenario: own, prefix: prefix, files: map[string]string{}}
}

// changeOne changes one name through a mount, and returns it.
func (y *syncer) changeOne(m *mount) string {
	y.count++
	name, data := fmt.Sprint(y.prefix, y.random.IntN(4)), fmt.Sprint(y.count, strings.Repeat("x", y.count%7))
	change := func(kind history.Kind, name string) step { return y.step(kind, name).on(m).mayWait() }
	switch way := y.random.IntN(5); {
	case way == 0 && y.files[name] != "":
		change(history.Unlink, name).call(unix.Unlink)
		delete(y.files, name)
		return name
	case way == 1:
		change(history.Save, name).do(func(p place) error { return p.save(name, data) })
	default:
		change(history.Save, name+"~").do(func(p place) error { return p.save(name+"~", data) })
		change(history.Chmod, name+"~").call(func(path string) error {
			return errors.Join(unix.Utimes(path, []unix.Timeval{{Sec: 1e9}, {Sec: 1e9}}), unix.Chmod(path, 0o644))
		})
		change(history.Rename, name+"~").rename(name, 0)
	}
	y.files[name] = data
	return name
}

// look checks a name through a mount: by its size, by its contents or in a listing.
func (y *syncer) look(m *mount, name string) {
	data, size := "ENOENT", "ENOENT"
	if y.files[name] != "" {
		data, size = y.files[name], fmt.Sprint(len(y.files[name]))
	}
	switch y.random.IntN(3) {
	case 0:
		y.step(history.Stat, name).on(m).want("S7", size).stat(func(stat unix.Stat_t) any { return stat.Size })
	case 1:
		y.step(history.Peek, name).on(m).want("S7", data).read()
	default:
		y.step(history.Readdir, ".").on(m).want("S8", strings.Join(slices.Sorted(maps.Keys(y.files)), " ")).ask(func(p place) (string, error) {
			names, err := p.readDir(p.dir)
			return strings.Join(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, y.prefix) }), " "), err
		})
	}
}

// syncBesideRival has one mount make a run of changes that is long enough to keep its leases. Now and then any
// mount changes other names in that directory. The first has just looked at those, and must see each change at once.
func syncBesideRival(s *scenario) {
	home, runner, rival := s.home.mount, s.newSyncer("a"), s.newSyncer("b")
	var running sync.WaitGroup
	var done atomic.Bool
	var turn sync.Mutex
	running.Go(func() {
		for !done.Load() && !runner.failed.Load() {
			turn.Lock()
			name := runner.changeOne(home)
			if runner.look(home, name); runner.random.IntN(8) == 0 {
				runner.look(pick(runner.random, s.load.mounts), name)
			}
			turn.Unlock()
		}
	})
	for range 6 {
		for range s.random.IntN(3) {
			rival.look(home, rival.changeOne(pick(s.random, s.load.mounts)))
		}
		for i := range 8 { // After a second of quiet, the mount may take a lease again.
			rest(s.ctx, about(s.random, 4*pace))
			rival.look(home, fmt.Sprint(rival.prefix, i%4))
		}
		turn.Lock() // A read in between could renew a lease that was wrongly kept, and so hide that.
		runner.changeOne(home)
		rival.look(home, rival.changeOne(pick(s.random, s.load.mounts)))
		turn.Unlock()
	}
	done.Store(true)
	running.Wait()
	s.failed.Store(runner.failed.Load() || rival.failed.Load())
}

// giveDirectoryAway has a directory's new owner change its mode, two seconds after the chown, through an older descriptor.
func giveDirectoryAway(s *scenario) {
	const limit, tooLate = 2 * time.Second, "the chown was held up"
	s.makeDirs("d")
	holder := s.step(history.Chmod, "d").want("S10", "allowed", tooLate)
	holder.e.Calm = true
	holder.holding(func(p place, meanwhile func() bool) (answer string, err error) {
		err = p.withFile(p.at("d"), unix.O_RDONLY, func(dir int) error {
			if answer = tooLate; !meanwhile() {
				return nil
			}
			time.Sleep(limit)
			answer = "allowed"
			return asUser(func() error { return again(func() error { return unix.Fchmod(dir, 0o700) }) })
		})
		if errors.Is(err, unix.EPERM) {
			return "refused", nil
		}
		return answer, err
	}, func() {
		s.step(history.Chmod, "d").call(func(path string) error { return unix.Chown(path, ordinaryUser, ordinaryUser) })
	})
}
