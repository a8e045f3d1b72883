package cli

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"
)

const (
	sysmonSlack = time.Millisecond
	// With fewer processors than this, a goroutine may have to wait until the monitor
	// has taken one from a thread that is in a system call.
	sysmonMinProcs = 8
)

// calmSysmon lets the kernel wake Go's monitor thread late. After each blocking system
// call that thread polls every 20 µs, which took a fifth of a busy store's CPU and a
// third of a mount's. Go has no setting for it, and does not name the thread, but it is
// the first that Go starts. This takes CAP_SYS_NICE, and a node works without.
func calmSysmon() {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer tasks.Close()
	// Procfs lists threads in the order in which they were started.
	if threads, _ := tasks.Readdirnames(2); len(threads) == 2 && runtime.GOMAXPROCS(0) >= sysmonMinProcs {
		_ = os.WriteFile(fmt.Sprintf("/proc/%s/timerslack_ns", threads[1]), strconv.AppendInt(nil, sysmonSlack.Nanoseconds(), 10), 0)
	}
}
