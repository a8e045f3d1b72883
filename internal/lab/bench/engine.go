package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/admin"
)

// Target is what is measured. Only Clients is needed; a scenario that needs
// more says so.
type Target struct {
	Label   string
	Clients []FS
	// Dir is a local cluster's directory. Its run/ROLE.K.pid files name the
	// processes to account for and to harm, and mount.K is Clients[K].
	Dir string
	// Status reports on the servers.
	Status func(context.Context) (*admin.Report, error)
	// Leader returns the node, such as "meta.1", that leads a Raft group.
	Leader func(ctx context.Context, group int) (string, error)
	// Revive starts the nodes that are not running.
	Revive func(context.Context) error
	// Extra connects more clients, which set large scenarios up faster than mounts.
	Extra func(ctx context.Context, count int) (clients []FS, disconnect func() error, err error)
	Crowd Crowd
}

// A run is one scenario in progress. Its phases follow one another.
type run struct {
	Target
	ctx    context.Context
	config Config
	root   string
	clock  clock

	clients int // Only Clients[:clients] are used,
	savers  int // and only Clients[:savers] save.

	shots    []*shot
	held     []*file
	assets   []*file
	retained shelf // What supervise has made.
	stock    shelf // What a scenario has made for its own ends.

	requests map[int]requestCounter // By client, where the kernel counts them.
	devices  devices
	recorder *recorder
	result   *Result
	ended    chan error
}

// stuckAfter is far beyond any recovery. A system call cannot be taken back, so
// the goroutines of a stuck run stay behind, for the process's exit to end.
const stuckAfter = 3 * time.Minute

var errStuck = fmt.Errorf("the file system is stuck: an operation has not returned in %v", stuckAfter)

func (r *run) end(err error) {
	select {
	case r.ended <- err:
	default:
	}
}

// Run plays a scenario. Wrong answers and failed operations are counted in the
// result; an error means that the scenario could not be played to its end.
func Run(ctx context.Context, target Target, config Config) (*Result, error) {
	s, err := find(config.Scenario)
	if err == nil {
		err = config.validate(s.headline)
	}
	if err != nil {
		return nil, err
	}
	r := &run{
		Target: target, ctx: ctx, config: config, root: fmt.Sprintf("bench-%08x", rand.Uint32()),
		clients: len(target.Clients), savers: len(target.Clients), recorder: &recorder{}, ended: make(chan error, 1),
		result: &Result{Format: ResultFormat, Label: target.Label, Clients: len(target.Clients), Config: config, Headline: s.headline},
	}
	if r.clients == 0 {
		return nil, errors.New("there is no client to measure")
	}
	r.devices = devicesOf(target.Clients)
	r.config.Count = int(math.Ceil(float64(config.Count) * config.Scale))
	r.result.Sequential = s.traits&sequential != 0
	if s.traits&crowded != 0 {
		r.clients = min(r.clients, bystanders)
		r.savers = r.clients
	}
	if s.traits&oneSaver != 0 {
		r.savers = 1
	}
	go func() {
		err := r.Clients[0].Mkdir(r.root)
		if err == nil {
			err = errors.Join(r.play(s), r.cleanUp())
		}
		r.end(err)
	}()
	if err = <-r.ended; errors.Is(err, errStuck) {
		return nil, err
	}
	r.result.Checked, r.result.Wrong, r.result.Failed = r.recorder.checked.Load(), r.recorder.wrong.count, r.recorder.failed.count
	r.result.Problems = slices.Concat(r.recorder.wrong.first, r.recorder.failed.first)
	return r.result, err
}

func (r *run) play(s scenario) error {
	if rest := r.config.idle(); s.traits&idleFirst != 0 {
		rest.Duration = min(rest.Duration, 2*time.Second)
		r.measure("idle", rest)
	}
	if s.traits&sequential != 0 {
		defer r.countRequests()()
	}
	if err := r.build(); err != nil {
		return fmt.Errorf("making the shots: %w", err)
	}
	if r.config.Snapshots > 0 {
		if _, err := r.worker(0).takeSnapshot(r.shots[0], &r.retained, opUntimed); err != nil {
			return fmt.Errorf("%w (on a file system without .snap, pass --snapshots 0)", err)
		}
	}
	if warm := r.config; warm.Warmup > 0 {
		warm.Duration = warm.Warmup
		r.measure("warm-up", warm)
		r.result.Phases = r.result.Phases[:len(r.result.Phases)-1]
	}
	return errors.Join(s.play(r, r.config), r.ctx.Err())
}

