package e2e

import (
	"context"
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
