package farm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/wire"
)

// What a machine's directory holds. Each of the first four, and each tree, is a
// directory with a file for each client.
const (
	timesDir  = "times"
	assetsDir = "assets"
	wholeDir  = "whole"
	faultsDir = "faults"
	planFile  = "plan.json"
	snapDir   = ".snap"
)

// The operations that are timed.
const (
	opSave      = "save"
	opRead      = "read"
	opSnapshot  = "snapshot"
	opBurst     = "burst"
	opLaunch    = "launch"
	opTask      = "task"
	opPublish   = "publish" // Of a file in the job's catalog.
	opRepublish = "republish"
	opReread    = "reread" // Of an asset that has been republished.
	opWhole     = "whole-snapshot"
	opContext   = "context" // From a snapshot's being due until a client had its context.
	opDirty     = "dirty"   // A client held dirty data at a pulse.
	// These take no time, and are only counted.
	opNoContext = "no-context"
	opFailed    = "failed"
	opDropped   = "never-begun"
	opFenced    = "fenced-while-paused"
	opLost      = "fenced-while-healthy"
	opLate      = "not-ready"
	opFinished  = "finished"
)

const (
	// quietAfter lets the last saves end, before the live trees are read.
	quietAfter = 6 * time.Second
	// contextWait is how long after a snapshot a client looks for its context.
	contextWait = 1900 * time.Millisecond
	// readsPerClient spreads the last readings over a time that grows with the farm.
	readsPerClient = 5 * time.Millisecond
)

// ClientConfig is one client's share of a plan.
type ClientConfig struct {
	Dir        string // Holds the plan, and gets the records.
	Index      int
	Metas      []string
	Credential string
	Mount      string // If set, it is used instead of the library.
}

func (c ClientConfig) connect(ctx context.Context) (*client.Client, error) {
	return client.Connect(ctx, client.Config{Metas: c.Metas, Credential: c.Credential, Name: clientName(c.Index), ReadLeases: true, Log: slog.With("client", c.Index)})
}

type player struct {
	*Plan
	ctx                 context.Context
	index               int
	tree, assets, whole *witness
	tasks               sync.WaitGroup
	lanes               []*writer // Each is used by one goroutine at a time.
	holder              *writer
	publisher           *writer // Of the assets. Only the first client has one.
	excused             uint64  // Sessions lost to pauses.

	mu    sync.Mutex
	seeds *rand.Rand
	times *os.File // Not buffered, so that a client that hangs has told of its earlier operations.
}

// Play does one client's part. It sets the process's umask.
func Play(ctx context.Context, config ClientConfig) (err error) {
	plan, err := ReadPlan(config.Dir)
	if err != nil {
		return err
	}
	syscall.Umask(0o077)
	name := clientName(config.Index)
	var use files = mountFiles{bench.Mount(config.Mount)}
	if config.Mount == "" {
		c, failure := config.connect(ctx)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, c.Close(ctx)) }()
		use = newLibraryFiles(ctx, c)
	}
	p := &player{Plan: plan, ctx: ctx, index: config.Index, seeds: plan.random(uint64(config.Index))}
	tree := treeName(p.treeOf(p.index))
	for dir, w := range map[string]**witness{tree: &p.tree, assetsDir: &p.assets, wholeDir: &p.whole} {
		recorder, failure := createRecord(config.Dir, dir, name)
		if failure != nil {
			return failure
		}
		defer func() { err = errors.Join(err, recorder.Close()) }()
		*w = &witness{files: use, Recorder: recorder, top: path.Join(plan.Root, dir), mount: name}
	}
	p.whole.top = plan.Root
	if err := p.publishJob(config); err != nil {
		return fmt.Errorf("publishing the job: %w", err)
	}
	if err := p.prepare(); err != nil {
		return fmt.Errorf("getting ready: %w", err)
	}
	times, err := os.Create(path.Join(config.Dir, timesDir, name)) // This also says that it is ready.
	if err != nil {
		return err
	}
	if p.Plan, err = awaitStart(ctx, config.Dir); err != nil {
		return errors.Join(err, times.Close())
	}
	p.times = times
	return errors.Join(p.play(), times.Close())
}

