package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// helperMount is a mount point that is served as mount(8) would have it served.
type helperMount struct{ helper, dir, log string }

func newHelperMount(t *testing.T) helperMount {
	labtest.NeedFUSE(t)
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root mounts from fstab")
	}
	top := labtest.Dir(t)
	m := helperMount{filepath.Join(top, "mount.realmfs"), filepath.Join(top, "farm"), filepath.Join(top, "log")}
	check(t, os.Symlink(labtest.Binary(t), m.helper))
	check(t, os.Mkdir(m.dir, 0o755))
	t.Cleanup(func() { m.unmount(t) })
	return m
}

func (m helperMount) mount(t *testing.T, source, options string) (string, error) {
	return shell(t, `"$0" "$1" "$2" -n -o "$3"`, m.helper, source, m.dir, "rw,_netdev,nofail,x-systemd.automount,log="+m.log+","+options)
}

// process returns the id of the process that serves the mount, or 0.
func (m helperMount) process() (pid int) {
	paths, _ := filepath.Glob("/proc/*/cmdline")
	for _, path := range paths {
		args, _ := os.ReadFile(path)
		if strings.HasPrefix(string(args), "realmfs\x00mount\x00"+m.dir+"\x00") {
			fmt.Sscanf(path, "/proc/%d/", &pid)
			break
		}
	}
	return pid
}

// unmount also sees that the process ends by itself.
func (m helperMount) unmount(t *testing.T) {
	syscall.Unmount(m.dir, syscall.MNT_DETACH)
	labtest.DropCopies(t, m.dir)
	labtest.Eventually(t, patience, func() error {
		if pid := m.process(); pid != 0 {
			return fmt.Errorf("process %d still serves %s", pid, m.dir)
		}
		return nil
	})
	if log, _ := os.ReadFile(m.log); regexp.MustCompile("panic: |DATA RACE").Match(log) {
		t.Errorf("the mount crashed:\n%s", log)
	}
}

func shell(t *testing.T, script string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, "sh", append([]string{"-c", "exec " + script}, args...)...).CombinedOutput()
	return string(output), err
}

// awaitingMount starts a command, and returns once it is held up by a mount.
func awaitingMount(t *testing.T, uid uint32, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
	check(t, cmd.Start())
	labtest.Eventually(t, patience, func() error {
		if where, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", cmd.Process.Pid)); !regexp.MustCompile("request|fuse").Match(where) {
			return fmt.Errorf("%v is in %q", args, where)
		}
		return nil
	})
	return cmd
}

// An automounter holds up whoever touches the mount point from outside its process group.
func TestAMountLeavesItsCallerOnlyOnceMounted(t *testing.T) {
	t.Parallel()
	m := newHelperMount(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3})
	check(t, cluster.Down())
	mounted := make(chan error, 1)
	go func() {
		output, err := m.mount(t, cluster.Address(meta0), "connect-timeout=5m, allow_other,default_permissions")
		if err != nil {
			err = fmt.Errorf("%w: %s", err, output)
		}
		mounted <- err
	}()
	awaitText(t, m.log, "starting")
	pid := m.process()
	if group, err := syscall.Getpgid(pid); pid == 0 || group != syscall.Getpgrp() {
		t.Errorf("before it mounts, process %d is in group %d, and its caller in %d: %v", pid, group, syscall.Getpgrp(), err)
	}
	labtest.Eventually(t, patience, func() error {
		if dir, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid)); dir != "/" {
			return fmt.Errorf("before it mounts, process %d is in the directory %q", pid, dir)
		}
		return nil
	})
	check(t, cluster.Up(t.Context()))
	check(t, <-mounted)
	labtest.Eventually(t, patience, func() error {
		group, _ := syscall.Getpgid(pid)
		if group != pid {
			return fmt.Errorf("process %d is in group %d", pid, group)
		}
		return nil
	})
}

func TestEachCallerOfAnEarlyMountCanBeKilled(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"stat", "mkdir", "readlink"} {
		t.Run(program, func(t *testing.T) { testKillBehind(t, program) })
	}
}

