package callcount

import (
	"fmt"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// ownName keeps a test apart from the machine's mounts.
func ownName() string { return fmt.Sprint("test_", os.Getpid()) }

func open(t testing.TB) *Counter {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root may load a BPF program")
	}
	c, err := Open(ownName())
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestEachCallIsCountedOnceAsItBegins(t *testing.T) {
	c := open(t)
	defer c.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := uint32(unix.Gettid())
	labtest.Eventually(t, time.Minute, func() error { // The runtime makes calls too, and another thread may share the count.
		const calls = 10
		before, _ := c.Count(thread)
		for range calls {
			unix.Getppid()
		}
		after, known := c.Count(thread) // This makes one more.
		if !known || after-before <= calls {
			t.Fatalf("the count went from %d to %d, known: %v", before, after, known)
		} else if after-before != calls+1 {
			return fmt.Errorf("%d calls were counted as %d", calls+1, after-before)
		}
		return nil
	})
}

func TestMountsShareOneProgramThatGoesWithTheLast(t *testing.T) {
	first := open(t)
	second, err := start(ownName()) // It has not seen the first, as when both start at once.
	if err != nil {
		t.Fatal(err)
	}
	third := open(t)
	ids := map[uint32]bool{}
	for _, c := range []*Counter{first, second, third} {
		info, err := c.link.Info()
		if err != nil {
			t.Fatal(err)
		}
		ids[uint32(info.Program)] = true
	}
	if len(ids) != 1 {
		t.Errorf("three counters use the programs %v", ids)
	}
	_, _ = first.Close(), second.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	runtime.GC() // The library frees mappings that nothing refers to.
	before, _ := third.Count(uint32(unix.Gettid()))
	if after, _ := third.Count(uint32(unix.Gettid())); after == before {
		t.Error("the counting has ended with the counter that began it")
	}
	_ = third.Close()
	labtest.Eventually(t, time.Minute, func() error { // A mount that is starting may have the link open for a moment.
		left, err := join(ownName())
		if left != nil {
			_ = left.Close()
			return fmt.Errorf("%s is still attached", ownName())
		}
		return err
	})
}
