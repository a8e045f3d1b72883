package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// maxPurgeTries is how often a schedule may get a new snapshot in before a directory's removal.
const maxPurgeTries = 16

func newSnapshotPurge(asJSON *bool) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "purge PATH",
		Short: "Remove a directory with its files and its snapshots, also if it is on a schedule",
		Long: `Remove a directory with all that is in it, and the snapshots that were taken of it or
below it, after asking. rm -r cannot, since a directory that has snapshots cannot be
removed, and a schedule keeps taking new ones.

If one of the snapshots is held, nothing is removed. The files go first, so the snapshots
above one that cannot be removed stay. Schedules that were added to the removed
directories end. Patterns above them go on, and ancestors' snapshots keep their copies.`,
		Example: "  realmfs snapshot purge shots/010",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p := &purge{Path: args[0], Deleted: []snapshotReport{}, Ended: []string{}, agreed: map[uint64]bool{}}
			if err := p.run(cmd, yes); err != nil {
				return fmt.Errorf("cannot purge %s: %w", printable(p.Path), explainDenial(err))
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

// purge is the removal of one tree, and its report in --json.
type purge struct {
	Path    string           `json:"path"`
	Deleted []snapshotReport `json:"deleted_snapshots"`
	Ended   []string         `json:"removed_schedules"`

	top    string          // Path, without symbolic links.
	dirs   map[uint64]bool // The inodes of the directories that were in the tree when the user was asked,
	agreed map[uint64]bool // and the sequences of their snapshots.
}

func (p *purge) run(cmd *cobra.Command, yes bool) (err error) {
	if p.top, err = removableDir(p.Path); err != nil {
		return err
	}
	ino := identify(p.top).Ino
	sizes, err := control.Sizes(p.top, false)
	if err != nil {
		return err
	}
	schedules, err := control.Schedules(p.top)
	if err != nil {
		return err
	}
	if err := p.survey(); err != nil {
		return err
	}
	if !yes && !confirm(cmd, fmt.Sprintf("Remove %s for good, with %s (%s) and %s?",
		printable(p.top), count(int(sizes.Total.Files), "file"), formatBytes(sizes.Total.Bytes), count(len(p.agreed), "snapshot"))) {
		return errDeclined
	}
	if identify(p.top).Ino != ino {
		return control.ErrReplaced
	}
	cancelNotice(cmd)
	if err := p.remove(); err != nil {
		return err
	}
	p.endSchedules(cmd, schedules)
	return nil
}

// removableDir returns a path to a directory that has no symbolic links, unless rm -r would refuse it or it is a mount point.
func removableDir(path string) (string, error) {
	subject := splitPath(path)
	if subject.Name == "" || subject.Name == "." || subject.Name == ".." {
		return "", errors.New("give the directory by its name")
	}
	parent, err := filepath.EvalSymlinks(subject.Dir)
	if err != nil {
		return "", err
	}
	dir := filepath.Join(parent, subject.Name)
	switch info, err := os.Lstat(dir); {
	case err != nil:
		return "", errors.Unwrap(err)
	case !info.IsDir():
		return "", syscall.ENOTDIR
	case identify(dir).Dev != identify(parent).Dev:
		return "", errors.New("it is a mount point")
	}
	return dir, nil
}

// dirsIn returns a directory and all below it, each before its subdirectories.
func dirsIn(top string) (dirs []string, _ error) {
	err := filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			dirs = append(dirs, path)
		}
		return err
	})
	return dirs, err
}

// survey finds the snapshots, and whatever forbids the removal.
func (p *purge) survey() error {
	dirs, err := dirsIn(p.top)
	if err != nil {
		return err
	}
	p.dirs = map[uint64]bool{}
	device := identify(p.top).Dev
	for _, dir := range dirs {
		stat := identify(dir)
		if p.dirs[stat.Ino] = true; stat.Dev != device {
			return fmt.Errorf("%s is a mount point", printable(dir))
		}
		snapshots, err := control.Snapshots(dir)
		if err != nil {
			return fmt.Errorf("%s: %w", printable(dir), err)
		}
		for _, s := range slices.DeleteFunc(snapshots, isInherited) {
			if p.agreed[s.Sequence] = true; s.Held {
				return fmt.Errorf("%s: %w", printable(reportSnapshot(dir, s).Path), errHeld(s))
			}
		}
	}
	return nil
}

func (p *purge) remove() error {
	// This leaves the directories that have snapshots, and those above them.
	if err := os.RemoveAll(p.top); !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	dirs, err := dirsIn(p.top)
	if err != nil {
		return err
	}
	for _, dir := range slices.Backward(dirs) {
		if err := p.removeEmptied(dir); err != nil {
			return fmt.Errorf("%s: %w", printable(dir), err)
		}
	}
	return nil
}

// removeEmptied deletes a directory's snapshots only if nothing else keeps it from being removed.
func (p *purge) removeEmptied(dir string) error {
	for range maxPurgeTries {
		if entries, err := os.ReadDir(dir); err != nil {
			return err
		} else if len(entries) > 0 {
			return fmt.Errorf("%s is new, or could not be removed", printable(entries[0].Name()))
		}
		if err := p.deleteSnapshotsOf(dir); err != nil {
			return err
		}
		if err := os.Remove(dir); !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
	}
	return errors.New("it keeps getting new snapshots")
}

func (p *purge) deleteSnapshotsOf(dir string) error {
	snapshots, err := control.Snapshots(dir)
	if err != nil {
		return err
	}
	for _, s := range slices.DeleteFunc(snapshots, isInherited) {
		if foreseen := s.Scheduled && p.dirs[s.Dir]; !foreseen && !p.agreed[s.Sequence] {
			return fmt.Errorf("snapshot %q is new, and was left alone", s.Name)
		}
		if err := control.DeleteSnapshot(dir, s); err == nil {
			p.Deleted = append(p.Deleted, reportSnapshot(dir, s))
		} else if !errors.Is(err, syscall.ENOENT) { // Its schedule may have let it expire.
			return fmt.Errorf("snapshot %q: %w", s.Name, err)
		}
	}
	return nil
}

// endSchedules removes the schedules whose directories have been purged.
func (p *purge) endSchedules(cmd *cobra.Command, schedules []client.Schedule) {
	for _, s := range schedules {
		if !p.dirs[s.Dir] {
			continue
		}
		if err := control.RemoveSchedule(filepath.Dir(p.top), s.ID); err != nil {
			cmd.PrintErrf("Schedule %s of %s has nothing left to do, but could not be removed: %v.\n", s.Name, userName(s.UID), err)
		} else {
			p.Ended = append(p.Ended, s.Name)
		}
	}
}