func testKillBehind(t *testing.T, program string) {
	m := newHelperMount(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3})
	check(t, cluster.Down())
	_, err := m.mount(t, cluster.Address(meta0), "cache=16M")
	check(t, err)
	first := awaitingMount(t, 0, program, m.dir+"/shot/take")
	defer func() { _, _ = first.Process.Kill(), first.Wait() }()
	second := exec.Command("stat", m.dir+"/shot")
	check(t, second.Start())
	awaitFile := func(name, pattern string) {
		labtest.Eventually(t, patience, func() error {
			_, err := shell(t, `grep -E "$0" "$1"`, pattern, fmt.Sprintf("/proc/%d/%s", second.Process.Pid, name))
			return err
		})
	}
	awaitFile("wchan", "request_wait_answer|d_alloc_parallel|d_wait_lookup")
	check(t, second.Process.Kill())
	awaitFile("status", "^State:.Z")
	_ = second.Wait() // It was killed.
}

func TestMountComesUpBeforeItsServers(t *testing.T) {
	t.Parallel()
	m := newHelperMount(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1})
	shot := saveShot(t, cluster.MountPath(0), "shot")
	check(t, os.Chmod(cluster.MountPath(0), 0o750))
	check(t, cluster.Down())

	source := cluster.Address(meta0)
	for round := range 2 {
		if output, err := m.mount(t, source, "cache=16M"); err != nil || !strings.Contains(output, "does not answer yet") {
			t.Fatalf("mounting with no server up: %v\n%s", err, output)
		}
		// This much a boot does to every mount.
		for _, script := range []string{`stat "$0"`, `stat -f "$0"`, `grep "^$1 $0 " /proc/self/mounts`} {
			if output, err := shell(t, script, m.dir, source); err != nil {
				t.Fatalf("%s: %v\n%s", script, err, output)
			}
		}
		if round == 0 {
			doomed := awaitingMount(t, 0, "ls", m.dir)
			check(t, doomed.Process.Kill())
			doomed.Wait()
			m.unmount(t)
		}
	}
	if output, err := m.mount(t, source, ""); err == nil || !strings.Contains(output, "mounted already") {
		t.Errorf("a second mount on top: %v\n%s", err, output)
	}
	early := awaitingMount(t, 0, "mkdir", m.dir+"/early")
	stranger := awaitingMount(t, 4321, "stat", m.dir+"/shot")

	check(t, cluster.Up(t.Context()))
	check(t, early.Wait())
	if stranger.Wait() == nil {
		t.Error("a user got through a root that is closed to them, by coming early")
	}
	if info, err := os.Stat(m.dir); err != nil || info.Mode().Perm() != 0o750 {
		t.Errorf("the root is %v, %v", info, err)
	}
	shot.verify(t, m.dir)
	saveShot(t, m.dir, "early/next").verify(t, cluster.MountPath(0))

	m.unmount(t)
	if output, err := m.mount(t, source, "ro,connect-timeout=1m"); err != nil || output != "" {
		t.Fatalf("mounting with the servers up: %v\n%s", err, output)
	}
	shot.verify(t, m.dir)
	if err := os.Mkdir(m.dir+"/more", 0o755); !errors.Is(err, syscall.EROFS) {
		t.Errorf("mkdir on a read-only mount: %v", err)
	}

	m.unmount(t)
	for _, bad := range []struct{ source, options, saying string }{
		{cluster.Address(store0), "connect-timeout=1m", "another kind of node"},
		{"nowhere", "", "must be the meta nodes"},
		{source, "hard", `no mount option "hard"`},
		{source, "cache=lots", "--cache"},
		{source, "remount", "cannot be changed"},
	} {
		if output, err := m.mount(t, bad.source, bad.options); err == nil || !strings.Contains(output, bad.saying) {
			t.Errorf("%+v: %v\n%s", bad, err, output)
		}
	}
}
