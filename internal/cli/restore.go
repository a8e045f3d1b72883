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
snapshot that undoes this. Tasks of 'realmfs pin' that have a live directory in the tree
fail if they write. Files outside the tree are not affected.`

var errAbsentThen = errors.New("it did not exist then")

// restoreReport is a rollback or a clone in --json.
type restoreReport struct {
	Path            string          `json:"path"`
	Snapshot        snapshotReport  `json:"snapshot"`
	Undo            *snapshotReport `json:"undo,omitempty"`
	Destination     string          `json:"destination,omitempty"`
	ID              string          `json:"id"`
	Repeated        bool            `json:"repeated"`               // An earlier command with this id did it.
	FailedTasks     []taskReport    `json:"failed_tasks,omitempty"` // Some of those that were running.
	FailedTaskCount int             `json:"failed_task_count,omitempty"`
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

If the tree changes while it asks, it shows the changes and asks again. With --yes it
takes back whatever has been saved by then.

` + repeatingHelp + "\n\n" + writersWarning,
		Example: `  realmfs snapshot rollback shots/010 before-review
  realmfs snapshot rollback shots/010/render/beauty.104?.exr before-review --yes`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			paths, name := args[:len(args)-1], args[len(args)-1]
			id, err := restoreIDOf(cmd, args)
			if err != nil {
				return err
			}
			reports, err := rollBack(cmd, id, paths, name, yes)
			if err != nil {
				err = failedTo(fmt.Sprintf("roll %s back to snapshot %q", strings.Join(paths[len(reports):], ", "), name), err)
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
	registerRestoreID(cmd)
	return cmd
}

func printRollbacks(cmd *cobra.Command, reports []restoreReport, name string) {
	for _, report := range reports {
		done := fmt.Sprintf("Rolled %s back to %s", report.Path, name)
		if report.Repeated {
			done = fmt.Sprintf("%s had already been rolled back to %s under this id, so nothing was changed now", report.Path, name)
		}
		// An undo snapshot's own name finds it from below too, and is shorter.
		cmd.Printf("%s. To undo that:\n  realmfs snapshot rollback %s %s\n", done, quote(report.Path), client.Snapshot{Name: report.Undo.Name}.OwnName())
		printTasks(cmd.OutOrStdout(), "It has stopped", report.FailedTasks, report.FailedTaskCount)
	}
}

// rollback is that of one path.
type rollback struct {
	cmd        *cobra.Command
	id         restoreID
	index      int // Among the command's paths.
	path, name string

	earlier *earlierRestore // If set, there is nothing left to do.
	subject control.Subject
	to      client.Snapshot
	// These describe the changes that were shown, if any were.
	changes     int
	fingerprint []byte
	// These describe the tasks that ran just before.
	tasks     []taskReport
	taskCount int
}

