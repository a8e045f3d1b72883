package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// The rename waits in the paused meta's socket, so it can take effect after its caller has had an error.
func TestACallThatFailsAsItsMountDiesHappensWhollyOrNotAtAll(t *testing.T) {
	t.Parallel()
	cluster, meta := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2}), local.Node{Kind: local.Meta}
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	write(t, d.b+"/draft", "pixels")
	check(t, cluster.Pause(meta))
	renamed := make(chan error)
	go func() { renamed <- syscall.Rename(d.b+"/draft", d.b+"/final") }()
	time.Sleep(100 * time.Millisecond) // If it has not been sent by then, the test only shows less.
	pid, _ := cluster.Process(secondMount)
	check(t, syscall.Kill(pid, syscall.SIGKILL))
	if err := <-renamed; !errors.Is(err, syscall.ECONNABORTED) && !errors.Is(err, syscall.ENOTCONN) && !errors.Is(err, syscall.EIO) {
		t.Errorf("the rename gave %v", err)
	}
	check(t, cluster.Resume(meta))

	// A new mount takes the dead one's place by itself.
	again := exec.Command(labtest.Binary(t), "mount", d.b, "--metas", cluster.MetaAddresses()[0])
	check(t, again.Start())
	defer func() { check(t, errors.Join(again.Process.Signal(syscall.SIGTERM), again.Wait())) }()
	labtest.Eventually(t, time.Minute, func() error { _, err := os.Stat(d.b + "/.snap"); return err }) // The bare directory has none.
	names, err := os.ReadDir(d.b)
	if check(t, err); len(names) != 1 {
		t.Fatalf("the frame has the names %v", names)
	}
	if _ = syscall.Rename(d.b+"/draft", d.b+"/final"); read(t, d.a+"/final") != "pixels" {
		t.Error("the frame has changed")
	}
}

func TestAKilledUntracedCallerEndsOnceTheServersAreBack(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can take a capability away")
	}
	cluster, meta := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1}), local.Node{Kind: local.Meta}
	w := startWriter(t, mountUntraced(t, cluster)+"/frame")
	w.do("pixels", fine)
	check(t, cluster.Pause(meta))
	fmt.Fprintln(w.orders, "sync")
	time.Sleep(300 * time.Millisecond) // If it does not wait by then, the test only shows less.
	check(t, errors.Join(w.process.Kill(), cluster.Resume(meta)))
	within(t, time.Minute, "the killed caller", func() error { _, err := w.process.Wait(); return err })
	wantFile(t, cluster.MountPath(0)+"/frame", "pixels")
}