func (r *run) cleanUp() (err error) {
	for _, f := range r.held {
		err = errors.Join(err, f.handle.Close())
	}
	if r.config.KeepFiles {
		return err
	}
	r.ctx = context.WithoutCancel(r.ctx)
	err = errors.Join(err, r.deleteAll(&r.retained, opUntimed), r.deleteAll(&r.stock, opUntimed),
		removeTree(r.Clients[0], r.root, setupWidth))
	if err != nil {
		return fmt.Errorf("removing %s: %w", r.root, err)
	}
	return nil
}

func (r *run) deleteAll(s *shelf, name string) error {
	all := s.takeOver(0)
	return r.each(len(all), func(w *worker, i int) error { return w.deleteSnapshot(all[i], name) })
}

func (r *run) worker(index int) *worker {
	return &worker{run: r, client: index % r.clients, random: rand.New(rand.NewPCG(r.config.Seed, uint64(r.clock.now())))}
}

// setupWidth is how many operations run at once in work that has no schedule.
const setupWidth = 32

// each calls do for every i below n, and stops at the first error.
func (r *run) each(n int, do func(w *worker, i int) error) error {
	workers := make([]*worker, setupWidth)
	for i := range workers {
		workers[i] = r.worker(i % r.savers)
	}
	return parallel(n, len(workers), func(lane, i int) error {
		if err := r.ctx.Err(); err != nil {
			return err
		}
		return do(workers[lane], i)
	})
}

