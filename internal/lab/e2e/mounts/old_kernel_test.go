package mounts

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// readsThroughPages reports whether the mounts of a plain cluster have no direct handles that can read.
func readsThroughPages(t *testing.T) bool {
	return isLinuxBefore(t, 6, 6) || os.Getenv(device.OldKernelVariable) != ""
}

// startAsOnAnOldKernel starts two mounts that take the paths of Linux before 6.6.
func startAsOnAnOldKernel(t *testing.T) *local.Cluster {
	return labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), device.OldKernelVariable+"=1")
	}})
}

func TestAReaderOnAnOldKernelLeavesAFrameFinished(t *testing.T) {
	t.Parallel()
	cluster := startAsOnAnOldKernel(t)
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	wantInSnapshot := func(name string, unfinished bool) {
		t.Helper()
		check(t, os.Mkdir(d.a+"/.snap/"+name, 0o755))
		if files, err := control.Unfinished(d.a + "/.snap/" + name); err != nil || len(files) > 0 != unfinished {
			t.Errorf("%s: %v are unfinished: %v", name, files, err)
		}
	}
	write(t, d.a+"/frame", "old")
	wantUnfinishedIn(t, d.b, false)
	file := open(t, d.b+"/frame", os.O_RDWR)
	wantAt(t, file, 0, "old")
	wantInSnapshot("beside a reader", false)
	wantAt(t, open(t, d.a+"/frame", os.O_RDWR), 0, "old") // The first keeps only a mark.
	wantInSnapshot("beside two", false)

	wantAt(t, file, 0, "old")
	memory := mapShared(t, file, page)
	check(t, errors.Join(<-beginStore(t, memory, 'O'), unix.Msync(memory, unix.MS_SYNC)))
	wantInSnapshot("after a store", true)
	wantAt(t, open(t, d.a+"/frame", os.O_RDONLY), 0, "Old")
	wantAt(t, file, 0, "Old")
	wantInSnapshot("after a further read", true)
}

func TestThePageCacheAsOnAnOldKernel(t *testing.T) {
	t.Parallel()
	playOn(t, startAsOnAnOldKernel(t), pageScenarios...)
}

func TestSmallWritesOnAnOldKernelTakeNoLookupEach(t *testing.T) {
	t.Parallel()
	const writes = 100
	mount := local.Node{Kind: local.Mount}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if cmd.Env = append(cmd.Environ(), device.OldKernelVariable+"=1"); node == mount {
			cmd.Args = append(cmd.Args, "--trace")
		}
	}})
	file, log := open(t, cluster.MountPath(0)+"/texture", os.O_RDWR|os.O_CREATE), open(t, cluster.LogPath(mount), os.O_RDONLY)
	for range writes {
		_, err := file.Write(make([]byte, 5000))
		check(t, err)
	}
	requests, err := io.ReadAll(log)
	if check(t, err); bytes.Count(requests, []byte("WRITE")) < writes || bytes.Count(requests, []byte("LOOKUP")) >= writes {
		t.Errorf("%d writes took %d WRITEs and %d LOOKUPs", writes, bytes.Count(requests, []byte("WRITE")), bytes.Count(requests, []byte("LOOKUP")))
	}
}
