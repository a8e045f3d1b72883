package mount

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/caller"
)

// A user can map only one group in her task's namespace. There 'cp -p' could not keep a file's group, and would give its rights to
// another. So a mount that has the right maps the others for her. She has every capability in that namespace, and yet gains nothing:
//
//   - Only groups that the caller holds are mapped, each to itself, and no user. She could give her own files to those anyway.
//   - setgroups is denied first, so she cannot shed a group that keeps her out of a file. Nor can she by
//     setgid, since her primary group must be among the others too.
//   - The namespace must be her own, and directly below the mount's.

// MapGroups takes the caller's pidfd of a process in the new namespace.
func (r controlled) MapGroups(token uint64, pidfd int) error {
	groups, _ := caller.Groups(r.caller.Pid)
	if _, err := r.tasks.find(r.caller.Uid, token); err != nil {
		return err
	} else if !slices.Contains(groups, r.caller.Gid) {
		return syscall.EPERM
	}
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", r.caller.Pid, pidfd))
	_, rest, _ := strings.Cut(string(info), "\nPid:")
	var pid uint32 // Nothing rests on its being true.
	if _, err := fmt.Sscan(rest, &pid); err != nil {
		return syscall.EBADF
	}
	process, err := os.Open(fmt.Sprint("/proc/", pid)) // From here on it is the same process, even if its id is used again.
	if err != nil {
		return syscall.ESRCH
	}
	defer process.Close()
	dir := int(process.Fd())
	// It can move only to a namespace further down, whose map the kernel does not let this process write.
	if !isInChildNamespaceOf(r.caller.Uid, dir) {
		return syscall.EPERM
	} else if err := writeAt(dir, "setgroups", []byte("deny")); err != nil {
		return err
	}
	var lines []byte
	for _, group := range slices.Compact(groups) { // The kernel keeps them sorted.
		lines = fmt.Appendln(lines, group, group, 1)
	}
	return writeAt(dir, "gid_map", lines)
}

// isInChildNamespaceOf reports whether a process's user namespace belongs to a user, and lies directly below this one's.
func isInChildNamespaceOf(uid uint32, process int) bool {
	namespace, err := unix.Openat(process, "ns/user", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(namespace)
	if owner, err := unix.IoctlGetUint32(namespace, unix.NS_GET_OWNER_UID); err != nil || owner != uid {
		return false
	}
	parent, err := unix.IoctlRetInt(namespace, unix.NS_GET_PARENT)
	if err != nil {
		return false
	}
	defer unix.Close(parent)
	var above, own unix.Stat_t
	return unix.Fstat(parent, &above) == nil && unix.Stat("/proc/self/ns/user", &own) == nil && above.Ino == own.Ino
}

func writeAt(dir int, name string, text []byte) error {
	file, err := unix.Openat(dir, name, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(file)
	_, err = unix.Write(file, text)
	return err
}
