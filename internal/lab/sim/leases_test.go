package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// TestLeases is the seeded simulation of read leases (R17). Readers walk a few quiet trees again
// and again, and most of their answers come from their caches. Now and then one of them changes
// a tree, rolls it back, or takes its snapshot again under the same name. Meanwhile clocks
// drift, readers are paused or miss their recalls, answers take longer than a term, and leaders
// are deposed. Every answer must be at least as new as the latest completed change.
//
// A tree's changes come one at a time. After each, a client without leases records the whole
// tree. The answers are judged against those records at the end (see leases_judge_test.go).
func TestLeases(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error { return newLibrary(t).run() })
}

func (l *library) run() error {
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Hour)
	defer cancel()
	if err := l.build(ctx); err != nil {
		return err
	}
	if err := l.work(ctx); err != nil {
		return err
	}
	return l.judge()
}

const (
	shelves         = 2
	changesPerShelf = 16
	// The first readers also make the changes. They are never fenced, so each change has a known outcome.
	changingReaders, allReaders = 2, 4
	// minCachedShare keeps the test from passing without the leases.
	minCachedShare = 0.3
)

var shelfNames = []string{"a", "b", "c", "d"}

// library is the cluster of TestLeases, and all who use it.
type library struct {
	*trial
	calm    simnet.Conditions
	witness *client.Client // It asks in every call, and has no room to keep an answer until the next.
	readers []*patron
	shelves []*shelf
	// events orders the beginnings and ends of calls.
	events atomic.Uint64
}

// patron is a client that keeps reading.
type patron struct {
	*library
	name   string
	client *client.Client
	// deaf loses its polls, and slow delays the answers to its reads.
	deaf, slow atomic.Bool
	stirred    chan struct{}

	// Only its own loop uses these.
	random *rand.Rand
	open   *client.File
	series walk
}

func newLibrary(t *trial, termless ...string) *library {
	random := t.stream()
	l := &library{trial: t, calm: simnet.Conditions{
		Delay: 50 * time.Microsecond, Jitter: pick(random, 50*time.Microsecond, 2*time.Millisecond),
		Duplicate: pick(random, 0, 0.05), Late: pick(random, 0, 0.002), LateBy: pick(random, 50*time.Millisecond, 2*time.Second),
	}}
	t.boot(Options{
		Shards: pick(random, 1, 3, 3), Stores: 3, HandOverLimit: time.Second,
		Configure: func(config *client.Config) {
			config.NoReadLeases = config.Name == "witness" || slices.Contains(termless, config.Name)
			config.ClockRate = pick(random, 0.9, 0.9, 1, 1.1)
			config.CacheBytes = pick[int64](random, 0, 0, 0, 48<<10)
			if config.Name == "witness" {
				config.CacheBytes = 1
			}
		},
	})
	l.witness = t.Connect("witness")
	for i := range allReaders {
		name := fmt.Sprint("reader", i)
		l.readers = append(l.readers, &patron{library: l, name: name, client: t.Connect(name), random: t.stream(), stirred: make(chan struct{}, 1)})
	}
	l.hinderReaders()
	t.Net.SetConditions(l.calm)
	return l
}

// build makes trees with hard links, and with files that have been moved away from their shards.
func (l *library) build(ctx context.Context) error {
	fs := l.readers[0].client.FS()
	for i := range shelves {
		s := &shelf{library: l, name: fmt.Sprint("shelf", i), random: l.stream()}
		var failures []error
		for _, dir := range []string{"/a/a", "/a/b", "/b"} {
			failures = append(failures, fs.MkdirAll(ctx, s.name+dir, 0o755))
		}
		for _, file := range []string{"/c", "/a/c", "/a/a/a", "/a/a/b", "/b/a", "/b/b"} {
			failures = append(failures, fs.WriteFile(ctx, s.name+file, []byte(file)))
		}
		err := errors.Join(append(failures,
			fs.Link(ctx, s.name+"/b/a", s.name+"/a/b/a"), fs.Rename(ctx, s.name+"/b/b", s.name+"/a/b/b", 0), fs.Mkdir(ctx, s.name+"/.snap/s", 0))...)
		if err == nil {
			s.top, err = fs.Resolve(ctx, s.name)
		}
		if err == nil {
			err = s.record(ctx, "build", span{})
		}
		if err != nil {
			return err
		}
		l.shelves = append(l.shelves, s)
	}
	return nil
}

