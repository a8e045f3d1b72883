// Package e2e tests the realmfs program from outside, as an operator or a script
// uses it: real processes, real sockets and real mounts.
package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// patience bounds whatever should take a moment, on a machine that may be busy.
const patience = time.Minute

var (
	meta0  = local.Node{Kind: local.Meta}
	store0 = local.Node{Kind: local.Store}
	mount0 = local.Node{Kind: local.Mount}
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// run returns only once the output's pipes are closed, so it also shows that
// the nodes of a detached cluster do not hold on to them.
func run(t *testing.T, args ...string) (stdout, stderr string, code int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, labtest.Binary(t), args...)
	var out, errs strings.Builder
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &out, &errs, 10*time.Second
	if err := cmd.Run(); err != nil && !isRefusal(cmd, errs.String()) {
		t.Fatalf("realmfs %s: %v\n%s%s", strings.Join(args, " "), err, &out, &errs)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

// isRefusal tells a command's own failure from a panic, which exits with 2 as well.
func isRefusal(cmd *exec.Cmd, stderr string) bool {
	code := cmd.ProcessState.ExitCode()
	return code == 1 || code == 2 && slices.Contains([]string{"snapshot", "take", "who"}, cmd.Args[1]) && !strings.Contains(stderr, "goroutine ")
}

func succeeds(t *testing.T, args ...string) string {
	t.Helper()
	stdout, stderr, code := run(t, args...)
	if code != 0 {
		t.Fatalf("realmfs %s failed:\n%s%s", strings.Join(args, " "), stdout, stderr)
	}
	return stdout
}

func fails(t *testing.T, saying string, args ...string) {
	t.Helper()
	if stdout, stderr, code := run(t, args...); code == 0 || !strings.Contains(stderr, saying) {
		t.Errorf("realmfs %s should fail and say %q, but exited with %d:\n%s%s", strings.Join(args, " "), saying, code, stdout, stderr)
	}
}

// background runs the program until the test ends, and returns its output's file.
func background(t *testing.T, args ...string) (cmd *exec.Cmd, log string) {
	t.Helper()
	output, err := os.CreateTemp(t.TempDir(), "log")
	check(t, err)
	defer output.Close()
	cmd = exec.Command(labtest.Binary(t), args...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	check(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		defer time.AfterFunc(patience, func() { cmd.Process.Kill() }).Stop()
		if cmd.Wait(); !cmd.ProcessState.Success() || t.Failed() {
			text, _ := os.ReadFile(output.Name())
			t.Errorf("realmfs %s ended with %v:\n%s", args[0], cmd.ProcessState, text)
		}
	})
	return cmd, output.Name()
}

func awaitText(t *testing.T, path, text string) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		if data, _ := os.ReadFile(path); !bytes.Contains(data, []byte(text)) {
			return fmt.Errorf("%s lacks %q:\n%.2000s", path, text, data)
		}
		return nil
	})
}

func status(t *testing.T, target ...string) (report admin.Report) {
	t.Helper()
	check(t, json.Unmarshal([]byte(succeeds(t, append([]string{"status", "--json"}, target...)...)), &report))
	return report
}

func awaitHealth(t *testing.T, target ...string) (report admin.Report) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		if report = status(t, target...); !report.Healthy {
			return fmt.Errorf("not healthy: %q", report.Problems)
		}
		return nil
	})
	return report
}

// shot is a directory whose frame has been overwritten since its snapshot.
type shot struct {
	name     string
	old, new []byte
}

const frameSize = 1<<20 + 12345

func saveShot(t *testing.T, mount, name string) shot {
	t.Helper()
	s := shot{name, make([]byte, frameSize), make([]byte, frameSize)}
	rand.Read(s.old)
	rand.Read(s.new)
	dir := filepath.Join(mount, name)
	check(t, os.Mkdir(dir, 0o755))
	check(t, os.WriteFile(dir+"/frame", s.old, 0o644))
	check(t, os.Mkdir(dir+"/.snap/review", 0o755))
	check(t, os.WriteFile(dir+"/frame", s.new, 0o644))
	return s
}

func (s shot) verify(t *testing.T, mounts ...string) {
	t.Helper()
	for _, mount := range mounts {
		for name, want := range map[string][]byte{"frame": s.new, ".snap/review/frame": s.old} {
			path := filepath.Join(mount, s.name, name)
			if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%s has %d wrong bytes: %v", path, len(got), err)
			}
		}
	}
}

func pids(cluster *local.Cluster) map[local.Node]int {
	all := map[local.Node]int{}
	for _, node := range cluster.Nodes() {
		all[node], _ = cluster.Process(node)
	}
	return all
}
