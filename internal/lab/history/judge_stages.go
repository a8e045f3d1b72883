package history

import (
	"slices"
	"strings"
	"time"
)

// Restores is the promise that rollbacks and clones are exact and atomic.
const Restores = "R16"

// What Report.Checked counts of stages.
const (
	CheckedRollbacks     = "rollbacks"
	CheckedFullRollbacks = "rollbacks of full stages"
	CheckedClones        = "clones"
	checkedUnfinished    = "rollbacks and clones whose caller got no answer or an error"
	checkedUnderFault    = "rollbacks and clones during a fault of a server"
	checkedStageTrees    = "readings of stages and their snapshots"
	checkedMeanwhile     = "snapshots and live readings during a rollback or a clone"
	checkedRivals        = "rollbacks under a writer"
	checkedLostRivals    = "rollbacks under a writer whose mount was faulted"
)

// rolledBackBy reports whether the rollback under a rival had begun when that stopped.
func (s *stage) rolledBackBy(rival *Event, skew time.Duration) bool {
	return rival.Handle+1 < len(s.steps) && s.steps[rival.Handle+1].Start <= rival.End.add(skew)
}

func (j *judge) judgeStageEvent(e *Event) {
	s := j.stages[e.Stage]
	if e.Kind == Rollback || e.Kind == Clone {
		j.countRestore(e)
	}
	// What is being cleared away promises nothing.
	retired := e.End.add(j.Skew) >= s.retired
	switch {
	case e.End >= never:
		return
	case retired && slices.Contains([]string{"", "ENOENT", "ESTALE", "ENOTEMPTY"}, e.Err):
	case e.Kind == Scribble:
		j.judgeScribble(s, e)
		return // It lasts for as long as its director likes.
	case e.Err != "":
		j.judgeError(e)
	case e.Kind == Review:
		j.judgeStageTree(s, e)
	case e.Kind == Glance:
		j.judgeGlance(s, e)
	}
	j.judgeDelay(e)
}

func (j *judge) countRestore(e *Event) {
	switch {
	case !e.succeeded():
		j.report.Checked[checkedUnfinished]++
	case e.Kind == Rollback:
		j.report.Checked[CheckedRollbacks]++
		if !e.Small {
			j.report.Checked[CheckedFullRollbacks]++
		}
	default:
		j.report.Checked[CheckedClones]++
	}
	for node, all := range j.faults.afflicted {
		if (strings.HasPrefix(node, metaPrefix) || strings.HasPrefix(node, storePrefix)) && all.touches(e.Start, e.End) {
			j.report.Checked[checkedUnderFault]++
			return
		}
	}
}

// rescuePrefix starts the name of the snapshot that a forced recovery takes before it repeats a rollback.
const rescuePrefix = "before-recovery-"

// judgeStageTree checks that a snapshot, or the live tree, is exactly one state.
func (j *judge) judgeStageTree(s *stage, e *Event) {
	j.report.Checked[checkedStageTrees]++
	when, exact := e, -1
	if e.Name != "" {
		snapshot := s.snapshots[e.Name]
		if snapshot == nil {
			snapshot = s.snapshots[""]
		}
		if snapshot == nil {
			j.violated(Names, e.Start, "%v: nobody asked for this snapshot", e)
			return
		}
		when, exact = snapshot.request, snapshot.state
		if s.snapshots[e.Name] == nil && strings.HasPrefix(e.Name, rescuePrefix) {
			exact = -1 // It is not that rollback's undo snapshot, but was taken during it or after it.
		}
	}
	seen := stageSighting{by: e, start: when.Start.add(-j.Skew), end: e.End.add(j.Skew), least: -1}
	if when.succeeded() {
		seen.end = when.End.add(j.Skew)
	}
	lo, hi := s.window(seen.start, seen.end)
	if exact >= 0 {
		lo, hi = exact, exact
	} else if s.has(lo, hi, Rollback, Clone) {
		j.report.Checked[checkedMeanwhile]++
	}
	var nearest []string
	for i := lo; i <= hi; i++ {
		switch changed := s.states[i].unlike(e); {
		case len(changed) == 0 && seen.least < 0:
			seen.least, seen.most = i, i
		case len(changed) == 0:
			seen.most = i
		case nearest == nil || len(changed) < len(nearest):
			nearest = changed
		}
	}
	if seen.least < 0 {
		j.violated(Restores, e.Start, "%v is no state from %v to %v. The nearest differs:\n%s", e, s.steps[lo], s.steps[hi], excerpt(nearest))
	} else if exact < 0 {
		s.seen = append(s.seen, seen)
	}
}

