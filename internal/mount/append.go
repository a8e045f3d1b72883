package mount

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// narrowPwritev2 is the call's number in a 32-bit program. No call of a 64-bit one has it.
var narrowPwritev2 = map[string]int{"amd64": 379, "arm64": 393}

// appends reports whether the caller's write is an append, given what its descriptor says.
//
// pwritev2 can say otherwise for one call, and FUSE does not pass that on: the kernel turns an
// append into a write at its own idea of the end, where another client may have written since.
// But root can see in procfs what call a thread is in. For others, each try would be logged as a refusal.
func (r *request) appends(byDescriptor bool) bool {
	if os.Geteuid() != 0 {
		return byDescriptor
	}
	call := r.systemCall()
	if narrow, known := narrowPwritev2[runtime.GOARCH]; call.number != unix.SYS_PWRITEV2 && (!known || call.number != narrow) {
		return byDescriptor
	}
	return call.flags&unix.RWF_APPEND != 0 || byDescriptor && call.flags&unix.RWF_NOAPPEND == 0
}
