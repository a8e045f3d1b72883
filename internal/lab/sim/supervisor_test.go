package sim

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
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
)

// shared is what the supervisors contend for. Everything in it has a name of its own.
type shared struct {
	dirs    map[string]client.Node
	movable []string
	fixed   map[string]string // The shot of each home that stays there.

	mu sync.Mutex
	// balance is arrivals less departures, by thing and directory. It comes out at
	// 1 where a thing is, whatever order the replies came in.
	balance map[string]map[string]int
	taken   []*taken
}

// taken is a supervisor's snapshot.
type taken struct {
	dir, name string
	top       client.Node
	// By renderer: the last call confirmed before the request, and the last issued
	// before the return.
	confirmed, issued []int
	*reader           // The first read.
	deleted           bool
}

func (t *taken) String() string { return fmt.Sprintf("snapshot %s of %s", t.name, t.dir) }

func (s *shared) build(ctx context.Context, fs *client.FS) error {
	s.dirs, s.fixed, s.balance = map[string]client.Node{"/": client.Root}, map[string]string{}, map[string]map[string]int{}
	for _, dir := range []string{"/s0", "/s1", "/s2", "/s1/m0", "/s2/m1"} {
		if err := fs.Mkdir(ctx, dir, 0o755); err != nil {
			return err
		}
		ref, err := fs.Resolve(ctx, dir)
		if err != nil {
			return err
		}
		s.dirs[path.Base(dir)] = ref
	}
	s.register("m0", "s1", true)
	s.register("m1", "s2", true)
	s.register("token", "s1", true)
	s.register("journal", "s0", false)
	return errors.Join(fs.WriteFile(ctx, journalPath, nil), fs.WriteFile(ctx, "/s1/token", []byte("token")))
}

func (s *shared) register(thing, dir string, movable bool) {
	dir = path.Base(dir)
	if s.balance[thing] = map[string]int{dir: 1}; movable {
		s.movable = append(s.movable, thing)
	} else {
		s.fixed[thing] = dir
	}
}

// find returns the paths at which an image shows a thing.
func (im image) find(thing string) (paths []string) {
	for p := range im {
		if path.Base(p) == thing {
			paths = append(paths, p)
		}
	}
	return paths
}

// checkMoves checks that each move took effect once if it was confirmed, and otherwise not.
func (s *shared) checkMoves(live image) error {
	for thing, balance := range s.balance {
		maps.DeleteFunc(balance, func(_ string, n int) bool { return n == 0 })
		if paths := live.find(thing); len(paths) != 1 || len(balance) != 1 || balance[path.Base(path.Dir(paths[0]))] != 1 {
			return fmt.Errorf("%s is at %q, but the confirmed moves add up to %v", thing, paths, balance)
		}
	}
	return nil
}

// supervisor is a client that no fault is aimed at. It may never see an error.
type supervisor struct {
	*farm
	name   string
	random *rand.Rand
	client *client.Client
	live   []*taken
	serial int
}

func (s *supervisor) act(ctx context.Context) error {
	s.serial++
	s.count("calls", 1)
	return pick(s.random, s.take, s.take, s.drop, s.drop, s.reread, s.move, s.move, s.move, s.race)(ctx)
}

func (s *supervisor) someDir() string {
	return pick(s.random, slices.Sorted(maps.Keys(s.shared.dirs))...)
}

// take sometimes takes a few in a row, so that one falls between two commits.
func (s *supervisor) take(ctx context.Context) error {
	var series []*taken
	start := time.Now()
	for i := range pick(s.random, 1, 1, 3) {
		t := &taken{dir: s.someDir(), name: fmt.Sprint(s.name, "-", s.serial, "-", i)}
		s.note("%s takes %v", s.name, t)
		dir, options := s.shared.dirs[t.dir], client.SnapshotOptions{Flush: pick(s.random, 0, 0, 0, 100*time.Millisecond)}
		t.confirmed, _ = s.progress()
		made, err := s.client.CreateSnapshot(ctx, dir, t.name, options)
		_, t.issued = s.progress()
		if err != nil {
			return fmt.Errorf("taking %v: %w", t, err)
		}
		s.note("%s has %v at %d", s.name, t, made.Sequence)
		t.top, series = client.Node{Snapshot: made.Sequence, Ino: dir.Ino}, append(series, t)
	}
	for _, t := range slices.Backward(series) {
		var err error
		if t.reader, err = s.readSnapshot(ctx, s.client, t); err != nil {
			return err
		}
		if took := time.Since(start); s.gentle && took > 2*time.Second {
			return fmt.Errorf("P5: taking and reading %v took %v, though only clients failed", t, took)
		}
		start = time.Now()
	}
	s.live = append(s.live, series...)
	s.shared.mu.Lock()
	defer s.shared.mu.Unlock()
	s.shared.taken = append(s.shared.taken, series...)
	return nil
}

