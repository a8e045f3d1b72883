package copier

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	permissions = 0o7777
	// selinuxLabel is given by the policy of each machine, so it is neither copied nor removed.
	selinuxLabel = "security.selinux"
)

var errIgnored = errors.New("the file system stored another value")

// keepAttributes gives an inode of the destination the attributes of the source, and
// reports each that it cannot keep. The order matters: a new owner clears the setuid
// bit, an ACL changes the mode, and the time says that all else is done.
func (c *Copier) keepAttributes(path string, source, destination *node) error {
	if err := destination.examine(); err != nil {
		return err
	}
	wanted, present := source.stat, &destination.stat
	keep := func(attribute string, isKept func() bool, set func() error) bool {
		if isKept() {
			return true
		}
		err := retry(set)
		if err == nil {
			err = destination.examine()
		}
		if err == nil && !isKept() {
			err = errIgnored
		}
		if err != nil {
			c.lose(path, attribute, err)
		}
		return err == nil
	}
	owned := keep("owner",
		func() bool { return present.Uid == wanted.Uid && present.Gid == wanted.Gid },
		func() error {
			return unix.Fchownat(destination.fd(), "", int(wanted.Uid), int(wanted.Gid), unix.AT_EMPTY_PATH)
		})
	if !owned && !source.isDir() {
		wanted.Mode &^= unix.S_ISUID | unix.S_ISGID // They would lend the wrong user's rights.
	}
	aclKept, err := c.keepXattrs(path, source, destination)
	if err != nil {
		return err
	}
	if !aclKept {
		wanted.Mode &^= unix.S_IRWXG // These bits are the ACL's mask, and not the rights of the group.
	}
	keep("mode",
		func() bool { return present.Mode == wanted.Mode || source.kind() == unix.S_IFLNK },
		func() error { return unix.Chmod(destination.path(), wanted.Mode&permissions) })
	keep("time",
		func() bool { return present.Mtim == wanted.Mtim },
		func() error { return unix.UtimesNano(destination.path(), []unix.Timespec{wanted.Atim, wanted.Mtim}) })
	return nil
}

// keepXattrs reports whether the ACL that governs access, if there is one, has been kept.
func (c *Copier) keepXattrs(path string, source, destination *node) (aclKept bool, _ error) {
	const accessACL = "system.posix_acl_access"
	wanted, err := source.xattrs()
	if err != nil {
		return false, err
	}
	present, err := destination.xattrs()
	if err != nil || maps.EqualFunc(wanted, present, bytes.Equal) {
		return true, err
	}
	if err := destination.unlock(); err != nil {
		return false, err
	}
	for name := range present {
		if wanted[name] != nil {
			continue
		}
		if err := retry(func() error { return unix.Removexattr(destination.path(), name) }); err != nil {
			c.lose(path, "absence of "+name, err)
		}
	}
	aclKept = true
	// In this order the ACL, which may take away the right to set the others, comes after "user.".
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(wanted))) {
		if present[name] != nil && bytes.Equal(present[name], wanted[name]) {
			continue
		}
		if err := retry(func() error { return unix.Setxattr(destination.path(), name, wanted[name], 0) }); err != nil {
			c.lose(path, name, err)
			aclKept = aclKept && name != accessACL
		}
	}
	return aclKept, destination.examine()
}

// xattrs returns an inode's extended attributes. No value is nil.
func (n *node) xattrs() (map[string][]byte, error) {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	fetch := func(call func([]byte) (int, error)) (value []byte, err error) {
		// The kernel allocates as much as it is offered, so a small offer comes first.
		for _, size := range []int{1 << 10, 1 << 16} {
			var length int
			err = retry(func() (err error) { length, err = call(buffer[:size]); return err })
			if !errors.Is(err, unix.ERANGE) {
				return bytes.Clone(buffer[:max(length, 0)]), err
			}
		}
		return nil, err
	}
	list, err := fetch(func(into []byte) (int, error) { return unix.Listxattr(n.path(), into) })
	if errors.Is(err, unix.EOPNOTSUPP) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	values := map[string][]byte{}
	for name := range strings.SplitSeq(string(list), "\x00") {
		if name == "" || name == selinuxLabel {
			continue
		}
		if values[name], err = fetch(func(into []byte) (int, error) { return unix.Getxattr(n.path(), name, into) }); err != nil {
			return nil, err
		}
	}
	return values, nil
}