func createRecord(top, dir, name string) (*history.Recorder, error) {
	if err := os.MkdirAll(path.Join(top, dir), 0o755); err != nil {
		return nil, err
	}
	return history.Create(path.Join(top, dir, name), false)
}

func (p *player) play() error {
	if time.Now().After(p.Start) {
		p.count(opLate, p.Start)
	}
	saves, reads, pulses := p.newRandom(), p.newRandom(), p.newRandom()
	p.tasks.Go(func() { p.saveAll(saves) })
	p.tasks.Go(func() { p.readAll(reads) })
	p.tasks.Go(func() { p.pulseAll(pulses) })
	p.tasks.Go(p.runTasks)
	p.tasks.Go(p.publishAll)
	p.republishAll()
	p.superviseAll()
	p.tasks.Wait()
	return p.finish()
}

func (p *player) newRandom() *rand.Rand {
	p.mu.Lock()
	defer p.mu.Unlock()
	return rand.New(rand.NewPCG(p.seeds.Uint64(), 0))
}

func (p *player) newWriter() *writer {
	w := newWriter(p.tree, p.newRandom().Uint64(), p.Size)
	w.chunk = int(p.Chunk / history.CellSize)
	return w
}

// until reports whether the run is still on.
func (p *player) until(t time.Time) bool {
	// Linux may lengthen a wait by a thousandth, which would count as the operation's time.
	for left := time.Until(t); left > 100*time.Millisecond; left = time.Until(t) {
		if wire.Sleep(p.ctx, left-left/100) != nil {
			return false
		}
	}
	return wire.Sleep(p.ctx, time.Until(t)) == nil
}

func (p *player) note(op string, due time.Time, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.times, op, due.Sub(p.Start).Microseconds(), took.Microseconds())
}

func (p *player) count(op string, at time.Time) { p.note(op, at, 0) }

// done notes the end of an operation, unless this client's own pause was in its way.
func (p *player) done(op string, due time.Time, ok bool) {
	now := time.Now()
	if p.away(p.index, due, now) {
		return
	}
	if p.note(op, due, now.Sub(due)); !ok {
		p.count(opFailed, due)
	}
}

// prepare has the first client of each tree build it, while the others wait.
func (p *player) prepare() error {
	if p.index == 0 {
		if err := p.makeAssets(); err != nil {
			return err
		}
	}
	dirs := history.Dirs()
	if p.memberOf(p.index) == 0 {
		if err := makeDirs(p.tree, dirs); err != nil {
			return err
		}
	}
	for {
		_, _, err := p.tree.load(p.tree.at(dirs[len(dirs)-1]), true)
		if err == nil {
			break
		} else if !errors.Is(err, fs.ErrNotExist) || !p.until(time.Now().Add(time.Second)) {
			return err
		}
	}
	p.lanes = make([]*writer, p.Lanes)
	p.lanes[0] = p.newWriter()
	p.lanes[0].saveNew()
	if slices.ContainsFunc(p.Phases, func(phase Phase) bool { return phase.Pulse > 0 && !phase.Republish }) {
		p.hold()
	}
	return nil
}

