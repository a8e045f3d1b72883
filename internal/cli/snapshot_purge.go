package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/purge"
)

func newSnapshotPurge(asJSON *bool) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "purge PATH",
		Short: "Remove a directory with its files and its snapshots, also if it is on a schedule",
		Long: `Remove a directory with all that is in it, and the snapshots that were taken of it or
below it, after asking. rm -r cannot, since a directory that has snapshots cannot be
removed, and a schedule keeps taking new ones.

If one of the snapshots is held, or the tree gets a file or a person's snapshot while you
are asked, nothing is removed. If that happens later, the purge stops there. All files go
before the first snapshot does. Schedules that were added to the removed directories end.
Patterns above them go on, and ancestors' snapshots keep their copies.`,
		Example: "  realmfs snapshot purge shots/010",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p := &purgeReport{Path: args[0], Deleted: []snapshotReport{}, Ended: []string{}}
			if err := p.run(cmd, yes); err != nil {
				return fmt.Errorf("cannot purge %s: %w", printable(p.Path), err)
			} else if *asJSON {
				return printJSON(cmd, p)
			}
			cmd.Printf("Removed %s and %s.\n", printable(p.Path), count(len(p.Deleted), "snapshot"))
			for _, name := range p.Ended {
				cmd.Printf("Removed schedule %s.\n", name)
			}
			return nil
		},
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask")
	return cmd
}

// purgeReport is what purge prints with --json.
type purgeReport struct {
	Path    string           `json:"path"`
	Deleted []snapshotReport `json:"deleted_snapshots"`
	Ended   []string         `json:"removed_schedules"`
}

func (p *purgeReport) run(cmd *cobra.Command, yes bool) error {
	tree, err := purge.Open(strings.TrimRight(p.Path, "/"))
	if err != nil {
		return p.explain(err)
	}
	defer tree.Close()
	schedules, err := control.Schedules(tree.Path)
	if err == nil && !yes {
		err = confirmPurge(cmd, tree)
	}
	if err != nil {
		return p.explain(err)
	}
	cancelNotice(cmd)
	if err := tree.Remove(); err != nil {
		return fmt.Errorf("%w; until then it had removed %s and %s", p.explain(err), count(tree.RemovedFiles, "file"), count(len(tree.Deleted), "snapshot"))
	}
	for _, s := range tree.Deleted {
		p.Deleted = append(p.Deleted, reportSnapshot(s.Of, s.Snapshot))
	}
	p.endSchedules(cmd, tree, schedules)
	return nil
}

// confirmPurge makes sure that the answer is about the tree as it is now.
func confirmPurge(cmd *cobra.Command, tree *purge.Tree) error {
	sizes, err := control.Sizes(tree.Path, false)
	if err != nil {
		return err
	}
	if !confirm(cmd, fmt.Sprintf("Remove %s for good, with %s (%s) and %s?",
		printable(tree.Path), count(int(sizes.Total.Files), "file"), formatBytes(sizes.Total.Bytes), count(tree.Snapshots(), "snapshot"))) {
		return errDeclined
	}
	return tree.Check()
}

func (p *purgeReport) explain(err error) error {
	if held, ok := errors.AsType[*purge.HeldError](err); ok {
		return fmt.Errorf("%s: %w", printable(reportSnapshot(held.Of, held.Snapshot.Snapshot).Path), errHeld(held.Snapshot.Snapshot))
	}
	failure, ok := errors.AsType[*fs.PathError](err)
	switch {
	case !ok:
		return explainDenial(err)
	case failure.Path == filepath.Clean(p.Path):
		return explainDenial(failure.Err)
	}
	return fmt.Errorf("%s: %w", printable(failure.Path), explainDenial(failure.Err))
}

// endSchedules removes the schedules whose directories have been purged.
func (p *purgeReport) endSchedules(cmd *cobra.Command, tree *purge.Tree, schedules []client.Schedule) {
	for _, s := range schedules {
		if !tree.HasRemoved(s.Dir) {
			continue
		}
		if err := control.RemoveSchedule(filepath.Dir(tree.Path), s.ID); err != nil {
			cmd.PrintErrf("Schedule %s of %s has nothing left to do, but could not be removed: %v.\n", s.Name, userName(s.UID), err)
		} else {
			p.Ended = append(p.Ended, s.Name)
		}
	}
}
