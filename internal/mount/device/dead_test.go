package device

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func mountAsRoot(t *testing.T, fs fuse.RawFileSystem) *Device {
	if labtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("only root can abort a mount")
	}
	d, err := Mount(t.TempDir(), fs, fuse.MountOptions{FsName: "test", Name: "test", EnableLocks: true}, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Unmount(d.dir, unix.MNT_FORCE|unix.MNT_DETACH) })
	return d
}

func serve(d *Device) <-chan error {
	served := make(chan error, 1)
	go func() { served <- d.Serve(func() {}) }()
	return served
}

func TestAMountThatDoesNotAnswerIsClearedAndItsCallersFreed(t *testing.T) {
	d := mountAsRoot(t, fuse.NewDefaultRawFileSystem())
	top, err := unix.Open(d.dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(top)
	caller := make(chan error)
	go func() { caller <- unix.Mkdirat(top, "shot", 0o755) }()
	if err := ClearDead(d.dir, "other", time.Millisecond); err != nil || !isMountPoint(d.dir, "fuse.test") {
		t.Errorf("a mount of another type was not left alone: %v", err)
	}
	if err := ClearDead(d.dir, "test", time.Millisecond); err != nil || isMountPoint(d.dir, "fuse.test") {
		t.Fatalf("the mount is still there: %v", err)
	}
	if err := <-caller; !errors.Is(err, unix.ECONNABORTED) && !errors.Is(err, unix.ENOTCONN) {
		t.Errorf("the caller got %v", err)
	}
	<-serve(d)
}

func TestAMountIsClearedOnlyOnceItHasDied(t *testing.T) {
	d := mountAsRoot(t, ownOpener{fuse.NewDefaultRawFileSystem()})
	served := serve(d)
	if err := ClearDead(d.dir, "test", time.Hour); err != nil || !isMountPoint(d.dir, "fuse.test") {
		t.Fatalf("a living mount was not left alone: %v", err)
	}
	if err := errors.Join(abort(d.dir), <-served, ClearDead(d.dir, "test", time.Hour)); err != nil || isMountPoint(d.dir, "fuse.test") {
		t.Errorf("the mount is still there: %v", err)
	}
}

// ownOpener has every name, and takes each open for the mount's own.
type ownOpener struct{ fuse.RawFileSystem }

func (ownOpener) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	*out = fuse.EntryOut{NodeId: 2, Attr: fuse.Attr{Mode: unix.S_IFREG, Size: 1, Nlink: 1}}
	return fuse.OK
}

// After ENOSYS, the kernel would answer later probes by itself.
func (ownOpener) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	return 0, fuse.ENODATA
}

func (ownOpener) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	*out = fuse.OpenOut{Fh: OwnHandles + 1, OpenFlags: fuse.FOPEN_DIRECT_IO}
	return fuse.OK
}

func TestCallsThroughTheMountsOwnHandleAreRefused(t *testing.T) {
	d := mountAsRoot(t, ownOpener{fuse.NewDefaultRawFileSystem()})
	serve(d)
	fd, err := unix.Open(d.dir+"/frame", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	_, readErr := unix.Read(fd, make([]byte, 1))
	_, seekErr := unix.Seek(fd, 0, unix.SEEK_HOLE)
	for call, err := range map[string]error{"read": readErr, "lseek": seekErr, "fsync": unix.Fsync(fd), "flock": unix.Flock(fd, unix.LOCK_SH)} {
		if !errors.Is(err, unix.EBADF) {
			t.Errorf("%s gave %v", call, err)
		}
	}
}
