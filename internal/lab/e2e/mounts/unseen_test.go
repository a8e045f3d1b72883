package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// startBlind adds a mount that has neither its callers' pid namespace nor the host's procfs.
func startBlind(t *testing.T) (_ *local.Cluster, blind string) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	proc := t.TempDir() + "/proc"
	check(t, os.Symlink("/proc", proc))
	needHostProc(t)
	blind = mountInPidNamespace(t, cluster, "--host-proc", proc)
	check(t, os.Remove(proc))
	return cluster, blind
}

// inLoneThread has a group of its own, so that no other test's stalled call can be taken for this one.
func inLoneThread(call func()) {
	inBriefThread(func() {
		_ = unix.Setfsgid(100_000 + unix.Gettid()) // It reports no failure.
		call()
	})
}

// startWithHostProc returns the link by which its mount finds that.
func startWithHostProc(t *testing.T) (*local.Cluster, string) {
	needHostProc(t)
	proc := t.TempDir() + "/proc"
	check(t, os.Symlink("/proc", proc))
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if inContainer(node, cmd); node.Kind == local.Mount {
			cmd.Args = append(cmd.Args, "--host-proc", proc)
		}
	}})
	return cluster, proc
}

// resetBlind removes that link, and resets the mount beside a lost lock.
func resetBlind(t *testing.T, cluster *local.Cluster, proc string) *os.File {
	dir := cluster.MountPath(0)
	held := open(t, dir+"/pid", os.O_RDONLY)
	check(t, errors.Join(os.Remove(proc), unix.Flock(int(held.Fd()), unix.LOCK_EX)))
	fenceAll(t, cluster)
	labtest.Eventually(t, time.Minute, func() error {
		if heldUpBy, err := control.Reset(dir); len(heldUpBy) == 0 {
			return errors.Join(errors.New("it is not stuck"), err)
		}
		return nil
	})
	return held
}

func TestAResetLetsNoUnseenProgramGoOnWithoutItsLock(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, proc := startWithHostProc(t)
	testResetBesideLockHolder(t, cluster)

	dir, held := cluster.MountPath(0), resetBlind(t, cluster, proc)
	wantErrno(t, os.Mkdir(dir+"/unlocked", 0o755), syscall.EIO)
	_ = held.Close() // It reports the loss.
	wantChanges(t, dir)
}

// Each step is an orphan before it tries its change. One keeps the descriptor, and the other the session.
func TestAResetLetsNoOrphanGoOnWithoutItsLock(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needHostProc(t)
	labtest.NeedTool(t, "flock")
	for name, prepare := range map[string]func(local.Node, *exec.Cmd){"on the host": nil, "in a container": inContainer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: prepare})
			dir := cluster.MountPath(0)
			write(t, dir+"/pid", "")
			daemon := exec.CommandContext(t.Context(), "bash", "-c", `exec 3<"$0/pid"; flock 3; echo; read; mkdir "$0/own"
				step='while [[ -e /proc/$1 ]]; do sleep 0.01; done; mkdir "$0"'
				: "$( (parent=$BASHPID; setsid bash -c "$step" "$0/descriptor" $parent &); :)"
				: "$( (parent=$BASHPID; bash -c "$step" "$0/session" $parent 3<&- &); :)"
				echo; read || :`, dir)
			daemon.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
			orders, _ := daemon.StdinPipe()
			said, _ := daemon.StdoutPipe()
			hear := func() error { _, err := said.Read(make([]byte, 1)); return err }
			check(t, errors.Join(daemon.Start(), hear()))
			fenceAll(t, cluster)
			wantReset(t, cluster, "/pid lost a lock")
			_, err := orders.Write([]byte("\n"))
			check(t, errors.Join(err, hear()))
			labtest.Shell(t, dir, `[[ ! -e own && ! -e descriptor && ! -e session ]]; exec 3<pid; mkdir stranger; :`)
			check(t, errors.Join(orders.Close(), daemon.Wait()))
		})
	}
}

func TestAWriteByAnUnseenMemberOfItsGroupLeavesAFileSetgid(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needHostProc(t)
	playInContainers(t, scenario{"write", testWriteByMember})
}

func TestAnUnseenRootNeedsItsCapabilityToo(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, blind := startBlind(t)
	testRootAsFormerOwner(t, dirs{cluster.MountPath(0), blind})
	check(t, errors.Join(os.Mkdir(blind+"/shot", 0o755), os.Chown(cluster.MountPath(0)+"/shot", newOwner, newOwner)))
	check(t, os.Chmod(blind+"/shot", 0o700))
}

func TestAnUnseenCallerReadsNoACLAfterItsRemoval(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, blind := startBlind(t)
	testRemovedACL(t, blind, 0o777)
	testRemovedACL(t, mountInPidNamespace(t, cluster), 0o600)
}

func testRemovedACL(t *testing.T, dir string, mode os.FileMode) {
	path := dir + "/file"
	write(t, path, "")
	check(t, errors.Join(unix.Setxattr(path, acl.AccessName, sharedWith(newOwner), 0), unix.Removexattr(path, acl.AccessName), os.Chmod(path, mode)))
	var err error
	inLoneThread(func() { _, err = unix.Getxattr(path, acl.AccessName, make([]byte, page)) })
	wantErrno(t, err, syscall.ENODATA)
}

// The kernel keeps the top's attributes on a mount with read leases, so a path there can begin with its lookup.
func TestAnUnseenCallerFindsEachNewNameAtTheTop(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, viewer := startInContainers(t), local.Node{Kind: local.Mount, Index: 1}
	for i := range 15 {
		name, found := fmt.Sprint("/", i), make(chan error, 1)
		look := func() { _, err := os.Stat(cluster.MountPath(1) + name); found <- err }
		look()
		wantErrno(t, <-found, syscall.ENOENT)
		check(t, errors.Join(cluster.Pause(viewer), os.Mkdir(cluster.MountPath(0)+name, 0o755)))
		go look() // It races with the recall.
		time.Sleep(10 * time.Millisecond)
		check(t, errors.Join(cluster.Resume(viewer), <-found))
	}
}
