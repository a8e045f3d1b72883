package mounts

import (
	"bufio"
	"fmt"
	"io"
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

// pinnedShell is a shell under 'realmfs pin'.
type pinnedShell struct {
	t      *testing.T
	cmd    *exec.Cmd
	orders io.WriteCloser
	lines  *bufio.Reader
	said   strings.Builder
}

func startPinned(t *testing.T, args ...string) *pinnedShell {
	s := &pinnedShell{t: t, cmd: exec.CommandContext(t.Context(), labtest.Binary(t), append(append([]string{"pin"}, args...), "--", "bash")...)}
	var err error
	s.orders, err = s.cmd.StdinPipe()
	check(t, err)
	output, err := s.cmd.StdoutPipe()
	check(t, err)
	s.lines, s.cmd.Stderr = bufio.NewReader(output), &s.said
	check(t, s.cmd.Start())
	return s
}

func (s *pinnedShell) do(line, want string) {
	s.t.Helper()
	_, err := fmt.Fprintf(s.orders, "%s; echo\n", line)
	check(s.t, err)
	if got, err := s.lines.ReadString('\n'); got != want+"\n" {
		s.t.Fatalf("%s: got %q, %v; want %q", line, got, err, want)
	}
}

// finish has the shell exit with 0.
func (s *pinnedShell) finish(status int, saying string) {
	s.t.Helper()
	check(s.t, s.orders.Close())
	if err := s.cmd.Wait(); s.cmd.ProcessState.ExitCode() != status || !strings.Contains(s.said.String(), saying) {
		s.t.Fatalf("the task ends with %v and %q, not with %d and %q", err, &s.said, status, saying)
	}
}

func TestPinnedTasks(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root is sure to get a mount namespace")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	assets, out := cluster.MountPath(0)+"/assets", cluster.MountPath(0)+"/out"
	check(t, os.MkdirAll(assets+"/textures", 0o755))
	check(t, os.Mkdir(out, 0o755))
	write(t, assets+"/textures/t", "texture")
	wantUnfinishedIn(t, assets+"/textures", false) // Or word of the close could change the tree between two pins.

	t.Run("a warm task reads with no server", func(t *testing.T) {
		line := fmt.Sprintf("test -e %[1]s/missing || cat %[1]s/textures/t", assets)
		first := startPinned(t, assets)
		first.do(line, "texture")
		second := startPinned(t, assets)
		second.do(":", "")
		first.finish(0, "")
		before, err := control.Counters(assets + "/..")
		check(t, err)
		check(t, cluster.Pause(cluster.Nodes(local.Meta)[0]))
		second.do(line, "texture")
		check(t, cluster.Resume(cluster.Nodes(local.Meta)[0]))
		second.finish(0, "")
		if after, err := control.Counters(assets + "/.."); err != nil || after.Calls["read"] != before.Calls["read"] || after.Calls["hold_pins"] != 1 {
			t.Errorf("the calls have gone from %v to %v, %v", before.Calls, after.Calls, err)
		}
	})

	t.Run("the mount polls nothing for a running task", func(t *testing.T) {
		task := startPinned(t, assets, "--live", out)
		task.do(":", "")
		calls := func() map[string]uint64 {
			counters, err := control.Counters(cluster.MountPath(0) + "/.snap")
			check(t, err)
			return counters.Calls
		}
		// Heartbeats are the mount's own clock. Polls would come twice as often.
		for first, since := calls(), calls(); calls()["heartbeat"] < since["heartbeat"]+3; time.Sleep(100 * time.Millisecond) {
			if now := calls(); now["glance"] > first["glance"]+40 {
				t.Errorf("the calls have gone from %v to %v", first, now)
				break
			} else if now["glance"] != since["glance"] {
				since = now
			}
		}
		task.finish(0, "")
	})

	t.Run("a rollback fails only the tasks that write there", func(t *testing.T) {
		shot := cluster.MountPath(0) + "/shot"
		check(t, os.MkdirAll(shot+"/.snap/empty", 0o755))
		check(t, os.Mkdir(shot+"/render", 0o755))
		inside, outside := startPinned(t, "--live", shot), startPinned(t, "--live", out)
		inside.do(":", "")
		outside.do(":", "")
		w := startWriter(t, shot+"/render/frame")
		for _, order := range []string{"half", "map", "store"} {
			w.do(order, fine)
		}
		said, err := exec.CommandContext(t.Context(), labtest.Binary(t), "snapshot", "rollback", shot, "empty", "--yes").CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		w.do("store", syscall.ESTALE.Error())
		inside.finish(125, "rollback")
		outside.finish(0, "")
	})

	t.Run("a fence that loses nothing fails no task", func(t *testing.T) {
		task := startPinned(t, assets, "--live", out)
		task.do(":", "")
		fenceAll(t, cluster)
		task.do(fmt.Sprintf("cp %s/textures/t %s/frame", assets, out), "")
		task.finish(0, "")
		wantFile(t, out+"/frame", "texture")
	})

	t.Run("a task that ignores a refused write fails", func(t *testing.T) {
		task := startPinned(t, assets, "--live", out)
		task.do(fmt.Sprintf("exec 3>%s/torn; echo half >&3", out), "")
		fenceAll(t, cluster)
		task.do("echo rest >&3", "")
		task.finish(125, "lost writes")
	})

	t.Run("so does one whose child loses a mapped write after the command has ended", func(t *testing.T) {
		labtest.NeedTool(t, "python3")
		const child = `import mmap, os, sys, time
parent, f = os.getppid(), open(sys.argv[1], "r+b")
m = mmap.mmap(f.fileno(), 0)
m[0] = 33
print("stored", flush=True)
while os.getppid() == parent: time.sleep(0.01)
m[1] = 33
os._exit(0)`
		task := startPinned(t, assets, "--live", out)
		task.do(fmt.Sprintf("read -r word < <(exec python3 -c '%s' %s/frame); printf $word", child, out), "stored")
		fenceAll(t, cluster)
		task.finish(125, "lost writes")
	})
}