func (l *library) work(ctx context.Context) error {
	others, ctx := errgroup.WithContext(ctx)
	busy, calm := context.WithCancel(ctx)
	defer calm()
	for _, r := range l.readers {
		others.Go(func() error { return r.keepReading(ctx, busy) })
	}
	for _, kinds := range [][]leaseFault{readerFaults, readerFaults, leaderFaults} {
		random := l.stream()
		others.Go(func() error {
			l.keepHindering(busy, random, kinds)
			return nil
		})
	}
	var changers errgroup.Group
	for _, s := range l.shelves {
		changers.Go(func() error { return s.keepChanging(ctx) })
	}
	err := changers.Wait()
	_ = wire.Sleep(ctx, 2*time.Second)
	calm()
	return errors.Join(others.Wait(), err)
}

func (s *shelf) keepChanging(ctx context.Context) error {
	const quiet = 1200 * time.Millisecond
	for range changesPerShelf {
		// Most changes come once the tree has been quiet for long enough to be leased.
		if err := wire.Sleep(ctx, pick(s.random, 0, quiet, quiet, quiet)+upTo(s.random, time.Second)); err != nil {
			return err
		}
		changer := s.readers[s.random.IntN(changingReaders)]
		text, change := s.planChange(changer.client)
		s.note("%s begins to %s", changer.name, text)
		during := span{from: s.events.Add(1)}
		err := change(ctx)
		during.to = s.events.Add(1)
		s.note("%s has ended: %s: %v", changer.name, text, err)
		if client.Errno(err) == syscall.EIO {
			return fmt.Errorf("%s: %w", text, err)
		} else if err == nil {
			s.count("changes", 1)
		}
		for _, r := range s.readers {
			select {
			case r.stirred <- struct{}{}:
			default:
			}
		}
		if err := s.record(ctx, text, during); err != nil {
			return err
		}
	}
	return nil
}

// planChange returns a change that takes effect at one moment. It may well be refused.
func (s *shelf) planChange(c *client.Client) (text string, change func(context.Context) error) {
	now, fs, random := s.states[len(s.states)-1], c.FS(), s.random
	dir, file, snapshot := pick(random, now.dirs...), s.name+"/c", s.name+"/.snap/s"
	if len(now.files) > 0 {
		file = pick(random, now.files...)
	}
	name, data := pick(random, now.dirs...)+"/"+pick(random, shelfNames...), fmt.Sprintf("%016x", random.Uint64())
	moved, mode := pick(random, file, pick(random, now.dirs[min(1, len(now.dirs)-1):]...)), 0o700|random.Uint32N(0o100)
	if moved == s.name {
		moved = file
	}
	switch random.IntN(12) {
	case 0:
		kind := pick[uint32](random, syscall.S_IFREG, syscall.S_IFDIR)
		return "make " + name, func(ctx context.Context) error {
			if kind == syscall.S_IFDIR {
				return fs.Mkdir(ctx, name, mode)
			}
			f, err := fs.Open(ctx, name, os.O_CREATE|os.O_EXCL, mode)
			return closeAfter(ctx, f, err)
		}
	case 1, 2:
		return "write " + file, func(ctx context.Context) error {
			f, err := fs.Open(ctx, file, os.O_WRONLY, 0)
			if err == nil {
				_, err = f.WriteAt(ctx, []byte(data), 0)
			}
			return closeAfter(ctx, f, err)
		}
	case 3:
		return "unlink " + file, func(ctx context.Context) error { return fs.Unlink(ctx, file) }
	case 4:
		return "link " + file + " " + name, func(ctx context.Context) error { return fs.Link(ctx, file, name) }
	case 5, 6:
		flags := pick(random, 0, 0, client.Exchange)
		return fmt.Sprint("rename ", moved, " ", name, " ", flags), func(ctx context.Context) error { return fs.Rename(ctx, moved, name, flags) }
	case 7:
		return "chmod " + moved, func(ctx context.Context) error { return fs.SetAttr(ctx, moved, client.AttrChange{Mode: &mode}) }
	case 8:
		if dir != s.name {
			return "rmdir " + dir, func(ctx context.Context) error { return fs.Rmdir(ctx, dir) }
		}
	case 9, 10:
		if now.snapshot != 0 {
			return s.planRestore(c, pick(random, s.name, dir))
		}
	}
	if now.snapshot == 0 {
		return "take " + snapshot, func(ctx context.Context) error { return fs.Mkdir(ctx, snapshot, 0) }
	}
	return "delete " + snapshot, func(ctx context.Context) error { return fs.Rmdir(ctx, snapshot) }
}

