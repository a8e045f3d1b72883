package history

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// writer is one writer's history. A prefix is a number of steps.
type writer struct {
	name string
	// steps[k] leads to prefix k; steps[0] stands for the time before the first.
	// Each call is a step, but a short write is two.
	steps []*Event
	model *model
	// confirmed[k] is when the writer was told that prefix k is safe. It rises.
	confirmed []Time
	failed    Time // When its first call that did not succeed began.
	retired   Time // When somebody began to remove its files.
	shares    bool // It writes files that other mounts write, so it may have to wait.
	roams     bool // It uses several mounts, so it says nothing of the order in one,
	followed  bool // unless it is followed from one to the next.
	sightings []sighting
}

// sighting says between which prefixes of a writer a snapshot lies.
type sighting struct {
	of          *snapshot
	least, most int
}

func newWriter(calls []*Event) (*writer, error) {
	slices.SortFunc(calls, func(a, b *Event) int { return a.N - b.N })
	first := calls[0]
	w := &writer{
		name: first.Who, model: newModel(), failed: never, retired: never, confirmed: []Time{0},
		steps: []*Event{{Mount: first.Mount, Epoch: first.Epoch}},
	}
	lastChange := map[int]int{} // By handle.
	for i, call := range calls {
		if call.N != i+1 || call.Offset < 0 || call.Length < 0 {
			return nil, fmt.Errorf("call %d of writer %s is missing or damaged", i+1, w.name)
		}
		if w.failed < never && call.Kind != Close {
			return nil, fmt.Errorf("%v follows a call that failed", call)
		}
		existed := w.model.lookup(call.Path, w.last()) != nil
		for _, part := range parts(call) {
			w.steps, w.confirmed = append(w.steps, part), append(w.confirmed, never)
			if err := w.model.apply(w.last(), part); err != nil {
				return nil, err
			}
		}
		w.roams = w.roams || call.Mount != first.Mount || call.Epoch != first.Epoch
		w.shares = w.shares || w.roams || call.Kind == OpenLog
		if !call.succeeded() {
			w.failed = min(w.failed, call.Start)
			continue
		}
		switch call.Kind {
		case Open, Rewrite:
			if !existed {
				w.confirm(w.last(), call.End)
			} else if call.Kind == Rewrite {
				lastChange[call.Handle] = w.last()
			}
		case Write, Append, Truncate:
			lastChange[call.Handle] = w.last()
		case Fsync, Close:
			w.confirm(lastChange[call.Handle], call.End)
		case Chmod, Rename, Exchange, Link, Unlink, Mkdir, Rmdir:
			w.confirm(w.last(), call.End)
		default:
		}
	}
	return w, nil
}

// parts splits a write that returned a short count, just there. The rest may be
// there too, since a mount that is killed may have taken more than it has said.
func parts(call *Event) []*Event {
	if call.Kind != Write || call.Err != ShortWrite || call.Taken == 0 {
		return []*Event{call}
	}
	part := *call
	part.Length = call.Taken
	return []*Event{&part, call}
}

// confirm relies on P2: what is safe makes all that came before it safe.
func (w *writer) confirm(prefix int, at Time) {
	for ; w.confirmed[prefix] == never; prefix-- {
		w.confirmed[prefix] = at
	}
}

func (w *writer) last() int { return len(w.steps) - 1 }

// orphan reports whether a call that failed was on a file without a name, and
// when the call began that took the last one. There may be no writer.
func (w *writer) orphan(e *Event) (since Time, ok bool) {
	if w == nil || w.model.handles[e.Handle] == nil {
		return 0, false
	}
	states := &w.model.handles[e.Handle].states
	for step := w.last(); step > 0 && states.at(step).Links == 0; step-- {
		since, ok = w.steps[step].Start, true
	}
	return since, ok
}

// window returns the prefixes that a reader may see: no less than what was
// confirmed before it began, and nothing that was issued after it ended.
func (w *writer) window(start, end Time) (lo, hi int) {
	lo = sort.Search(len(w.steps), func(k int) bool { return w.confirmed[k] >= start }) - 1
	hi = sort.Search(len(w.steps), func(k int) bool { return w.steps[k].Start > end }) - 1
	return max(lo, 0), max(hi, lo, 0)
}

// windowOf is window for a snapshot. That also holds what its own mount had
// accepted, unless the writer has been told of a loss.
func (w *writer) windowOf(s *snapshot, skew time.Duration) (lo, hi int) {
	lo, hi = w.window(s.request.Start.add(-skew), s.final.add(skew))
	if first := w.steps[0]; !w.roams && first.Mount == s.request.Mount && first.Epoch == s.request.Epoch && w.failed > s.final {
		for lo < hi && w.steps[lo+1].End < s.request.Start {
			lo++
		}
	}
	if w.followed && w.failed > s.final {
		lo = w.acceptedBy(s.request, lo, hi)
	}
	return lo, hi
}

// view is what one reading of a tree found of one writer's.
type view struct {
	dir      string
	entries  map[string]Entry // Without stamps.
	logsOnly bool             // The rest may have been removed in part.
}

func (v view) expected(w *writer, prefix int) map[string]Entry {
	entries := w.model.listing(v.dir, prefix)
	if v.logsOnly {
		maps.DeleteFunc(entries, func(name string, _ Entry) bool { return !isLog(name) })
	}
	return entries
}

func isLog(name string) bool { return strings.HasSuffix(name, "."+LogName) }

// matching returns the prefixes from lo to hi that explain a view.
func (w *writer) matching(v view, lo, hi int) []int {
	var found []int
	for k := lo; k <= hi; k++ {
		if maps.Equal(v.entries, v.expected(w, k)) {
			found = append(found, k)
		}
	}
	return found
}

// moments returns when the mount's log can have stood at one of the prefixes.
// Once a writer has been told of an error, the mount may go on without it.
func (w *writer) moments(prefixes []int) spans {
	var all spans
	for _, k := range prefixes {
		end := never
		if k < w.last() {
			end = w.steps[k+1].End
		}
		all = append(all, span{w.steps[k].Start, end})
	}
	if w.failed < never {
		all = append(all, span{w.failed, never})
	}
	return all.merged(0)
}

// differences lists where two listings differ.
func differences(got, want map[string]Entry) []string {
	var lines []string
	describe := func(entries map[string]Entry, name string) string {
		e, ok := entries[name]
		if !ok {
			return "nothing"
		}
		return fmt.Sprintf("mode %o, %d links, stamp %x, [%s]", e.Mode, e.Links, e.Stamp, e.Data)
	}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if is, should := describe(got, name), describe(want, name); is != should {
			lines = append(lines, fmt.Sprintf("%s: found %s; expected %s", name, is, should))
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}
