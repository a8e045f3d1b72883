// Package overdue logs where a process's requests are, once they have waited for 5 s.
//
// A request pays for no timer and no record of its own. Those that begin within one second form a
// cohort, which has a counter, and their goroutines carry its label. The stacks are found by that label.
//
// Nothing here survives a crash.
package overdue

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	cohortSpan = time.Second
	after      = 5 * time.Second
	// reportEvery bounds the cost of an outage, in which every cohort is overdue.
	reportEvery = 30 * time.Second

	maxPlaces = 8
	maxFrames = 12
	labelKey  = "cohort"
)

var cohorts atomic.Uint64

// Watch follows requests. It is safe for concurrent use, and nil follows none.
type Watch struct {
	log     *slog.Logger
	current atomic.Pointer[Cohort]

	mu       sync.Mutex
	reported time.Time
}

// Cohort is the requests that began at about the same time.
type Cohort struct {
	name     string
	labelled context.Context
	running  atomic.Int64
}

// NewWatch returns a watch that writes to a log.
func NewWatch(log *slog.Logger) *Watch { return &Watch{log: log} }

// Begin is called by the goroutine that serves a request, which must also call End on the result.
func (w *Watch) Begin() *Cohort {
	if w == nil {
		return nil
	}
	c := w.current.Load()
	for c == nil {
		c = w.open()
	}
	c.running.Add(1)
	pprof.SetGoroutineLabels(c.labelled)
	return c
}

// End undoes Begin.
func (c *Cohort) End() {
	if c != nil {
		c.running.Add(-1)
		pprof.SetGoroutineLabels(context.Background())
	}
}

// open begins a cohort, unless another request just has. Then it returns the current one, if there still is one.
func (w *Watch) open() *Cohort {
	c := &Cohort{name: strconv.FormatUint(cohorts.Add(1), 10)}
	c.labelled = pprof.WithLabels(context.Background(), pprof.Labels(labelKey, c.name))
	if !w.current.CompareAndSwap(nil, c) {
		return w.current.Load()
	}
	time.AfterFunc(cohortSpan, func() {
		if w.current.Store(nil); c.running.Load() > 0 {
			time.AfterFunc(after, func() { w.report(c) })
		}
	})
	return c
}

func (w *Watch) report(c *Cohort) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := c.running.Load(); n > 0 && time.Since(w.reported) >= reportEvery {
		w.reported = time.Now()
		w.log.Warn("requests have waited for over 5 s", "requests", n, "where", strings.Join(c.places(), "; "))
	}
}

// places describes the stacks of the cohort's goroutines, and of those that they have started. The commonest come first.
func (c *Cohort) places() (places []string) {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A Builder takes everything.
	_, records, _ := strings.Cut(profile.String(), "\n")
	label := fmt.Sprintf("%q:%q", labelKey, c.name)
	for record := range strings.SplitSeq(records, "\n\n") {
		if strings.Contains(record, label) && len(places) < maxPlaces {
			places = append(places, describe(record))
		}
	}
	return places
}

// describe shortens a record of the profile. That begins with a count, and has a line "# ADDRESS FUNCTION+OFFSET FILE:LINE" for each frame.
func describe(record string) string {
	count, _, _ := strings.Cut(record, " ")
	var frames []string
	for line := range strings.Lines(record) {
		if fields := strings.Fields(line); len(fields) >= 4 && strings.HasPrefix(line, "#\t") && len(frames) < maxFrames {
			file := fields[len(fields)-1]
			frames = append(frames, path.Join(path.Base(path.Dir(file)), path.Base(file)))
		}
	}
	return count + " at " + strings.Join(frames, " < ")
}
