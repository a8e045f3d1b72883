package pin

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// maxTries bounds how often a start is repeated because of publishes.
const maxTries = 20

// ErrMoved says that a directory left its path before it was pinned. The pin may then have a state that the path never had.
var ErrMoved = errors.New("it keeps being replaced before it can be pinned")

// UntilSettled repeats a start that fails with ErrMoved.
func UntilSettled(start func() error) (err error) {
	for range maxTries {
		if err = start(); !errors.Is(err, ErrMoved) {
			break
		}
	}
	return err
}

// CheckStill follows the pin of an open directory. It gives ErrMoved unless the path by which that was opened still leads to it.
func CheckStill(given string, dir *os.File) error {
	found, _, _, err := openDirectory(given, true)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return ErrMoved
	} else if err != nil {
		return err
	}
	defer found.Close()
	now, err := InodeOf(found)
	if then, _ := InodeOf(dir); err == nil && now != then {
		return ErrMoved
	}
	return err
}

// pin has the mount offer the state that a pinned item is to show. It must not run on the launch's thread, whose walks may be old.
func (l *layout) pin(m *mount, it *item) (source string, _ error) {
	switch {
	case it.detail != "":
		tree := it.tree
		tree.Path = it.path
		snapshot, err := tree.Find(l.task.FindSnapshot)
		if err != nil {
			return "", err
		}
		state, err := m.task.Pin(it.dir, snapshot.Sequence)
		return state.Source, err
	case it.tree.Sequence != 0:
		return useInput(m, it)
	}
	state, err := m.task.Pin(it.dir, 0, inodeNumbers(it.inner, pinned, live)...)
	// A pin from before the directory was opened has the state that it had then, since it is shared only while nothing changes.
	if err == nil && state.Age <= time.Since(l.begun) || errors.Is(err, syscall.ENOENT) {
		err = cmp.Or(CheckStill(it.tree.Path, it.dir), err)
	}
	return state.Source, err
}

func useInput(m *mount, it *item) (string, error) {
	source, err := m.task.UseInput(it.dir, it.tree.Sequence)
	switch {
	case errors.Is(err, syscall.ENOENT):
		return "", errors.New("its state for this take is no longer kept: begin a fix that names its inputs")
	case errors.Is(err, syscall.EXDEV):
		return "", errors.New("a directory above it has been moved or replaced since the take began")
	case errors.Is(err, syscall.EACCES):
		return "", fmt.Errorf("%w: this user or credential could not reach it when the take began: begin a fix that names its inputs", err)
	}
	return source, err
}

// Find returns a tree's named snapshot. One that has a Sequence is found even if others have taken its name since.
func (t Tree) Find(byName func(control.Subject, string) (client.Snapshot, error)) (client.Snapshot, error) {
	isMeant := func(s client.Snapshot) bool {
		if t.Origin != 0 { // A sequence may mean another at a mirror.
			return s.IdentityOf(s.Dir) == t.Origin
		}
		return t.Sequence == 0 || s.Sequence == t.Sequence
	}
	snapshot, err := byName(control.Subject{Dir: t.Path}, t.Snapshot)
	switch {
	case err == nil && isMeant(snapshot):
		return snapshot, nil
	case t.Sequence == 0 && errors.Is(err, syscall.ENOENT):
		return snapshot, fmt.Errorf("it is in no snapshot called %q; 'realmfs snapshot list' shows those that it is in", t.Snapshot)
	case t.Sequence == 0:
		return snapshot, err
	}
	if all, err := control.Snapshots(t.Path); err != nil {
		return snapshot, err
	} else if i := slices.IndexFunc(all, isMeant); i >= 0 {
		return all[i], nil
	}
	const advice = "begin a fix that names its inputs"
	if errors.Is(err, syscall.ENOENT) {
		return snapshot, fmt.Errorf("it is in no snapshot called %q any more: %s", t.Snapshot, advice)
	}
	return snapshot, fmt.Errorf("the snapshot %q is not the one that had this name when the take began: %s", t.Snapshot, advice)
}
