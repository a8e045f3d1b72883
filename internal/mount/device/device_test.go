package device

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestABufferHoldsWhatItWasTakenFor(t *testing.T) {
	for data := minBuffer; data <= MaxRequest; data *= 2 {
		for _, size := range []int{0, data - 1, data, min(data+1, MaxRequest)} {
			if got := len(take(size).bytes) - headroom; got < size || got > max(2*size, minBuffer) {
				t.Errorf("the buffer for %d bytes holds %d", size, got)
			}
		}
	}
}

func TestARequestOutlivesTheNextRead(t *testing.T) {
	for _, size := range []int{40, minBuffer + headroom + 1, maxCopied, maxCopied + 1, MaxRequest + 80} {
		inbox, want := take(MaxRequest), bytes.Repeat([]byte{7}, size)
		copy(inbox.bytes, want)
		request, next := inbox.split(size)
		if clear(next.bytes); !bytes.Equal(request.bytes[:size], want) || len(next.bytes) != MaxRequest+headroom {
			t.Errorf("a request of %d bytes is damaged, or leaves %d for the next", size, len(next.bytes))
		}
	}
}

// stalling finds no name, and takes until it is abandoned to say so of "slow".
type stalling struct {
	fuse.RawFileSystem
	stalled, abandoned chan struct{}
	device             *Device
}

func (s *stalling) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, _ *fuse.EntryOut) fuse.Status {
	if name == "slow" {
		s.device.Relieve()
		close(s.stalled)
		<-s.abandoned
	}
	return fuse.ENOENT
}

func TestARequestThatWaitsHoldsUpNeitherOthersNorTheEnd(t *testing.T) {
	if labtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("only root can abort a mount")
	}
	dir, fs := t.TempDir(), &stalling{RawFileSystem: fuse.NewDefaultRawFileSystem(), stalled: make(chan struct{}), abandoned: make(chan struct{})}
	d, err := Mount(dir, fs, fuse.MountOptions{FsName: "test", Name: "test"}, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	fs.device = d
	defer func() { _ = Detach(dir) }()
	served := make(chan error)
	go func() { served <- d.Serve(func() { close(fs.abandoned) }) }()
	slow := exec.Command("stat", dir+"/slow")
	if err := slow.Start(); err != nil {
		t.Fatal(err)
	}
	<-fs.stalled
	if err := unix.Stat(dir+"/quick", new(unix.Stat_t)); err != unix.ENOENT {
		t.Errorf("the other lookup gave %v", err)
	}
	_ = unix.Unmount(dir, unix.MNT_FORCE) // It aborts the connection even if it then finds the mount busy.
	if err := <-served; err != nil {
		t.Error(err)
	}
	_ = slow.Wait()
}

func TestAnotherFileSystemAtTheDirectoryIsLeftAlone(t *testing.T) {
	if labtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("only root can mount a tmpfs")
	}
	dir := t.TempDir()
	d, err := Mount(dir, fuse.NewDefaultRawFileSystem(), fuse.MountOptions{FsName: "test", Name: "test"}, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- d.Serve(func() {}) }()
	defer func() {
		_ = unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH) // Another test's namespace may have a copy.
		<-served
	}()
	if err := unix.Mount("other", dir, "tmpfs", 0, ""); err != nil {
		t.Fatal(err)
	}
	if _, err := d.PrivateCopy(); err == nil {
		t.Error("it would outlast its own unmount")
	}
	var stat unix.Statfs_t
	if err := errors.Join(d.Leave(), unix.Statfs(dir, &stat)); err != nil || stat.Type != unix.TMPFS_MAGIC {
		t.Fatalf("it has been unmounted: %v", err)
	}
	if err := Detach(dir); err != nil {
		t.Error(err)
	}
}