func parallel(n, width int, do func(lane, i int) error) error {
	var next atomic.Int64
	var group errgroup.Group
	for lane := range min(n, width) {
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				if err := do(lane, i); err != nil {
					next.Store(int64(n))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// A stream is one kind of operation, arriving at random at a mean rate.
type stream struct {
	rate    float64 // A second. At +Inf each worker starts one as it ends the last.
	workers int
	saves   bool
	count   int // If set, the phase lasts until this many are done, and no longer.
	do      func(w *worker, i int) error
}

// once is a stream that runs do at the start of the phase, and makes the phase last until it returns.
func once(do func(w *worker) error) stream {
	return stream{rate: math.Inf(1), workers: 1, count: 1, do: func(w *worker, _ int) error { return do(w) }}
}

func (c Config) saveRate() float64 {
	if c.Saturate {
		return math.Inf(1)
	}
	return c.Rate
}

// load returns the streams of the main job, at c's rates.
func (r *run) load(c Config) []stream {
	return []stream{
		{rate: c.saveRate(), workers: c.Workers, saves: true, do: func(w *worker, _ int) error { return w.saveFrame(c) }},
		{rate: c.Reads, workers: c.Workers, do: func(w *worker, _ int) error { return w.readAsset() }},
		{rate: c.Publishes, workers: 4, do: func(w *worker, _ int) error { return w.publish(c) }},
		{rate: c.Snapshots, workers: c.Workers, do: func(w *worker, _ int) error {
			return w.supervise(c, r.shots[zipf(w.random, len(r.shots))])
		}},
	}
}

// A schedule hands a stream's operations to its workers, in order. It never
// waits for the system under test: an operation is due when it is due.
type schedule struct {
	stream
	mu     sync.Mutex
	random *rand.Rand
	due    time.Time
	issued int

	burst              float64 // Multiplies the rate between these times.
	burstFrom, burstTo time.Time
}

// lookAhead is how long before its time an operation is prepared. It is short so
// that few frames are claimed at once, and so that a phase can end promptly.
const lookAhead = 50 * time.Millisecond

func (s *schedule) next() (i int, due time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.issued++
	rate := s.rate
	if s.due.After(s.burstFrom) && s.due.Before(s.burstTo) {
		rate *= s.burst
	}
	s.due = s.due.Add(time.Duration(min(s.random.ExpFloat64()/rate, 1e6) * float64(time.Second)))
	return s.issued - 1, s.due
}

// work does operations until the count is reached, or until the next is due
// after the phase's end. Those due before it are all done, however late.
func (s *schedule) work(w *worker, phase *span) {
	for {
		i, due := s.next()
		w.due, w.queued = due, max(time.Since(due), 0)
		if math.IsInf(s.rate, 1) {
			due, w.due, w.queued = time.Now(), time.Time{}, 0
		}
		select {
		case <-phase.over.Done():
		case <-time.After(time.Until(due) - lookAhead):
		}
		if w.ctx.Err() != nil || s.count > 0 && i >= s.count || s.count == 0 && phase.endsBefore(due) {
			return
		}
		w.recorder.note(s.do(w, i))
		if phase.limit > 0 && s.count == 0 && w.recorder.saved.Load() >= phase.limit {
			phase.finish()
		}
	}
}

// A span is the time in which a phase's operations fall due.
type span struct {
	limit  int64
	end    atomic.Pointer[time.Time] // Nil until it is known.
	over   context.Context
	cancel context.CancelFunc
}

func (p *span) endsBefore(t time.Time) bool {
	end := p.end.Load()
	return end != nil && end.Before(t)
}

func (p *span) finish() {
	if now := time.Now(); !p.endsBefore(now) {
		p.end.Store(&now)
	}
	p.cancel()
}

// measure plays one phase, the main job as c sets it and any other streams
// beside it, and adds it to the result. The phase lasts c.Duration, unless some
// streams have a count.
func (r *run) measure(name string, c Config, others ...stream) *Phase {
	meter := startMeter(r.Dir)
	start := r.recorder.reset()
	phase := &span{limit: c.Limit}
	phase.over, phase.cancel = context.WithCancel(r.ctx)
	var counted, open sync.WaitGroup
	streams, timed := append(r.load(c), others...), true
	for _, s := range others {
		timed = timed && s.count == 0
	}
	if timed {
		phase.end.Store(new(start.Add(c.Duration)))
		counted.Go(func() { sleep(phase.over, c.Duration) })
	} else if c.Rate > 0 {
		// Work that is over in an instant would leave no save to report.
		counted.Go(func() { sleep(phase.over, min(c.Duration, 100*time.Millisecond)) })
	}
	for i, s := range streams {
		plan := &schedule{stream: s, due: start, random: rand.New(rand.NewPCG(c.Seed, uint64(i)))}
		if s.saves {
			plan.burst, plan.burstFrom, plan.burstTo = c.Burst, start.Add(c.Duration/2), start.Add(c.Duration/2+c.Duration/10)
		}
		for k := 0; k < s.workers && s.rate > 0; k++ {
			w, group := r.worker(k), &open
			if s.saves {
				w.client = k % r.savers
			}
			if s.count > 0 {
				group = &counted
			}
			group.Go(func() { plan.work(w, phase) })
		}
	}
	counted.Wait()
	phase.finish()
	r.drain(&open)

	result := r.recorder.summarize(name, *phase.end.Load(), c.Series)
	result.Usage = meter.stop()
	if r.Status != nil {
		if s, err := r.Status(r.ctx); err == nil && s.Snapshots != nil {
			result.Status = &Status{s.Healthy, *s.Snapshots, s.TrimBacklog, s.StoredBytes, s.DiskBytes}
		}
	}
	r.result.Phases = append(r.result.Phases, result)
	r.checkPostponed()
	return result
}

// drain waits for the last operations of a phase. On CephFS a reader sometimes
// waits until the file's writer next does something, which by now is never. That
// counts as a failure, and closing the held files lets the run go on.
func (r *run) drain(workers *sync.WaitGroup) {
	const patience = 10 * time.Second
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for last := r.clock.last.Load(); sleep(ctx, patience); last = r.clock.last.Load() {
			if r.clock.last.Load() == last {
				r.recorder.note(fmt.Errorf("no operation ended for %v, so the held files were reopened", patience))
				r.recorder.note(r.reopenHeld())
			}
		}
	})
	workers.Wait()
	cancel()
	watcher.Wait()
}

func (r *run) reopenHeld() (err error) {
	for _, f := range r.held {
		f.using.Lock()
		err = errors.Join(err, f.handle.Close())
		handle, failure := r.Clients[f.holder].Open(f.path(), os.O_WRONLY)
		if err = errors.Join(err, failure); failure == nil {
			f.handle = handle
		}
		f.using.Unlock()
	}
	return err
}

func (r *run) checkPostponed() {
	checks := r.recorder.takePostponed()
	r.recorder.note(r.each(len(checks), func(w *worker, i int) error {
		w.client = checks[i].writer
		r.recorder.note(w.read(w.other(), checks[i].file, nil, opUntimed))
		return nil
	}))
}

// sleep reports whether it slept for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
