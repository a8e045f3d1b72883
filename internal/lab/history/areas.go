package history

import (
	"maps"
	"path"
	"slices"
)

// An area is a short-lived directory in StagesDir that serves one workload, and all its
// events carry its name. Their paths start from the area. The name's extension says which
// workload it is, and so which rules apply.
const (
	LibraryArea  = ".library"  // See library.go.
	MappingArea  = ".mapping"  // See judge_mappings.go.
	FrameArea    = ".frame"    // See judge_late_writers.go.
	SoloArea     = ".solo"     // See judge_solo.go.
	ScenarioArea = ".scenario" // See judge_scenarios.go.
	ProbeArea    = ".probe"    // Only its calls' errors and delays are judged.
)

// The ways in which a call can be made, other than as a plain system call by root.
const (
	ViaRing  = "io_uring"
	ViaUser  = "an ordinary user"
	ViaChdir = "chdir"  // The caller first enters the path's directory.
	ViaPath  = "O_PATH" // The caller first opens the path's directory with O_PATH.
)

// CheckedVia is what Report.Checked counts of the calls that were made in one way.
func CheckedVia(via string) string { return "calls by way of " + via }

// judgeAreas applies each workload's rules to the calls that ended before its area was cleared away.
func (j *judge) judgeAreas() error {
	areas := map[string][]*Event{}
	for _, e := range j.events {
		if e.Area != "" {
			areas[e.Area] = append(areas[e.Area], e)
		}
		if e.Via != "" {
			j.report.Checked[CheckedVia(e.Via)]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(areas)) {
		events := j.beforeRetirement(areas[name])
		switch path.Ext(name) {
		case LibraryArea:
			if err := j.judgeLibrary(events); err != nil {
				return err
			}
		case SoloArea:
			if err := j.judgeSolo(events); err != nil {
				return err
			}
		case MappingArea:
			j.judgeMappings(events)
		case FrameArea:
			j.judgeLateWriter(events)
		case ScenarioArea:
			j.judgeScenario(events)
		default:
			for _, e := range events {
				j.judgeOutcome(e)
			}
		}
	}
	return nil
}

// beforeRetirement judges the attempts to remove an area, and returns its other events,
// without the readings that may have met the removal.
func (j *judge) beforeRetirement(events []*Event) (kept []*Event) {
	retired := never
	for _, e := range events {
		if e.Kind != Retire {
			continue
		}
		retired = min(retired, e.Start)
		if e.Err != "ENOENT" { // An attempt that seemed to fail took effect.
			j.judgeOutcome(e)
		}
	}
	for _, e := range events {
		if e.Kind != Retire && (e.Who != "" || j.before(e.End, retired)) {
			kept = append(kept, e)
		}
	}
	return kept
}

// judgeOutcome checks a call's error and its delay, if it has returned.
func (j *judge) judgeOutcome(e *Event) {
	j.judgeFailure(e)
	if e.End < never {
		j.judgeDelay(e)
	}
}

// judgeFailure checks only the error, for a call that may have to wait for another mount.
func (j *judge) judgeFailure(e *Event) {
	if e.Err != "" {
		j.judgeError(e)
	}
}

// judgeHeldFailure checks the error of a call on a descriptor that was opened at some time.
// Whatever has ended the mount's session since then explains it. A disk that was full
// earlier explains only a confirmation, which may report a refused write-back of a mapping.
func (j *judge) judgeHeldFailure(e *Event, opened Time) {
	held := *e
	if e.Err != errnoNoSpace || e.Kind == Confirm {
		held.Start = opened
	}
	j.judgeFailure(&held)
}
