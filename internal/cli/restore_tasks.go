package cli

import (
	"cmp"
	"fmt"
	"io"
)

// taskReport is a running task of 'realmfs pin'.
type taskReport struct {
	Client  string `json:"client"`
	Process uint32 `json:"pid"`
	UID     uint32 `json:"uid"`
	Label   string `json:"label,omitempty"` // Its take and frames.
}

// findTasks looks for those that the rollback will fail. It does that whether they are found or not.
func (r *rollback) findTasks() {
	tasks, total, _ := r.subject.Tasks() // The rollback meets the same error, unless the mount is of an earlier release.
	r.tasks, r.taskCount = nil, total
	for _, task := range tasks {
		r.tasks = append(r.tasks, taskReport{task.Client, task.Process, task.UID, task.Label})
	}
}

func printTasks(out io.Writer, verb string, some []taskReport, total int) {
	if total == 0 {
		return
	}
	fmt.Fprintf(out, "%s %s from writing there:\n", verb, count(total, "running task"))
	for _, task := range some {
		fmt.Fprintf(out, "  process %d of %s, on the mount %s: %s\n",
			task.Process, harmless(userName(task.UID)), harmless(task.Client), harmless(cmp.Or(task.Label, "it fails unless it only reads")))
	}
	if rest := total - len(some); rest > 0 {
		fmt.Fprintf(out, "  and %d more\n", rest)
	}
}
