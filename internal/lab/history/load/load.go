// Package load uses a file system as a render farm would, through plain system
// calls on its mounts, and records every call for package history to judge.
//
// On each mount, writers save, patch, rename and link their own files in shared
// directories, and append to shared logs. Beside them snapshots are made, read
// from the other mounts, and deleted, and live files are read. Each mount also
// rolls back and clones directories of its own, while the others watch, and
// takes its part in a reel (reel.go). Several processes, on several machines, may
// load one tree at once. The tree must be empty when the first of them starts.
//
// Further workloads have directories of their own: libraries that are read by path and
// seldom change (library.go), shared mappings (mappings.go), and writers that wake
// after a fence (late_writers.go). Config.Wide adds those of solo.go.
//
// The process must not start others while it runs a load: a child would close
// the files that it inherits, and so confirm writes behind the record's back.
// The writers that are meant to do that have processes of their own (apart.go).
package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// Mount is one client's view of the tree.
type Mount struct {
	Name string // As faults name it. Each client has its own.
	Dir  string
}

// Config describes a load.
type Config struct {
	Mounts   []Mount
	Seed     uint64
	Recorder *history.Recorder
	Restorer Restorer
	Keeper   Keeper
	// Quotas adds some to the load. That takes an administrator's first mount.
	Quotas bool
	// Crowds adds bursts in which eight more writers on a mount save small files.
	Crowds bool
	// Locks adds counters that all mounts raise under advisory locks.
	Locks bool
	// Wide adds the workloads of solo.go.
	Wide bool
	// Scenarios adds the workloads of scenarios.go and guarded.go, which need a Supervisor.
	Scenarios  bool
	Supervisor Supervisor
	// Tasks adds the scenarios of pins.go and runs.go. This program must be realmfs.
	Tasks bool
	// Features adds the scenarios of features.go and commands.go. This program must be realmfs.
	Features bool
	// Light leaves out most of the other work. Beside that, a small machine makes no change fast enough to keep a lease.
	Light bool
	// RenderNode names a mount, not the first, whose role lets it delete no snapshot.
	RenderNode string
	// Readers is how many trees Audit reads at once on all mounts together, if more than one.
	Readers int
	// StartPart starts a process that calls RunPart with this configuration and record, until ctx ends.
	StartPart func(ctx context.Context, part Part) (wait func() error, err error)
}

// pace is the mean rest between two things that a busy writer does.
const pace = 40 * time.Millisecond

const lullLength, lullPeriod = 1500 * time.Millisecond, 6 * time.Second

type load struct {
	Config
	name        string
	changes     atomic.Int64
	mounts      []*mount
	renderNodes []*mount // Apart from those: nobody hands them work.
	reel        *reel
	snapshots   agenda[snapshot] // To be deleted.
	remains     agenda[string]   // Writers that failed, to be cleared away.
	stages      agenda[string]   // To be inspected and removed.
	areas       agenda[area]     // To be removed.
	stragglers  sync.WaitGroup   // The readers of libraries whose publishers have moved on.
}

func newLoad(config Config) *load {
	l := &load{Config: config, name: uniqueID().String(), reel: &reel{name: uniqueID().String()}}
	for i, m := range config.Mounts {
		list := &l.mounts
		if m.Name == config.RenderNode {
			list = &l.renderNodes
		}
		*list = append(*list, &mount{
			Mount: m, load: l, index: i, fresh: make(chan snapshot, 1), taken: make(chan string),
			glances: make(chan summons), captures: make(chan summons), loans: make(chan loan),
		})
	}
	return l
}

// uniqueID is not seeded, so that a load can be started again on the same tree.
func uniqueID() history.WriterID {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return history.NewWriterID(binary.BigEndian.Uint64(random[:]))
}

// job is done again and again, on one mount.
type job func(context.Context, *client, *mathrand.Rand)

