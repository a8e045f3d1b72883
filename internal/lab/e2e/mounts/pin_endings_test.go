package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestHowAPinnedTaskEnds(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "python3")
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	for name, test := range map[string]func(*testing.T, *local.Cluster, dirs){
		"rollback": testRollbackOfOutput, "moved": testFailedTaskHasMoved, "killed": testTaskIsKilledAtItsEnd, "term": testTermInOutage,
		"renamed": testStartInRenamedDirectory,
	} {
		t.Run(name, func(t *testing.T) {
			d := dirs{cluster.MountPath(0) + "/" + name, cluster.MountPath(1) + "/" + name}
			check(t, os.Mkdir(d.a, 0o755))
			test(t, cluster, d)
		})
	}
}

// Each task has its frame as standard output, outside any live directory, and ignores all errors.
func testRollbackOfOutput(t *testing.T, cluster *local.Cluster, d dirs) {
	check(t, os.Mkdir(d.a+"/assets", 0o755))
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	tasks := []struct {
		name, pinned, before, after string
		begin, finish               func()
	}{
		{name: "discarded", pinned: d.a, before: `os.write(1, b"take 2")`},
		{name: "in another mount", pinned: d.b, before: `os.write(1, b"take 2")`},
		{name: "mapped", pinned: d.a, before: `m = mmap.mmap(1, 0); m[0] = 33`},
		{name: "refused", pinned: d.a, after: `os.write(1, b"take 2")`},
	}
	for _, task := range tasks {
		write(t, d.a+"/shot/"+task.name, "take 1")
	}
	check(t, os.Mkdir(d.a+"/shot/.snap/approved", 0o755))
	for _, task := range tasks {
		write(t, d.a+"/shot/"+task.name, "other")
	}
	for i, task := range tasks {
		script := "import mmap, os\ndef wait(): os.write(2, b'\\n'); os.read(0, 1)\nwait()\n" + task.before + "\nwait()\ntry: pass; " + task.after + "\nfinally: os._exit(0)"
		// If this process had the file open, its other children would wait for the paused mount.
		cmd := exec.CommandContext(t.Context(), "sh", "-c", `exec "$@" 1<>"$0"`, d.a+"/shot/"+task.name,
			labtest.Binary(t), "pin", task.pinned+"/assets", "--", "python3", "-c", script)
		input, _ := cmd.StdinPipe()
		said, _ := cmd.StderrPipe()
		check(t, cmd.Start())
		await := func() {
			_, err := said.Read(make([]byte, 1))
			check(t, err)
		}
		await()
		tasks[i].begin = func() {
			fmt.Fprintln(input)
			await()
		}
		tasks[i].finish = func() {
			if err := errors.Join(input.Close(), cmd.Wait()); cmd.ProcessState.ExitCode() != 125 {
				t.Errorf("the task whose output is %s ends with %v", task.name, err)
			}
		}
	}
	for _, task := range tasks[2:] {
		task.begin()
	}
	eachStore(t, cluster, cluster.Pause)
	defer eachStore(t, cluster, cluster.Resume)
	tasks[0].begin()
	tasks[1].begin()
	node := cluster.Nodes(local.Mount)[0]
	check(t, cluster.Pause(node))
	eachStore(t, cluster, cluster.Resume)
	said, err := exec.CommandContext(t.Context(), labtest.Binary(t), "snapshot", "rollback", d.b+"/shot", "approved", "--yes").CombinedOutput()
	if err := errors.Join(err, cluster.Resume(node)); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	for _, task := range tasks {
		task.finish()
	}
}

// Another mount puts the working directory aside, and a new one takes its name.
func testStartInRenamedDirectory(t *testing.T, _ *local.Cluster, d dirs) {
	for i, live := range []string{d.a, "."} {
		labtest.Shell(t, d.a, fmt.Sprintf(`mkdir shot%[1]d; cd shot%[1]d; mv %[2]s/shot%[1]d{,.old}; mkdir %[2]s/shot%[1]d
			status=0; said=$(%[3]s pin --live %[4]s -- touch frame 2>&1) || status=$?
			[[ $status != 0 && $said == *'cd to it again'* && ! -e %[2]s/shot%[1]d/frame ]]`, i, d.b, labtest.Binary(t), live))
		labtest.Shell(t, d.a, fmt.Sprintf(`cd shot%[1]d.old; %[2]s pin --live %[3]s -- touch frame; [[ -e frame ]]`, i, labtest.Binary(t), live))
	}
}

// Another mount moves the working directory out of the live one.
func testFailedTaskHasMoved(t *testing.T, cluster *local.Cluster, d dirs) {
	check(t, os.MkdirAll(d.a+"/render/wip/sub", 0o755))
	task := startPinned(t, "--live", d.a+"/render")
	task.do("cd "+d.a+"/render/wip; touch sub/frame", "")
	check(t, os.Rename(d.b+"/render/wip", d.b+"/old"))
	task.do("exec 3>frame", "")
	fenceAll(t, cluster)
	write(t, d.a+"/old/note", "")
	task.do("touch done || printf refused", "refused")
	task.finish(125, "lost writes")
	write(t, d.a+"/old/sub/note", "")
}

// The command has ended, and 'realmfs pin' waits for its writes.
func testTaskIsKilledAtItsEnd(t *testing.T, cluster *local.Cluster, d dirs) {
	task := startIn(t, d.a)
	loseDuring(t, cluster, func() {
		task.do(`exec python3 -c 'import os; os.write(os.open("frame", os.O_WRONLY | os.O_CREAT), b"lost"); print(flush=True); os.kill(os.getpid(), 9)' #`, "")
		awaitCall(t, task.cmd.Process.Pid, unix.SYS_IOCTL)
		check(t, task.cmd.Process.Kill())
		_ = task.cmd.Wait() // It was killed.
	})
	write(t, d.a+"/next", "")
}

func testTermInOutage(t *testing.T, cluster *local.Cluster, d dirs) {
	meta := cluster.Nodes(local.Meta)[0]
	check(t, cluster.Pause(meta))
	defer cluster.Resume(meta)
	for range 3 { // Which thread makes a call was a matter of chance.
		cmd := exec.Command(labtest.Binary(t), "pin", d.a, "--", "true")
		check(t, cmd.Start())
		awaitCall(t, cmd.Process.Pid, unix.SYS_OPENAT2, unix.SYS_IOCTL)
		check(t, cmd.Process.Signal(syscall.SIGTERM))
		late := time.AfterFunc(20*time.Second, func() { _ = cmd.Process.Kill() })
		if err := cmd.Wait(); !late.Stop() {
			t.Fatalf("SIGTERM did not end it: %v", err)
		}
	}
}

// awaitCall waits until a thread of a process sleeps in one of some system calls.
func awaitCall(t *testing.T, pid int, numbers ...int) {
	t.Helper()
	labtest.Eventually(t, time.Minute, func() error {
		threads, _ := filepath.Glob(fmt.Sprint("/proc/", pid, "/task/*/syscall"))
		for _, thread := range threads {
			call, _ := os.ReadFile(thread)
			if slices.ContainsFunc(numbers, func(number int) bool { return strings.HasPrefix(string(call), fmt.Sprint(number, " ")) }) {
				return nil
			}
		}
		return errors.New("the call has not begun")
	})
}
