package device

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The collector and the timers use the poller's descriptors on whichever thread they find themselves.
func TestThreadsApartLackTheProcesssDescriptorsAndKeepTheRuntimes(t *testing.T) {
	from, to, err := os.Pipe() // This starts the poller, as a device does.
	if err != nil {
		t.Fatal(err)
	}
	defer from.Close()
	defer to.Close()
	if err := unix.CloseRange(1<<30, 1<<30, 0); err != nil {
		t.Skip("close_range: ", err)
	}
	shared, dir := to.Fd(), t.TempDir()
	var calls sync.WaitGroup
	for range 20 {
		calls.Go(func() {
			Apart(func() {
				if _, err := unix.FcntlInt(shared, unix.F_GETFD, 0); err == nil {
					t.Error("the thread has another's descriptor")
				}
				runtime.GC()
				time.Sleep(time.Millisecond)
			})
			var stat unix.Stat_t
			fd, err := OpenApart(func() (int, error) { return unix.Open(dir, unix.O_PATH, 0) })
			if err != nil || unix.Fstat(fd, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR || unix.Close(fd) != nil {
				t.Errorf("the directory was opened as %d with mode %o, and %v", fd, stat.Mode, err)
			}
		})
	}
	calls.Wait()
}