// judgeGlance checks that a reader who has seen a step's effect on one file
// then sees it on all.
func (j *judge) judgeGlance(s *stage, e *Event) {
	start, end := e.Start.add(-j.Skew), e.End.add(j.Skew)
	lo, hi := s.window(start, end)
	if s.has(lo, hi, Write) {
		return // A file that is written while it is read may be in no one state.
	}
	if s.has(lo, hi, Rollback, Clone) {
		j.report.Checked[checkedMeanwhile]++
	}
	least, most := lo, hi
	for i, reading := range e.Names {
		for least <= hi && !s.states[least].shows(reading) {
			least++
		}
		if least > hi {
			j.violated(Restores, e.Start, "%v found %q, which fits no state from %v to %v after it had found:\n%s",
				e, reading, s.steps[lo], s.steps[hi], strings.Join(e.Names[:i], "\n"))
			return
		}
	}
	for _, reading := range slices.Backward(e.Names) {
		for !s.states[most].shows(reading) {
			most--
		}
	}
	s.seen = append(s.seen, stageSighting{e, start, end, least, most})
}

// judgeScribble checks that a rival gets an error only once the rollback has
// begun, and that the undo snapshot has all that the rival was told is safe.
// That the live file has none of it follows from the states.
func (j *judge) judgeScribble(s *stage, e *Event) {
	next := e.Handle + 1
	if e.Err != "" && (!s.rolledBackBy(e, j.Skew) || !slices.Contains([]string{"ESTALE", "EBUSY"}, e.Err)) {
		j.judgeError(e)
	}
	if next >= len(s.steps) || !s.steps[next].succeeded() {
		return
	}
	rollback := s.steps[next]
	j.report.Checked[checkedRivals]++
	if j.faults.afflicted[e.Mount].touches(rollback.Start, rollback.Start) && e.Mount != rollback.Mount {
		j.report.Checked[checkedLostRivals]++
	}
	for _, undo := range s.reviews[rollback.To] {
		data := undo.Entries[e.Path].Data
		cells := parseRuns(data).size()
		if cells < e.Offset || cells > e.Length || data != runs(nil).extend(e.Handle, cells).String() {
			j.violated(Restores, e.End, "%v had %d of %d cells confirmed, but %v found [%s]", e, e.Offset, e.Length, undo, data)
		}
	}
}

// judgeRefusal checks that a rollback or a clone which reported failure has not
// happened, unless its mount was killed or fenced and so cannot know.
func (j *judge) judgeRefusal(s *stage) {
	last := len(s.steps) - 1
	e := s.steps[last]
	inDoubt := j.UnknownFaults || slices.Concat(j.faults.killed[e.Mount], j.faults.fenced[e.Mount]).touches(e.Start, e.End)
	if e.Kind != Rollback && e.Kind != Clone || e.Err == "" || inDoubt {
		return
	}
	if i := slices.IndexFunc(s.seen, func(seen stageSighting) bool { return seen.least == last }); i >= 0 {
		j.violated(Restores, e.End, "%v failed with %s, but %v shows it done", e, e.Err, s.seen[i].by)
	}
}

// judgeStageOrder checks that no step is seen and then not, which matters for one
// whose caller is still waiting or has died.
func (j *judge) judgeStageOrder(s *stage) {
	for _, first := range s.seen {
		for _, later := range s.seen {
			if first.end < later.start && later.most < first.least {
				j.violated(Restores, later.start, "%v lacks %v, which the earlier %v had", later.by, s.steps[later.most+1], first.by)
				return
			}
		}
	}
}
