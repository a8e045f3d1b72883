package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
)

// previewLines is how much of the changes a rollback shows before it asks.
const previewLines = 40

const writersWarning = `Programs that are writing in the tree get half a second to flush, and then get the error
"Stale file handle". What they could not flush is overwritten, and is not in the
snapshot that undoes this. Files outside the tree are not affected.`

var errAbsentThen = errors.New("it did not exist then")

// restoreReport is a rollback or a clone in --json.
type restoreReport struct {
	Path        string          `json:"path"`
	Snapshot    snapshotReport  `json:"snapshot"`
	Undo        *snapshotReport `json:"undo,omitempty"`
	Destination string          `json:"destination,omitempty"`
}

func newSnapshotRollback(asJSON *bool) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "rollback PATH... NAME",
		Short: "Make a directory or a file what it was in a snapshot",
		Long: `Make a directory or a file what it was in a snapshot, after showing what will change
and asking. The snapshot may be that of a directory above, and PATH may have been
removed since. Root may do this, and the owner of the directory.

It first takes a snapshot of the present state, so it can be undone, and it keeps
all others. No data is copied, and nobody sees half of it. Once it has begun, the
cluster finishes it, even if you interrupt.

Several paths are rolled back one after another, and each gets its own undo.

` + writersWarning,
		Example: `  realmfs snapshot rollback shots/010 before-review
  realmfs snapshot rollback shots/010/render/beauty.104?.exr before-review --yes`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			paths, name := args[:len(args)-1], args[len(args)-1]
			reports, err := rollBack(cmd, paths, name, yes)
			if err != nil {
				err = fmt.Errorf("cannot roll %s back to snapshot %q: %w", strings.Join(paths[len(reports):], ", "), name, explainRestoreError(err))
			}
			switch {
			case !*asJSON:
				printRollbacks(cmd, reports, name)
			case len(paths) > 1:
				err = errors.Join(err, printJSON(cmd, reports))
			case err == nil:
				err = printJSON(cmd, reports[0])
			}
			return err
		},
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "don't ask")
	return cmd
}

func printRollbacks(cmd *cobra.Command, reports []restoreReport, name string) {
	for _, report := range reports {
		undo := report.Undo.Name
		if report.Undo.Inherited { // Its own name finds it too, and is shorter.
			undo = undo[1:strings.LastIndexByte(undo, '_')]
		}
		cmd.Printf("Rolled %s back to %s. To undo that:\n  realmfs snapshot rollback %s %s\n", report.Path, name, quote(report.Path), undo)
	}
}

// rollback is one that has been checked, and not begun.
type rollback struct {
	subject control.Subject
	to      client.Snapshot
	changes int // Known only if they were shown.
}

// rollBack begins only once it has found all the paths in the snapshot. Beside an
// error, it returns the rollbacks that were done before it.
func rollBack(cmd *cobra.Command, paths []string, name string, yes bool) ([]restoreReport, error) {
	reports, planned := []restoreReport{}, make([]rollback, len(paths))
	for i, path := range paths {
		r := &planned[i]
		var err error
		r.subject, r.to, err = findSource(cmd, path, name)
		if errors.Is(err, errAbsentThen) && r.to.IsUndo() && lookIn(r.subject, client.Snapshot{}) == nil {
			err = nil // It is removed again.
		}
		if err == nil && !yes {
			err = r.preview(cmd, path, name)
		}
		if err != nil && len(paths) > 1 {
			return reports, fmt.Errorf("%s: %w", path, err)
		} else if err != nil {
			return reports, err
		}
	}
	if !yes {
		cmd.PrintErrln(writersWarning)
		if !confirm(cmd, "Roll "+strings.Join(paths, ", ")+" back? The present state is kept as a snapshot.") {
			return reports, errors.New("not confirmed; answer y, or pass --yes")
		}
	}
	for i, r := range planned {
		if err := cmd.Context().Err(); err != nil {
			return reports, err
		}
		progress, erase := showProgress(cmd, "Rolling back", r.changes)
		undo, err := r.subject.Rollback(r.to.Sequence, progress)
		erase()
		if err != nil {
			return reports, explainMemory(err)
		}
		reports = append(reports, restoreReport{Path: paths[i], Snapshot: reportSnapshot(r.subject.Dir, r.to), Undo: new(reportSnapshot(r.subject.Dir, undo))})
	}
	return reports, nil
}

