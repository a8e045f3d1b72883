package mount

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// A caller that has been killed cannot end until its request has an answer, and during an
// outage that answer waits for the servers. The kernel reports every signal alike, and
// programs expect no EINTR from a file system. So a request that has waited for a while
// looks in procfs whether its caller is dying. That ends a wait whose answer nobody will
// see, and changes no answer to a living caller.
// A caller that procfs does not show may be alive, so its request waits for the servers.

// killPoll is how often a request that waits looks whether its caller is dying.
const killPoll = 500 * time.Millisecond

// procfsIsOurs reports whether procfs numbers processes as the kernel's requests do.
var procfsIsOurs = sync.OnceValue(func() bool {
	self, err := os.Readlink("/proc/self")
	return err == nil && self == strconv.Itoa(os.Getpid())
})

// isVisible reports whether procfs shows a thread. The kernel gives 0 for one in another namespace.
func isVisible(thread uint32) bool { return thread != 0 && procfsIsOurs() }

// isDying reports whether a fatal signal is pending for a thread, or has begun to end it.
func isDying(thread uint32) bool {
	// These are the fields' numbers in proc_pid_stat(5).
	const firstAfterName, flags, pending, exitCode = 3, 9, 31, 52
	const exiting, signalBits = 0x4, 0x7f
	if !isVisible(thread) {
		return false
	}
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", thread))
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) <= exitCode-firstAfterName {
		return false
	}
	field := func(number int) uint64 {
		value, _ := strconv.ParseUint(fields[number-firstAfterName], 10, 64)
		return value
	}
	// The kernel marks every thread with SIGKILL when any fatal signal comes.
	return field(pending)&(1<<(syscall.SIGKILL-1)) != 0 || field(flags)&exiting != 0 && field(exitCode)&signalBits != 0
}

// awaitDeath returns once the caller is dying or the context has ended.
func awaitDeath(ctx context.Context, thread uint32) {
	for !isDying(thread) && wire.Sleep(ctx, killPoll) == nil {
	}
}
