package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func fenceAndReset(t *testing.T, cluster *local.Cluster) {
	fenceAll(t, cluster)
	labtest.Eventually(t, time.Minute, func() error {
		if heldUpBy, err := control.Reset(cluster.MountPath(0)); len(heldUpBy) == 0 {
			return errors.Join(errors.New("it is not stuck"), err)
		}
		return nil
	})
}

// The mount has fewer capabilities than this process, and so may not look at its descriptors.
func TestAResetLetsNoProgramGoOnThatHidesItsDescriptors(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: untrace})
	dir := cluster.MountPath(0)
	write(t, dir+"/pid", "")
	held := open(t, dir+"/pid", os.O_RDONLY)
	check(t, unix.Flock(int(held.Fd()), unix.LOCK_EX))
	fenceAndReset(t, cluster)
	wantErrno(t, os.Mkdir(dir+"/unlocked", 0o755), syscall.EIO)
	_ = held.Close() // It reports the loss.
	wantChanges(t, dir)
}

func TestUntracedProgramsHaveTheirOwnGroupsAndCapabilities(t *testing.T) {
	t.Parallel()
	needRoot(t)
	playUntraced(t,
		scenario{"a member's write leaves a file setgid", testWriteByMember},
		scenario{"a task passes by its other groups", testTaskOfAGroupsMember},
		scenario{"root needs its capability too", testRootAsFormerOwner},
		scenario{"no ACL is made up without need", func(t *testing.T, d dirs) {
			testRemovedACL(t, d.a, 0o777, newOwner)
			testRemovedACL(t, d.a, 0o600, 0)
		}},
	)
}

func TestAResetLetsNoProgramGoOnWhoseMappingKeptItsLock(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	dir := cluster.MountPath(0)
	write(t, dir+"/db", "x")
	file := open(t, dir+"/db", os.O_RDONLY)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ, syscall.MAP_SHARED)
	check(t, errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_EX), file.Close()))
	reader := exec.CommandContext(t.Context(), "sleep", "300")
	reader.ExtraFiles = []*os.File{open(t, dir+"/db", os.O_RDONLY)}
	check(t, errors.Join(reader.Start(), reader.ExtraFiles[0].Close()))
	defer func() { _, _ = reader.Process.Kill(), reader.Wait() }()
	fenceAndReset(t, cluster)
	err = os.Mkdir(dir+"/unlocked", 0o755)
	check(t, syscall.Munmap(mapping))
	wantErrno(t, err, syscall.EIO)
	wantChanges(t, dir)
}

// Each step is an orphan before it tries its change. One keeps the descriptor, and the other the session.
func TestAResetLetsNoOrphanGoOnWithoutItsLock(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "flock")
	for name, prefix := range map[string][]string{"on the host": nil, "in a container": newContainer} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
			dir := cluster.MountPath(0)
			write(t, dir+"/pid", "")
			args := slices.Concat(prefix, []string{"bash", "-c", `exec 3<"$0/pid"; flock 3; echo; read; mkdir "$0/own"
				step='while [[ -e /proc/$1 ]]; do sleep 0.01; done; mkdir "$0"'
				: "$( (parent=$BASHPID; setsid bash -c "$step" "$0/descriptor" $parent &); :)"
				: "$( (parent=$BASHPID; bash -c "$step" "$0/session" $parent 3<&- &); :)"
				echo; read || :`, dir})
			daemon := exec.CommandContext(t.Context(), args[0], args[1:]...)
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

func testRemovedACL(t *testing.T, dir string, mode os.FileMode, owner int) {
	path := fmt.Sprint(dir, "/of-", owner)
	write(t, path, "")
	check(t, os.Chown(path, owner, 0))
	check(t, errors.Join(unix.Setxattr(path, acl.AccessName, sharedWith(newOwner), 0), unix.Removexattr(path, acl.AccessName), os.Chmod(path, mode)))
	_, err := unix.Getxattr(path, acl.AccessName, make([]byte, page))
	wantErrno(t, err, syscall.ENODATA)
}

