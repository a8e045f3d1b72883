package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
)

var errNoSnapshot = errors.New("no snapshot of that name holds it; see 'realmfs snapshot list'")

// splitPath leaves any ".." for the kernel to resolve.
func splitPath(path string) control.Subject {
	dir, name := filepath.Split(strings.TrimRight(path, "/"))
	if dir == "" {
		dir = "."
	}
	return control.Subject{Dir: dir, Name: name}
}

// findSubject takes a path for the directory that it leads to, if the snapshots
// hold that. Otherwise it is a name in its parent: a file, or what has since been
// removed or replaced.
func findSubject(cmd *cobra.Command, path string, names ...string) (subject control.Subject, snapshots []client.Snapshot, err error) {
	defer func() {
		for i := 0; err == nil && i < len(names); i++ {
			tellChoice(cmd, subject.Dir, names[i], snapshots[i])
		}
	}()
	find := func() error {
		snapshots, subject.Ino = nil, identify(subject.Dir).Ino
		for _, name := range names {
			snapshot, err := findSnapshot(subject, name)
			if err != nil {
				return err
			}
			snapshots = append(snapshots, snapshot)
		}
		return nil
	}
	if info, err := os.Lstat(path); err == nil && info.IsDir() {
		subject = control.Subject{Dir: path}
		if err := find(); !errors.Is(err, syscall.ENOENT) {
			return subject, snapshots, err
		}
	}
	if subject = splitPath(path); subject.Name == "" || subject.Name == "." || subject.Name == ".." {
		return subject, nil, errNoSnapshot
	}
	if _, err := os.Stat(subject.Dir); err != nil {
		return subject, nil, fmt.Errorf("%s: %w", subject.Dir, errors.Unwrap(err))
	}
	_, exists := os.Lstat(path)
	if err = find(); errors.Is(err, syscall.ENOENT) || errors.Is(err, control.ErrNotMounted) && exists == nil && isMounted(path) {
		err = errNoSnapshot
	}
	return subject, snapshots, err
}

// lookIn fails unless a snapshot has the subject. The zero snapshot is the live tree.
func lookIn(subject control.Subject, snapshot client.Snapshot) error {
	dir := subject.Dir
	if snapshot.Sequence != 0 {
		dir += "/" + realm.SnapDir + "/" + snapshot.Name
	}
	_, err := os.Lstat(dir + "/" + subject.Name)
	return err
}

// findSnapshot explains an ambiguous name.
func findSnapshot(subject control.Subject, name string) (client.Snapshot, error) {
	snapshot, err := subject.FindSnapshot(name)
	ambiguous, ok := errors.AsType[*client.Ambiguous](err)
	if !ok {
		return snapshot, err
	}
	text, advice := "that is ambiguous, and could mean:", ""
	for _, c := range ambiguous.Candidates {
		s, what := c.Snapshot, "this directory"
		if c.Predecessor {
			what, advice = "what had its path then", " To roll back to what had the path, first move this directory aside."
		}
		text += fmt.Sprintf("\n  %s in %s, taken of %s by %s at %s",
			what, printable(s.Name), takenOf(subject.Dir, s), userName(s.UID), s.Created.Local().Format(time.DateTime))
	}
	return snapshot, fmt.Errorf("%s\nGive a name in that form to mean this directory, %s, wherever it was then.%s", text, printable(subject.Dir), advice)
}

// tellChoice says whose snapshot a name has led to, unless it is in the directory's own .snap.
func tellChoice(cmd *cobra.Command, dir, name string, s client.Snapshot) {
	if asJSON, _ := cmd.Flags().GetBool("json"); !asJSON && s.Name != name {
		cmd.PrintErrf("Using the snapshot %s of %s.\n", printable(name), takenOf(dir, s))
	}
}

// takenOf names the directory on which a snapshot was taken, by its path if it is still above dir.
func takenOf(dir string, s client.Snapshot) string {
	path, err := filepath.EvalSymlinks(dir)
	if err == nil {
		path, err = filepath.Abs(path)
	}
	for mount := identify(dir).Dev; err == nil && path != "/"; path = filepath.Dir(path) {
		if above := identify(path); above.Dev == mount && above.Ino == s.Dir {
			return printable(path)
		}
	}
	return fmt.Sprint("the directory with inode ", s.Dir)
}

// identify returns zeros for a path that leads nowhere, which whoever uses it will find out.
func identify(path string) (stat syscall.Stat_t) {
	_ = syscall.Stat(path, &stat)
	return stat
}

func isMounted(dir string) bool {
	_, err := control.Counters(dir)
	return err == nil
}
