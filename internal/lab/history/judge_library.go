package history

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

// Paths is the promise that a call by path sees the latest close, rename, chmod and rollback.
const Paths = "paths"

// What Report.Checked counts of libraries.
const (
	CheckedLookups     = "readings of libraries by path"
	CheckedAfterQuiet  = "changes of a library after 2 s of quiet"
	checkedWhileSilent = "changes of a library while another mount was faulted"
)

// quietFor is long enough for a mount to take a directory for one that does not change.
const quietFor = 2 * time.Second

// judgeLibrary checks every reading against the states that the library had during that call.
// A step that acts on an old name, or does nothing, shows in the readings that follow it.
func (j *judge) judgeLibrary(events []*Event) error {
	library, steps := NewLibrary(), []*Event{{}}
	roams := slices.ContainsFunc(events, func(e *Event) bool { return e.Who != "" && e.Mount != events[0].Mount })
	for _, e := range events {
		if e.Who == "" {
			continue
		}
		if e.N != len(steps) || len(steps) > 1 && !steps[len(steps)-1].succeeded() {
			return fmt.Errorf("%v does not follow a step that succeeded", e)
		}
		j.countPublication(e, steps[len(steps)-1])
		library.Apply(e)
		steps = append(steps, e)
		if roams && e.Kind == Write { // The mount that wrote the file last may be away.
			j.judgeFailure(e)
		} else {
			j.judgeOutcome(e)
		}
	}
	for _, e := range events {
		if e.Who != "" {
			continue
		}
		j.judgeOutcome(e)
		if !e.succeeded() {
			continue
		}
		j.report.Checked[CheckedLookups]++
		// State lo follows the last step that had succeeded before the call, and hi the last that had begun by its end.
		lo := sort.Search(len(steps)-1, func(i int) bool { return !steps[i+1].succeeded() || !j.before(steps[i+1].End, e.Start) })
		hi := sort.Search(len(steps)-1, func(i int) bool { return j.before(e.End, steps[i+1].Start) })
		if !library.explains(e, lo, max(lo, hi)) {
			j.violated(Paths, e.Start, "%v found %s. That fits no state from %v to %v", e, answerOf(e), steps[lo], steps[hi])
		}
	}
	return nil
}

func (j *judge) countPublication(step, last *Event) {
	if step.N > 1 && step.Start > last.End.add(quietFor) {
		j.report.Checked[CheckedAfterQuiet]++
	}
	for node := range j.faults.fenced { // It has every mount that was ever faulted.
		if node != step.Mount && j.faults.afflicted[node].touches(step.Start, step.Start) {
			j.report.Checked[checkedWhileSilent]++
			return
		}
	}
}

func answerOf(e *Event) string {
	switch {
	case e.Data == NoSuchName || e.Data == NotAllowed || e.Data == NoLongerThere:
		return e.Data
	case e.Kind == Stat:
		return fmt.Sprintf("mode %o and %d cells", e.Mode, e.Length/CellSize)
	case e.Kind == Readdir:
		return fmt.Sprint(e.Names)
	}
	return "[" + e.Data + "]"
}

// explains reports whether a reading can have got its answer during the states from lo to hi.
func (l *Library) explains(e *Event, lo, hi int) bool {
	w := l.follow(e.Path, lo, hi, e.Via == ViaUser)
	if e.Data == NotAllowed {
		return w.refused
	}
	if e.Data == NoSuchName && w.missing {
		return true
	}
	return slices.ContainsFunc(w.arrivals, func(a arrival) bool {
		versions, removed := l.versions(a, hi)
		switch {
		case e.Data == NoSuchName || e.Data == NoLongerThere:
			// A file that is replaced leaves no moment without the name, so only a directory may go missing here.
			return removed && len(versions) > 0 && versions[0].IsDir()
		case e.Kind == Stat:
			return slices.ContainsFunc(versions, func(v Item) bool {
				return v.Mode == e.Mode && v.contents.size()*CellSize == e.Length
			})
		case e.Kind == Readdir:
			// One that a rollback takes away was never empty, so only the states that have it count.
			return lists(e.Names, l.names(a, hi), len(versions))
		}
		var states []state
		for _, v := range versions {
			states = append(states, state{runs: v.contents})
		}
		return len(states) > 0 && pieced(parseRuns(e.Data), states)
	})
}

// lists reports whether a sorted listing has, once each, every name that a directory had
// in all of some states, and no name that it had in none.
func lists(listing []string, counts map[string]int, states int) bool {
	for name, count := range counts {
		if count == states && !slices.Contains(listing, name) {
			return false
		}
	}
	for i, name := range listing {
		if counts[name] == 0 || i > 0 && listing[i-1] == name && counts[name] == states {
			return false
		}
	}
	return true
}
