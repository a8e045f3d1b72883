package mount

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestGroupsAreMappedOnlyInTheCallersOwnNewNamespace(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "170")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER}
	if err := child.Start(); err != nil {
		t.Skip("this user may make no user namespace:", err)
	}
	t.Cleanup(func() { _ = child.Wait() }) // The test's context has killed it.
	own := uint32(os.Geteuid())
	for _, c := range []struct {
		uid  uint32
		pid  int
		want bool
	}{{own, child.Process.Pid, true}, {own + 1, child.Process.Pid, false}, {own, os.Getpid(), false}} {
		dir, err := os.Open(fmt.Sprint("/proc/", c.pid))
		if err != nil {
			t.Fatal(err)
		}
		if got := isInChildNamespaceOf(c.uid, int(dir.Fd())); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
		_ = dir.Close()
	}
}
