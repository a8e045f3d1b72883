package copier

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// node is an open inode of any type, with the attributes that it had when it was last examined.
type node struct {
	file *os.File
	stat unix.Stat_t
	// inherited has extended attributes that count as its own, unless it has one of the same name.
	inherited map[string][]byte
}

// identity is shared by the hard links of a file.
type identity struct{ device, inode uint64 }

// retry repeats a call that a signal has interrupted. Network file systems allow that
// for any call, and Go's runtime sends itself signals all the time.
func retry(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func openFile(open func() (int, error)) (*os.File, error) {
	var fd int
	if err := retry(func() (err error) { fd, err = open(); return err }); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), ""), nil
}

func newNode(open func() (int, error)) (*node, error) {
	file, err := openFile(open)
	if err != nil {
		return nil, err
	}
	n := &node{file: file}
	if err := n.examine(); err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

func openTop(path string, flags int) (*node, error) {
	top, err := newNode(func() (int, error) { return unix.Open(path, flags|unix.O_DIRECTORY|unix.O_CLOEXEC, 0) })
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return top, nil
}

// child opens a name in a directory without acting on what it leads to, which may be a device.
func (n *node) child(name string) (*node, error) { return n.open(name, unix.O_PATH, 0) }

func (n *node) open(name string, flags int, mode uint32) (*node, error) {
	return newNode(func() (int, error) { return unix.Openat(n.fd(), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, mode) })
}

// create makes an empty regular file. It does not examine it, which may cost a call to a server.
func (n *node) create(name string, mode uint32) (*node, error) {
	file, err := openFile(func() (int, error) {
		return unix.Openat(n.fd(), name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, mode)
	})
	if err != nil {
		return nil, err
	}
	return &node{file: file, stat: unix.Stat_t{Mode: unix.S_IFREG | mode}}, nil
}

// find is child for a path of any number of names.
func (n *node) find(path string) (*node, error) {
	if len(path) >= unix.PathMax {
		cut := strings.LastIndexByte(path[:unix.PathMax], '/')
		dir, err := n.find(path[:cut])
		if err != nil {
			return nil, err
		}
		defer dir.close()
		return dir.find(path[cut+1:])
	}
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	return newNode(func() (int, error) { return unix.Openat2(n.fd(), path, &how) })
}

// subdirectory opens a directory that is on the same mount.
func (n *node) subdirectory(name string) (*node, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV}
	return newNode(func() (int, error) { return unix.Openat2(n.fd(), name, &how) })
}

// reopen gives access to the contents of a regular file or a directory.
func (n *node) reopen(flags int) (*os.File, error) {
	if n.kind() != unix.S_IFREG && !n.isDir() {
		return nil, unix.EINVAL
	}
	return openFile(func() (int, error) {
		fd, err := unix.Open(n.path(), flags|unix.O_NOATIME|unix.O_CLOEXEC, 0)
		if errors.Is(err, unix.EPERM) { // Only the owner may leave the time of access alone.
			return unix.Open(n.path(), flags|unix.O_CLOEXEC, 0)
		}
		return fd, err
	})
}

func (n *node) names() ([]string, error) {
	dir, err := n.reopen(os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

func (n *node) target() (string, error) {
	var buffer [unix.PathMax]byte
	var length int
	err := retry(func() (err error) { length, err = unix.Readlinkat(n.fd(), "", buffer[:]); return err })
	return string(buffer[:max(length, 0)]), err
}

func (n *node) examine() error { return retry(func() error { return unix.Fstat(n.fd(), &n.stat) }) }

func (n *node) fd() int { return int(n.file.Fd()) }

// path leads to the inode itself, even if it is a symbolic link or has lost its name.
func (n *node) path() string { return "/proc/self/fd/" + strconv.Itoa(n.fd()) }

func (n *node) kind() uint32 { return n.stat.Mode & unix.S_IFMT }

func (n *node) isDir() bool { return n.kind() == unix.S_IFDIR }

func (n *node) identity() identity { return identity{n.stat.Dev, n.stat.Ino} }

// close is for a node through which nothing was written. It accepts nil.
func (n *node) close() {
	if n != nil {
		_ = n.file.Close()
	}
}

// isLocked reports whether a user other than root needs unlock to do all that she might with an inode of her own.
func (n *node) isLocked() bool {
	return os.Geteuid() != 0 && n.stat.Mode&n.ownersRights() != n.ownersRights() && int(n.stat.Uid) == os.Geteuid()
}

func (n *node) ownersRights() uint32 {
	if n.isDir() {
		return 0o700
	}
	return 0o600
}

// unlock lets her change a directory, or a file's extended attributes. The mode is put right with the other attributes.
func (n *node) unlock() error {
	if !n.isLocked() {
		return nil
	}
	return retry(func() error {
		if err := unix.Chmod(n.path(), n.stat.Mode&permissions|n.ownersRights()); err != nil {
			return err
		}
		n.stat.Mode |= n.ownersRights()
		return nil
	})
}
