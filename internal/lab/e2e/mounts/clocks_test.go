package mounts

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// To a mount whose clocks have stood still, a change of long ago looks like one of just now.

// withoutLeases starts two mounts that may not rely on their clocks.
func withoutLeases(t *testing.T) dirs { return withLeases(t, false) }

func withLeases(t *testing.T, leases bool) dirs {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"="+strconv.FormatBool(leases))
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
	d := withoutLeases(t)
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	for _, name := range []string{"/shot", "/"} {
		fd := int(open(t, d.b+name, os.O_RDONLY).Fd())
		var before, after syscall.Stat_t
		check(t, syscall.Fstat(fd, &before))
		check(t, os.Mkdir(d.a+name+"/take", 0o755))
		check(t, syscall.Fstat(fd, &after))
		if after.Nlink != before.Nlink+1 {
			t.Errorf("%s had %d links, and has %d", name, before.Nlink, after.Nlink)
		}
	}
}

func TestAPathDescriptorLagsByNoClockWithoutLeases(t *testing.T) {
	t.Parallel()
	d := withoutLeases(t)
	write(t, d.a+"/frame", "one")
	frame := open(t, d.b+"/frame", unix.O_PATH)
	write(t, d.a+"/frame", "three")
	var stat syscall.Stat_t
	check(t, syscall.Fstat(int(frame.Fd()), &stat))
	if stat.Size != 5 {
		t.Errorf("it has %d bytes", stat.Size)
	}
}

// A call that starts inside a directory does not look that up, so only the kernel's request for its
// attributes can bring the new mode.
func TestAUserInsideADirectoryMeetsItsNewModeAtOnce(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	for _, leases := range []bool{false, true} {
		d := withLeases(t, leases)
		check(t, os.Mkdir(d.a+"/embargo", 0o755))
		write(t, d.a+"/embargo/cut", "secret")
		check(t, errors.Join(os.Chmod(d.a+"/embargo", 0o755), os.Chmod(d.a+"/embargo/cut", 0o644)))
		for dir, name := range map[string]string{"/embargo": "cut", "/embargo/.snap": "."} {
			inside := int(open(t, d.b+dir, unix.O_PATH).Fd()) // Like a working directory, it is unknown to the mount.
			for _, mode := range []os.FileMode{0o700, 0o755, 0o700, 0o755} {
				check(t, os.Chmod(d.a+"/embargo", mode))
				var fd int
				var err error
				inBriefThread(func() {
					if err = unix.Setfsuid(1001); err == nil {
						fd, err = unix.Openat(inside, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
					}
				})
				if err == nil {
					check(t, unix.Close(fd))
				}
				if mode == 0o755 && err != nil || mode == 0o700 && !errors.Is(err, unix.EACCES) {
					t.Errorf("with leases %v and the mode %o, opening %s in %s gave %v", leases, mode, name, dir, err)
				}
			}
		}
	}
}

func TestAKnownPathShowsEachChangeAtOnceWithoutLeases(t *testing.T) {
	t.Parallel()
	d := withoutLeases(t)
	for take := range 6 { // Directories at the top go to each shard in turn.
		content := strconv.Itoa(take)
		check(t, os.Mkdir(d.a+"/shot", 0o755))
		for _, again := range []string{content, content + " again"} {
			write(t, d.a+"/shot/frame", again)
			check(t, os.Mkdir(d.a+"/shot/.snap/review", 0o755))
			for range 3 {
				wantFile(t, d.b+"/shot/.snap/review/frame", again)
			}
			check(t, os.Remove(d.a+"/shot/.snap/review"))
			if _, err := os.Stat(d.b + "/shot/.snap/review/frame"); !errors.Is(err, unix.ENOENT) {
				t.Fatalf("a deleted snapshot gave %v", err)
			}
		}
		check(t, os.Chmod(d.a+"/shot", 0o700))
		if info, err := os.Stat(d.b + "/shot"); err != nil || info.Mode().Perm() != 0o700 {
			t.Fatalf("after a chmod: %v, %v", info, err)
		}
		check(t, os.Rename(d.a+"/shot", d.a+"/old"+content))
	}
}

func TestTheTopAndRootsDescriptorsMeetANewModeAtOnceWithLeases(t *testing.T) {
	t.Parallel()
	needRoot(t)
	d := withLeases(t, true)
	write(t, d.a+"/tool", "")
	top, tool := int(open(t, d.b, unix.O_PATH).Fd()), int(open(t, d.b+"/tool", unix.O_PATH).Fd())
	for _, mode := range []os.FileMode{0o755, 0o600, 0o755, 0o600} {
		check(t, errors.Join(os.Chmod(d.a, mode), os.Chmod(d.a+"/tool", mode)))
		const flags = unix.AT_EMPTY_PATH | unix.AT_EACCESS
		results := map[string]error{"root's descriptor": unix.Faccessat2(tool, "", unix.X_OK, flags)}
		inBriefThread(func() {
			results["the top"] = errors.Join(unix.Setfsuid(1001), unix.Faccessat2(top, "", unix.X_OK, flags))
		})
		for what, err := range results {
			if mode == 0o755 && err != nil || mode == 0o600 && !errors.Is(err, unix.EACCES) {
				t.Errorf("with the mode %o, %s gave %v", mode, what, err)
			}
		}
	}
}
