package mounts

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// A change takes its place among the writes by the lookup in its own call, and not by an earlier one of that name.
func TestP2AChangeOfANameThatWasLookedUpBeforeFollowsTheWritesSince(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"order", func(t *testing.T, d dirs) {
		name, log, written := d.a+"/name", open(t, d.a+"/log", os.O_WRONLY|os.O_CREATE), ""
		for _, change := range []func() error{
			func() error { return syscall.Mkdir(name, 0o755) },
			func() error { return syscall.Rmdir(name) },
			func() error { return syscall.Symlink("log", name) },
			func() error { return syscall.Unlink(name) },
			func() error { return os.WriteFile(name, nil, 0o644) },
			func() error { return syscall.Rename(name, d.a+"/other") },
		} {
			_, _ = os.Lstat(name)
			_, err := log.WriteString("line\n")
			check(t, err)
			check(t, change())
			written += "line\n"
			wantFile(t, d.b+"/log", written)
		}
	}})
}

// The mount hears nothing from the thread between its two calls, so only the kernel's count tells them apart.
func TestP2AChangeOfANameFollowsWhatAnotherThreadWroteSinceItsLastCall(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"order", func(t *testing.T, d dirs) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		log, wrote := open(t, d.a+"/log", os.O_WRONLY|os.O_CREATE), make(chan error)
		for round := 1; round <= 5; round++ {
			name := fmt.Sprint(d.a, "/marker", round)
			_, _ = os.Lstat(name)
			go func() { _, err := log.WriteString("line\n"); wrote <- err }()
			check(t, <-wrote)
			check(t, syscall.Symlink("log", name))
			wantFile(t, d.b+"/log", strings.Repeat("line\n", round))
		}
	}})
}

// The paused meta holds the call at the first step of its path, as a directory's lock would before the last.
// A round shows nothing if it takes so long that the write is committed for its age.
func TestAChangeOfANameWaitsForNoFrameThatWasBegunDuringItsWalk(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, meta := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}), local.Node{Kind: local.Meta}
	mount, round := cluster.MountPath(0), 0
	check(t, os.MkdirAll(mount+"/sequence/shot", 0o755))
	labtest.Eventually(t, 30*time.Second, func() error {
		round++
		frame := open(t, fmt.Sprint(mount, "/frame", round), os.O_WRONLY|os.O_CREATE)
		check(t, cluster.Pause(meta))
		made, wrote := make(chan error), make(chan error)
		go func() { made <- syscall.Symlink("frame", fmt.Sprint(mount, "/sequence/shot/link", round)) }()
		awaitCall(t, os.Getpid(), syscall.SYS_SYMLINKAT)
		go func() { _, err := frame.WriteString("pixels"); wrote <- err }()
		select {
		case err := <-wrote:
			check(t, errors.Join(err, cluster.Resume(meta)))
		case <-time.After(time.Second):
			check(t, errors.Join(cluster.Resume(meta), <-wrote, <-made))
			return errors.New("the write has waited for the meta")
		}
		check(t, <-made)
		counters, err := control.Counters(mount)
		if check(t, errors.Join(err, frame.Sync())); counters.DirtyBytes == 0 {
			return errors.New("the link has waited for the write")
		}
		return nil
	})
}
