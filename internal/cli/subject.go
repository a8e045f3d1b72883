package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/control"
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
func findSubject(path string, names ...string) (subject control.Subject, snapshots []client.Snapshot, err error) {
	find := func() error {
		snapshots = nil
		for _, name := range names {
			snapshot, err := control.FindSnapshot(subject.Dir, name)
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

func isMounted(dir string) bool {
	_, err := control.Counters(dir)
	return err == nil
}
