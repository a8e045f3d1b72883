package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
)

// snapshotReport is a snapshot in --json.
type snapshotReport struct {
	Name      string    `json:"name"`
	Path      string    `json:"path"`
	Sequence  uint64    `json:"sequence"`
	Created   time.Time `json:"created"`
	UID       uint32    `json:"uid"`
	Inherited bool      `json:"inherited"` // Taken of an ancestor.
	Held      bool      `json:"held"`
	Scheduled bool      `json:"scheduled"`
	// Frees is the size of the objects that it alone holds, one copy counted. Only list has it.
	Frees *uint64 `json:"frees_bytes,omitempty"`
	// Warnings say which frames are not fit for review. Only create has them.
	Warnings []string `json:"warnings,omitempty"`
}

func reportSnapshot(dir string, s client.Snapshot) snapshotReport {
	path := filepath.Join(dir, realm.SnapDir, s.Name)
	return snapshotReport{
		Name: s.Name, Path: path, Sequence: s.Sequence, Created: s.Created, UID: s.UID,
		Inherited: isInherited(s), Held: s.Held, Scheduled: s.Scheduled,
	}
}

func isInherited(s client.Snapshot) bool { return strings.HasPrefix(s.Name, "_") }

func newSnapshot() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshot",
		Short: "Take, list, compare, roll back to and clone snapshots",
		Long: `Work with the snapshots of a directory in a mount.

Whoever may write to a directory may take and delete its snapshots. mkdir, ls and
rmdir in its hidden .snap directory do the same.

Wherever a command takes PATH NAME, it also takes PATH/.snap/NAME.`,
	}
	asJSON := cmd.PersistentFlags().Bool("json", false, "print JSON")
	cmd.AddCommand(acceptSnapshotPath(newSnapshotCreate(asJSON), newSnapshotDelete(asJSON), newSnapshotFrames(asJSON),
		newSnapshotDiff(asJSON), newSnapshotRollback(asJSON), newSnapshotClone(asJSON), newSnapshotHold(asJSON), newSnapshotRelease(asJSON))...)
	cmd.AddCommand(newSnapshotList(asJSON), newSnapshotListAll(asJSON), newSnapshotPurge(asJSON), newSnapshotUnfinished(),
		newSnapshotRange(asJSON), newSnapshotIgnore(asJSON), newSchedule(asJSON), newSnapshotAbort(asJSON))
	attend(cmd)
	return cmd
}

func newSnapshotList(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "list PATH",
		Short: "List the snapshots that hold a directory, oldest first",
		Long: `List the snapshots that hold a directory, oldest first.

Those that were taken of an ancestor are called _NAME_INODE.

FREES is the size of the 1 MiB pieces of files that only this snapshot has, counted
once; the stores hold three copies. What two snapshots share counts for neither;
'realmfs du --snapshots' includes that.
Deleting the snapshot frees just that, if files were replaced or removed. A piece that
was changed in place shares its unchanged bytes with its successor and still counts
in full, so then less is freed. Of a piece that was cut short, only the rest counts.
What a backup of the metadata names is freed only when that expires.`,
		Example: "  realmfs snapshot list shots/010",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			snapshots, err := control.Snapshots(args[0])
			var frees []uint64
			if err == nil {
				progress, erase := showProgress(cmd, "Measuring", len(snapshots))
				frees, err = control.Exclusive(args[0], snapshots, progress)
				erase()
			}
			if err != nil {
				return fmt.Errorf("cannot list the snapshots of %s: %w", args[0], explainSnapshotError(err))
			}
			reports := []snapshotReport{}
			for i, s := range snapshots {
				reports = append(reports, reportSnapshot(args[0], s))
				reports[i].Frees = &frees[i]
			}
			if *asJSON {
				return printJSON(cmd, reports)
			}
			return printSnapshots(cmd, args[0], reports)
		},
	}
}

func printSnapshots(cmd *cobra.Command, dir string, reports []snapshotReport) error {
	if len(reports) == 0 {
		cmd.Printf("%s has no snapshots.\n", dir)
		return nil
	}
	say, flush := newTable(cmd.OutOrStdout())
	say("NAME\tCREATED\tBY\tFREES\tHELD")
	for _, s := range reports {
		by, held := userName(s.UID), "-"
		if s.Scheduled {
			by += " (schedule)"
		}
		if s.Held {
			held = "held"
		}
		say("%s\t%s\t%s\t%s\t%s", printable(s.Name), s.Created.Local().Format(time.DateTime), by, formatBytes(*s.Frees), held)
	}
	if err := flush(); err != nil {
		return err
	}
	if slices.ContainsFunc(reports, func(s snapshotReport) bool { return *s.Frees > 0 }) {
		cmd.PrintErrln("FREES counts whole 1 MiB pieces of files. Where a piece was only partly overwritten, less is freed.")
	}
	return nil
}

// ownSnapshot finds one that was taken of the directory itself.
func ownSnapshot(dir, name string) (client.Snapshot, error) {
	snapshots, err := control.Snapshots(dir)
	if err != nil {
		return client.Snapshot{}, err
	}
	return ownAmong(snapshots, name)
}

func ownAmong(snapshots []client.Snapshot, name string) (client.Snapshot, error) {
	index := slices.IndexFunc(snapshots, func(s client.Snapshot) bool { return s.Name == name })
	switch {
	case index < 0:
		return client.Snapshot{}, errors.New("there is none of that name; see 'realmfs snapshot list'")
	case strings.HasPrefix(name, "_"):
		return client.Snapshot{}, errors.New("it was taken of an ancestor; give that directory")
	}
	return snapshots[index], nil
}

// explainGone is for a change to a snapshot that was there a moment ago.
func explainGone(err error) error {
	if errors.Is(err, syscall.ENOENT) {
		return errors.New("it has been deleted meanwhile; if there is one of that name now, that is another, and was left alone")
	}
	return err
}

func explainSnapshotError(err error) error {
	switch {
	case errors.Is(err, os.ErrExist):
		return errors.New("it has one of that name already")
	case errors.Is(err, syscall.EINVAL):
		return errors.New(`a name must not be empty, ".", ".." or ".snap", start with "_", or contain "/"`)
	case errors.Is(err, syscall.ENAMETOOLONG):
		return fmt.Errorf("%w: a snapshot's may have %d bytes", err, realm.MaxSnapshotName)
	case errors.Is(err, syscall.EBUSY):
		return errors.New("a rollback or a clone is using it; try again when that is over")
	}
	return explainDenial(err)
}

// explainDenial has only an errno to go by, since that is all that a mount passes on.
func explainDenial(err error) error {
	switch {
	case errors.Is(err, syscall.EROFS):
		return errors.New("either that path is in .snap (give the live directory), or the mount is read-only, or its credential is limited to reading")
	case errors.Is(err, syscall.EACCES):
		return fmt.Errorf("%w, by the directory's mode or by the role or subtrees of the mount's credential", err)
	}
	return err
}
