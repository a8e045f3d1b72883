// Package private checks that no other user can change a directory, or the way to it.
package private

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// maxLinks is how many symbolic links the kernel follows in one path.
const maxLinks = 40

// ErrShared means that another user could redirect what is written in a directory.
var ErrShared = errors.New("choose a directory that no other user can change")

// Resolve follows a path one name at a time, as the kernel would, and fails with ErrShared
// if another user could change where it leads. With create, it makes the directories that are missing.
func Resolve(path string, create bool) (reached string, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	reached = "/"
	for names, links := strings.Split(path, "/"), 0; len(names) > 0; {
		next := filepath.Join(reached, names[0])
		names = names[1:]
		info, err := os.Lstat(next)
		if create && errors.Is(err, fs.ErrNotExist) {
			if err = os.Mkdir(next, 0o755); err == nil || errors.Is(err, fs.ErrExist) {
				info, err = os.Lstat(next)
			}
		}
		if err != nil {
			return "", err
		}
		if err := checkOwner(next, info); err != nil {
			return "", err
		}
		if info.Mode()&fs.ModeSymlink == 0 {
			// In a sticky directory, such as /tmp, others cannot replace what is ours.
			if reached = next; othersMayWrite(next, info) && info.Mode()&fs.ModeSticky == 0 {
				return "", fmt.Errorf("other users may write to %s: %w", next, ErrShared)
			}
			continue
		}
		target, err := os.Readlink(next)
		if links++; err != nil || links > maxLinks {
			return "", &fs.PathError{Op: "follow", Path: next, Err: syscall.ELOOP}
		}
		if names = append(strings.Split(target, "/"), names...); filepath.IsAbs(target) {
			reached = "/"
		}
	}
	return reached, nil
}

// CheckContents fails with ErrShared if another user could add a name to a directory.
// It also finds the links that were planted while a directory was still open to others.
func CheckContents(dir string) error {
	dir, err := Resolve(dir, false)
	if err != nil {
		return err
	}
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	if othersMayWrite(dir, info) {
		return fmt.Errorf("other users may write to %s: %w", dir, ErrShared)
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		// Only links are looked at, since a mount that is paused would never answer.
		if entry.Type()&fs.ModeSymlink != 0 {
			err = errors.Join(err, CheckOwner(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

// CheckOwner fails with ErrShared if a file exists and belongs to another user.
func CheckOwner(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return checkOwner(path, info)
}

// checkOwner trusts this user, the one who ran sudo, and the owner of the root directory.
// That is root, who has another number inside a user namespace.
func checkOwner(path string, info fs.FileInfo) error {
	trusted := []string{strconv.Itoa(os.Geteuid()), os.Getenv("SUDO_UID"), "0"}
	if root, err := os.Stat("/"); err == nil {
		trusted = append(trusted, ownerOf(root))
	}
	if !slices.Contains(trusted, ownerOf(info)) {
		return fmt.Errorf("%s belongs to user %s: %w", path, ownerOf(info), ErrShared)
	}
	return nil
}

func ownerOf(info fs.FileInfo) string { return fmt.Sprint(info.Sys().(*syscall.Stat_t).Uid) }

// othersMayWrite does not count a group that has the owner alone, which many systems give each
// user together with a umask of 002. With an ACL, the group's bits are the most that any entry allows.
func othersMayWrite(path string, info fs.FileInfo) bool {
	if mode := info.Mode(); mode&0o002 != 0 || mode&0o020 == 0 {
		return mode&0o002 != 0
	}
	_, err := syscall.Getxattr(path, "system.posix_acl_access", nil)
	hasNoACL := errors.Is(err, syscall.ENODATA) || errors.Is(err, syscall.EOPNOTSUPP)
	return !hasNoACL || !isOwnGroup(ownerOf(info), fmt.Sprint(info.Sys().(*syscall.Stat_t).Gid))
}

// isOwnGroup is false for root's group, in which containers and system accounts often run.
func isOwnGroup(uid, gid string) bool {
	owner, ownerErr := user.LookupId(uid)
	group, groupErr := user.LookupGroupId(gid)
	if ownerErr != nil || groupErr != nil || gid == "0" || gid != owner.Gid || group.Name != owner.Username {
		return false
	}
	users, usersErr := os.ReadFile("/etc/passwd")
	groups, groupsErr := os.ReadFile("/etc/group")
	return usersErr == nil && groupsErr == nil && isOnlyMember(owner, string(users), string(groups))
}

// isOnlyMember reports whether this machine's own files put a user, and nobody else, in that
// user's first group. A group that they lack comes from a directory service, and may have anybody.
func isOnlyMember(owner *user.User, users, groups string) (listed bool) {
	for line := range strings.Lines(users) {
		if fields := strings.Split(line, ":"); len(fields) > 3 && fields[3] == owner.Gid && fields[2] != owner.Uid {
			return false
		}
	}
	for line := range strings.Lines(groups) {
		if fields := strings.Split(strings.TrimSpace(line), ":"); len(fields) > 3 && fields[2] == owner.Gid {
			if listed = fields[3] == "" || fields[3] == owner.Username; !listed {
				return false
			}
		}
	}
	return listed
}