func (r *rollback) preview(cmd *cobra.Command, path, name string) error {
	changes, err := diff(cmd, r.subject, r.to.Sequence, 0)
	if err != nil {
		return err
	}
	cmd.PrintErrf("Rolling %s back to %s, taken %s, will do this:\n", path, name, r.to.Created.Local().Format(time.DateTime))
	for i := range changes {
		if change := &changes[i]; change.Kind == client.Renamed {
			change.Path, change.From = change.From, change.Path
		}
	}
	verbs := map[client.ChangeKind]string{client.Added: "remove", client.Changed: "revert", client.Removed: "restore", client.Renamed: "rename"}
	printChanges(cmd.ErrOrStderr(), changes, previewLines, func(kind client.ChangeKind) string { return verbs[kind] })
	r.changes = len(changes)
	return nil
}

// findSource is findSubject, for something that the snapshot must have.
func findSource(cmd *cobra.Command, path, name string) (control.Subject, client.Snapshot, error) {
	subject, snapshots, err := findSubject(cmd, path, name)
	if err != nil {
		return subject, client.Snapshot{}, err
	}
	if errors.Is(lookIn(subject, snapshots[0]), os.ErrNotExist) {
		return subject, snapshots[0], errAbsentThen
	}
	return subject, snapshots[0], nil
}

func newSnapshotClone(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "clone PATH NAME DESTINATION",
		Short: "Make a writable copy of a snapshot, without copying data",
		Long: `Make DESTINATION a writable copy of a directory or a file, as it was in a snapshot.
DESTINATION must not exist, and must be in the same mount.

The clone appears whole or not at all, keeps all owners and modes, takes no space
for data until it is written to, and outlives the snapshot. Once it has begun, the
cluster finishes it, even if you interrupt.

Unless you are root, you cannot clone what another user owns into a sticky directory,
such as the top one, nor clone another user's file that you may not both read and write.`,
		Example: `  realmfs snapshot clone shots/010 approved shots/010-relight
  realmfs snapshot clone shots/010/comp.nk monday shots/010/comp-monday.nk`,
		Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := clone(cmd, args[0], args[1], args[2])
			if err != nil {
				return fmt.Errorf("cannot clone %s from snapshot %q to %s: %w", args[0], args[1], args[2], explainRestoreError(err))
			}
			if *asJSON {
				return printJSON(cmd, report)
			}
			cmd.Println("Cloned to", args[2])
			return nil
		},
	}
}

func clone(cmd *cobra.Command, path, name, destination string) (*restoreReport, error) {
	subject, from, err := findSource(cmd, path, name)
	if err != nil {
		return nil, err
	}
	target := splitPath(destination)
	if _, err := os.Stat(target.Dir); err != nil {
		return nil, fmt.Errorf("%s: %w", target.Dir, errors.Unwrap(err))
	}
	if target.Name == "" || target.Name == "." || target.Name == ".." {
		return nil, syscall.EEXIST
	}
	progress, erase := showProgress(cmd, "Cloning", 0)
	defer erase()
	if err = subject.Clone(from.Sequence, target, progress); errors.Is(err, syscall.EPERM) {
		err = errors.New("a clone keeps its owner, so another user's may not go into a sticky directory, and another user's file must be one that you may read and write; use cp")
	}
	return &restoreReport{Path: path, Snapshot: reportSnapshot(subject.Dir, from), Destination: destination}, err
}

func explainRestoreError(err error) error {
	if blocked, ok := errors.AsType[*client.InTheWay](err); ok {
		return fmt.Errorf("that would remove %q, which has snapshots of its own; delete those, or move it elsewhere", blocked.Path)
	}
	if protected, ok := errors.AsType[*client.Protected](err); ok {
		return fmt.Errorf("that would change %q, which was moved there since the snapshot and which you may not change; move it away, or ask root", protected.Path)
	}
	switch {
	case errors.Is(err, syscall.ENOTEMPTY):
		return errors.New("that would remove a directory which has snapshots of its own")
	case errors.Is(err, syscall.EEXIST):
		return errors.New("the destination exists")
	case errors.Is(err, syscall.ECANCELED):
		return errors.New("an administrator aborted it, and it changed nothing")
	case errors.Is(err, syscall.ENAMETOOLONG):
		return fmt.Errorf("%w: a name may have %d bytes, and a directory may be %d levels deep", err, realm.MaxName, realm.MaxDepth)
	case errors.Is(err, syscall.EMLINK):
		return fmt.Errorf("a file would have more than %d links; remove some of those that it has elsewhere", realm.MaxLinks)
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("%w: the cluster, or this credential, may have made as many rollbacks and clones as it ever can", err)
	case errors.Is(err, syscall.EXDEV):
		return errors.New("the destination is in another mount")
	case errors.Is(err, syscall.EPERM):
		return errors.New("only root and the owner of the directory may do that")
	case errors.Is(err, syscall.EROFS):
		return errors.New("either that path is in .snap (give the live one), or the mount is read-only, or its credential is limited to reading")
	}
	return explainDenial(err)
}