func makeDirs(w *witness, dirs []string) error {
	var above []string
	for dir := path.Dir(w.top); dir != "." && dir != "/"; dir = path.Dir(dir) {
		above = append(above, dir)
	}
	for _, dir := range slices.Backward(above) {
		if err := w.Mkdir(dir); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	for _, dir := range dirs {
		if err := w.Mkdir(w.at(dir)); err != nil {
			return fmt.Errorf("%w (each run needs a root of its own)", err)
		}
	}
	return nil
}

func (p *player) makeAssets() error {
	if err := makeDirs(p.assets, []string{"."}); err != nil {
		return err
	}
	w := newWriter(p.assets, p.Seed, p.Size)
	w.id, w.dir, p.publisher = p.assetWriter(), ".", w
	for number := range p.firstLaunched(len(p.Phases)) {
		w.stream(p.assetName(number))
	}
	return nil
}

// hold opens a file outside the shots, so that only snapshots of the root concern it.
func (p *player) hold() {
	p.holder = p.newWriter()
	p.holder.dir = "."
	p.holder.open(history.Open, p.holder.own("held"))
	p.holder.write(0, p.holder.cells)
	p.holder.fsync()
}

// share returns this client's part of a rate. Those that are paused leave theirs to the rest.
func (p *player) share(phase int, rate float64) float64 {
	if _, _, paused := p.pause(phase, p.index); paused {
		return 0
	}
	return rate / float64(p.Clients-p.Phases[phase].Pause)
}

// saveAll gives each save to the first free lane. One that has to wait for a lane
// is still timed from when it was due.
func (p *player) saveAll(random *rand.Rand) {
	busy, free := make([]sync.Mutex, p.Lanes), make(chan struct{}, p.Lanes)
	for i, phase := range p.Phases {
		start := func(due time.Time, saturated bool) {
			free <- struct{}{}
			lane := 0
			for !busy[lane%p.Lanes].TryLock() {
				lane++
			}
			if lane %= p.Lanes; saturated {
				due = time.Now()
			}
			way := ways[p.Mix[random.IntN(len(p.Mix))]]
			p.tasks.Go(func() {
				p.save(lane, way, cmp.Or(phase.Size, p.Size), due)
				busy[lane].Unlock()
				<-free
			})
		}
		for phase.Saturate && p.until(p.begin(i)) && time.Now().Before(p.begin(i+1)) {
			start(time.Time{}, true)
		}
		for due := range p.arrivals(random, i, p.share(i, phase.Saves)) {
			switch {
			case !p.until(due):
				return
			case time.Since(p.end()) > time.Second:
				p.done(opSave, due, true)
				p.count(opDropped, due)
			case !p.away(p.index, due, due):
				start(due, false)
			}
		}
	}
}

func (p *player) save(lane int, way func(*writer), size int64, due time.Time) {
	w := p.lanes[lane]
	if w == nil || w.failed || w.calls > history.MaxCalls/2 {
		w, way = p.newWriter(), (*writer).saveNew
		p.lanes[lane] = w
	}
	w.cells = int(size / history.CellSize)
	way(w)
	p.done(opSave, due, !w.failed)
	w.tidy()
}

func (p *player) readAll(random *rand.Rand) {
	popular := rand.NewZipf(random, 1.1, 1, hotAssets-1)
	for i, phase := range p.Phases {
		if phase.Launch > 0 && p.until(p.begin(i)) {
			ok := true
			for k := range phase.Launch {
				ok = p.assets.peek(p.assetName(p.firstLaunched(i)+k)) && ok
			}
			p.done(opLaunch, p.begin(i), ok)
		}
		for due := range p.arrivals(random, i, p.share(i, phase.Reads)) {
			if name := p.assetName(int(popular.Uint64())); p.until(due) && !p.away(p.index, due, due) {
				p.done(opRead, due, p.assets.peek(name))
			}
		}
	}
}

func (p *player) pulseAll(random *rand.Rand) {
	for i, phase := range p.Phases {
		if phase.Republish {
			continue
		}
		_, resumed, paused := p.pause(i, p.index)
		for _, pulse := range p.pulses(i) {
			// A client keeps a write to itself for at least a second.
			lead := 150*time.Millisecond + time.Duration(random.Int64N(int64(750*time.Millisecond)))
			if !p.until(pulse.Add(-lead)) {
				return
			}
			if p.holder.failed {
				p.holder.close()
				p.hold()
			}
			p.holder.scribble()
			if paused {
				break
			}
			if time.Now().Before(pulse) && !p.holder.failed {
				p.count(opDirty, pulse)
			}
			if phase.Whole {
				p.tasks.Go(func() { p.awaitContext(pulse) })
			}
		}
		if paused && p.until(resumed) {
			p.recover(resumed)
		}
	}
}

func (p *player) awaitContext(snapshot time.Time) {
	if !p.until(snapshot.Add(contextWait)) {
		return
	}
	// A push may seem to come early by as much as the machines' clocks differ.
	counters, err := p.tree.counters()
	if took := time.Unix(0, counters.LastPushUnixNano).Sub(snapshot); err == nil && took > -2*pauseLead {
		p.note(opContext, snapshot, max(took, 0))
	} else {
		p.count(opNoContext, snapshot)
	}
}

// recover hears of the loss, if there was one, which lets the client go on.
func (p *player) recover(resumed time.Time) {
	p.holder.fsync()
	p.holder.close()
	if p.until(resumed.Add(recovery / 2)) {
		if counters, err := p.tree.counters(); err == nil && counters.SessionsLost > p.excused {
			p.excused++
			p.count(opFenced, resumed.Add(-time.Second))
		}
		p.hold()
	}
}

func (p *player) superviseAll() {
	for _, b := range p.bookings(p.index) {
		if b.maker == p.index {
			p.tasks.Go(func() { p.makeSnapshot(b) })
		}
		if b.reader == p.index && !b.kept {
			p.tasks.Go(func() { _ = p.until(b.at.Add(reviewAfter)) && p.review(b) })
		}
	}
	for i, at := range p.wholes() {
		if p.index == 0 {
			p.tasks.Go(func() {
				if p.until(at) {
					p.done(opWhole, at, p.whole.snapshot(".", wholeName(i)))
				}
			})
		}
	}
}

func (p *player) review(b booking) bool {
	return p.tree.read(history.Review, b.dir, b.name, p.tree.at(b.dir, snapDir, b.name))
}

func (p *player) makeSnapshot(b booking) {
	if !p.until(b.at) {
		return
	}
	if b.kept {
		p.done(opBurst, b.at, p.tree.snapshot(b.dir, b.name))
		return
	}
	p.done(opSnapshot, b.at, p.tree.snapshot(b.dir, b.name))
	if at := b.at.Add(deleteAfter); at.Before(p.end()) && p.until(at) {
		p.review(b)
		p.tree.delete(b.dir, b.name)
	}
}

// finish reads the snapshots that were kept, and the live tree. The clients of a
// tree each read another snapshot of the root: all of all would take too long.
func (p *player) finish() error {
	spread := time.Duration(p.Clients) * readsPerClient
	slot := func() time.Duration { return time.Duration(p.newRandom().Int64N(int64(spread))) }
	if p.holder != nil && p.until(p.end().Add(time.Second+slot()/clientsPerTree)) {
		p.holder.close()
	}
	if !p.until(p.end().Add(quietAfter + spread/clientsPerTree + slot())) {
		return p.ctx.Err()
	}
	for _, b := range p.bookings(p.index) {
		if b.kept && b.reader == p.index {
			p.review(b)
		}
	}
	p.checkFrames()
	member, tree := p.memberOf(p.index), p.treeOf(p.index)
	if count := len(p.wholes()); member < count {
		name := wholeName((tree + member*max(count/clientsPerTree, 1)) % count)
		p.tree.read(history.Review, ".", name, p.whole.at(snapDir, name, treeName(tree)))
	}
	if member == 0 {
		p.tree.read(history.Audit, ".", "", p.tree.top)
	}
	counters, err := p.tree.counters()
	for range counters.SessionsLost - min(p.excused, counters.SessionsLost) {
		p.count(opLost, p.end())
	}
	p.count(opFinished, p.end())
	return err
}
