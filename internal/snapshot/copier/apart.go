package copier

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// errOwnTop is for a tree that has come to lie in the other, or that a mount shows there.
var errOwnTop = errors.New("this is the top of the copy's other tree, and was left alone")

// VolumeOf names the file system of a directory, if mounts with different device numbers can show the same one. Otherwise it returns 0.
type VolumeOf func(dir string) (uint64, error)

// same reports whether two open directories are one. The function may be nil.
func (volumeOf VolumeOf) same(a, b *node) (bool, error) {
	if a.stat.Ino != b.stat.Ino || a.stat.Dev == b.stat.Dev || volumeOf == nil {
		return a.identity() == b.identity(), nil
	}
	first, err := volumeOf(a.path())
	second, otherErr := volumeOf(b.path())
	return first != 0 && first == second, errors.Join(err, otherErr)
}

// keepOut refuses a directory that is the given top.
func (volumeOf VolumeOf) keepOut(dir, top *node) error {
	if same, err := volumeOf.same(dir, top); !same {
		return err
	}
	return errOwnTop
}

// CheckApart refuses trees of which one contains the other, through whichever mounts they
// are named. The copy would remove its own source, or never end.
func CheckApart(source, destination string, volumeOf VolumeOf) error {
	_, err := os.Stat(destination)
	existing, isMissing := destination, errors.Is(err, fs.ErrNotExist)
	if isMissing {
		existing, _ = filepath.Split(strings.TrimRight(destination, "/"))
		existing += "."
	}
	nested, err := volumeOf.contains(source, existing)
	if err == nil && !nested && !isMissing {
		nested, err = volumeOf.contains(destination, source)
	}
	if nested {
		return fmt.Errorf("one of %s and %s is inside the other", source, destination)
	}
	return err
}

// contains looks for the inner directory in the outer, under each ending of the inner's paths.
// Going up from the inner would stop at the top of its mount.
func (volumeOf VolumeOf) contains(outerPath, innerPath string) (bool, error) {
	outer, err := openTop(outerPath, unix.O_PATH)
	if err != nil {
		return false, err
	}
	defer outer.close()
	inner, err := openTop(innerPath, unix.O_PATH)
	if err != nil {
		return false, err
	}
	defer inner.close()
	paths, err := pathsOf(inner)
	if err != nil {
		return false, err
	}
	for _, ending := range endingsOf(paths) {
		found, err := outer.find(ending)
		if errno, _ := errors.AsType[unix.Errno](err); slices.Contains([]unix.Errno{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.EACCES}, errno) {
			continue // A copy would not get there either.
		} else if err != nil {
			return false, &fs.PathError{Op: "open", Path: filepath.Join(outerPath, ending), Err: err}
		}
		same, err := volumeOf.same(found, inner)
		if found.close(); same || err != nil {
			return same, err
		}
	}
	return false, nil
}

// pathsOf returns where this process sees a directory, and where it may lie in its file system. A bind mount makes those differ.
func pathsOf(dir *node) ([]string, error) {
	visible, err := os.Readlink(dir.path())
	if err != nil {
		return nil, err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.ParentsFilter(visible))
	paths := []string{visible}
	for _, mount := range mounts {
		if below, _ := filepath.Rel(mount.Mountpoint, visible); filepath.IsLocal(below) {
			paths = append(paths, filepath.Join(mount.Root, below))
		}
	}
	return paths, err
}

// endingsOf gives ".", "a/b" and "b" for "/a/b".
func endingsOf(paths []string) []string {
	endings := []string{"."}
	for _, path := range paths {
		for i := range len(path) - 1 {
			if path[i] == '/' {
				endings = append(endings, path[i+1:])
			}
		}
	}
	slices.Sort(endings)
	return slices.Compact(endings)
}
