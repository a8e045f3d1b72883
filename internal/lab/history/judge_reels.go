package history

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// The promises that reels check.
const (
	Holds      = "holds"
	Schedules  = "schedules"
	FrameCheck = "frames"
)

// What Report.Checked counts of reels.
const (
	CheckedRefusals   = "deletions that a hold refused"
	CheckedScheduled  = "snapshots taken by a schedule"
	CheckedOpenFrames = "frames that had to be reported as open"
	CheckedLinks      = "links to a name that is being replaced"
	checkedSpared     = "held snapshots that retention would have deleted"
	checkedSynced     = "frames that had to be reported as open after an fsync"
	checkedClosed     = "frames that had to be reported as closed"
	checkedRacing     = "links during a replacement"
)

func (j *judge) before(a, b Time) bool { return a.add(j.Skew) < b }

func (j *judge) judgeReelEvent(e *Event) {
	r := j.reels[e.Reel]
	switch {
	case e.End >= never:
		return
	case e.refused() && j.mayRefuse(r, e):
	case e.refused():
		promise := Names
		if r.about[e.Name].begun(Hold) < never {
			promise = Holds
		}
		j.violated(promise, e.End, "%v failed with %s, which nothing explains", e, e.Err)
	case e.Err != "":
		j.judgeError(e)
	case e.Kind == Delete:
		// Whichever came first, the other had to fail.
		if c := r.about[e.Name]; c.done(Hold) < never && j.before(e.End, c.begun(Release)) {
			j.violated(Holds, e.End, "%v succeeded, and so did a hold at %v", e, c.done(Hold))
		}
	case e.Kind == List:
		j.judgeHolds(r, e)
	case e.Kind == Frames:
		j.judgeFrames(r, e)
	case e.Kind == Peek:
		j.judgeLinked(r, e)
	}
	j.judgeDelay(e)
}

func (j *judge) mayRefuse(r *reel, e *Event) bool {
	c := r.about[e.Name]
	switch {
	case e.Kind == Schedule:
		return e.Err == "EEXIST" && r.byKind[Schedule][0] != e
	case e.Kind == Link:
		// During a replacement, a local file system can give ENOENT too.
		return e.Err == "ENOENT" && (!j.before(calls(r.byKind[Rename]).done(Rename), e.Start) || j.isReplacing(r, e))
	case e.Kind == Delete && e.Err == "EPERM":
		j.report.Checked[CheckedRefusals]++
		// A hold that got no answer may take effect after its release.
		return !j.before(e.End, c.tried(Hold)) && (c.done(Hold) == never || !j.before(c.done(Release), e.Start))
	case e.Name == "" || e.Err != "ENOENT":
		return false
	case c.done(Hold) < never && (j.before(e.End, c.begun(Release)) || e.Kind == Release && e.Start == c.begun(Release)):
		return false
	}
	return r.isScheduled(e.Name) || !j.before(c.done(Snapshot), e.Start) ||
		slices.ContainsFunc(c, func(d *Event) bool { return d.Kind == Delete && d != e && !d.refused() && !j.before(e.End, d.Start) })
}

// judgeHolds checks that a listing has what is held, and what a person took.
func (j *judge) judgeHolds(r *reel, e *Event) {
	for _, request := range slices.Concat(r.byKind[Hold], r.byKind[Snapshot]) {
		if !request.succeeded() || !j.before(request.End, e.Start) {
			continue
		}
		c := r.about[request.Name]
		entry, listed := e.Entries[request.Name]
		switch {
		case request.Kind == Hold && j.before(e.End, c.begun(Release)) && entry.Data != IsHeld:
			j.violated(Holds, e.Start, "%v does not show the hold of %v (listed: %v)", e, request, listed)
		case request.Kind == Snapshot && j.before(e.End, c.tried(Delete)) && !listed:
			j.violated("P3", e.Start, "%v lacks %v", e, request)
		}
	}
}

// judgeSchedule compares each listing of a reel with the earlier ones.
func (j *judge) judgeSchedule(r *reel) {
	added, ended := never, calls(r.byKind[Unschedule]).begun(Unschedule)
	for _, e := range r.byKind[Schedule] {
		if e.succeeded() || e.refused() {
			added = min(added, e.End)
		}
	}
	seen := map[string]Time{}     // When each scheduled snapshot had been listed.
	unwanted := map[string]Time{} // When it had been listed behind those that are kept.
	var newest string
	// A name has a time from the leader's clock, which may have been set back.
	sequences := map[string]uint64{}
	byAge := func(a, b string) int { return cmp.Or(cmp.Compare(sequences[a], sequences[b]), cmp.Compare(a, b)) }
	for _, e := range r.byKind[List] {
		if !e.succeeded() || !j.before(added, e.Start) || !j.before(e.End, ended) {
			continue
		}
		if e.Data != IsScheduled {
			j.violated(Schedules, e.Start, "%v finds no schedule, though it was added by %v", e, added)
		}
		for name, entry := range e.Entries {
			sequences[name] = entry.Sequence
		}
		names := slices.DeleteFunc(slices.SortedFunc(maps.Keys(e.Entries), byAge), func(name string) bool { return !r.isScheduled(name) })
		for i, name := range names {
			if seen[name] == 0 {
				seen[name], newest = e.End, slices.MaxFunc([]string{newest, name}, byAge)
			}
			if unwanted[name] == 0 && i < len(names)-ScheduleKeeps {
				unwanted[name] = e.End
			}
			if unwanted[name] != 0 && r.about[name].tried(Hold) == never && j.overdue("", unwanted[name], e.Start, ScheduleEvery) {
				j.violated(Schedules, e.Start, "%v shows %s, which was due to expire at %v", e, name, unwanted[name])
			}
		}
		if since := max(added, seen[newest]); j.overdue("", since, e.Start, ScheduleEvery) {
			j.violated(Schedules, e.Start, "%v shows that the schedule has taken nothing since %v", e, since)
		}
		j.judgeRetention(r, e, names, seen, byAge)
	}
	j.report.Checked[CheckedScheduled] += len(seen)
	for name := range unwanted {
		if r.about[name].done(Hold) < never {
			j.report.Checked[checkedSpared]++
		}
	}
}

