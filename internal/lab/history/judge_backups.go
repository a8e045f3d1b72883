package history

import (
	"slices"
	"time"
)

const (
	// Backup makes the backup Name of the metadata.
	Backup Kind = "backup"
	// Restore destroys every meta's disk, and restores the backup Name. All loads have stopped by
	// then. Only readings follow it, and of those a reel's are not judged.
	Restore Kind = "restore"
)

// Backups is the promise that a restore brings back one moment of the time that its backup took.
const Backups = "backups"

// What Report.Checked counts of restores.
const (
	CheckedRestores       = "readings of a restored tree"
	checkedRestored       = "readings of restored snapshots"
	checkedRestoredStages = "readings of restored stages and their snapshots"
)

// splitAtRestores returns the events before the first restore, and then each restore with the
// readings that follow it. The events must be sorted by their start.
func splitAtRestores(events []*Event) (before []*Event, restores [][]*Event) {
	for _, e := range events {
		switch last := len(restores) - 1; {
		case e.Kind == Restore:
			restores = append(restores, []*Event{e})
		case last < 0 || e.Kind == Alarm:
			before = append(before, e)
		case e.Reel == "":
			restores[last] = append(restores[last], e)
		}
	}
	return before, restores
}

// judgeRestore judges the readings after a restore as if they had been made during its backup.
// So the live tree has to be what a snapshot of that time could be.
func (j *judge) judgeRestore(restore *Event, readings []*Event) {
	i := slices.IndexFunc(j.events, func(e *Event) bool { return e.Kind == Backup && e.Name == restore.Name })
	if i < 0 {
		j.violated(Backups, restore.Start, "%v: nobody made this backup", restore)
		return
	}
	backup := j.events[i]
	var first *Event
	for _, e := range readings {
		then := *e
		then.Start, then.End = backup.Start, backup.End
		switch {
		case e.Kind != Audit && e.Kind != List && e.Kind != Review:
		case e.Stage != "":
			j.judgeRestoredStage(e, &then)
		case e.Err != "":
			j.violated(Backups, e.Start, "%v failed with %s after %v. %s", e, e.Err, restore, e.Detail)
		case e.Kind == List:
			j.judgeList(&then)
		case e.Kind == Review:
			j.report.Checked[checkedRestored]++
			j.judgeReview(e)
		case first == nil:
			j.report.Checked[CheckedRestores]++
			j.judgeTree(e, &snapshot{request: j.cutOf(backup, readings), final: backup.End})
			first = e
		default:
			j.report.Checked[CheckedRestores]++
			if changed := differences(e.Entries, first.Entries); len(changed) > 0 {
				j.violated(Backups, e.Start, "after %v, %v differs from %v:\n%s", restore, e, first, excerpt(changed))
			}
		}
	}
}

// judgeRestoredStage checks that a stage has come back in one state of the time of the backup.
// A rollback that was under way at the cut must be whole.
func (j *judge) judgeRestoredStage(e, then *Event) {
	s := j.stages[e.Stage]
	if s == nil || !j.before(then.End, s.retired) {
		return // What was being cleared away promises nothing.
	}
	if e.Err != "" {
		j.violated(Backups, e.Start, "%v failed with %s after a restore. %s", e, e.Err, e.Detail)
		return
	}
	if e.Name == "" {
		e = then
	}
	j.report.Checked[checkedRestoredStages]++
	// The restored cluster may finish a rollback sooner than the lost one did, so this reading
	// says nothing of what the lost one's readers had to see.
	seen := s.seen
	j.judgeStageTree(s, e)
	s.seen = seen
}

// cutOf returns a backup's event, narrowed to the time in which its cut can lie. The cut
// comes after the request for each snapshot that the restored cluster lists.
func (j *judge) cutOf(backup *Event, readings []*Event) *Event {
	cut := *backup
	for _, e := range readings {
		for _, name := range e.Names {
			s := j.snapshots[name]
			if e.Kind != List || s == nil {
				continue
			}
			if j.before(backup.End, s.request.Start) {
				j.violated(Backups, e.Start, "%v shows %v, which began %v after %v", e, s.request, time.Duration(s.request.Start-backup.End), backup)
				return backup
			}
			cut.Start = max(cut.Start, s.request.Start)
		}
	}
	return &cut
}
