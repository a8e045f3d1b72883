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
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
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
			if to := expandSnapshotPath(args[2:]); len(to) == 2 && to[0] == args[0] {
				args[2] = to[1]
			}
			subject, snapshots, err := findSubject(cmd, args[0], args[1:]...)
			var changes []client.Change
			if err == nil {
				snapshots = append(snapshots, client.Snapshot{}) // The live tree.
				changes, err = diff(cmd, subject, snapshots[0].Sequence, snapshots[1].Sequence)
			}
			if err == nil && len(changes) == 0 {
				err = checkCompared(subject, snapshots[0], snapshots[1])
			}
			if err != nil {
				return fmt.Errorf("cannot compare %s with snapshot %q: %w", args[0], strings.Join(args[1:], `" or "`), explainRestoreError(err))
			}
			if *asJSON {
				reports := []changeReport{}
				for _, change := range changes {
					reports = append(reports, changeReport{change.Kind, change.Path, change.From, change.Dir})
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
	return changes, explainDiffError(err)
}

func explainDiffError(err error) error {
	if errors.Is(err, syscall.ENOENT) {
		return errors.New("the snapshot has just been deleted")
	}
	return explainMemory(err)
}

func explainMemory(err error) error {
	if errors.Is(err, syscall.ENOMEM) {
		return errors.New("comparing so much takes more of the mount's memory than one user may have just now; " +
			"give a directory further down, or do it as root or on a mount of your own")
	}
	return err
}

// checkCompared fails unless one of two states has the subject. A mistyped name has no changes either.
func checkCompared(subject control.Subject, from, to client.Snapshot) error {
	if subject.Name == "" {
		return nil
	}
	err := lookIn(subject, from)
	if errors.Is(err, syscall.ENOENT) {
		err = lookIn(subject, to)
	}
	if errors.Is(err, syscall.ENOENT) {
		return errors.New("there is no such file or directory on either side")
	}
	return err
}

// printChanges folds frames, prints so many lines at most, and then the totals.
func printChanges(out io.Writer, changes []client.Change, limit int, verb func(client.ChangeKind) string) {
	lines, counts := frames.FoldChanges(changes, func(from, to string) string { return printable(from) + " -> " + printable(to) })
	for i, l := range lines {
		if lines[i].Text = printable(l.Text); l.Count > 1 {
			lines[i].Text += fmt.Sprintf("  (%d frames)", l.Count)
		}
	}
	slices.SortStableFunc(lines, func(a, b frames.Line) int { return cmp.Compare(a.Text, b.Text) })
	for _, l := range lines[:min(len(lines), limit)] {
		fmt.Fprintf(out, "%-9s %s\n", verb(l.Kind), l.Text)
	}
	if len(lines) > limit {
		fmt.Fprintf(out, "and %d more lines; see 'realmfs snapshot diff'\n", len(lines)-limit)
	}
	var totals []string
	for _, kind := range []client.ChangeKind{client.Added, client.Changed, client.Removed, client.Renamed} {
		if counts[kind] > 0 {
			totals = append(totals, fmt.Sprint(counts[kind], " ", verb(kind)))
		}
	}
	fmt.Fprintln(out, cmp.Or(strings.Join(totals, ", "), "No changes")+".")
}
