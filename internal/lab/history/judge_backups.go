package history

// Restored is the Mount of an Audit, a List or a Review of a cluster that was restored from a backup.
// Its Start and End are those of the command that made the backup, so the ordinary rules apply to it.
const Restored = "the restored backup"

// Backups is the rule that a backup can be made and restored, and then shows one moment.
const Backups = "backups"

const checkedRestored = "readings of a restored backup"

func (j *judge) judgeRestored(e *Event) {
	j.report.Checked[checkedRestored]++
	earlier := len(j.report.Violations)
	switch {
	case e.Err != "":
		j.violated(Backups, e.Start, "%v failed with %s. %s", e, e.Err, e.Detail)
	case e.Kind == Review:
		j.judgeReview(e)
	case e.Kind == List:
		j.judgeList(e)
	default:
		j.judgeTree(e, &snapshot{request: e, final: e.End})
	}
	for i := earlier; i < len(j.report.Violations); i++ {
		j.report.Violations[i].Promise, j.report.Violations[i].Breaks = Backups, []string{promisesOfRules()[Backups]}
	}
}