// rollBack begins only once it has found all the paths in the snapshot. Beside an
// error, it returns the rollbacks that were done before it.
func rollBack(cmd *cobra.Command, id restoreID, paths []string, name string, yes bool) ([]restoreReport, error) {
	reports, planned := []restoreReport{}, make([]*rollback, len(paths))
	var shown []string
	for i, path := range paths {
		r := &rollback{cmd: cmd, id: id, index: i, path: path, name: name}
		planned[i] = r
		err := r.find()
		if err == nil && !yes && r.earlier == nil {
			shown, err = append(shown, path), r.preview()
		}
		if err != nil && len(paths) > 1 {
			return reports, fmt.Errorf("%s: %w", path, err)
		} else if err != nil {
			return reports, err
		}
	}
	if len(shown) > 0 {
		cmd.PrintErrln(writersWarning)
		if err := confirmRollback(cmd, shown...); err != nil {
			return reports, err
		}
	}
	for _, r := range planned {
		report, err := r.run()
		if err != nil {
			return reports, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}

func confirmRollback(cmd *cobra.Command, paths ...string) error {
	if !confirm(cmd, "Roll "+strings.Join(paths, ", ")+" back? The present state is kept as a snapshot.") {
		return errDeclined
	}
	return nil
}

func (r *rollback) find() (err error) {
	if r.earlier, err = r.id.recall(r.index, r.path); err != nil {
		return err
	}
	switch r.subject, r.to, err = findSource(r.cmd, r.path, r.name); {
	case r.earlier != nil && r.earlier.Undo.Sequence == 0:
		return client.ErrIDTaken // By a clone.
	case r.earlier != nil:
		return r.earlier.checkSnapshot(r.name, r.to, err)
	case errors.Is(err, errAbsentThen) && r.to.IsUndo() && lookIn(r.subject, client.Snapshot{}) == nil:
		return nil // It is removed again.
	}
	return err
}

// run asks again for as long as the cluster finds that the tree is no longer as it was shown.
func (r *rollback) run() (restoreReport, error) {
	if r.earlier != nil {
		return r.report(r.earlier.dir, r.earlier.Restored), nil
	}
	for r.cmd.Context().Err() == nil {
		r.findTasks()
		progress, erase := showProgress(r.cmd, "Rolling back", r.changes)
		undo, err := r.id.await(func() (client.Snapshot, error) {
			return r.subject.Rollback(r.to.Sequence, control.RestoreOptions{ID: r.id.of(r.index), Expected: r.fingerprint, Progress: progress})
		})
		if erase(); !errors.Is(err, client.ErrChanged) {
			return r.report(r.subject.Dir, client.Restored{From: r.to, Undo: undo}), explainMemory(err)
		}
		r.cmd.PrintErrf("\n%s has changed since that was shown, so it was not rolled back.\n", r.path)
		if err = r.preview(); err == nil {
			err = confirmRollback(r.cmd, r.path)
		}
		if err != nil {
			return restoreReport{}, err
		}
	}
	return restoreReport{}, r.cmd.Context().Err()
}

func (r *rollback) report(dir string, done client.Restored) restoreReport {
	return restoreReport{
		Path: r.path, Snapshot: reportSnapshot(dir, done.From), Undo: new(reportSnapshot(dir, done.Undo)),
		ID: r.id.text, Repeated: r.earlier != nil, FailedTasks: r.tasks, FailedTaskCount: r.taskCount,
	}
}

func (r *rollback) preview() error {
	cmd := r.cmd
	progress, erase := showProgress(cmd, "Comparing", 0)
	changes, fingerprint, err := r.subject.Preview(r.to.Sequence, progress)
	if erase(); err != nil {
		return explainDiffError(err)
	}
	cmd.PrintErrf("Rolling %s back to %s, taken %s, will do this:\n", r.path, r.name, r.to.Created.Local().Format(time.DateTime))
	for i := range changes {
		if change := &changes[i]; change.Kind == client.Renamed {
			change.Path, change.From = change.From, change.Path
		}
	}
	verbs := map[client.ChangeKind]string{client.Added: "remove", client.Changed: "revert", client.Removed: "restore", client.Renamed: "rename"}
	printChanges(cmd.ErrOrStderr(), changes, previewLines, func(kind client.ChangeKind) string { return verbs[kind] })
	r.findTasks()
	printTasks(cmd.ErrOrStderr(), "It will stop", r.tasks, r.taskCount)
	r.changes, r.fingerprint = len(changes), fingerprint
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
	cmd := &cobra.Command{
		Use:   "clone PATH NAME DESTINATION",
		Short: "Make a writable copy of a snapshot, without copying data",
		Long: `Make DESTINATION a writable copy of a directory or a file, as it was in a snapshot.
DESTINATION must not exist, and must be in the same mount.

The clone appears whole or not at all, keeps all owners and modes, takes no space
for data until it is written to, and outlives the snapshot. Once it has begun, the
cluster finishes it, even if you interrupt.

Unless you are root, you cannot clone what another user owns into a sticky directory,
such as the top one, nor clone another user's file that you may not both read and write.

` + repeatingHelp,
		Example: `  realmfs snapshot clone shots/010 approved shots/010-relight
  realmfs snapshot clone shots/010/comp.nk monday shots/010/comp-monday.nk`,
		Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := restoreIDOf(cmd, args)
			if err != nil {
				return err
			}
			report, err := clone(cmd, id, args[0], args[1], args[2])
			if err != nil {
				return failedTo(fmt.Sprintf("clone %s from snapshot %q to %s", args[0], args[1], args[2]), err)
			}
			if *asJSON {
				return printJSON(cmd, report)
			}
			if report.Repeated {
				cmd.Println("It had already been cloned to", args[2], "under this id, so nothing was changed now.")
			} else {
				cmd.Println("Cloned to", args[2])
			}
			return nil
		},
	}
	registerRestoreID(cmd)
	return cmd
}

func clone(cmd *cobra.Command, id restoreID, path, name, destination string) (*restoreReport, error) {
	earlier, err := id.recall(0, destination)
	if err != nil {
		return nil, err
	}
	report := &restoreReport{Path: path, Destination: destination, ID: id.text, Repeated: earlier != nil}
	// A repeat is sent too, so that the cluster compares its source, unless that has gone since.
	subject, from, err := findSource(cmd, path, name)
	if err != nil && !errors.Is(err, errAbsentThen) && earlier != nil && earlier.Undo.Sequence == 0 {
		report.Snapshot = reportSnapshot(earlier.dir, earlier.From)
		return report, earlier.checkSnapshot(name, from, err)
	} else if err != nil {
		return nil, err
	}
	report.Snapshot = reportSnapshot(subject.Dir, from)
	target := splitPath(destination)
	if _, err := os.Stat(target.Dir); err != nil {
		return nil, fmt.Errorf("%s: %w", target.Dir, errors.Unwrap(err))
	}
	if target.Name == "" || target.Name == "." || target.Name == ".." {
		return nil, syscall.EEXIST
	}
	progress, erase := showProgress(cmd, "Cloning", 0)
	defer erase()
	_, err = id.await(func() (client.Snapshot, error) {
		return client.Snapshot{}, subject.Clone(from.Sequence, target, control.RestoreOptions{ID: id.of(0), Progress: progress})
	})
	if errors.Is(err, syscall.EPERM) {
		err = errors.New("a clone keeps its owner, so another user's may not go into a sticky directory, and another user's file must be one that you may read and write; use cp")
	}
	return report, err
}

func explainRestoreError(err error) error {
	if blocked, ok := errors.AsType[*client.InTheWay](err); ok {
		return fmt.Errorf("that would remove %q, which has snapshots of its own; delete those, or move it elsewhere", blocked.Path)
	}
	if protected, ok := errors.AsType[*client.Protected](err); ok {
		return fmt.Errorf("that would change %q, which was moved there since the snapshot and which you may not change; move it away, or ask root", protected.Path)
	}
	switch {
	case errors.Is(err, client.ErrIDTaken):
		return errors.New("that --id belongs to another rollback or clone; repeat a command exactly as it was, or choose a new id")
	case errors.Is(err, client.ErrOutcomeLost):
		return errors.New("it was begun under that --id, but a forced recovery may have undone it; look at the tree, and if need be run it without the id")
	case errors.Is(err, client.ErrRemains):
		return errors.New("a recovery has found a part of that snapshot lost; copy what you want from it with cp")
	case errors.Is(err, syscall.EBUSY):
		return errors.New("a mirror or a sync has reserved that tree; let it finish, or roll back all of its destination to a copy")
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
