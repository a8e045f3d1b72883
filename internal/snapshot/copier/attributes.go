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
	privileges  = unix.S_ISUID | unix.S_ISGID
	unchanged   = 1<<32 - 1 // As an id for chown.
	// selinuxLabel is given by the policy of each machine, so it is neither copied nor removed.
	selinuxLabel = "security.selinux"
)

var (
	errIgnored    = errors.New("the file system stored another value")
	errOtherGroup = errors.New("it would give the rights of the file's group to another")
)

// keepAttributes gives an inode of the destination the attributes of the source, and
// reports each that it cannot keep. The order matters: a new owner clears the setuid
// bit, an ACL changes the mode, and the time says that all else is done.
func (c *Copier) keepAttributes(path string, source, destination *node) error {
	if err := destination.examine(); err != nil {
		return err
	}
	wanted, present := source.stat, &destination.stat
	var settings []setting
	keep := func(attribute string, isKept func() bool, set func() error) bool {
		if isKept() {
			return true
		}
		if err := retry(set); err != nil {
			c.lose(path, attribute, err)
			return false
		}
		settings = append(settings, setting{attribute, isKept})
		return true
	}
	keepID := func(attribute string, compare func(a, b *node) likeness, uid, gid uint32) bool {
		return keep(attribute, func() bool { return compare(source, destination) == same }, func() error {
			if err := destination.chown(uid, gid); err != nil || compare(source, destination) == same {
				return err
			}
			return errUnmapped
		})
	}
	along := wanted.Gid // Setting both at once saves a call.
	if along == unmappedGID() {
		along = unchanged
	}
	owned := keepID("owner", compareOwners, wanted.Uid, along)
	grouped := keepID("group", compareGroups, unchanged, wanted.Gid)
	if (!owned || !grouped) && !source.isDir() {
		wanted.Mode &^= privileges // They would lend the wrong user's rights.
	}
	xattrs, err := source.xattrs()
	var allowed uint32
	if err == nil {
		wanted.Mode = modeWith(xattrs[accessACL], wanted.Mode)
		allowed, err = c.keepXattrs(path, xattrs, source, destination)
	}
	if err != nil {
		c.lose(path, "extended attributes", err)
	}
	wanted.Mode &= allowed | ^uint32(groupAndOthers)
	// Users who were in the group are now among the others, and the other way round. A copy that may be right is left alone.
	if !grouped && (present.Mode != wanted.Mode || compareGroups(source, destination) == different) {
		wanted.Mode = forAnyGroup(wanted.Mode)
	}
	keep("mode",
		func() bool { return present.Mode == wanted.Mode || source.kind() == unix.S_IFLNK },
		func() error { return unix.Chmod(destination.path(), wanted.Mode&permissions) })
	keep("time",
		func() bool { return present.Mtim == wanted.Mtim },
		func() error { return unix.UtimesNano(destination.path(), []unix.Timespec{wanted.Atim, wanted.Mtim}) })
	return c.checkSettings(path, destination, settings)
}

// forAnyGroup leaves the group and the others only the rights that both have.
func forAnyGroup(mode uint32) uint32 {
	both := mode & (mode >> 3) & 0o7
	return mode&^groupAndOthers | both<<3 | both
}

// setting is an attribute that the destination has accepted.
type setting struct {
	attribute string
	isKept    func() bool
}

// checkSettings finds those that a file system has ignored or rounded.
func (c *Copier) checkSettings(path string, destination *node, settings []setting) error {
	if len(settings) == 0 {
		return nil
	}
	if err := destination.examine(); err != nil {
		return err
	}
	for _, s := range settings {
		if !s.isKept() {
			c.lose(path, s.attribute, errIgnored)
		}
	}
	return nil
}

// chown keeps n.stat up to date.
func (n *node) chown(uid, gid uint32) error {
	if err := unix.Fchownat(n.fd(), "", int(uid), int(gid), unix.AT_EMPTY_PATH); err != nil {
		return err
	}
	if uid != unchanged {
		n.stat.Uid = uid
	}
	if gid != unchanged {
		n.stat.Gid = gid
	}
	if n.stat.Mode&privileges != 0 {
		return n.examine() // The kernel may have cleared those bits.
	}
	return nil
}

// keepXattrs returns the most that the mode may grant to the group and to others. That is
// less than all if the destination lacks an ACL of the source, or has one of its own.
func (c *Copier) keepXattrs(path string, wanted map[string][]byte, source, destination *node) (allowed uint32, _ error) {
	present, err := destination.xattrs()
	if err != nil {
		return 0, err
	}
	allowed = groupAndOthers
	if acl := wanted[accessACL]; acl != nil && compareGroups(source, destination) != same {
		c.lose(path, accessACL, errOtherGroup)
		allowed = allowedWithout(accessACL, acl)
		delete(wanted, accessACL)
	}
	if sameXattrs(source, destination, wanted, present) {
		return allowed, nil
	}
	if err := destination.unlock(); err != nil {
		return 0, err
	}
	// In this order the ACL, which may take away the right to set the others, comes after "user.".
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(wanted))) {
		var err error
		if found := compareValues(source, destination, name, wanted[name], present[name]); found == different {
			err = retry(func() error { return unix.Setxattr(destination.path(), name, wanted[name], 0) })
		} else if found == unknown {
			c.lose(path, name, errUnmapped)
		}
		if err == nil {
			delete(present, name)
		} else {
			c.lose(path, name, err)
			allowed &= allowedWithout(name, wanted[name])
		}
	}
	for name := range present {
		if err := retry(func() error { return unix.Removexattr(destination.path(), name) }); err != nil {
			c.lose(path, "absence of "+name, err)
			allowed &= allowedWithout(name, nil)
		}
	}
	return allowed, destination.examine()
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
	maps.Copy(values, n.inherited)
	for name := range strings.SplitSeq(string(list), "\x00") {
		if name == "" || name == selinuxLabel {
			continue
		}
		if values[name], err = fetch(func(into []byte) (int, error) { return unix.Getxattr(n.path(), name, into) }); err != nil {
			return nil, err
		}
		if name == nfsACL && repeatsMode(values[name]) {
			delete(values, name)
		}
	}
	return values, nil
}
