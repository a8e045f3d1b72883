package load

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

const snapDir = ".snap"

// again repeats a call that a signal interrupted, as Go's own library does.
func again(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func open(root int, name string, flags int) (fd int, err error) {
	err = again(func() error {
		fd, err = unix.Openat(root, name, flags|unix.O_CLOEXEC, history.FileMode)
		return err
	})
	return fd, err
}

func (c *client) mkdir(name string) error {
	return again(func() error { return unix.Mkdirat(c.root, name, history.DirMode) })
}

func (c *client) unlink(name string, flags int) error {
	return again(func() error { return unix.Unlinkat(c.root, name, flags) })
}

// drain opens a name, and reads it to the end with unix.Read or unix.Getdents.
func (c *client) drain(name string, read func(int, []byte) (int, error), each func([]byte)) error {
	fd, err := open(c.root, name, unix.O_RDONLY)
	if err != nil {
		return fmt.Errorf("open %s: %w", name, err)
	}
	if err := drainOpen(fd, read, each); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	return nil
}

// drainOpen is drain for a descriptor, which it closes.
func drainOpen(fd int, read func(int, []byte) (int, error), each func([]byte)) (err error) {
	buffer := make([]byte, 32<<10)
	for n := 1; n > 0 && err == nil; {
		if err = again(func() error { n, err = read(fd, buffer); return err }); err == nil {
			each(buffer[:n])
		}
		if n == len(buffer) && n < 1<<20 {
			buffer = make([]byte, 8*n)
		}
	}
	return errors.Join(err, unix.Close(fd))
}

func (c *client) readFile(name string) (data []byte, err error) {
	err = c.drain(name, unix.Read, func(more []byte) { data = append(data, more...) })
	return data, err
}

func (c *client) readDir(name string) (names []string, err error) {
	err = c.drain(name, unix.Getdents, func(more []byte) { _, _, names = unix.ParseDirent(more, -1, names) })
	slices.Sort(names)
	return names, err
}

func (c *client) stat(name string) (stat unix.Stat_t, err error) {
	err = again(func() error { return unix.Fstatat(c.root, name, &stat, unix.AT_SYMLINK_NOFOLLOW) })
	if err != nil {
		return stat, fmt.Errorf("stat %s: %w", name, err)
	}
	return stat, nil
}

// scan reads the tree at dir, and records it as if it were at as.
func (c *client) scan(dir, as string, into map[string]history.Entry) error {
	names, err := c.readDir(dir)
	if err != nil {
		return err
	}
	if len(slices.Compact(slices.Clone(names))) != len(names) {
		return fmt.Errorf("a name twice in %s", dir)
	}
	for _, name := range names {
		if name == history.StagesDir {
			continue
		}
		if err := c.scanEntry(path.Join(dir, name), path.Join(as, name), into); err != nil {
			return err
		}
	}
	return nil
}

// scanWithin is scan, but walks the path to dir once, and not twice for each file.
// The steps to a snapshot pass through live directories, and cost as much as all the rest.
func (c *client) scanWithin(dir, as string, into map[string]history.Entry) error {
	top, err := open(c.root, dir, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return fmt.Errorf("open %s: %w", dir, err)
	}
	defer unix.Close(top)
	return (&client{root: top}).scan(".", as, into)
}

func (c *client) scanEntry(name, as string, into map[string]history.Entry) error {
	stat, err := c.stat(name)
	if err != nil {
		return err
	}
	stamp := crc32.ChecksumIEEE(fmt.Append(nil, stat.Mtim, stat.Ctim, stat.Uid, stat.Gid, stat.Size, stat.Nlink))
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		into[as] = history.Entry{Mode: stat.Mode, Stamp: stamp}
		return c.scan(name, as, into)
	}
	data, err := c.readFile(name)
	switch {
	case err != nil:
		return err
	case int64(len(data)) != stat.Size:
		return fmt.Errorf("%s has size %d, but %d bytes", name, stat.Size, len(data))
	case path.Base(as) == history.LogName:
		history.DescribeLog(into, path.Dir(as), data)
	default:
		into[as] = history.Entry{Mode: stat.Mode, Links: int(stat.Nlink), Data: history.Describe(data, history.Owner(as)), Stamp: stamp}
	}
	return nil
}

// removeAll removes a name, and the files and snapshots below it.
func (c *client) removeAll(name string) error {
	stat, err := c.stat(name)
	if err != nil {
		return err
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		return c.unlink(name, 0)
	}
	if err := c.empty(name); err != nil {
		return err
	}
	return c.unlink(name, unix.AT_REMOVEDIR)
}

func (c *client) empty(dir string) error {
	if history.InCommandsDir(dir) {
		if err := c.releaseAll(fmt.Sprintf("/proc/self/fd/%d/%s", c.root, dir)); err != nil {
			return err
		}
	}
	snapshots, err := c.readDir(path.Join(dir, snapDir))
	for _, name := range snapshots {
		if err == nil && !strings.HasPrefix(name, "_") {
			err = c.unlink(path.Join(dir, snapDir, name), unix.AT_REMOVEDIR)
		}
	}
	if err != nil {
		return fmt.Errorf("delete the snapshots of %s: %w", dir, err)
	}
	names, err := c.readDir(dir)
	for _, name := range names {
		if err == nil {
			err = c.removeAll(path.Join(dir, name))
		}
	}
	return err
}