func TestAnUntracedCallerFindsEachNewNameAtTheTop(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, viewer := startUntraced(t), local.Node{Kind: local.Mount, Index: 1}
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

// The writers have the same ids, and their files the same inode number. The stranger's mount is paused, so she stays in her call.
func TestAMemberIsToldFromAStrangerWhoWritesElsewhere(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, paused := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2}), local.Node{Kind: local.Mount, Index: 1}
	table := open(t, cluster.MountPath(0)+"/table", os.O_CREATE|os.O_WRONLY)
	check(t, errors.Join(table.Chown(0, 2000), unix.Fchmod(int(table.Fd()), 0o2664)))
	elsewhere := open(t, cluster.MountPath(1)+"/table", os.O_RDWR)
	threads, result := make(chan int, 2), make(chan error, 1)
	writeAsMemberOf := func(group int, file *os.File) (err error) {
		inBriefThread(func() {
			threads <- unix.Gettid()
			if err = errors.Join(unix.Setgroups([]int{group}), unix.Setfsgid(1077), unix.Setfsuid(1077)); err == nil {
				_, err = file.WriteString("row")
			}
		})
		return err
	}
	check(t, cluster.Pause(paused))
	go func() { result <- writeAsMemberOf(2001, elsewhere) }()
	defer func() { check(t, errors.Join(cluster.Resume(paused), <-result)) }()
	call := fmt.Sprint("/proc/self/task/", <-threads, "/syscall")
	labtest.Eventually(t, time.Minute, func() error {
		if text, err := os.ReadFile(call); !strings.HasPrefix(string(text), fmt.Sprint(unix.SYS_WRITE, " ")) {
			return errors.Join(errors.New("the stranger is not writing"), err)
		}
		return nil
	})
	check(t, errors.Join(writeAsMemberOf(2000, table), table.Sync()))
	wantMode(t, table.Name(), 0o2664)
}

func TestAChangeElsewhereFailsNoReadInARemovedDirectory(t *testing.T) {
	t.Parallel()
	needRoot(t)
	t.Run("a stranger", func(t *testing.T) { readBesideChange(t, 2078, false, "/") })
	t.Run("a background job", func(t *testing.T) { readBesideChange(t, 2078, true, "/") })
	t.Run("by a relative path", func(t *testing.T) { readBesideChange(t, 2179, true, "./") })
}

// readBesideChange stalls a mkdir on another mount, whose path begins with root.
func readBesideChange(t *testing.T, gid uint32, holdsShot bool, root string) {
	cluster, paused := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2}), local.Node{Kind: local.Mount}
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	shot := holdShot(t, d)
	check(t, errors.Join(os.RemoveAll(d.a+"/sq1/shot"), cluster.Pause(paused)))
	bystander := exec.Command("mkdir", root+d.a[1:]+"/other")
	bystander.Dir, bystander.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: gid}}
	if holdsShot {
		bystander.ExtraFiles = []*os.File{shot} // As a background job has its shell's directory.
	}
	check(t, bystander.Start())
	defer func() { check(t, errors.Join(cluster.Resume(paused), bystander.Wait())) }()
	labtest.Eventually(t, time.Minute, func() error {
		if function, err := os.ReadFile(fmt.Sprint("/proc/", bystander.Process.Pid, "/wchan")); string(function) != "request_wait_answer" {
			return errors.Join(fmt.Errorf("the bystander is in %q", function), err)
		}
		return nil
	})
	var err error
	inBriefThread(func() {
		err = errors.Join(unix.Setfsgid(int(gid)), syscall.Stat(from(shot, "/../notes"), new(syscall.Stat_t)))
	})
	check(t, err)
}

func TestADiffGoesByGroupsWhichItsUserNamespaceCannotName(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "setpriv")
	labtest.NeedTool(t, "setfacl")
	playInAContainer(t, scenario{"diff", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `diff() { setpriv --reuid 1001 --regid 1001 --groups 4000 "$@" `+labtest.Binary(t)+` snapshot diff . s 2>&1; }
			mkdir -m 770 team; chgrp 4000 team; mkdir .snap/s; touch open
			[[ $(diff unshare --map-current-user) == *open* && $(diff unshare --map-root-user) == *open* ]]
			touch team/new
			[[ $(diff) == *team/new* && $(diff unshare --map-current-user) == *team/new* ]]
			[[ $(diff unshare --map-root-user) == *team/new* ]]
			mkdir -p next/closed/deep; cd next; setfacl -m g:4000:- closed; mkdir .snap/s; touch closed/deep/new
			said=$(diff unshare --map-current-user)
			[[ $said != *deep* ]]`)
	}})
}
