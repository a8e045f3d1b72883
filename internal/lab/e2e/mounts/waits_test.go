package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// within fails the test unless a task succeeds in time.
func within(t *testing.T, limit time.Duration, what string, task func() error) {
	t.Helper()
	done := make(chan error, 1)
	go func() { done <- task() }()
	select {
	case err := <-done:
		check(t, err)
	case <-time.After(limit):
		t.Fatalf("%s took over %v", what, limit)
	}
}

// TestAWriterThatWaitsForAPausedClientHoldsUpNobody is P5. The kernel keeps a file locked
// during a write, and whoever removes that file waits for it with the directory locked.
func TestAWriterThatWaitsForAPausedClientHoldsUpNobody(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 2})
	shot, paused := cluster.MountPath(0)+"/shot", local.Node{Kind: local.Mount, Index: 1}
	check(t, os.Mkdir(shot, 0o755))
	early := startWriter(t, shot+"/early")
	early.do("sync", fine)
	for _, name := range []string{"early", "late", "truncated"} {
		startWriter(t, cluster.MountPath(1)+"/shot/"+name).do("held", fine)
	}
	check(t, cluster.Pause(paused))
	defer cluster.Resume(paused)

	// One writer opened its file before the paused client took the lease, and two open theirs now.
	fmt.Fprintln(early.orders, "waits")
	for _, script := range []string{`echo x >>"$0/late"`, `echo x >"$0/truncated"`} {
		waiting := exec.Command("sh", "-c", script, shot)
		check(t, waiting.Start())
		go waiting.Wait() // It ends when the paused mount goes on.
	}
	time.Sleep(300 * time.Millisecond)
	for _, name := range []string{"early", "late", "truncated"} {
		go os.Remove(shot + "/" + name)
		time.Sleep(300 * time.Millisecond)
		within(t, 5*time.Second, "a snapshot and a save beside "+name, func() error {
			return errors.Join(os.Mkdir(shot+"/.snap/"+name, 0o755), os.WriteFile(shot+"/"+name+".exr", nil, 0o644))
		})
	}
}

// TestCallersCanBeKilledDuringAnOutage also covers the close with which a killed process ends.
func TestCallersCanBeKilledDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1})
	testKillingCallers(t, cluster, cluster.MountPath(0))
}

func testKillingCallers(t *testing.T, cluster *local.Cluster, dir string) {
	var writers []writer
	orders := []string{"sync", "lock"}
	for i, order := range orders {
		writers = append(writers, startWriter(t, dir+"/"+order))
		writers[i].do("unconfirmed", fine)
	}
	meta := cluster.Nodes(local.Meta)[0]
	check(t, cluster.Pause(meta))
	defer cluster.Resume(meta)
	for i, w := range writers {
		fmt.Fprintln(w.orders, orders[i])
	}
	time.Sleep(300 * time.Millisecond)
	for _, w := range writers {
		check(t, w.process.Kill())
	}
	for i, w := range writers {
		within(t, 15*time.Second, "killing a caller of "+orders[i], func() error {
			_, err := w.process.Wait()
			return err
		})
	}
}

func TestASignalEndsNoStalledUntracedSave(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can take a capability away")
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1})
	w := startWriter(t, mountUntraced(t, cluster)+"/frame")
	w.do("sync", fine)
	eachStore(t, cluster, cluster.Pause)
	resume := sync.OnceFunc(func() { eachStore(t, cluster, cluster.Resume) })
	defer resume()
	w.do("pixels", fine)
	fmt.Fprintln(w.orders, "sync amid signals")
	time.Sleep(4 * time.Second) // This is the stall.
	resume()
	if w.answers.Scan(); w.answers.Text() != fine {
		t.Fatalf("fsync gave %q", w.answers.Text())
	}
	w.do("close", fine)
	wantFile(t, cluster.MountPath(0)+"/frame", "pixels")
}

// syncAmidSignals does not repeat the call, as package os would.
func syncAmidSignals(file *os.File) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, done := syscall.Gettid(), make(chan struct{})
	defer close(done)
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
				_ = syscall.Tgkill(os.Getpid(), thread, syscall.SIGURG) // Go ignores it.
			}
		}
	}()
	return syscall.Fsync(int(file.Fd()))
}
