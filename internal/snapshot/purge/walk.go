package purge

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// ErrNew is for something that the survey has not found as it is now.
var ErrNew = errors.New("it is new or has changed, and was left alone")

var errMountPoint = errors.New("it is a mount point")

// directory is what the survey has found at a path.
type directory struct {
	path  string
	ino   uint64
	files map[string]version // All that is not a directory.
	dirs  map[string]*directory

	removed bool
}

// version tells a file from another of its name, and from itself after a write.
type version struct {
	ino      uint64
	size     int64
	modified unix.Timespec
}

func versionOf(stat *unix.Stat_t) version { return version{stat.Ino, stat.Size, stat.Mtim} }

func isDir(stat *unix.Stat_t) bool { return stat.Mode&unix.S_IFMT == unix.S_IFDIR }

func (t *Tree) survey(parent *os.File, path string) (_ *directory, err error) {
	defer func() { err = at(path, err) }()
	dir, ino, err := openDir(parent, filepath.Base(path))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	d := &directory{path: path, ino: ino, files: map[string]version{}, dirs: map[string]*directory{}}
	t.dirs[ino] = d
	snapshots, err := control.Snapshots(pathOf(dir))
	if err != nil {
		return nil, err
	}
	own := slices.DeleteFunc(snapshots, func(s client.Snapshot) bool { return s.Dir != ino })
	for _, s := range own {
		if t.snapshots[s.Sequence] = true; s.Held {
			return nil, &HeldError{Snapshot{path, s}}
		}
	}
	if len(own) > 0 {
		if err := mayDelete(dir, own[0]); err != nil {
			return nil, err
		}
	}
	return d, eachEntry(dir, path, func(name string, stat *unix.Stat_t) (err error) {
		if isDir(stat) {
			d.dirs[name], err = t.survey(dir, filepath.Join(path, name))
		} else {
			d.files[name] = versionOf(stat)
		}
		return err
	})
}

// mayDelete tries the right to delete a directory's snapshots, by asking for one with a sequence that none has.
func mayDelete(dir *os.File, s client.Snapshot) error {
	s.Sequence = math.MaxUint64
	if err := control.DeleteSnapshot(pathOf(dir), s); !errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("its snapshots cannot be deleted: %w", err)
	}
	return nil
}

// visitor says what to do with things that are still as the survey has found them. Either function may be nil.
type visitor struct {
	file  func(dir *os.File, name string) error
	leave func(parent, dir *os.File, d *directory) error
}

// walk stops at the first thing that the survey has not found. What has gone since is passed over.
func (t *Tree) walk(parent *os.File, d *directory, visit visitor) (err error) {
	defer func() { err = at(d.path, err) }()
	dir, ino, err := openDir(parent, filepath.Base(d.path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if ino != d.ino {
		return control.ErrReplaced
	}
	if _, err := t.checkSnapshots(dir); err != nil {
		return err
	}
	err = eachEntry(dir, d.path, func(name string, stat *unix.Stat_t) error {
		switch {
		case isDir(stat) && d.dirs[name] != nil:
			return t.walk(dir, d.dirs[name], visit)
		case d.files[name] != versionOf(stat):
			return ErrNew
		case visit.file != nil:
			return visit.file(dir, name)
		}
		return nil
	})
	if err != nil || visit.leave == nil {
		return err
	}
	return visit.leave(parent, dir, d)
}

// eachEntry examines each name just before it passes it on.
func eachEntry(dir *os.File, path string, do func(name string, stat *unix.Stat_t) error) error {
	names, err := namesIn(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		var stat unix.Stat_t
		err := retry(func() error { return unix.Fstatat(int(dir.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW) })
		if errors.Is(err, syscall.ENOENT) {
			continue
		} else if err == nil {
			err = do(name, &stat)
		}
		if err != nil {
			return at(filepath.Join(path, name), err)
		}
	}
	return nil
}

// at gives an error its path, unless it has one.
func at(path string, err error) error {
	if _, hasPath := errors.AsType[*fs.PathError](err); err == nil || hasPath {
		return err
	}
	return &fs.PathError{Op: "purge", Path: path, Err: err}
}

// openDir follows no symbolic link, and enters no mount.
func openDir(parent *os.File, name string) (dir *os.File, ino uint64, _ error) {
	how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV}
	var fd int
	err := retry(func() (err error) { fd, err = unix.Openat2(int(parent.Fd()), name, &how); return err })
	if errors.Is(err, syscall.EXDEV) {
		return nil, 0, errMountPoint
	} else if err != nil {
		return nil, 0, err
	}
	dir = os.NewFile(uintptr(fd), name)
	var stat unix.Stat_t
	if err := retry(func() error { return unix.Fstat(fd, &stat) }); err != nil {
		dir.Close()
		return nil, 0, err
	}
	return dir, stat.Ino, nil
}

// namesIn opens the directory anew, and so lists it as it is now.
func namesIn(dir *os.File) ([]string, error) {
	listing, _, err := openDir(dir, ".")
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	names, err := listing.Readdirnames(0)
	return names, errors.Unwrap(err) // Its path is only a dot.
}

// unlink takes a name that is gone for removed.
func unlink(dir *os.File, name string, flags int) error {
	if err := retry(func() error { return unix.Unlinkat(int(dir.Fd()), name, flags) }); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	return nil
}

// pathOf leads to an open directory, whatever becomes of its name.
func pathOf(dir *os.File) string { return "/proc/self/fd/" + strconv.Itoa(int(dir.Fd())) }

// retry repeats a call that a signal has interrupted.
func retry(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
