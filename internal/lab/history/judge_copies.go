package history

import "slices"

// A copy area receives snapshots of a shared directory from "realmfs sync". A Review in it
// reads the snapshot that sync made there, and has the Path and the Name of the original.

// Copy is one run of sync, which sends snapshot Name of Path to the area.
const Copy Kind = "copy"

// Interrupted is the error of a Copy that the load killed.
const Interrupted = "interrupted"

// Copies is the promise that a snapshot which sync has made equals its source.
const Copies = "copies"

// What Report.Checked counts of copy areas.
const (
	CheckedCopies      = "snapshots that sync sent"
	checkedInterrupted = "runs of sync that were killed"
)

func (j *judge) judgeCopies(events []*Event) {
	for _, e := range events {
		switch {
		case e.Kind == Copy:
			j.judgeCopyOutcome(e)
		case e.Kind == Review && e.succeeded():
			j.judgeCopy(e)
		default:
			j.judgeOutcome(e)
		}
	}
}

// judgeCopyOutcome allows sync to fail only if its mount was killed or fenced, or a disk was full.
func (j *judge) judgeCopyOutcome(e *Event) {
	f := j.faults
	excuses := slices.Concat(f.killed[e.Mount], f.fenced[e.Mount], f.full).merged(0)
	switch {
	case e.Err == "":
	case e.Err == Interrupted:
		j.report.Checked[checkedInterrupted]++
	case j.UnknownFaults || excuses.touches(e.Start, e.End):
		j.report.Excused["failure of sync"]++
	default:
		j.violated(Copies, e.End, "%v failed, which no fault explains: %s", e, e.Err)
	}
}

// judgeCopy compares a copy with a reading of its source, which is itself judged as a snapshot.
func (j *judge) judgeCopy(e *Event) {
	s := j.snapshots[e.Name]
	if s == nil {
		return
	}
	i := slices.IndexFunc(s.firsts, func(first *Event) bool { return Within(e.Path, first.Path) })
	if i < 0 {
		return // Every reading of the source has failed.
	}
	j.report.Checked[CheckedCopies]++
	if changed := differences(copied(e.Entries), copied(below(s.firsts[i].Entries, e.Path))); len(changed) > 0 {
		j.violated(Copies, e.Start, "%v differs from %v:\n%s", e, s.firsts[i], excerpt(changed))
	}
}

// copied leaves out what no copy can keep. A stamp includes the ctime, and a file's other links
// may lie outside the directory.
func copied(entries map[string]Entry) map[string]Entry {
	out := map[string]Entry{}
	for name, entry := range entries {
		entry.Stamp, entry.Links = 0, 0
		out[name] = entry
	}
	return out
}