// Run loads the mounts until ctx ends, and then waits for the calls in flight.
// It leaves files and snapshots behind, for Audit.
func Run(ctx context.Context, config Config) error {
	if len(config.Mounts) == 0 {
		return errors.New("no mount to load")
	}
	l := newLoad(config)
	if err := prepare(config.Mounts[0].Dir, l.reel); err != nil {
		return fmt.Errorf("make the shared directories in %s: %w", config.Mounts[0].Dir, err)
	}
	if config.Quotas {
		if err := l.setQuotas(); err != nil {
			return fmt.Errorf("set quotas in %s: %w", config.Mounts[0].Dir, err)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waitForParts, err := l.startParts(ctx)
	if err != nil {
		cancel()
		return errors.Join(err, waitForParts())
	}
	l.runJobs(ctx)
	return waitForParts()
}

// runJobs returns when ctx has ended and so have the calls in flight.
func (l *load) runJobs(ctx context.Context) {
	var workers sync.WaitGroup
	var stream uint64
	start := func(mounts []*mount, jobs []job) {
		for _, m := range mounts {
			for _, job := range jobs {
				stream++
				random := mathrand.New(mathrand.NewPCG(l.Seed, stream))
				workers.Go(func() { m.repeat(ctx, job, random) })
			}
		}
	}
	if l.Light {
		start(l.mounts[:1], []job{idleWriter, takeSnapshot, reviewAny, deleteSnapshot, retire})
	} else {
		l.startAll(start)
	}
	workers.Wait()
	l.stragglers.Wait()
	for _, m := range slices.Concat(l.mounts, l.renderNodes) {
		m.detach()
	}
}

func (l *load) startAll(start func([]*mount, []job)) {
	jobs := []job{
		busyWriter, busyWriter, idleWriter, promptWriter, roamingWriter,
		takeSnapshot, reviewFresh, reviewAny, deleteSnapshot, peek, retire,
		direct, glance, capture, scribble, strike,
	}
	var logs []job
	for _, dir := range history.LogDirs() {
		logs = append(logs, logWriter(dir))
	}
	start(l.mounts, append(jobs, logs...))
	// New jobs go last, so that a seed gives the others the same numbers as ever.
	start(l.mounts, []job{render, supervise, tidy, watchSchedule, replaceSource, linkSource})
	if l.Quotas {
		start(l.mounts, []job{ration})
	}
	if l.Crowds {
		start(slices.Concat(l.mounts, l.renderNodes), slices.Repeat([]job{crowdWriter}, 8))
	}
	if l.Locks {
		start(slices.Concat(l.mounts, l.renderNodes), []job{increment, increment})
	}
	if len(l.renderNodes) > 0 {
		start(l.mounts, []job{deleteSnapshot}) // They cannot delete their own.
	}
	start(l.renderNodes, append(logs, busyWriter, busyWriter, idleWriter, takeSnapshot, reviewAny, peek, render, replaceSource, linkSource, vandal))
	start(l.mounts, []job{userWriter, lateWriter, publishSeldom, publishAnywhere, clearAreas})
	start(l.mounts[:1], []job{ringWriter})
	start(l.mounts, []job{largeWriter})
	start(l.mounts, []job{rehearse})
	if l.Wide {
		start(l.mounts, []job{reshaper, mover})
		start(l.mounts[:min(2, len(l.mounts))], []job{pourer})
	}
}

// repeat does a job until ctx ends, each time through the process that then serves the mount.
func (m *mount) repeat(ctx context.Context, job job, random *mathrand.Rand) {
	for c := m.attach(ctx); c != nil; c = m.attach(ctx) {
		job(ctx, c, random)
	}
}

// prepare makes the shared directories, which also tell a mount from the bare
// directory beneath it.
func prepare(top string, r *reel) error {
	for _, dir := range append(history.Dirs()[1:], history.StagesDir, r.path()) {
		if err := again(func() error { return unix.Mkdir(path.Join(top, dir), 0o755) }); err != nil && !errors.Is(err, unix.EEXIST) {
			return err
		}
	}
	for _, dir := range append(history.Dirs(), history.StagesDir) { // Ordinary users write in them too.
		if err := again(func() error { return unix.Chmod(path.Join(top, dir), 0o777) }); err != nil && !errors.Is(err, unix.EPERM) {
			return err
		}
	}
	for _, dir := range history.LogDirs() {
		fd, err := open(unix.AT_FDCWD, path.Join(top, dir, history.LogName), unix.O_CREAT|unix.O_WRONLY)
		if err == nil {
			err = unix.Close(fd)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mount outlives the processes that serve it.
type mount struct {
	Mount
	load  *load
	index int
	fresh chan snapshot // Just made on another mount.
	taken chan string   // The directory of one, for a writer that waits for it.

	glances, captures chan summons
	loans             chan loan

	mu sync.Mutex
	// The last is current. The others stay open, lest a number be used again.
	clients []*client
}

// lull returns how much longer most of the mount's writers are to rest. A busy
// mount commits every write, and hears of every snapshot, within moments, which
// would hide what goes wrong when it does not.
func (m *mount) lull() time.Duration { return max(0, lullLength-m.clock()%lullPeriod) }

// cycle numbers the mount's lulls.
func (m *mount) cycle() int { return int(m.clock() / lullPeriod) }

func (m *mount) clock() time.Duration {
	return time.Duration(m.load.Recorder.Now()) + time.Duration(m.index)*lullLength
}

// client is one process behind a mount. All paths start from its root, so no
// call can reach another process, or the directory beneath the mount.
type client struct {
	*mount
	root  int
	epoch history.Time
	area  string // Set if root is that area's directory; see enter.
	dead  atomic.Bool
}

// attach waits until the mount works. It returns nil once ctx has ended.
func (m *mount) attach(ctx context.Context) *client {
	m.mu.Lock()
	defer m.mu.Unlock()
	for ; ctx.Err() == nil; rest(ctx, 100*time.Millisecond) {
		if n := len(m.clients); n > 0 && !m.clients[n-1].dead.Load() {
			return m.clients[n-1]
		}
		root, err := open(unix.AT_FDCWD, m.Dir, unix.O_PATH|unix.O_DIRECTORY)
		if err != nil {
			continue
		}
		if unix.Fstatat(root, history.Dirs()[1], new(unix.Stat_t), 0) != nil {
			_ = unix.Close(root) // Nothing was written.
			continue
		}
		c := &client{mount: m, root: root, epoch: m.load.Recorder.Now()}
		m.clients = append(m.clients, c)
		return c
	}
	return nil
}

func (m *mount) detach() {
	for _, c := range m.clients {
		_ = unix.Close(c.root) // Nothing was written.
	}
}

// observe records a call that changes nothing.
func (c *client) observe(e *history.Event, call func() error) bool {
	recorder := c.load.Recorder
	e.Mount, e.Epoch, e.Area, e.Start = c.Name, c.epoch, cmp.Or(e.Area, c.area), recorder.Now()
	err := call()
	e.End = recorder.Now()
	if errno := unix.Errno(0); errors.As(err, &errno) {
		e.Err, e.Entries, e.Names = unix.ErrnoName(errno), nil, nil
		if err.Error() != errno.Error() {
			e.Detail = err.Error()
		}
		if errno == unix.ENOTCONN || errno == unix.ECONNABORTED {
			c.dead.Store(true)
		}
	} else if errors.As(err, new(taskError)) {
		e.Err, e.Detail = history.TaskFailed, err.Error()
	} else if err != nil {
		e.Err = err.Error()
	}
	recorder.Add(e)
	return err == nil
}

// change records a call before it is made, as well as after.
func (c *client) change(e *history.Event, call func() error) bool {
	if e.Who == "" {
		e.Who, e.N = c.load.name, int(c.load.changes.Add(1))
	}
	e.Mount, e.Epoch, e.Area, e.Start = c.Name, c.epoch, cmp.Or(e.Area, c.area), c.load.Recorder.Now()
	c.load.Recorder.Add(e)
	return c.observe(e, call)
}

func rest(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// about returns a duration with the given mean.
func about(random *mathrand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.Int64N(2 * int64(mean)))
}

func pick[T any](random *mathrand.Rand, from []T) T { return from[random.IntN(len(from))] }

// agenda holds things until they are due. It is bounded because each is taken
// out within minutes, and the load puts in a few a second.
type agenda[T any] struct {
	mu    sync.Mutex
	due   []time.Time
	items []T
}

func (a *agenda[T]) add(item T, after time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.due, a.items = append(a.due, time.Now().Add(after)), append(a.items, item)
}

func (a *agenda[T]) empty() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.items) == 0
}

func (a *agenda[T]) take() (item T, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, due := range a.due {
		if time.Now().After(due) {
			item = a.items[i]
			a.due, a.items = append(a.due[:i], a.due[i+1:]...), append(a.items[:i], a.items[i+1:]...)
			return item, true
		}
	}
	return item, false
}
