package device

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestPollingThatMissesBecomesRare(t *testing.T) {
	r := readers{maxPolling: 1}
	polls := 0
	for range 2000 {
		if r.begin(false) {
			if polls++; r.poll(func(bool) bool { return false }) {
				t.Fatal("it has found a request")
			}
		}
		r.polling--
	}
	if polls < 10 || polls > 30 {
		t.Errorf("it polled for %d of 2,000 requests, want about one in a hundred", polls)
	}
}

func TestOnlyACrowdGetsASecondReader(t *testing.T) {
	for _, c := range []struct {
		name               string
		processors, paused int
		threads            []uint32
		gap                time.Duration
		want               int
	}{
		{"two threads", 4, 0, []uint32{1, 2, 1, 2}, crowdedFor / 2, 1},
		{"one thread", 4, 0, []uint32{1, 1, 1}, 0, 0},
		{"one thread and the kernel", 4, 0, []uint32{1, 0, 1}, 0, 0},
		{"two threads, far apart", 4, 0, []uint32{1, 2, 1}, crowdedFor, 0},
		{"few processors", 3, 0, []uint32{1, 2, 1}, 0, 0},
		{"polling has missed", 4, 1, []uint32{1, 2, 1}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			started := 0
			r := readers{maxPolling: pollersFor(c.processors), paused: c.paused, serving: true, start: func() { started++ }}
			for _, thread := range c.threads {
				r.took(thread)
				time.Sleep(c.gap)
			}
			if started != c.want {
				t.Errorf("%s: %d workers were started, want %d", c.name, started, c.want)
			}
		})
	}
}

// serveCrowd mounts a file system for the rest of a test, with two pollers however many processors there are.
func serveCrowd(t *testing.T, fs fuse.RawFileSystem, device **Device) (dir string) {
	if labtest.NeedFUSE(t); os.Geteuid() != 0 {
		t.Skip("only root can abort a mount")
	}
	dir = t.TempDir()
	d, err := Mount(dir, fs, fuse.MountOptions{FsName: "test", Name: "test"}, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	*device, d.readers.maxPolling = d, 2
	served := make(chan error)
	go func() { served <- d.Serve(func() {}) }()
	t.Cleanup(func() {
		_ = unix.Unmount(dir, unix.MNT_FORCE|unix.MNT_DETACH) // Another test's namespace may have a copy.
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return dir
}

// inShells runs commands in a directory, all at once.
func inShells(t *testing.T, dir string, commands ...string) {
	var running sync.WaitGroup
	for _, command := range commands {
		running.Go(func() {
			if output, err := exec.Command("bash", "-ec", `cd "$0"; `+command, dir).CombinedOutput(); err != nil {
				t.Errorf("%s: %v: %s", command, err, output)
			}
		})
	}
	running.Wait()
}

// oneFile has a file called "file". The lookups of "wait.N" and "wake.N" return together.
type oneFile struct {
	fuse.RawFileSystem
	device   *Device
	meetings [4]chan struct{}

	opens, releases, early atomic.Int32
}

func newOneFile() *oneFile {
	fs := &oneFile{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	for i := range fs.meetings {
		fs.meetings[i] = make(chan struct{})
	}
	return fs
}

func (fs *oneFile) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if out.Mode = unix.S_IFREG | 0o644; in.NodeId == fuse.FUSE_ROOT_ID {
		out.Mode = unix.S_IFDIR | 0o755
	}
	return fuse.OK
}

func (fs *oneFile) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	switch role, number, _ := strings.Cut(name, "."); role {
	case "file":
		out.NodeId, out.Mode = 2, unix.S_IFREG|0o644
		return fuse.OK
	case "wait":
		fs.device.Relieve()
		<-fs.meetings[number[0]-'0']
	case "wake":
		fs.device.Relieve()
		fs.meetings[number[0]-'0'] <- struct{}{}
	}
	return fuse.ENOENT
}

func (fs *oneFile) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.opens.Add(1) != fs.releases.Load()+1 {
		fs.early.Add(1)
	}
	out.Fh, out.OpenFlags = BriefRelease|1, fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (fs *oneFile) Release(<-chan struct{}, *fuse.ReleaseIn) {
	time.Sleep(time.Millisecond) // It stands for a worker that has lost its core.
	fs.releases.Add(1)
}

func TestNoRequestOfACrowdIsLeftUnread(t *testing.T) {
	fs := newOneFile()
	var commands []string
	for i := range fs.meetings {
		for _, role := range []string{"wait", "wake"} {
			commands = append(commands, fmt.Sprintf("for i in {1..300}; do [[ ! -e %s.%d && -e file ]]; ((i %% 50)) || sleep 0.01; done", role, i))
		}
	}
	inShells(t, serveCrowd(t, fs, &fs.device), commands...)
}

func TestAReleaseEndsBeforeItsCallersNextOpenInACrowd(t *testing.T) {
	const opens = 200
	fs := newOneFile()
	over := t.TempDir() + "/over"
	inShells(t, serveCrowd(t, fs, &fs.device),
		fmt.Sprintf("trap 'touch %s' EXIT; for i in {1..%d}; do : <file; done", over, opens),
		fmt.Sprintf("until [[ -e absent || -e %s ]]; do :; done", over))
	if fs.opens.Load() != opens || fs.early.Load() > 0 {
		t.Errorf("%d of %d opens came before the last one's release had ended", fs.early.Load(), fs.opens.Load())
	}
}
