package pin

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/pin/namespace"
	"github.com/realmfs/realmfs/internal/process/workdir"
)

const (
	fileSystemType = "fuse.realmfs"
	maxLinks       = 40 // As many as Linux follows in one path.
)

// isWithin reports whether a clean, absolute path is at or below another.
func isWithin(below, above string) bool {
	return above == "/" || strings.HasPrefix(below+"/", above+"/")
}

// relative returns the way from a directory to a path within it.
func relative(below, above string) string { return strings.TrimPrefix(below[len(above):], "/") }

// visibleMounts returns the mounts that no other covers.
func visibleMounts() ([]*mountinfo.Info, error) {
	all, err := mountinfo.GetMounts(nil)
	if err != nil {
		return nil, fmt.Errorf("cannot read the table of mounts: %w", err)
	}
	byID, mountedOn := map[int]*mountinfo.Info{}, map[int][]*mountinfo.Info{}
	for _, m := range all {
		if byID[m.ID] = m; m.Parent != m.ID {
			mountedOn[m.Parent] = append(mountedOn[m.Parent], m)
		}
	}
	return slices.DeleteFunc(all, func(m *mountinfo.Info) bool {
		for way, at := m, m; at != nil; way, at = at, byID[at.Parent] {
			if slices.ContainsFunc(mountedOn[at.ID], func(other *mountinfo.Info) bool {
				return other != way && other.Mountpoint != "/" && isWithin(way.Mountpoint, other.Mountpoint)
			}) {
				return true
			} else if at.Parent == at.ID {
				break
			}
		}
		return false
	}), nil
}

// mountFlags returns the flags that a remount of a bind must repeat, or else loses. Those for access times stay by themselves.
func mountFlags(m *mountinfo.Info) (flags uintptr) {
	named := map[string]uintptr{"nosuid": unix.MS_NOSUID, "nodev": unix.MS_NODEV, "noexec": unix.MS_NOEXEC, "nosymfollow": unix.MS_NOSYMFOLLOW}
	for option := range strings.SplitSeq(m.Options, ",") {
		flags |= named[option]
	}
	return flags
}

// openDirectory also returns the directory's path without symbolic links, and the links that the given path has passed.
// Those agree with each other even if a link is switched, or a directory renamed, meanwhile.
func openDirectory(given string, followsLinks bool) (dir *os.File, resolved string, links []*item, err error) {
	if !path.IsAbs(given) {
		working, err := workdir.Path()
		if err != nil {
			return nil, "", nil, err
		}
		given = working + "/" + given
	}
	dir, err = OpenPlain(given, unix.O_RDONLY)
	if errors.Is(err, unix.ELOOP) && followsLinks { // Each step of this walk may cost a round trip, so it is not the first try.
		if given, links, err = followLinks(given); err == nil {
			dir, err = OpenPlain(given, unix.O_RDONLY)
		}
	}
	if err != nil {
		return nil, "", nil, err
	}
	return dir, path.Clean(given), links, nil
}

// OpenPlain opens a directory by a path that has no symbolic link. Its error is an errno.
func OpenPlain(given string, flags uint64) (*os.File, error) {
	fd, err := unix.Openat2(unix.AT_FDCWD, given, &unix.OpenHow{Flags: flags | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), given), nil
}

// Resolve opens a directory as a task would. It also returns its path without symbolic links, and the links on the way.
func Resolve(given string) (dir *os.File, resolved string, links []Link, err error) {
	dir, resolved, items, err := openDirectory(given, true)
	for _, it := range items {
		links = append(links, Link{it.path, it.detail})
	}
	return dir, resolved, links, err
}

func followLinks(absolute string) (resolved string, links []*item, _ error) {
	resolved = "/"
	for rest := absolute; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		next := path.Join(resolved, name)
		target, err := os.Readlink(next)
		switch {
		case errors.Is(err, syscall.EINVAL):
			resolved = next
			continue
		case err != nil:
			return "", nil, errors.Unwrap(err)
		case len(links) == maxLinks:
			return "", nil, syscall.ELOOP
		case path.IsAbs(target):
			resolved = "/"
		}
		links, rest = append(links, &item{kind: link, path: next, detail: target}), target+"/"+rest
	}
	return resolved, links, nil
}

// checkLeadsTo makes sure that a path still leads to an open file.
func checkLeadsTo(path string, file *os.File) error {
	found, err := os.Stat(path)
	opened, openedErr := file.Stat()
	if err := errors.Join(err, openedErr); err != nil || os.SameFile(found, opened) {
		return err
	}
	return namespace.ErrReplaced
}