// overdue reports whether, between two moments, there was time for a wait and then
// for a call from some mount, or from none.
func (j *judge) overdue(mount string, from, to Time, wait time.Duration) bool {
	notCalm, notMinor := j.faults.troubles(mount)
	return !j.UnknownFaults && (notCalm.longestGap(from, to) > wait+CalmLimit || notMinor.longestGap(from, to) > wait+MinorityLimit)
}

// judgeRetention checks that a scheduled snapshot has gone only behind enough newer ones.
func (j *judge) judgeRetention(r *reel, e *Event, listed []string, seen map[string]Time, byAge func(a, b string) int) {
	// One that somebody may have deleted by hand counts as if it were there.
	present := func(name string) bool {
		return slices.Contains(listed, name) || !j.before(e.End, r.about[name].tried(Delete))
	}
	newer := 0
	for _, name := range slices.Backward(slices.SortedFunc(maps.Keys(seen), byAge)) {
		if present(name) {
			newer++
		} else if newer < ScheduleKeeps && j.before(seen[name], e.Start) {
			j.violated(Schedules, e.Start, "%v lacks %s, and shows only %d newer", e, name, newer)
			return
		}
	}
}

// judgeFrames checks what a snapshot says of each frame against what its renderer did.
func (j *judge) judgeFrames(r *reel, e *Event) {
	request := r.about[e.Name][0]
	for name := range e.Entries {
		if j.before(request.End, r.about[name].begun(Open)) {
			j.violated(FrameCheck, e.Start, "%v has %s, which nobody had made", e, name)
		}
	}
	for _, open := range r.byKind[Open] {
		c := r.about[open.Path]
		entry, listed := e.Entries[open.Path]
		if wrong := j.misreported(c, request, listed, entry.Data); wrong != "" {
			story := make([]string, len(c))
			for i, call := range c {
				story[i] = strings.TrimSpace(call.String() + " " + call.Err)
			}
			j.violated(FrameCheck, request.Start, "%v says that a frame %s:\n%s", request, wrong, excerpt(story))
		}
	}
}

func (j *judge) misreported(frame calls, request *Event, listed bool, state string) string {
	empty, open := strings.Contains(state, IsEmpty), strings.Contains(state, IsOpen)
	done := func(kinds ...Kind) bool { return j.before(frame.done(kinds...), request.Start) }
	begun := func(kind Kind) bool { return !j.before(request.End, frame.begun(kind)) }
	mount := frame[0].Mount
	// After an error, a close confirms nothing.
	sound := !slices.ContainsFunc(frame, func(e *Event) bool { return !e.succeeded() })
	switch {
	case !listed && done(Open) && !begun(Unlink):
		return "is missing"
	case !listed:
		return ""
	case done(Unlink):
		return "is still there"
	case empty && sound && done(Write) && done(Fsync, Close):
		return "is empty"
	case !empty && !begun(Write):
		return "has contents"
	case frame[0].Err != "" || j.mayHaveLostSession(mount, frame[0].Start, request.End):
	case sound && j.overdue(mount, frame.done(Close), request.Start, 0):
		if j.report.Checked[checkedClosed]++; open {
			return "is still being written"
		}
	case !begun(Close):
		if j.report.Checked[CheckedOpenFrames]++; done(Fsync) {
			j.report.Checked[checkedSynced]++
		}
		if !open {
			return "is finished"
		}
	}
	return ""
}

func (j *judge) mayHaveLostSession(mount string, from, to Time) bool {
	f := j.faults
	return j.UnknownFaults || slices.Concat(f.killed[mount], f.fenced[mount]).touches(from, to)
}

// isReplacing reports whether a link's source may have been replaced during the call.
func (j *judge) isReplacing(r *reel, link *Event) bool {
	return slices.ContainsFunc(r.byKind[Rename], func(e *Event) bool {
		end := e.End
		if e.Err != "" {
			end = end.add(CalmLimit) // It may yet take effect.
		}
		return !j.before(link.End, e.Start) && !j.before(end, link.Start)
	})
}

// judgeLinked checks that a link leads to a file which its source led to during the call.
func (j *judge) judgeLinked(r *reel, e *Event) {
	link, renames := r.about[e.Path][0], r.byKind[Rename]
	if j.report.Checked[CheckedLinks]++; j.isReplacing(r, link) {
		j.report.Checked[checkedRacing]++
	}
	i := slices.IndexFunc(renames, func(rename *Event) bool { return rename.Data == e.Data })
	if i < 0 || j.before(link.End, renames[i].Start) {
		j.violated(CloseToOpen, link.End, "%v led to %q, which its source had never held", link, e.Data)
		return
	}
	for _, later := range renames[i+1:] {
		if renames[i].succeeded() && later.succeeded() && j.before(renames[i].End, later.Start) && j.before(later.End, link.Start) {
			j.violated(CloseToOpen, link.End, "%v led to the file that %v had replaced", link, later)
			return
		}
	}
}
