package history

import "slices"

// A frame area has one file of two halves, of HalfCells each. One mount writes the first
// half and keeps the file open. When that mount falls silent, another renders the whole frame
// again. Then the first wakes, writes the second half through its old descriptor, and closes it.
// A Peek reads the frame, in snapshot Name or else live.

// The kinds that only frame areas have. The cells of each carry the call number given here.
const (
	Begin  Kind = "begin"  // Make the file and write its first half, as call 1.
	Render Kind = "render" // Open it with O_TRUNC, write all of it and close it, as call 2.
	Resume Kind = "resume" // Write the second half and close, as call 3.
)

// The call numbers in a frame's cells, and the size of half a frame.
const (
	BeginCall  = 1
	RenderCall = 2
	ResumeCall = 3
	HalfCells  = 256
)

// What Report.Checked counts of frame areas.
const (
	CheckedLateWriters = "writers that woke after a fence"
	checkedFrames      = "readings of frames that two mounts wrote"
)

// judgeLateWriter checks that a descriptor which was open across a fence can finish nothing,
// and that the frame stays as the other mount left it.
func (j *judge) judgeLateWriter(events []*Event) {
	calls := map[Kind]*Event{}
	for _, e := range events {
		calls[e.Kind] = e
		switch e.Kind {
		case Resume:
			j.judgeHeldFailure(e, events[0].Start)
			j.judgeDelay(e, renderer(events))
		case Render:
			j.judgeFailure(e)
			j.judgeDelay(e, events[0].Mount) // It waits until a silent mount is fenced.
		default:
			j.judgeOutcome(e)
		}
	}
	begin, render, resume := calls[Begin], calls[Render], calls[Resume]
	if begin == nil || resume == nil {
		return
	}
	fence := j.fenceBetween(begin, resume)
	if fence != nil {
		j.report.Checked[CheckedLateWriters]++
		if resume.succeeded() {
			j.violated("P5", resume.Start, "%v succeeded, through a descriptor from %v. In between came %s, from %v to %v",
				resume, begin, fence.Name, fence.Start, fence.End)
		}
	}
	for _, e := range events { // The load reads only after Resume and Render have returned.
		if e.Kind == Peek && e.succeeded() {
			j.report.Checked[checkedFrames]++
			j.judgeFrame(e, render, resume, fence != nil)
		}
	}
}

// renderer returns the mount that rendered the frame again, or "".
func renderer(events []*Event) string {
	if i := slices.IndexFunc(events, func(e *Event) bool { return e.Kind == Render }); i >= 0 {
		return events[i].Mount
	}
	return ""
}

func (j *judge) judgeFrame(reading, render, resume *Event, fenced bool) {
	rendered := runs{{RenderCall, 2 * HalfCells}}
	resumed := rendered.written(ResumeCall, HalfCells, 2*HalfCells)
	finished := render != nil && render.succeeded()
	late := slices.ContainsFunc(parseRuns(reading.Data), func(r run) bool { return r.call == ResumeCall })
	switch {
	case fenced && (late || finished && reading.Data != rendered.String()):
		j.violated("P5", reading.Start, "%v found [%s], though %v came after a fence", reading, reading.Data, resume)
	case fenced || !finished || !j.before(render.End, resume.Start):
	case reading.Data != resumed.String() && (resume.succeeded() || reading.Data != rendered.String()):
		j.violated(CloseToOpen, reading.Start, "%v found [%s], after %v and %v", reading, reading.Data, render, resume)
	}
}

// fenceBetween returns a fault that must have ended a mount's session between two of its calls, or nil.
func (j *judge) fenceBetween(first, second *Event) *Event {
	for _, e := range j.events {
		if e.Kind != Fault || !slices.Contains(e.Nodes, first.Mount) || !j.before(first.End, e.Start) {
			continue
		}
		if e.Name == OperatorFence && j.before(e.End, second.Start) {
			return e
		}
		fenced := e.Start.add(mustFenceAfter)
		if slices.Contains(j.faults.silences, e) && fenced < e.End && j.before(fenced, second.Start) && !j.faults.metas.touches(e.Start, fenced) {
			return e
		}
	}
	return nil
}
