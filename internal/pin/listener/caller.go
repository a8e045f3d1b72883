package listener

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file reaches the memory and the files of the thread that is making a call.

const maxLinks = 40 // As many as Linux follows in one path.

// errHidden says that the kernel does not let this process look into the caller, as if that runs a program which its user cannot read.
var errHidden = errors.New("the caller cannot be examined")

func (c *call) proc(name string) string { return fmt.Sprintf("/proc/%d/%s", c.thread, name) }

func (c *call) read(address uint64, into []byte) error {
	return c.transfer(unix.ProcessVMReadv, address, into)
}

func (c *call) write(address uint64, from []byte) error {
	return c.transfer(unix.ProcessVMWritev, address, from)
}

func (c *call) transfer(move func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), address uint64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(len(data))
	moved, err := move(int(c.thread), []unix.Iovec{local}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0)
	if err != nil && !errors.Is(err, unix.EFAULT) {
		return errHidden
	} else if moved != len(data) {
		return unix.EFAULT
	}
	return nil
}

func (c *call) readString(address uint64) (string, error) {
	const step = 256 // It divides a page, so no read passes the end of a mapping.
	for text := []byte{}; len(text) < unix.PathMax; {
		piece := make([]byte, step-address%step)
		if err := c.read(address, piece); err != nil {
			return "", err
		} else if last, _, ends := bytes.Cut(piece, []byte{0}); ends {
			return string(append(text, last...)), nil
		}
		text, address = append(text, piece...), address+uint64(len(piece))
	}
	return "", unix.ENAMETOOLONG
}

func openPath(dir int, path string, flags int) (int, error) {
	return unix.Openat(dir, path, unix.O_PATH|unix.O_CLOEXEC|flags, 0)
}

// identify asks no file system's server.
func identify(file int) (stat unix.Statx_t, err error) {
	err = unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_MNT_ID, &stat)
	return stat, err
}

// directory opens the caller's "root" or "cwd".
func (c *call) directory(which string) (int, error) {
	dir, err := openPath(unix.AT_FDCWD, c.proc(which), 0)
	if err != nil {
		return -1, errHidden
	}
	return dir, nil
}

// descriptor opens the file that the caller has under a number.
func (c *call) descriptor(number int32) (int, error) {
	file, err := openPath(unix.AT_FDCWD, c.proc(fmt.Sprint("fd/", number)), 0)
	if errors.Is(err, unix.ENOENT) {
		return -1, unix.EBADF
	} else if err == nil {
		return file, nil
	}
	// That directory is root's if the caller dumps no core. A copy of the descriptor comes second, since closing one flushes the file.
	thread, err := procfs.NewProc(int(c.thread))
	if err != nil {
		return -1, errHidden
	}
	status, _ := thread.NewStatus() // Without it the next call fails.
	process, err := unix.PidfdOpen(status.TGID, 0)
	if err != nil {
		return -1, errHidden
	}
	defer unix.Close(process)
	if file, err = unix.PidfdGetfd(process, int(number), 0); err != nil {
		return -1, errHidden
	}
	return file, nil
}

// target has the arguments by which a call such as fstatat names a file.
type target struct {
	dir     int32  // A descriptor, or AT_FDCWD.
	path    uint64 // An address, or 0.
	atFlags uint32
}

// find opens what those mean to the caller.
func (c *call) find(t target) (file int, err error) {
	var path string
	if t.path != 0 {
		if path, err = c.readString(t.path); err != nil {
			return -1, err
		}
	}
	return c.open(t.dir, path, t.atFlags)
}

func (c *call) open(dir int32, path string, atFlags uint32) (at int, err error) {
	switch {
	case path == "" && atFlags&unix.AT_EMPTY_PATH == 0:
		return -1, unix.ENOENT
	case strings.HasPrefix(path, "/"):
		at, err = c.directory("root")
	case dir == unix.AT_FDCWD:
		at, err = c.directory("cwd")
	default:
		at, err = c.descriptor(dir)
	}
	// The kernel would follow links from this process's root, which has the live files at every path. So each step is taken here.
	for links := 0; err == nil && path != ""; {
		name, rest, goesOn := strings.Cut(strings.TrimLeft(path, "/"), "/")
		if goesOn {
			rest = "/" + rest // So a final slash still asks for a directory.
		}
		var target string
		from := at
		at, target, err = c.step(from, cmp.Or(name, "."), goesOn || atFlags&unix.AT_SYMLINK_NOFOLLOW == 0)
		_ = unix.Close(from)
		if path = target + rest; target == "" {
			continue
		} else if links++; links > maxLinks && err == nil {
			return -1, errors.Join(unix.ELOOP, unix.Close(at))
		}
	}
	return at, err
}

// step opens a name in a directory. For a link that is to be followed, it returns the target, and the directory in which that starts.
func (c *call) step(dir int, name string, follows bool) (next int, target string, err error) {
	if name == ".." && c.isRoot(dir) {
		name = "."
	}
	if next, err = openPath(dir, name, unix.O_NOFOLLOW); err != nil || !follows {
		return next, "", err
	} else if stat, err := identify(next); err != nil || stat.Mode&unix.S_IFMT != unix.S_IFLNK {
		return next, "", nil //nolint:nilerr // Its use gives the error.
	}
	defer unix.Close(next)
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(next, &fileSystem) == nil && fileSystem.Type == unix.PROC_SUPER_MAGIC { // Its links lead to files, and not to paths.
		if name == "self" || name == "thread-self" {
			dir, name = unix.AT_FDCWD, c.proc(".")
		}
		next, err = openPath(dir, name, 0)
		return next, "", err
	}
	text := make([]byte, unix.PathMax)
	length, err := unix.Readlinkat(next, "", text)
	if err != nil {
		return -1, "", err
	} else if text[0] == '/' {
		next, err = c.directory("root")
	} else {
		next, err = openPath(dir, ".", 0)
	}
	return next, string(text[:length]), err
}

func (c *call) isRoot(dir int) bool {
	root, err := c.directory("root")
	if err != nil {
		return true
	}
	defer unix.Close(root)
	a, _ := identify(dir) // If either fails, so does the next step.
	b, _ := identify(root)
	return a.Mnt_id == b.Mnt_id && a.Ino == b.Ino
}