func (s *shelf) planRestore(c *client.Client, dir string) (text string, change func(context.Context) error) {
	name, cloned := pick(s.random, "", "", pick(s.random, shelfNames...)), pick(s.random, "", "", pick(s.random, shelfNames...))
	if len(s.states[len(s.states)-1].nodes) > 20 {
		cloned = ""
	}
	return fmt.Sprintf("restore %s, name %q, as a clone %q", dir, name, cloned), func(ctx context.Context) error {
		node, err := c.FS().Resolve(ctx, dir)
		if err != nil {
			return err
		}
		snapshot, err := c.FindSnapshot(ctx, s.top, "s")
		if err != nil {
			return err
		}
		if cloned != "" {
			return c.Clone(ctx, client.Place{Dir: node, Name: name}, snapshot, client.Place{Dir: node, Name: cloned}, client.RestoreOptions{})
		}
		_, err = c.Rollback(ctx, client.Place{Dir: node, Name: name}, snapshot, client.RestoreOptions{UndoName: fmt.Sprint("undo", len(s.states))})
		return err
	}
}

func closeAfter(ctx context.Context, f *client.File, err error) error {
	if f == nil {
		return err
	}
	return errors.Join(err, f.Close(ctx))
}

// keepReading sometimes rests for so long that its terms end and it stops polling.
func (r *patron) keepReading(ctx, busy context.Context) error {
	for busy.Err() == nil {
		for _, s := range r.shelves {
			r.walk(ctx, s, s.top, 0)
			r.visit(ctx, s, client.Place{Dir: client.Node{Ino: s.top.Ino, SnapDir: true}, Name: "s"}, 4)
		}
		rest, stirred := upTo(r.random, 150*time.Millisecond), r.stirred
		if r.random.IntN(60) == 0 {
			rest, stirred = upTo(r.random, 6*time.Second), nil
		}
		select {
		case <-time.After(rest):
		case <-stirred:
		}
		if r.open != nil && r.random.IntN(40) == 0 {
			if slices.Index(r.readers, r) < changingReaders && !r.client.Exists(ctx, r.open.Node()) {
				return fmt.Errorf("%s has %+v open, and it is gone", r.name, r.open.Node())
			}
			_, r.open = r.open.Close(ctx), nil // A file that was only read has nothing to lose.
		}
	}
	return nil
}

func (r *patron) walk(ctx context.Context, s *shelf, dir client.Node, depth int) {
	if r.random.IntN(3) == 0 {
		r.observe(ctx, s, func(ctx context.Context) (seen sighting, err error) {
			page, err := r.client.List(ctx, dir, "", 0, r.random.IntN(2) == 0)
			seen = sighting{dir: dir, asked: shelfNames, names: map[string]uint64{}}
			for _, entry := range page.Entries {
				if seen.names[entry.Name] = entry.Node.Ino; entry.Attr != nil {
					seen.attrs = append(seen.attrs, *entry.Attr)
				}
			}
			return seen, err
		})
	}
	for _, name := range shelfNames {
		if r.random.IntN(4) > 0 {
			r.visit(ctx, s, client.Place{Dir: dir, Name: name}, depth)
		}
	}
}

func (r *patron) visit(ctx context.Context, s *shelf, at client.Place, depth int) {
	var found client.Attr
	r.observe(ctx, s, func(ctx context.Context) (seen sighting, err error) {
		found, err = r.client.Lookup(ctx, at)
		return sightingAt(at, found), err
	})
	switch {
	case found.Node.Ino == 0:
	case found.IsDir() && depth < 6:
		r.walk(ctx, s, found.Node, depth+1)
	case !found.IsDir() && r.random.IntN(2) == 0:
		r.observe(ctx, s, func(ctx context.Context) (sighting, error) { return r.read(ctx, at) })
	}
}

// read keeps one file open for a while, which must then outlive its names.
func (r *patron) read(ctx context.Context, at client.Place) (seen sighting, err error) {
	var found client.Attr
	f, err := r.client.Open(ctx, at, client.OpenOptions{Check: func(_ *client.File, attr client.Attr) error { found = attr; return nil }})
	if seen = sightingAt(at, found); err != nil {
		return seen, err
	}
	data := make([]byte, 32)
	n, err := f.ReadAt(ctx, data, 0)
	if seen.data = new(string(data[:n])); r.open == nil && at.Dir.Snapshot == 0 {
		r.open = f
		return seen, err
	}
	return seen, closeAfter(ctx, f, err)
}

// observe keeps the answer to one call. ENOENT is an answer too.
func (r *patron) observe(ctx context.Context, s *shelf, call func(context.Context) (sighting, error)) {
	ctx, from := r.continueWalk(ctx, s)
	reads := r.client.Counters().MetaReads
	seen, err := call(ctx)
	seen.span, seen.by, seen.at = span{from, r.events.Add(1)}, r.name, time.Since(r.start)
	if err != nil && !errors.Is(err, syscall.ENOENT) {
		r.count("calls that failed with "+client.Errno(err).Error(), 1)
		return
	}
	seen.cached = r.client.Counters().MetaReads == reads
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sightings = append(s.sightings, seen)
}
