package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/glob"
)

// snapshotFilter picks among a directory's own snapshots.
type snapshotFilter struct {
	all       bool
	pattern   string
	olderThan time.Duration
}

func newSnapshotDelete(asJSON *bool) *cobra.Command {
	var yes, dryRun bool
	var filter snapshotFilter
	cmd := &cobra.Command{
		Use:   "delete PATH NAME...",
		Short: "Delete snapshots",
		Long: `Delete snapshots of a directory, after asking. They are gone at once; the space that
nothing else holds is freed in the background.

Give their names, or pick them with --all, or with --match, --older-than or both. If a
named one is missing or held, none is deleted. The flags pass over those that are held.
With --json, one name gives an object, and anything else a list.`,
		Example: `  realmfs snapshot delete shots/010 before-review --yes
  realmfs snapshot delete shots/010 --match 'auto-*' --older-than 30d --dry-run`,
		Args: func(cmd *cobra.Command, args []string) error {
			if err := filter.check(cmd, len(args) > 1); err != nil || filter != (snapshotFilter{}) {
				return cmp.Or(err, cobra.ExactArgs(1)(cmd, args))
			}
			return cobra.MinimumNArgs(2)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, names := args[0], args[1:]
			doomed, err := filter.pick(cmd, dir, names)
			if err == nil && (!yes || dryRun) && len(doomed) > 0 {
				err = previewDeletion(cmd, dir, doomed, !dryRun)
			}
			if err == nil {
				var deleted []snapshotReport
				deleted, err = deleteSnapshots(dir, doomed, dryRun)
				err = errors.Join(err, printDeleted(cmd, deleted, *asJSON, len(names) == 1, dryRun))
			}
			if err != nil && len(names) == 1 {
				return fmt.Errorf("cannot delete snapshot %q of %s: %w", names[0], printable(dir), err)
			} else if err != nil {
				return fmt.Errorf("cannot delete the snapshots of %s: %w", printable(dir), err)
			}
			return nil
		},
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would be deleted, and what that would free")
	cmd.Flags().BoolVar(&filter.all, "all", false, "pick all that were taken of the directory itself")
	cmd.Flags().StringVar(&filter.pattern, "match", "", "pick those whose names match a shell `PATTERN`, in quotes")
	cmd.Flags().DurationVar(&filter.olderThan, "older-than", 0, "pick those taken more than a `DURATION` ago, such as 30d")
	return cmd
}

// check refuses an empty value, since a script's unset variable must not widen the choice.
func (f snapshotFilter) check(cmd *cobra.Command, hasNames bool) error {
	switch {
	case glob.Check(f.pattern) != nil || cmd.Flags().Changed("match") && f.pattern == "":
		return fmt.Errorf("--match: %q is not a pattern", f.pattern)
	case cmd.Flags().Changed("older-than") && f.olderThan <= 0:
		return errors.New("--older-than must be more than 0")
	case f.all && f != (snapshotFilter{all: true}):
		return errors.New("--all does not go with --match or --older-than")
	case hasNames && f != (snapshotFilter{}):
		return errors.New("give either names or flags that pick snapshots, not both")
	}
	return nil
}

// pick returns the named snapshots, or without names those that pass the filter.
func (f snapshotFilter) pick(cmd *cobra.Command, dir string, names []string) (picked []client.Snapshot, _ error) {
	listed, err := control.Snapshots(dir)
	if err != nil {
		return nil, explainSnapshotError(err)
	} else if len(names) > 0 {
		return pickNamed(listed, names)
	}
	for _, s := range listed {
		switch {
		case isInherited(s), !glob.Match(cmp.Or(f.pattern, "*"), s.Name), f.olderThan > 0 && time.Since(s.Created) <= f.olderThan:
		case s.Held:
			cmd.PrintErrf("Keeping %s, which is held by %s.\n", printable(s.Name), userName(s.HeldBy))
		default:
			picked = append(picked, s)
		}
	}
	if len(picked) == 0 {
		cmd.PrintErrln("There is no snapshot to delete.")
	}
	return picked, nil
}

func pickNamed(listed []client.Snapshot, names []string) (picked []client.Snapshot, _ error) {
	for i, name := range names {
		s, err := ownAmong(listed, name)
		if s.Held {
			err = errHeld(s)
		}
		if err != nil {
			return nil, nameAmong(len(names), name, err)
		} else if !slices.Contains(names[:i], name) {
			picked = append(picked, s)
		}
	}
	return picked, nil
}

func errHeld(s client.Snapshot) error {
	return fmt.Errorf("it is held by %s; see 'realmfs snapshot release'", userName(s.HeldBy))
}

// nameAmong says which snapshot an error is about, if there are several.
func nameAmong(snapshots int, name string, err error) error {
	if snapshots == 1 {
		return err
	}
	return fmt.Errorf("%q: %w", name, err)
}

func previewDeletion(cmd *cobra.Command, dir string, doomed []client.Snapshot, ask bool) error {
	bytes, err := control.ExclusiveTogether(dir, doomed)
	if err != nil {
		return explainSnapshotError(err)
	}
	frees := formatBytes(bytes)
	if len(doomed) > client.MaxTogether {
		frees = "at least " + frees
	}
	if !ask {
		cmd.PrintErrf("Deleting %s would free %s.\n", count(len(doomed), "snapshot"), frees)
		return nil
	}
	describe := func(s client.Snapshot) string {
		return printable(reportSnapshot(dir, s).Path) + ", taken " + s.Created.Local().Format(time.DateTime)
	}
	question := fmt.Sprintf("Delete %s? What only it holds (%s) is lost for good.", describe(doomed[0]), frees)
	if len(doomed) > 1 {
		for _, s := range doomed {
			cmd.PrintErrln(" ", describe(s))
		}
		question = fmt.Sprintf("Delete these %d snapshots? What only they hold (%s) is lost for good.", len(doomed), frees)
	}
	if !confirm(cmd, question) {
		return errDeclined
	}
	return nil
}

// deleteSnapshots stops at the first failure, and returns those that were deleted before it.
func deleteSnapshots(dir string, doomed []client.Snapshot, dryRun bool) ([]snapshotReport, error) {
	deleted := []snapshotReport{}
	for _, s := range doomed {
		if !dryRun {
			if err := control.DeleteSnapshot(dir, s); err != nil {
				return deleted, nameAmong(len(doomed), s.Name, explainSnapshotError(explainGone(err)))
			}
		}
		deleted = append(deleted, reportSnapshot(dir, s))
	}
	return deleted, nil
}

func printDeleted(cmd *cobra.Command, deleted []snapshotReport, asJSON, oneName, dryRun bool) error {
	switch {
	case asJSON && !oneName:
		return printJSON(cmd, deleted)
	case asJSON && len(deleted) == 1:
		return printJSON(cmd, deleted[0])
	}
	verb := "Deleted"
	if dryRun {
		verb = "Would delete"
	}
	for _, report := range deleted {
		cmd.Println(verb, printable(report.Path))
	}
	return nil
}
