package mounts

import (
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// To a mount whose clocks have stood still, a change of long ago looks like one of just now.

// withoutLeases starts two mounts that may not rely on their clocks.
func withoutLeases(t *testing.T) dirs {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	return dirs{cluster.MountPath(0), cluster.MountPath(1)}
}

func TestAnOpenFileLagsByNoClockWithoutLeases(t *testing.T) {
	t.Parallel()
	d := withoutLeases(t)
	write(t, d.a+"/frame", "one")
	frame := open(t, d.b+"/frame", os.O_RDONLY)
	wantAt(t, frame, 0, "one")
	write(t, d.a+"/frame", "two")
	wantAt(t, frame, 0, "two")
	write(t, d.a+"/frame", "three")
	size, err := frame.Seek(0, io.SeekEnd)
	if check(t, err); size != 5 {
		t.Errorf("it ends at %d", size)
	}
	check(t, os.Chmod(d.a+"/frame", 0o400))
	info, err := frame.Stat()
	if check(t, err); info.Mode() != 0o400 {
		t.Errorf("its mode is %v", info.Mode())
	}
}

func TestExtendedAttributesLagByNoClockWithoutLeases(t *testing.T) {
	t.Parallel()
	d := withoutLeases(t)
	write(t, d.a+"/frame", "one")
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	for _, name := range []string{"/frame", "/shot", "/"} {
		fd, buffer := int(open(t, d.b+name, os.O_RDONLY).Fd()), make([]byte, 64)
		check(t, unix.Setxattr(d.a+name, "user.state", []byte("begun"), 0))
		size, err := unix.Flistxattr(fd, buffer)
		if check(t, err); string(buffer[:size]) != "user.state\x00" {
			t.Errorf("%s lists %q", name, buffer[:size])
		}
		check(t, unix.Setxattr(d.a+name, "user.state", []byte("done"), 0))
		size, err = unix.Fgetxattr(fd, "user.state", buffer)
		if check(t, err); string(buffer[:size]) != "done" {
			t.Errorf("%s has %q", name, buffer[:size])
		}
	}
}

func TestAnOpenDirectoryLagsByNoClockWithoutLeases(t *testing.T) {
	t.Parallel()
	known.RacyBug(t, "paused-vm-reads-old-bytes", func(t *testing.T) {
		d := withoutLeases(t)
		check(t, os.Mkdir(d.a+"/shot", 0o755))
		shot := open(t, d.b+"/shot", os.O_RDONLY)
		check(t, os.Mkdir(d.a+"/shot/take", 0o755))
		var stat syscall.Stat_t
		if check(t, syscall.Fstat(int(shot.Fd()), &stat)); stat.Nlink != 3 {
			t.Errorf("it has %d links", stat.Nlink)
		}
	})
}