func (f *farm) progress() (confirmed, issued []int) {
	for _, r := range f.renderers {
		r.progress.Lock()
		confirmed, issued = append(confirmed, r.confirmed), append(issued, len(r.history)-1)
		r.progress.Unlock()
	}
	return confirmed, issued
}

func (f *farm) readSnapshot(ctx context.Context, c *client.Client, t *taken) (*reader, error) {
	r, err := read(ctx, c, t.top)
	if err != nil {
		return nil, fmt.Errorf("P3: %v: %w", t, err)
	}
	f.count("snapshot reads compared", 1)
	return r, f.unchanged(t.top, r.seen)
}

func (s *supervisor) reread(ctx context.Context) error {
	if len(s.live) == 0 {
		return nil
	}
	return s.afresh(ctx, func(c *client.Client) error {
		_, err := s.readSnapshot(ctx, c, pick(s.random, s.live...))
		return err
	})
}

func (s *supervisor) drop(ctx context.Context) error {
	if len(s.live) == 0 {
		return nil
	}
	t := pick(s.random, s.live...)
	s.note("%s deletes %v", s.name, t)
	s.live, t.deleted = slices.DeleteFunc(s.live, func(other *taken) bool { return other == t }), true
	return s.client.DeleteSnapshot(ctx, s.shared.dirs[t.dir], t.name)
}

// move may lose a race with the other supervisor, or try to make a loop.
func (s *supervisor) move(ctx context.Context) error {
	thing, from, to := pick(s.random, s.shared.movable...), "", s.someDir()
	balance := s.shared.balance[thing]
	s.shared.mu.Lock()
	for _, dir := range slices.Sorted(maps.Keys(balance)) {
		if balance[dir] > 0 {
			from = dir
		}
	}
	s.shared.mu.Unlock()
	s.note("%s moves %s from %s to %s", s.name, thing, from, to)
	err := s.client.Rename(ctx, client.Place{Dir: s.shared.dirs[from], Name: thing}, client.Place{Dir: s.shared.dirs[to], Name: thing}, 0)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.EINVAL) && strings.HasPrefix(thing, "m") && strings.HasPrefix(to, "m") {
		return nil
	}
	s.shared.mu.Lock()
	defer s.shared.mu.Unlock()
	balance[from]--
	balance[to]++
	return err
}

// race makes a file in a directory that the other supervisor may be removing.
func (s *supervisor) race(ctx context.Context) error {
	const dir = "/scratch"
	s.note("%s races in %s", s.name, dir)
	fs, file := s.client.FS(), dir+"/"+s.name
	if err := fs.Mkdir(ctx, dir, 0o755); err != nil && !errors.Is(err, syscall.EEXIST) {
		return err
	}
	err := fs.Symlink(ctx, "nowhere", file)
	if err == nil {
		if err := fs.Unlink(ctx, file); err != nil {
			return err
		}
		err = fs.Rmdir(ctx, dir)
	}
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTEMPTY) {
		return nil
	}
	return err
}

// checkPrefixes checks P1 and P2. It runs at the end, when the histories no
// longer have the calls that were lost: no snapshot may show those.
func (f *farm) checkPrefixes(t *taken) error {
	for thing := range f.shared.balance {
		if n := len(t.seen.find(thing)); n > 1 || n == 0 && (t.dir == "/" || t.dir == f.shared.fixed[thing]) {
			return fmt.Errorf("%v has %s %d times", t, thing, n)
		}
	}
	for i, r := range f.renderers {
		_, err := r.match(t.confirmed[i], t.issued[i], func(state model) (err error) {
			for _, h := range r.homes {
				for _, at := range t.seen.find(h.name) {
					err = errors.Join(err, t.seen.below(at).differ(state.nodes.image(h.id), false))
				}
			}
			if t.seen.find("journal") != nil {
				err = errors.Join(err, r.compareJournal(t.journal, state))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("P1 or P2: in %v, %w", t, err)
		}
	}
	f.count("snapshots checked for P1 and P2", 1)
	return nil
}
