package tuning

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"
)

const (
	sysmonSlack = time.Millisecond
	// A thread that blocks keeps its processor until the monitor takes it, and 17 of a
	// mount's may wait for the kernel. Only with this many are some sure to be left.
	sysmonMinProcs = 24
)

// CalmSysmon lets the kernel wake Go's monitor thread late. After each blocking system
// call that thread polls every 20 µs, which took a fifth of a busy store's CPU and a
// third of a mount's. Go has no setting for it, and does not name the thread, but it is
// the first that Go starts. This takes CAP_SYS_NICE, and a node works without.
func CalmSysmon() {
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
