package copies

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// artist changes a tree at random. Its few names make renames form chains and cycles,
// and make one name a file, a directory and a link in turn.
type artist struct {
	*testing.T
	random       *rand.Rand
	top, outside string
}

func (a artist) pick() (dir, file, anything string) {
	var dirs, files, all []string
	check(a.T, filepath.WalkDir(a.top, func(path string, entry fs.DirEntry, err error) error {
		if entry.IsDir() {
			dirs = append(dirs, path)
		} else if entry.Type().IsRegular() {
			files = append(files, path)
		}
		if path != a.top {
			all = append(all, path)
		}
		return err
	}))
	one := func(paths []string) string {
		if len(paths) == 0 {
			return a.top + "/missing"
		}
		return paths[a.random.IntN(len(paths))]
	}
	return one(dirs), one(files), one(all)
}

func (a artist) write(path string, flags int, offset int64) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|flags, 0o644)
	if err == nil {
		_, err = file.WriteAt(fmt.Append(nil, a.random.Uint64()), offset)
		check(a.T, err, file.Close())
	}
}

// change ignores refusals, since many of its calls make no sense.
func (a artist) change() {
	dir, file, anything := a.pick()
	_, _, other := a.pick()
	fresh, offset := fmt.Sprint(dir, "/", a.random.IntN(5)), a.random.Int64N(3*mib)
	moves := []func() error{
		func() error { return os.Mkdir(fresh, 0o755) },
		func() error { return os.MkdirAll(fresh+"/0", 0o750) },
		func() error { a.write(fresh, os.O_CREATE|os.O_TRUNC, 0); return nil },
		func() error { a.write(fresh, os.O_CREATE, offset); return nil },
		func() error { a.write(file, 0, offset); return nil },
		func() error { return os.Truncate(file, offset) },
		func() error { return os.Link(file, fresh) },
		func() error { return os.Symlink(fmt.Sprint("nowhere", offset), fresh) },
		func() error { return unix.Mkfifo(fresh, 0o640) },
		func() error { return unix.Rename(anything, fresh) },
		func() error { return unix.Rename(anything, other) },
		func() error {
			return unix.Renameat2(unix.AT_FDCWD, anything, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE)
		},
		func() error { return unix.Rename(anything, fmt.Sprint(a.outside, "/", offset%3)) },
		func() error { return unix.Rename(fmt.Sprint(a.outside, "/", offset%3), fresh) },
		func() error { return os.Remove(anything) },
		func() error { return os.Chmod(file, fs.FileMode(0o600|offset&0o177)) },
		func() error { return os.Lchown(anything, int(offset%3), int(offset%2)) },
		func() error { return os.Chtimes(dir, time.Time{}, time.Unix(offset, 0)) },
		func() error { return unix.Lsetxattr(anything, "user.take", fmt.Append(nil, offset)[1:], 0) },
		func() error { return unix.Lremovexattr(anything, "user.take") },
		func() error { return a.replaceDirectory(dir) },
	}
	_ = moves[a.random.IntN(len(moves))]()
}

// replaceDirectory leaves all paths below a directory as they were, in a new directory.
func (a artist) replaceDirectory(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil || dir == a.top || os.Rename(dir, dir+"x") != nil {
		return err
	}
	check(a.T, os.Mkdir(dir, 0o755))
	for _, entry := range entries {
		check(a.T, os.Rename(dir+"x/"+entry.Name(), dir+"/"+entry.Name()))
	}
	return nil
}
