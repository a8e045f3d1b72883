package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestARollbackWhoseMountDiesSaysHowToRepeatIt(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2, Stores: 3, Shards: 1})
	here, there := cluster.MountPath(0), cluster.MountPath(1)
	check(t, os.MkdirAll(here+"/my shot/.snap/approved", 0o755))
	check(t, os.WriteFile(here+"/my shot/bad", nil, 0o644))

	screen, err := os.Create(filepath.Join(t.TempDir(), "screen"))
	check(t, err)
	defer screen.Close()
	cmd := exec.CommandContext(t.Context(), labtest.Binary(t), "snapshot", "rollback", "my shot", "approved")
	cmd.Dir, cmd.Stdout, cmd.Stderr = here, screen, screen
	keyboard, err := cmd.StdinPipe()
	check(t, err)
	check(t, cmd.Start())
	awaitText(t, screen.Name(), "[y/N]")
	mount := cluster.Nodes(local.Mount)[0]
	check(t, cluster.Pause(mount))
	_, err = keyboard.Write([]byte("y\n"))
	check(t, err)
	check(t, cluster.Kill(mount))
	failure := cmd.Wait()
	said, err := os.ReadFile(screen.Name())
	check(t, err)
	_, repeat, found := strings.Cut(string(said), "\n  realmfs ")
	if failure == nil || !found || !strings.Contains(string(said), "it is not known whether") || strings.Contains(string(said), "cannot roll") {
		t.Fatalf("%v: %s", failure, said)
	}

	again := func() (undo string) {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", `echo y | "$0" `+repeat, labtest.Binary(t))
		cmd.Dir = there
		output, err := cmd.Output()
		check(t, err)
		_, undo, _ = strings.Cut(string(output), "To undo that:")
		return undo
	}
	first := again()
	check(t, os.WriteFile(there+"/my shot/later", nil, 0o644))
	second := again()
	if left, err := os.ReadDir(there + "/my shot"); first == "" || second != first || len(left) != 1 || left[0].Name() != "later" {
		t.Errorf("the undos are %q and %q, and the shot has %v, %v", first, second, left, err)
	}
}
