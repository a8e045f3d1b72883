package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root is sure to get namespaces")
	}
}

// loseDuring fences the first mount after some writes that it cannot commit.
func loseDuring(t *testing.T, cluster *local.Cluster, writes func()) {
	t.Helper()
	eachStore(t, cluster, cluster.Pause)
	defer eachStore(t, cluster, cluster.Resume)
	writes()
	fenceAll(t, cluster)
}

// The tasks are shells, whose close never counts as the report of a loss. Nothing is reset.
func TestAFenceFailsOnlyTheTasksThatLoseSomething(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "python3")
	for name, prepare := range map[string]func(local.Node, *exec.Cmd){"traced": nil, "untraced": untrace} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: prepare})
			for name, test := range map[string]func(*testing.T, *local.Cluster, string){
				"frame": testTaskLosesFrame, "lock": testTaskLosesLock, "mapping": testTaskLosesMappedWrite,
				"orphan": testOrphanOfFailedTask, "output": testTaskLosesInheritedOutput, "outsider": testOutsiderLosesBesideTask,
			} {
				t.Run(name, func(t *testing.T) {
					out := cluster.MountPath(0) + "/" + name
					check(t, os.Mkdir(out, 0o755))
					test(t, cluster, out)
					wantMissing(t, out+"/done")
					write(t, out+"/next", "")
				})
			}
		})
	}
}

// startIn starts a task in its one live directory.
func startIn(t *testing.T, dir string) *pinnedShell {
	task := startPinned(t, "--live", dir)
	task.do("cd "+dir, "")
	return task
}

func testTaskLosesFrame(t *testing.T, cluster *local.Cluster, out string) {
	write(t, out+"/frame", "an earlier take")
	write(t, out+"/status", "pending")
	loser, bystander := startIn(t, out), startIn(t, out)
	bystander.do("echo whole >other", "")
	loser.do("exec 3>frame 4>new 5<status", "")
	loseDuring(t, cluster, func() {
		loser.do(`python3 -c 'import os; os.write(3, b"lost"); os.write(4, b"lost"); print(flush=True)' #`, "")
	})
	loser.do("exec 3>&- 4>&- 5<&-", "")

	write(t, out+"/outsider", "")
	bystander.do("echo again >frame", "")
	for _, change := range []string{"touch done", "mkdir done", "ln -s frame done", "mv frame done", "echo done >status",
		"echo done >>status", "chmod +x status", "rm status", "mkdir .snap/done", labtest.Binary(t) + " snapshot create . done"} {
		loser.do(change+" || printf refused", "refused")
	}
	loser.do("cat status", "pending")
	bystander.finish(0, "")
	loser.finish(125, "lost writes")
	wantFile(t, out+"/frame", "again\n")
}

func testTaskLosesLock(t *testing.T, cluster *local.Cluster, out string) {
	holder := startIn(t, out)
	holder.do("touch mine; exec 3<mine; flock 3", "")
	fenceAll(t, cluster)
	write(t, out+"/outsider", "")
	holder.do("touch done || printf refused", "refused")
	holder.finish(125, "lost writes or locks")
}

func testTaskLosesMappedWrite(t *testing.T, cluster *local.Cluster, out string) {
	const render = `import mmap, os
f = open("frame", "w+b")
f.truncate(10)
m = mmap.mmap(f.fileno(), 0)
m[0] = 33
print(flush=True)
os.read(0, 1)
os._exit(0)`
	task := startIn(t, out)
	task.do(fmt.Sprintf("python3 -c '%s' && touch done || printf refused", render), "")
	fenceAll(t, cluster)
	write(t, out+"/outsider", "")
	task.do(" :", "refused")
	task.finish(125, "lost writes")
}

// A render manager may kill 'realmfs pin' alone, and the command's children then live on.
func testOrphanOfFailedTask(t *testing.T, cluster *local.Cluster, out string) {
	task := startIn(t, out)
	task.do("echo; bash", "")
	task.do("exec 3>frame", "")
	fenceAll(t, cluster)
	check(t, task.cmd.Process.Kill())
	task.do("while [ $(cut -d' ' -f4 /proc/$$/stat) = $PPID ]; do sleep 0.01; done", "")
	task.do("touch done || echo done >frame || printf refused", "refused")
	check(t, task.orders.Close())
	_ = task.cmd.Wait() // It was killed.
}

// This is 'realmfs pin ... >log', where the log is opened outside the task.
func testTaskLosesInheritedOutput(t *testing.T, cluster *local.Cluster, out string) {
	task := exec.CommandContext(t.Context(), labtest.Binary(t), "pin", "--live", out, "--", "sh", "-c", `echo >&2; read _; echo lost; read _; touch "$0/done"; true`, out)
	task.Stdout = open(t, out+"/log", os.O_WRONLY|os.O_CREATE)
	input, _ := task.StdinPipe()
	said, _ := task.StderrPipe()
	check(t, task.Start())
	_, err := said.Read(make([]byte, 1))
	check(t, err)
	loseDuring(t, cluster, func() {
		fmt.Fprintln(input)
		awaitDirty(t, cluster, 1)
	})
	if err := errors.Join(input.Close(), task.Wait()); task.ProcessState.ExitCode() != 125 {
		t.Fatalf("the task ends with %v", err)
	}
}

func testOutsiderLosesBesideTask(t *testing.T, cluster *local.Cluster, out string) {
	task := startIn(t, out)
	task.do("touch frame", "")
	loseWrite(t, cluster, out+"/frame").do("exit", "")
	task.do("touch done || printf refused", "refused")
	task.finish(125, "lost writes")
	wantReset(t, cluster, "/outsider/frame"+closedUnheard)
}

func TestRootResetsItsOwnMountAndAnAdministratorAll(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	a, b := cluster.MountPath(0), cluster.MountPath(1)
	reset := func(as *syscall.Credential, want string, args ...string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), labtest.Binary(t), append([]string{"clients", "reset"}, args...)...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: as}
		if said, err := cmd.CombinedOutput(); (err == nil) != (as == nil) || !strings.Contains(string(said), want) {
			t.Fatalf("%v: %v, %q; want %q", args, err, said, want)
		}
	}
	loseLocks := func(name string, dirs ...string) {
		for i, dir := range dirs {
			startWriter(t, fmt.Sprint(dir, "/", name, i)).do("lock", fine)
		}
		fenceAll(t, cluster)
	}
	reset(nil, "is not stuck", a)
	reset(nil, "No client is stuck", "--all", "--metas", cluster.MetaAddresses()[0])

	loseLocks("both", a, b)
	labtest.Eventually(t, time.Minute, func() error {
		said, err := exec.CommandContext(t.Context(), labtest.Binary(t), "clients", "--metas", cluster.MetaAddresses()[0]).Output()
		if strings.Count(string(said), "is stuck: ") != 2 {
			err = errors.Join(err, fmt.Errorf("the list is %s", said))
		}
		return err
	})
	reset(nil, "/both1 lost a lock", "--all", "--metas", cluster.MetaAddresses()[0])
	write(t, a+"/next", "")
	write(t, b+"/next", "")

	loseLocks("own", a)
	if os.Geteuid() == 0 {
		reset(&syscall.Credential{Uid: 1000, Gid: 1000}, "only root", a)
	}
	wantErrno(t, os.Mkdir(a+"/done", 0o755), syscall.EIO)
	reset(nil, "/own0 lost a lock", a)
	check(t, os.Mkdir(a+"/done", 0o755))
	if heldUpBy, err := control.Reset(a); err != nil || len(heldUpBy) > 0 {
		t.Errorf("a second reset gives %q, %v", heldUpBy, err)
	}
}
