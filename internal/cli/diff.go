package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
	"github.com/realmfs/realmfs/internal/frames"
)

// changeReport is a change in --json, where nothing is folded.
type changeReport struct {
	Kind client.ChangeKind `json:"kind"`
	Path string            `json:"path"`
	From string            `json:"from,omitempty"`
	Dir  bool              `json:"directory"`
}

func newSnapshotDiff(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "diff PATH FROM [TO]",
		Short: "List what has changed since a snapshot",
		Long: `List what was added, changed, removed and renamed between snapshot FROM and
snapshot TO, or now. PATH is a directory or a file, and the snapshots may be those
of a directory above it.

It takes time in proportion to the changes, however large the tree. Frames are
folded into ranges, except with --json. What is in a directory that you may not
list is left out.`,
		Example: `  realmfs snapshot diff shots/010 before-review
  realmfs snapshot diff shots/010/render monday tuesday --json`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(cmd *cobra.Command, args []string) error {
			subject, snapshots, err := findSubject(args[0], args[1:]...)
			var changes []client.Change
			if err == nil {
				snapshots = append(snapshots, client.Snapshot{}) // The live tree.
				changes, err = diff(cmd, subject, snapshots[0].Sequence, snapshots[1].Sequence)
			}
			if err != nil {
				return fmt.Errorf("cannot compare %s with snapshot %q: %w", args[0], strings.Join(args[1:], `" or "`), explainRestoreError(err))
			}
			if *asJSON {
				reports := []changeReport{}
				for _, change := range changes {
					reports = append(reports, changeReport(change))
				}
				return printJSON(cmd, reports)
			}
			printChanges(cmd.OutOrStdout(), changes, len(changes), func(kind client.ChangeKind) string { return string(kind) })
			return nil
		},
	}
}

func diff(cmd *cobra.Command, subject control.Subject, from, to uint64) ([]client.Change, error) {
	progress, erase := showProgress(cmd, "Comparing", 0)
	defer erase()
	changes, err := subject.Diff(from, to, progress)
	if errors.Is(err, syscall.ENOENT) {
		err = errors.New("the snapshot has just been deleted")
	}
	return changes, err
}

// printChanges folds frames, prints so many lines at most, and then the totals.
func printChanges(out io.Writer, changes []client.Change, limit int, verb func(client.ChangeKind) string) {
	type line struct{ text, verb string }
	var lines []line
	var totals []string
	for _, kind := range []client.ChangeKind{client.Added, client.Changed, client.Removed, client.Renamed} {
		var paths []string
		count := 0
		for _, change := range changes {
			if change.Kind != kind {
				continue
			}
			if count++; change.Dir {
				change.Path, change.From = change.Path+"/", change.From+"/"
			}
			if kind == client.Renamed {
				lines = append(lines, line{printable(change.From) + " -> " + printable(change.Path), verb(kind)})
			} else {
				paths = append(paths, change.Path)
			}
		}
		for _, run := range frames.Fold(paths) {
			if run.Text = printable(run.Text); run.Count > 1 {
				run.Text += fmt.Sprintf("  (%d frames)", run.Count)
			}
			lines = append(lines, line{run.Text, verb(kind)})
		}
		if count > 0 {
			totals = append(totals, fmt.Sprint(count, " ", verb(kind)))
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.text, b.text) })
	for _, l := range lines[:min(len(lines), limit)] {
		fmt.Fprintf(out, "%-9s %s\n", l.verb, l.text)
	}
	if len(lines) > limit {
		fmt.Fprintf(out, "and %d more lines; see 'realmfs snapshot diff'\n", len(lines)-limit)
	}
	fmt.Fprintln(out, cmp.Or(strings.Join(totals, ", "), "No changes")+".")
}
