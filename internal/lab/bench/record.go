package bench

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The names of timed operations. One such as "save/patch" also counts as "save".
const (
	opUntimed        = ""
	opSave           = "save"
	opDelete         = "delete"
	opRead           = "read"
	opPublish        = "publish"
	opMkdir          = "mkdir"
	opLibrary        = "library-save"
	opUnlink         = "unlink"
	opCreate         = "create"
	opTask           = "task"
	opRun            = "run" // All that a program does.
	opStream         = "stream"
	opSnapshot       = "snapshot"
	opSnapshotList   = "snapshot-list"
	opSnapshotRead   = "snapshot-read"
	opSnapshotDelete = "snapshot-delete"
	opLag            = "generator-lag"
)

// WrappedTask is the operation that lasts from the start of a task's wrapper to its exit.
const WrappedTask = "wrapped-task"

const maxProblems = 10

type sample struct {
	at, took time.Duration
	size     int
}

type postponed struct {
	file   *file
	writer int
}

// A recorder keeps every sample of a phase, so that percentiles are exact.
type recorder struct {
	checked atomic.Int64
	saved   atomic.Int64 // Bytes, in this phase.

	mu            sync.Mutex
	start         time.Time
	samples       map[string][]sample
	unchecked     map[*file]int // To the client that last changed it.
	wrong, failed problems
}

// problems are kept by kind, so that no number of failures can hide the text of a wrong answer.
type problems struct {
	count int
	first []string
}

func (r *recorder) reset() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.start, r.samples, r.unchecked = time.Now(), map[string][]sample{}, map[*file]int{}
	r.saved.Store(0)
	return r.start
}

func (r *recorder) add(name string, at time.Time, took time.Duration, size int) {
	if strings.HasPrefix(name, opSave) || name == opStream {
		r.saved.Add(int64(size))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.samples[name] = append(r.samples[name], sample{max(at.Sub(r.start), 0), took, size})
}

// note counts an operation's error, if it had one.
func (r *recorder) note(err error) {
	if err == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	kind := &r.failed
	if errors.Is(err, errWrong) {
		kind = &r.wrong
	}
	if kind.count++; kind.count <= maxProblems {
		kind.first = append(kind.first, strings.ReplaceAll(err.Error(), "\n", "; "))
	}
}

func (r *recorder) postpone(f *file, writer int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unchecked[f] = writer
}

func (r *recorder) takePostponed() (checks []postponed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for f, writer := range r.unchecked {
		checks = append(checks, postponed{f, writer})
	}
	clear(r.unchecked)
	return checks
}

func (r *recorder) summarize(name string, end time.Time, step time.Duration) *Phase {
	r.mu.Lock()
	defer r.mu.Unlock()
	return timings{maps.Clone(r.samples), end.Sub(r.start), time.Since(r.start)}.phase(name, step)
}

// timings are what a phase is summed up from.
type timings struct {
	samples map[string][]sample
	due     time.Duration // Operations fell due for so long,
	elapsed time.Duration // and had all ended after so long.
}

func (t timings) phase(name string, step time.Duration) *Phase {
	phase := &Phase{Name: name, Seconds: t.elapsed.Seconds(), Ops: map[string]Stats{}, timings: t}
	all := map[string][]sample{}
	for op, samples := range t.samples {
		all[op] = append(all[op], samples...)
		if whole, _, isPart := strings.Cut(op, "/"); isPart {
			all[whole] = append(all[whole], samples...)
		}
	}
	for op, samples := range all {
		// A rate is over the phase, or until the last of this kind ended if that is later.
		over := t.due
		for _, s := range samples {
			over = max(over, s.at+s.took)
		}
		phase.Ops[op] = summarize(samples, over)
	}
	if step > 0 {
		steps := make([][]sample, t.elapsed/step+1)
		for _, s := range all[opSave] {
			steps[s.at/step] = append(steps[s.at/step], s)
		}
		for i, samples := range steps {
			if len(samples) > 0 {
				phase.Series = append(phase.Series, Point{(time.Duration(i) * step).Seconds(), summarize(samples, step)})
			}
		}
		for _, s := range all[opSnapshot] {
			phase.SnapshotsAt = append(phase.SnapshotsAt, s.at.Seconds())
		}
	}
	return phase
}

func summarize(samples []sample, elapsed time.Duration) Stats {
	times, size := make([]time.Duration, len(samples)), int64(0)
	for i, s := range samples {
		times[i] = s.took
		size += int64(s.size)
	}
	slices.Sort(times)
	rank := func(perMille int) float64 {
		return float64(times[(len(times)*perMille+999)/1000-1].Microseconds()) / 1000
	}
	perSecond := func(n float64) float64 { return math.Round(n/elapsed.Seconds()*100) / 100 }
	return Stats{
		Count: len(times), Bytes: size, P50: rank(500), P99: rank(990), P999: rank(999), Max: rank(1000),
		PerSecond: perSecond(float64(len(times))), MiBPerSecond: perSecond(float64(size) / mib),
	}
}
