package purge

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// ErrNew is for something that the survey has not found as it is now.
var ErrNew = errors.New("it is new or has changed, and was left alone")

var (
	errUnexpected = errors.New("it has changed, is being written or has been moved out of the tree, and was left alone")
	errMountPoint = errors.New("it is a mount point")
	errGone       = fmt.Errorf("%w", syscall.ENOENT) // Of a directory that was to be opened.
	errStopped    = errors.New("the purge has failed elsewhere")
)

// directory is what the survey has found at a path.
type directory struct {
	path  string
	ino   uint64
	files map[string]control.Version // All that is not a directory.
	dirs  map[string]*directory

	removed bool
}

func (t *Tree) survey(parent *os.File, path string) (_ *directory, err error) {
	defer func() { err = at(path, err) }()
	dir, ino, err := openDir(parent, filepath.Base(path))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	d := &directory{path: path, ino: ino, files: map[string]control.Version{}, dirs: map[string]*directory{}}
	t.note(func() { t.dirs[ino] = d })
	snapshots, err := control.Snapshots(pathOf(dir))
	if err != nil {
		return nil, err
	}
	own := slices.DeleteFunc(snapshots, func(s client.Snapshot) bool { return s.Dir != ino })
	for _, s := range own {
		if t.note(func() { t.snapshots[s.Sequence] = true }); s.Held {
			return nil, &HeldError{Snapshot{path, s}}
		}
	}
	if len(own) > 0 {
		if err := mayDelete(dir, own[0]); err != nil {
			return nil, err
		}
	}
	var subdirs []string
	err = t.eachPage(dir, func(_ string, page []control.Listed) error {
		for _, entry := range page {
			if entry.IsDir {
				subdirs = append(subdirs, entry.Name)
			} else {
				d.files[entry.Name] = entry.Version
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return d, t.sideBySide(subdirs, func(name string) error {
		subdir, err := t.survey(dir, filepath.Join(path, name))
		if subdir != nil {
			t.note(func() { d.dirs[name] = subdir })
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
	files  func(dir *os.File, d *directory, after string, page []control.Listed) error
	leave  func(parent, dir *os.File, d *directory) error
	inTurn bool // It comes to one directory at a time, in the order of their names.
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
	var subdirs []string
	err = t.eachPage(dir, func(after string, page []control.Listed) error {
		var files []control.Listed
		for _, entry := range page {
			if entry.IsDir && d.dirs[entry.Name] != nil {
				subdirs = append(subdirs, entry.Name)
			} else if d.files[entry.Name] == entry.Version {
				files = append(files, entry)
			} else if ino, err := inodeOf(dir, entry.Name); ino != 0 || err != nil {
				return at(filepath.Join(d.path, entry.Name), cmp.Or(err, ErrNew))
			}
		}
		if visit.files == nil {
			return nil
		}
		return visit.files(dir, d, after, files)
	})
	each := t.sideBySide
	if visit.inTurn {
		each = inTurn
	}
	if err == nil {
		err = each(subdirs, func(name string) error { return t.walk(dir, d.dirs[name], visit) })
	}
	if err != nil || visit.leave == nil {
		return err
	}
	return visit.leave(parent, dir, d)
}

// eachPage lists each page just before it passes it on, with the name that it follows.
func (t *Tree) eachPage(dir *os.File, do func(after string, page []control.Listed) error) error {
	for after := ""; t.failure.Load() == nil; {
		page, more, err := control.List(pathOf(dir), after)
		if err == nil {
			err = do(after, page)
		}
		if err != nil || !more || len(page) == 0 {
			return err
		}
		after = page[len(page)-1].Name
	}
	return errStopped
}

// sideBySide is inTurn with the help of those workers that are free. The first failure stops all of them, anywhere in the tree, and is what each returns.
func (t *Tree) sideBySide(subdirs []string, do func(name string) error) error {
	var running sync.WaitGroup
	work := func(name string) {
		if err := inTurn([]string{name}, do); err != nil {
			t.failure.CompareAndSwap(nil, &err)
		}
	}
	for i := 0; i < len(subdirs) && t.failure.Load() == nil; i++ {
		select {
		case t.workers <- struct{}{}:
			running.Go(func() { work(subdirs[i]); <-t.workers })
		default:
			work(subdirs[i])
		}
	}
	if running.Wait(); t.failure.Load() != nil {
		return *t.failure.Load()
	}
	return nil
}

// inTurn passes over a directory that has gone since it was listed.
func inTurn(subdirs []string, do func(name string) error) error {
	for _, name := range subdirs {
		if err := do(name); err != nil && !errors.Is(err, errGone) {
			return err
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
	} else if errors.Is(err, syscall.ENOENT) && name != "." {
		return nil, 0, errGone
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
