//go:build knownbugs

package mounts

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestCachedReadsOfShrinkingFiles(t *testing.T) {
	t.Run("saves", func(t *testing.T) {
		known.RacyBug(t, "check-read-beside-overwrite-gives-zeros", func(t *testing.T) {
			playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) { testReadsBesideSaves(t, d, sendAll) }})
		})
	})
	t.Run("truncations", func(t *testing.T) {
		known.RacyBug(t, "check-read-beside-truncate-gives-zeros", func(t *testing.T) {
			playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) { testReadsBesideTruncations(t, d, sendAll) }})
		})
	})
}

func TestAReadIntoAMappingStaysBesideAnotherMmap(t *testing.T) {
	known.RacyBug(t, "mount-read-into-mapping-lost", func(t *testing.T) {
		playAll(t, scenario{"mmap", func(t *testing.T, d dirs) {
			testReadIntoMapping(t, d, mapOnce(os.O_RDWR))
		}})
	})
}

// Without userfaultfd it cannot be set up, so it is marked as racy.
func TestAWriteWithRWFDSYNCIsWhole(t *testing.T) {
	known.RacyBug(t, "mount-write-cut-in-half", func(t *testing.T) {
		playAll(t, scenario{"stalled", func(t *testing.T, d dirs) {
			if size := sizeDuringSynchronousWrite(t, d); size != 0 {
				t.Fatalf("a snapshot holds %d bytes of a write that is under way", size)
			}
		}})
	})
}

func TestTheOffsetAfterAnAppendIsTheEnd(t *testing.T) {
	known.Bug(t, "mount-append-goes-to-wrong-place", func(t *testing.T) {
		playAll(t, scenario{"offset", func(t *testing.T, d dirs) {
			file := afterAnotherMountsAppend(t, d, os.O_APPEND)
			_, err := file.WriteString("third")
			offset, seekErr := file.Seek(0, io.SeekCurrent)
			check(t, errors.Join(err, seekErr))
			if want := len("first second third"); offset != int64(want) {
				t.Fatalf("the offset is %d, in a file of %d bytes", offset, want)
			}
		}})
	})
}

// This mount cannot see which processes read asynchronously. Older kernels do not show it.
func TestAnAsynchronousReadSeesAFileGrowInAContainer(t *testing.T) {
	known.RacyBug(t, "mount-asynchronous-read-ends-early", func(t *testing.T) {
		cluster := startInContainers(t)
		context := setUpAIO(t)
		write(t, cluster.MountPath(0)+"/log", "first ")
		file := open(t, cluster.MountPath(1)+"/log", os.O_RDONLY)
		write(t, cluster.MountPath(0)+"/log", "first second")
		time.Sleep(2 * time.Second) // This is longer than an open descriptor may lag.
		if got := readAsynchronously(t, context, file, 6); got != "second" {
			t.Fatalf("read %q at the old end", got)
		}
	})
}

func TestAShrunkFilesLastPageBesideWritesInAContainer(t *testing.T) {
	known.RacyBug(t, "mount-last-page-of-a-shrunk-file-hangs", func(t *testing.T) {
		cluster := startInContainers(t)
		testLastPageOfAShrunkFile(t, dirs{cluster.MountPath(0), cluster.MountPath(1)}, writeFirstByte)
	})
}

// startInContainers gives each mount a pid namespace, if root runs it.
func startInContainers(t *testing.T) *local.Cluster {
	return labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node.Kind == local.Mount && os.Geteuid() == 0 {
			cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWPID
		}
	}})
}

// sendAll reads a file through the kernel's pages.
func sendAll(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return send(file)
}
