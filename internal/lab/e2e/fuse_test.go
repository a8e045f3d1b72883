package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// withOwnDevices runs a script in a mount namespace whose /dev has only null and what
// the script adds. $realmfs is the program, and $dir a directory that nobody owns, as
// whom $user runs a command.
func withOwnDevices(t *testing.T, script string) (output string, err error) {
	t.Helper()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can make a mount namespace")
	}
	labtest.NeedTool(t, "setpriv")
	binary, dir := labtest.Binary(t), labtest.Dir(t)
	check(t, os.Chown(dir, 65534, 65534))
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	// A copy of another test's mount would keep it alive.
	cmd := exec.CommandContext(ctx, "sh", "-ec", `
		umount --all --lazy --no-canonicalize --internal-only --types fuse.realmfs || true
		mount -t tmpfs -o mode=755 none /dev
		mknod -m 666 /dev/null c 1 3
		`+script)
	cmd.Env = append(os.Environ(), "realmfs="+binary, "dir="+dir, "HOME="+dir, "user=setpriv --reuid 65534 --regid 65534 --clear-groups")
	cmd.Dir, cmd.WaitDelay, cmd.SysProcAttr = dir, 10*time.Second, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	labtest.Adopt(t, dir+"/cluster")
	text, err := cmd.CombinedOutput()
	return string(text), err
}

func TestUpAsAnOrdinaryUser(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	labtest.NeedTool(t, "fusermount3")
	output, err := withOwnDevices(t, `
		mknod -m 666 /dev/fuse c 10 229
		$user $realmfs up --detach --dir $dir/cluster --metas 1 --stores 3 >/dev/null
		grep -c "$dir/cluster/mnt/.*user_id=65534" /proc/self/mounts
		$user sh -ec 'cd cluster/mnt; mkdir 0/shot; echo old >0/shot/frame; mkdir 0/shot/.snap/a; echo new >0/shot/frame
			cat 1/shot/.snap/a/frame 1/shot/frame
			mkdir 0/out; echo approved >0/out/frame; cat 0/out/frame >/dev/null
			mv 1/out 1/approved; mkdir 1/out; echo draft >1/out/frame
			(cd 0/out; rm frame); cat 1/approved/frame'
		$user $realmfs down --dir $dir/cluster >/dev/null
		grep -c $dir /proc/self/mounts || true`)
	if want := "2\nold\nnew\napproved\n0\n"; err != nil || !strings.HasSuffix(output, want) {
		t.Errorf("want two mounts, both versions, the approved frame and then no mount, %q; got %v:\n%s", want, err, output)
	}
}

// lateRelease stores to a frame and makes a marker. Its mapping puts the frame's release off until the mount is paused.
const lateRelease = `
import ctypes, mmap, os, signal, subprocess, sys
top, other, mount = sys.argv[1], sys.argv[2], int(sys.argv[3])
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fd = os.open(top + "/cache.0001.vdb", os.O_CREAT | os.O_RDWR)
os.write(fd, b"......")
with mmap.mmap(fd, 6) as frame:
    frame[:] = b"pixels"
    os.mkdir(top + "/done")
    os.mkdir(other + "/.snap/done")
print(open(other + "/.snap/done/cache.0001.vdb").read(), flush=True)
mapping = libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, fd, ctypes.c_long(0))
os.close(fd)
os.kill(mount, signal.SIGSTOP)
while any(open(f"/proc/{mount}/task/{t}/stat").read().split()[2] != "T" for t in os.listdir(f"/proc/{mount}/task")):
    pass
libc.munmap(ctypes.c_void_p(mapping), 1)
failed = subprocess.call(["fusermount3", "-u", top])
os.kill(mount, signal.SIGCONT)
sys.exit(failed)
`

func TestAUsersMountKeepsTheOrderOfStoresAndFinishesAFileThatIsClosedLast(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	labtest.NeedTool(t, "fusermount3")
	labtest.NeedTool(t, "/usr/bin/python3") // Root's own may be closed to others.
	output, err := withOwnDevices(t, `
		mknod -m 666 /dev/fuse c 10 229
		$user unshare --user --mount --propagation unchanged true || exit 77
		$user $realmfs up --detach --dir $dir/cluster --metas 1 --stores 3 >/dev/null
		mount=$(cat cluster/run/mount.1.pid)
		$user /usr/bin/python3 -c '`+lateRelease+`' $dir/cluster/mnt/1 $dir/cluster/mnt/0 $mount
		while grep -qs '^State:.[^Z]' /proc/$mount/status; do sleep 0.1; done
		$user mkdir cluster/mnt/0/.snap/after
		$user $realmfs snapshot frames cluster/mnt/0 after || true
		$user $realmfs down --dir $dir/cluster >/dev/null`)
	if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() == 77 {
		t.Skip("users can make no namespaces here")
	}
	if err != nil || !strings.Contains(output, "pixels\n") || strings.Contains(output, "being written") || strings.Contains(output, "left unfinished") {
		t.Errorf("want the pixels before the marker, and a finished file; got %v:\n%s", err, output)
	}
}

func TestUpSaysWhatToDoWithoutFUSE(t *testing.T) {
	t.Parallel()
	const up = " $realmfs up --detach --dir $dir/cluster"
	for want, script := range map[string]string{
		"FUSE is missing":             up,
		"FUSE is closed to this user": "mknod -m 600 /dev/fuse c 10 229; $user" + up,
		"FUSE needs fusermount3":      "mknod -m 666 /dev/fuse c 10 229; $user env PATH=$dir" + up,
	} {
		output, err := withOwnDevices(t, script)
		for _, phrase := range []string{want, "apt install fuse3", "--mounts 0"} {
			if err == nil || !strings.Contains(output, phrase) {
				t.Errorf("up should fail and say %q, but ended with %v:\n%s", phrase, err, output)
			}
		}
	}
}
