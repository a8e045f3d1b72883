// Package sessionfile lets a mount end the session of a dead mount at the same directory. That session's
// leases and locks would otherwise keep others waiting until it is fenced for its silence.
//
// Each mount keeps the key of its session in a file, as JSON, and holds a lock on that file for as long as
// its process lives. So a paused mount, or one that has only been detached, is never taken for a dead one.
// The files are in memory: they outlast a process, but not the machine, and are in no image of its disk.
package sessionfile

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/private"
	"github.com/realmfs/realmfs/internal/wire"
)

// retryAfter is how often an earlier mount's lock is tried. A process that has been killed takes a moment to exit.
const retryAfter = 100 * time.Millisecond

// File is this mount's file.
type File struct {
	file    *os.File
	earlier []string // The files that other mounts of the directory had when it was made.
}

// Create takes the absolute path of a mount point.
func Create(mountPoint string) (*File, error) {
	// The containers of a pod share /dev/shm, and it outlasts a restart of any of them.
	return createIn("/dev/shm", mountPoint)
}

// ownDirs returns at least one directory that only this user can change. Any fixed name could be taken by another user first.
func ownDirs(shared string) ([]string, error) {
	shared, err := private.Resolve(shared, true)
	if err != nil {
		return nil, err
	}
	prefix := fmt.Sprint("realmfs-sessions-", os.Geteuid())
	dirs, _ := filepath.Glob(filepath.Join(shared, prefix+"*")) // It fails only for a malformed pattern.
	dirs = slices.DeleteFunc(dirs, func(dir string) bool {
		var stat unix.Stat_t
		return unix.Lstat(dir, &stat) != nil || int(stat.Uid) != os.Geteuid() || stat.Mode&(unix.S_IFMT|0o022) != unix.S_IFDIR
	})
	if len(dirs) > 0 {
		return dirs, nil
	}
	dir, err := os.MkdirTemp(shared, prefix+"-")
	return []string{dir}, err
}

func createIn(shared, mountPoint string) (*File, error) {
	dirs, err := ownDirs(shared)
	if err != nil {
		return nil, err
	}
	pattern := fmt.Sprintf("%.16x-*", sha256.Sum256([]byte(mountPoint)))
	var earlier []string
	for _, dir := range dirs {
		found, _ := filepath.Glob(filepath.Join(dir, pattern))
		earlier = append(earlier, found...)
	}
	file, err := os.CreateTemp(dirs[0], pattern)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file, earlier}, nil
}

// Inherit returns the file that an earlier program of this process has left open, with its lock.
func Inherit(path string, fd int) *File { return &File{file: os.NewFile(uintptr(fd), path)} }

// Place returns the arguments for Inherit.
func (f *File) Place() (path string, fd int) { return f.file.Name(), int(f.file.Fd()) }

// Save replaces the key. It takes one write, so a kill leaves the old key or the new.
func (f *File) Save(key client.SessionKey) error {
	text, err := json.Marshal(key)
	if err == nil {
		_, err = f.file.WriteAt(text, 0) // A reader ignores the rest of a longer one.
	}
	return err
}

// Remove follows the end of the mount's own session.
func (f *File) Remove() { _, _ = os.Remove(f.file.Name()), f.file.Close() } // A file that is left does no harm.

// EndEarlier calls end for the session of each earlier mount that has died. It gives up once they would have been fenced anyway.
func (f *File) EndEarlier(ctx context.Context, end func(context.Context, client.SessionKey)) {
	ctx, cancel := context.WithTimeout(ctx, wire.FenceAfter)
	defer cancel()
	for {
		f.earlier = slices.DeleteFunc(f.earlier, func(path string) bool { return endIfDead(ctx, path, end) })
		if len(f.earlier) == 0 || wire.Sleep(ctx, retryAfter) != nil {
			return
		}
	}
}

func endIfDead(ctx context.Context, path string, end func(context.Context, client.SessionKey)) (done bool) {
	file, err := os.Open(path)
	if err != nil {
		return true
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return false
	}
	var key client.SessionKey
	if json.NewDecoder(file).Decode(&key) == nil {
		end(ctx, key)
	}
	_ = os.Remove(path) // Another new mount may have been quicker.
	return true
}
