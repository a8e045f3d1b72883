package mounts

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// These pin what is safe about some limits that the kernel sets. See docs/known-issues.md.

// The kernel clears the rest of the last page in place, on ext4 too.
func TestATruncationClearsOnlyTheSplicedBytesThatItRemoves(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"splice", func(t *testing.T, d dirs) {
		write(t, d.a+"/log", "first second")
		drain := spliceIntoPipe(t, d.a+"/log")
		check(t, os.Truncate(d.a+"/log", 5))
		if got := drain(); got != "first\x00\x00\x00\x00\x00\x00\x00" && got != "first second" {
			t.Errorf("the pipe has %q", got)
		}
		if got := spliceIntoPipe(t, d.a+"/log")(); got != "first" {
			t.Errorf("a later splice gives %q", got)
		}
		wantFile(t, d.b+"/log", "first")
	}})
}

// The kernel refuses to link an inode that has just lost its last name, on ext4 too.
func TestALinkBesideReplacementsMakesAWholeFileOrNothing(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"link", func(t *testing.T, d dirs) {
		write(t, d.a+"/source", "take")
		together(t, repeat(time.Second, func(int) error {
			return errors.Join(os.WriteFile(d.a+"/next", []byte("take"), 0o644), os.Rename(d.a+"/next", d.a+"/source"))
		}), repeat(time.Second, func(step int) error {
			err := os.Link(d.a+"/source", fmt.Sprint(d.a, "/", step))
			data, readErr := os.ReadFile(fmt.Sprint(d.b, "/", step))
			if err == nil && string(data) == "take" || errors.Is(err, syscall.ENOENT) && errors.Is(readErr, syscall.ENOENT) {
				return nil
			}
			return errors.Join(fmt.Errorf("the new name has %q", data), err, readErr)
		}))
		check(t, os.Link(d.a+"/source", d.a+"/last"))
	}})
}

// The kernel ends such a read without asking, and a mount that is paused or cut off tells it nothing.
func TestAnAsynchronousReadOnAPausedMountIsAtWorstLate(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	context := setUpAIO(t)
	write(t, cluster.MountPath(0)+"/log", "first ")
	file := open(t, cluster.MountPath(1)+"/log", os.O_RDONLY)
	check(t, cluster.Pause(secondMount))
	write(t, cluster.MountPath(0)+"/log", "first second")
	resumed := make(chan error, 1)
	time.AfterFunc(200*time.Millisecond, func() { resumed <- cluster.Resume(secondMount) }) // Some kernels do wait.
	got := readAsynchronously(t, context, file, 6)
	check(t, <-resumed)
	if got != "" && got != "second" {
		t.Fatalf("read %q at the old end", got)
	}
	labtest.Eventually(t, 30*time.Second, func() error {
		if got := readAsynchronously(t, context, file, 6); got != "second" {
			return fmt.Errorf("read %q at the old end", got)
		}
		return nil
	})
}
