package mount

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// appends reports whether the caller's write is an append, given what its descriptor says.
//
// pwritev2 can say otherwise for one call, and FUSE does not pass that on: the kernel turns an
// append into a write at its own idea of the end, where another client may have written since.
// But root can see in procfs what call a thread is in.
func (r *request) appends(byDescriptor bool) bool {
	const flagsField = 6 // The number of the call comes first, and then its arguments.
	call := r.callersCall()
	if len(call) <= flagsField || call[0] != strconv.Itoa(unix.SYS_PWRITEV2) {
		return byDescriptor
	}
	flags, _ := strconv.ParseUint(call[flagsField], 0, 64)
	return flags&unix.RWF_APPEND != 0 || byDescriptor && flags&unix.RWF_NOAPPEND == 0
}

// callersCall returns the fields of proc_pid_syscall(5), or nothing if the mount may not see them.
func (r *request) callersCall() []string {
	if os.Geteuid() != 0 || !isVisible(r.caller.Pid) {
		return nil
	}
	for {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/syscall", r.caller.Pid))
		if string(call) != "running\n" || r.fileSystem.ctx.Err() != nil {
			return strings.Fields(string(call))
		}
		r.kernel.Relieve()
		time.Sleep(20 * time.Microsecond) // The thread has yet to begin waiting for our answer.
	}
}
