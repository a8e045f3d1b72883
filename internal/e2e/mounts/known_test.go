//go:build knownbugs

package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

// This mount cannot see which processes read asynchronously, so the files take turns. Older kernels do not show it.
func TestAnAsynchronousReadSeesManyFilesGrowInAContainer(t *testing.T) {
	known.RacyBug(t, "mount-asynchronous-read-ends-early", func(t *testing.T) {
		cluster := startInContainers(t)
		context := setUpAIO(t)
		var files []*os.File
		for i := range 100 {
			write(t, fmt.Sprint(cluster.MountPath(0), "/", i), "first ")
			files = append(files, open(t, fmt.Sprint(cluster.MountPath(1), "/", i), os.O_RDONLY))
		}
		for i := range files {
			write(t, fmt.Sprint(cluster.MountPath(0), "/", i), "first second")
		}
		time.Sleep(2 * time.Second) // This is longer than an open descriptor may lag.
		for _, file := range files {
			if got := readAsynchronously(t, context, file, 6); got != "second" {
				t.Fatalf("read %q at the old end", got)
			}
		}
	})
}

// The kernel does this on a local disk too. One that splices a direct handle by copying does not show it.
func TestSplicedBytesOutlastATruncation(t *testing.T) {
	known.RacyBug(t, "check-read-beside-truncate-gives-zeros", func(t *testing.T) {
		playAll(t, scenario{"splice", func(t *testing.T, d dirs) {
			write(t, d.a+"/log", "first second")
			from, to, err := os.Pipe()
			check(t, err)
			defer from.Close()
			_, err = unix.Splice(int(open(t, d.a+"/log", os.O_RDONLY).Fd()), nil, int(to.Fd()), nil, page, 0)
			check(t, errors.Join(err, to.Close(), os.Truncate(d.a+"/log", 5)))
			if got, err := io.ReadAll(from); err != nil || bytes.IndexByte(got, 0) >= 0 {
				t.Fatalf("the pipe has %q, and %v", got, err)
			}
		}})
	})
}

// A mount that has left its directory cannot keep its connection, any more than one that is not root's.
func TestAnUnmountRightAfterACloseOnAMountThatHasMoved(t *testing.T) {
	known.RacyBug(t, "mount-unmount-leaves-closed-file-unfinished", func(t *testing.T) {
		cluster, top := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2}), labtest.Dir(t)
		if err := unix.Mount(cluster.MountPath(1), top, "", unix.MS_BIND, ""); err != nil {
			t.Skip("this user cannot bind a mount: ", err)
		}
		t.Cleanup(func() { _ = unix.Unmount(top, unix.MNT_DETACH) })
		check(t, unix.Unmount(cluster.MountPath(1), 0))
		testUnmountRightAfterAClose(t, cluster, top)
	})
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
