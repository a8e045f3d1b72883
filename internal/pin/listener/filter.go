package listener

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Duties says which calls a listener hears of. Each includes the earlier ones, since a task inside another gets no listener of its own.
type Duties int

// The duties.
const (
	None   Duties = iota
	Locks         // See locks.go.
	ACLs          // See acls.go.
	Groups        // See groups.go.
)

// kind is a system call, whatever its number. Their order matters.
type kind int

const (
	flock kind = iota
	setxattr
	lsetxattr
	fsetxattr
	getxattr
	lgetxattr
	fgetxattr
	setxattrat
	getxattrat
	chown
	lchown
	fchown
	fchownat
	chmod
	fchmod
	fchmodat
	fchmodat2
	getgroups
)

// numbering has the number of each kind on one architecture.
type numbering struct {
	arch    uint32
	numbers [getgroups + 1]uint32
}

const absent = 1<<32 - 1

// numberings has those of this machine's programs, and of its 32-bit ones.
var numberings = map[string][]numbering{
	"amd64": {
		{unix.AUDIT_ARCH_X86_64, [...]uint32{73, 188, 189, 190, 191, 192, 193, 463, 464, 92, 94, 93, 260, 90, 91, 268, 452, 115}},
		{unix.AUDIT_ARCH_I386, [...]uint32{143, 226, 227, 228, 229, 230, 231, 463, 464, 212, 198, 207, 298, 15, 94, 306, 452, 205}},
	},
	"arm64": {
		{unix.AUDIT_ARCH_AARCH64, [...]uint32{32, 5, 6, 7, 8, 9, 10, 463, 464, absent, absent, 55, 54, absent, 52, 53, 452, 158}},
		{unix.AUDIT_ARCH_ARM, [...]uint32{143, 226, 227, 228, 229, 230, 231, 463, 464, 212, 198, 207, 325, 15, 94, 333, 452, 205}},
	},
}[runtime.GOARCH]

const (
	x32Bit = 1 << 30 // It marks the calls of that ABI, which otherwise have the native numbers.
	// probe is an operation of flock that the kernel does not know. A listener answers it with its Duties.
	probe = 0x7e41f500
	// An ACL has a header of 4 bytes and 8 for each entry. One that names anybody has at least five.
	leastACL, leastNamingACL = 4 + 3*8, 4 + 5*8

	numberOffset, archOffset, argumentsOffset = 0, 4, 16 // In struct seccomp_data.
)

// Install makes the calling thread, and all that it starts, wait for a listener in the calls of its duties. It returns what Start needs,
// or nil if there are none, or the listener of an outer task serves them. The thread needs CAP_SYS_ADMIN, which spares it no_new_privs.
func Install(duties Duties) (*os.File, error) {
	if duties == None {
		return nil, nil
	} else if outer, _, errno := unix.Syscall(unix.SYS_FLOCK, ^uintptr(0), probe, 0); errno == 0 && Duties(outer) >= duties {
		return nil, nil
	} else if errno == unix.EINTR {
		return Install(duties)
	} else if numberings == nil {
		return nil, fmt.Errorf("such a task cannot run on %s", runtime.GOARCH)
	}
	if dir, err := identify(unix.AT_FDCWD); err == nil && dir.Mask&unix.STATX_MNT_ID == 0 { // Nor would the listener learn that it may end.
		return nil, errors.New("this task needs Linux 5.8: " + advice)
	}
	code := filter(duties)
	install := func(flags uintptr) (uintptr, unix.Errno) {
		program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
		flags |= unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW // It is no sandbox, so it must not slow the processor.
		fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
		return fd, errno
	}
	fd, errno := install(unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV) // No signal interrupts a call that the listener has received.
	if errno == unix.EINVAL {                                         // That takes Linux 5.19.
		fd, errno = install(0)
	}
	switch errno {
	case 0:
		return os.NewFile(fd, "seccomp"), nil
	case unix.EBUSY:
		return nil, errors.New("this task needs a seccomp listener, and a container or an outer task of root's has taken the only one: " + advice)
	}
	return nil, fmt.Errorf("this task needs a seccomp listener: %w: allow that call, or %s", errno, advice)
}

const advice = "have root start the task, with no pinned directory, named link or other mount inside a --live one"

func filter(duties Duties) (code []unix.SockFilter) {
	overflow := OverflowGroup()
	for _, n := range numberings {
		calls := []unix.SockFilter{load(numberOffset), keepBits(^uint32(x32Bit))}
		for k, number := range n.numbers {
			if kind(k) == flock || duties == ACLs && kind(k) < chown || duties == Groups {
				calls = append(calls, when(unix.BPF_JEQ, number, kind(k).rule(duties, overflow)...)...)
			}
		}
		code = append(append(code, load(archOffset)), when(unix.BPF_JEQ, n.arch, append(calls, allow)...)...)
	}
	return append(code, allow)
}

// rule passes the calls that need no listener, as far as their registers tell. A filter cannot read an attribute's name.
func (k kind) rule(duties Duties, overflowGroup uint32) []unix.SockFilter {
	argument := func(index uint32) unix.SockFilter { return load(argumentsOffset + 8*index) }
	singlesOutGroup := append([]unix.SockFilter{
		{Code: unix.BPF_MISC | unix.BPF_TAX}, {Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: 3}, {Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X},
	}, when(unix.BPF_JSET, 0o7, notify)...)
	var test []unix.SockFilter
	index, rest := uint32(3), allow
	switch k {
	case flock:
		index, test, rest = 1, when(unix.BPF_JSET, unix.LOCK_UN, allow), notify
	case setxattr, lsetxattr, fsetxattr:
		least := uint32(leastNamingACL)
		if duties == Groups {
			least = leastACL
		}
		test = when(unix.BPF_JGE, least, append([]unix.SockFilter{keepBits(7)}, when(unix.BPF_JEQ, 4, notify)...)...)
	case getxattr, lgetxattr, fgetxattr:
		test = when(unix.BPF_JGE, leastNamingACL, notify)
	case setxattrat, getxattrat, getgroups:
		rest = notify
	case chown, lchown, fchown:
		index, test = 2, when(unix.BPF_JEQ, overflowGroup, notify)
	case fchownat:
		test = when(unix.BPF_JEQ, overflowGroup, notify)
	case chmod, fchmod:
		index, test = 1, singlesOutGroup
	case fchmodat, fchmodat2:
		index, test = 2, singlesOutGroup
	}
	return slices.Concat([]unix.SockFilter{argument(index)}, test, []unix.SockFilter{rest})
}

var (
	allow  = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	notify = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF}
)

func load(offset uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
}

func keepBits(mask uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: mask}
}

// when skips some instructions unless the loaded word passes a comparison.
func when(comparison uint16, value uint32, then ...unix.SockFilter) []unix.SockFilter {
	return append([]unix.SockFilter{{Code: unix.BPF_JMP | comparison | unix.BPF_K, K: value, Jf: uint8(len(then))}}, then...)
}
