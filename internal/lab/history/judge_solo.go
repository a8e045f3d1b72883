package history

import (
	"path"
	"slices"
	"time"
)

// A solo area has one writer, whose calls are those of any other writer, and readers that are
// held to more than a Peek is. Its files never have holes, so a reader must never find zeros.

// The readings that only solo areas have. With Since set, they go through a descriptor that has
// been open since then. With Names set, Path starts from a working directory, which is moved
// between those places.
const (
	Watch   Kind = "watch"   // Read all of the live file Path: Data.
	Measure Kind = "measure" // Ask for its Length in bytes.
)

// The promises that only solo areas can break.
const (
	OpenDescriptors = "open descriptors" // A descriptor that stays open is at most descriptorLag behind.
	Parents         = "parents"          // From a working directory, .. leads to its latest parent.
	WholeWrites     = "whole writes"     // A snapshot holds a write whole or not at all.
)

const descriptorLag = time.Second

// What Report.Checked counts of solo areas.
const (
	checkedWatches     = "readings and sizes of files that had no holes"
	checkedDescriptors = "readings and sizes through descriptors that stayed open"
	checkedParents     = "readings of .. from a directory that was moved"
	checkedWholeWrites = "snapshots beside large or scattered writes"
)

func (j *judge) judgeSolo(events []*Event) error {
	var calls []*Event
	requests := map[string]*Event{}
	for _, e := range events {
		switch {
		case e.Kind == Snapshot:
			requests[e.Name] = e
		case e.Who != "" && e.Path != ".":
			calls = append(calls, e)
		}
	}
	seen := map[string]bool{} // The snapshots that are known to have been taken.
	for _, e := range events {
		if e.Kind == Snapshot || e.Kind == Review {
			seen[e.Name] = seen[e.Name] || e.succeeded()
		}
		// A request that failed need not have left a snapshot.
		if (e.Kind == Review || e.Kind == Delete) && e.Err == "ENOENT" && requests[e.Name] != nil && !seen[e.Name] {
			j.judgeDelay(e)
			continue
		}
		j.judgeHeldOutcome(e)
	}
	if len(calls) == 0 {
		return nil
	}
	w, err := newWriter(calls)
	if err != nil {
		return err
	}
	for _, e := range events {
		// A write that failed with its mount may have stopped anywhere.
		if !e.succeeded() || w.failedOutright(e.End.add(j.Skew)) {
			continue
		}
		if e.Kind == Watch || e.Kind == Measure {
			j.judgeWatch(e, w)
		} else if request := requests[e.Name]; e.Kind == Review && request != nil {
			j.judgeWholeWrites(e, request, w)
		}
	}
	return nil
}

// failedOutright reports whether a call had failed by some time for another reason than a lack of room.
func (w *writer) failedOutright(by Time) bool {
	return slices.ContainsFunc(w.steps[1:], func(e *Event) bool { return e.Start <= by && !e.succeeded() && e.Err != errnoNoSpace })
}

func (j *judge) judgeHeldOutcome(e *Event) {
	if e.Since == 0 {
		j.judgeOutcome(e)
		return
	}
	j.judgeHeldFailure(e, e.Since)
	j.judgeDelay(e)
}

// judgeWatch checks a reading or a size against the states that the file had meanwhile.
func (j *judge) judgeWatch(e *Event, w *writer) {
	promise, checked, from := CloseToOpen, checkedWatches, e.Start.add(-j.Skew)
	if len(e.Names) > 0 {
		promise, checked = Parents, checkedParents
	} else if e.Since != 0 {
		promise, checked, from = OpenDescriptors, checkedDescriptors, max(e.Since.add(-j.Skew), from.add(-descriptorLag))
	}
	j.report.Checked[checked]++
	lo, hi := w.window(from, e.End.add(j.Skew))
	var allowed []string
	for _, name := range w.model.resolve(e, lo, hi) {
		for _, file := range w.model.reachable(name, lo, hi) {
			if file == nil {
				continue
			}
			states := file.states.during(lo, hi)
			if fits(e, states) {
				return
			}
			for _, s := range states {
				allowed = append(allowed, "["+s.Data+"]")
			}
		}
	}
	if e.Kind == Measure {
		j.violated(promise, e.Start, "%v found %d bytes. From %v on, only these were there:\n%s", e, e.Length, w.steps[lo], excerpt(allowed))
		return
	}
	j.violated(promise, e.Start, "%v found [%s]. From %v on, only these were there:\n%s", e, e.Data, w.steps[lo], excerpt(allowed))
}

// resolve returns the paths from the top that a reading's path may have meant from step lo to step hi.
func (m *model) resolve(e *Event, lo, hi int) (names []string) {
	if len(e.Names) == 0 {
		return []string{e.Path}
	}
	for _, place := range e.Names {
		if slices.ContainsFunc(m.reachable(place, lo, hi), func(n *node) bool { return n != nil }) {
			names = append(names, path.Join(place, e.Path))
		}
	}
	return names
}

func fits(e *Event, states []state) bool {
	if e.Kind == Measure {
		// A large write that lengthens a file may be seen in part, but only while it is under way.
		for i, s := range states {
			size, before := s.runs.size()*CellSize, states[max(0, i-1)].runs.size()*CellSize
			if e.Length == size || before < e.Length && e.Length < size {
				return true
			}
		}
		return false
	}
	got := parseRuns(e.Data)
	return pieced(got, states) && !slices.ContainsFunc(got, func(r run) bool { return r.call == 0 })
}

// judgeWholeWrites checks that a snapshot is the state after some whole number of calls.
func (j *judge) judgeWholeWrites(e, request *Event, w *writer) {
	j.report.Checked[checkedWholeWrites]++
	v := view{dir: ".", entries: map[string]Entry{}}
	for name, entry := range e.Entries {
		entry.Stamp = 0
		v.entries[name] = entry
	}
	s := &snapshot{request: request, final: min(request.End, e.End)}
	if lo, hi := w.windowOf(s, j.Skew); len(w.matching(v, 0, w.last())) == 0 {
		j.violated(WholeWrites, request.Start, "%v is the state after none of the calls of the writer on %s:\n%s",
			request, w.steps[0].Mount, excerpt(differences(v.entries, v.expected(w, hi))))
	} else if len(w.matching(v, lo, hi)) == 0 {
		j.explain(e, s, w, v)
	}
}
