// Package workdir gives relative paths their full names. Getcwd cannot be trusted for that, since the
// kernel keeps the name of a directory that another mount has renamed, and another one may have taken it.
package workdir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Path returns the working directory's path, which has no symbolic links.
func Path() (string, error) {
	path, err := syscall.Getwd()
	if err != nil {
		return "", fmt.Errorf("the working directory has no path: %w", err)
	}
	return path, Check(path)
}

// Check makes sure that a path leads to the working directory.
func Check(path string) error {
	working, err := os.Stat(".")
	if err != nil {
		return fmt.Errorf("the working directory cannot be used: %w", err)
	}
	found, err := os.Stat(path)
	if errors.Is(err, syscall.ENOENT) || err == nil && !os.SameFile(found, working) {
		return fmt.Errorf("the working directory is no longer at %q: cd to it again", path)
	}
	return err
}

// Resolve returns an existing file's absolute path, with no symbolic links.
func Resolve(path string) (string, error) {
	path, err := withoutLinks(path)
	if err != nil || filepath.IsAbs(path) {
		return path, err
	}
	dir, err := Path()
	return filepath.Join(dir, path), err
}

// withoutLinks is filepath.EvalSymlinks. That makes a call for each step, which may take a round trip, so it is not the first try.
func withoutLinks(path string) (string, error) {
	fd, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return filepath.EvalSymlinks(path)
	}
	return filepath.Clean(path), unix.Close(fd)
}

// Abs is filepath.Abs, unless that leads elsewhere than the path does, as when .. follows a symbolic link. The file need not exist.
func Abs(path string) (string, error) {
	start, rest := ".", path
	if i := strings.LastIndex("/"+path+"/", "/../"); i >= 0 {
		start, rest = path[:i+len("..")], path[i+len(".."):]
	} else if filepath.IsAbs(path) {
		return filepath.Clean(path), nil
	}
	resolved, err := Resolve(start)
	if err != nil {
		return "", err
	}
	spelt, err := filepath.Abs(start)
	if leadsTo, _ := filepath.EvalSymlinks(spelt); leadsTo != resolved {
		spelt = resolved
	}
	return filepath.Join(spelt, rest), err
}
