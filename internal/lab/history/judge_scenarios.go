package history

import (
	"cmp"
	"slices"
	"strings"
)

// A scenario area has a fixed series of calls, made one at a time through any of the mounts.
// So each call's right answers are known beforehand, and its event has them as Want. The series
// ends at the first call that fails unexpectedly. Nodes names the mounts that a call may have to wait for.

// Save creates or rewrites the file Path, and closes it. Only scenarios have it.
const Save Kind = "save"

// Task starts a command under "realmfs pin" with Path pinned, or waits for its end. Only scenarios have it.
const Task Kind = "task"

// Mirror runs "realmfs mirror" into Path. That makes many calls, so no limit on delay applies to it.
const Mirror Kind = "mirror"

// CommandsDir is the directory of an area in which commands take and hold snapshots that the record lacks.
const CommandsDir = "commands"

// InCommandsDir reports whether a path is below an area's CommandsDir.
func InCommandsDir(path string) bool { return strings.Contains(path, ScenarioArea+"/"+CommandsDir+"/") }

// TaskFailed is the error of a Task, or of another command, whose exit status is not 0.
const TaskFailed = "a failed task"

// errnoOldID refuses the id of a rollback from before a forced recovery.
const errnoOldID = "ENOTRECOVERABLE"

func checkedAnswers(promise string) string { return "answers that " + promise + " demands" }

func (j *judge) judgeScenario(events []*Event) {
	for _, e := range events {
		if e.End >= never {
			continue
		}
		if e.Kind != Mirror && !slices.ContainsFunc(e.Nodes, func(mount string) bool { return j.faults.afflicted[mount].settled().touches(e.Start, e.End) }) {
			j.judgeDelay(e)
		}
		switch {
		case e.Err == "" || slices.Contains(e.Want, e.Err):
			j.judgeAnswer(e)
		case e.ID != "" && e.Err == errnoOldID && j.recoveredBetween(events[0].Start, e.End):
			j.report.Excused[e.Err]++
		default:
			j.judgeHeldFailure(e, cmp.Or(e.Opened, e.Start))
		}
	}
}

func (j *judge) recoveredBetween(from, to Time) bool {
	return slices.ContainsFunc(j.events, func(e *Event) bool {
		return e.Kind == Fault && e.Name == ForcedRecovery && e.Start <= to && e.End >= from
	})
}

func (j *judge) judgeAnswer(e *Event) {
	if e.Promise == "" {
		return
	}
	if e.Flushed != "" {
		if _, unreachable := j.faults.troubles(e.Flushed); j.UnknownFaults || unreachable.touches(e.Since, e.Start) {
			return
		}
	}
	if notCalm, _ := j.faults.troubles(e.Mount); e.Calm && (j.UnknownFaults || notCalm.touches(e.Start, e.End)) {
		return
	}
	j.report.Checked[checkedAnswers(e.Promise)]++
	if answer := cmp.Or(e.Err, e.Data); !slices.Contains(e.Want, answer) {
		j.violated(e.Promise, e.Start, "%v gave [%s], and not [%s]", e, answer, strings.Join(e.Want, "] or ["))
	}
}
