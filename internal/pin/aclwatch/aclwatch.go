// Package aclwatch lets one process see, by a seccomp listener, which ACLs others are about to set. It stores nothing.
//
// It stops only the calls of the setxattr family whose value has the size of an ACL that names somebody. Those can get
// EINTR, and ENOSYS once the listener has gone, so no other call may be added (journal/bug-client-pinned-task-cannot-copy-acls.md).
package aclwatch

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
)

var architectures = map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}

// Install returns a listener for the calling thread and its descendants. It gives EBUSY if they have one already.
func Install() (listener int, _ error) {
	const number, architecture, size = 0, 4, 16 + 3*8 // Offsets in struct seccomp_data.
	const load, mask, answer = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_ALU | unix.BPF_AND, unix.BPF_RET
	const equals, atLeast, above = unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JGE, unix.BPF_JMP | unix.BPF_JGT
	filter := []unix.SockFilter{ // Every jump goes to the last line.
		{Code: load, K: architecture},
		{Code: equals, K: architectures[runtime.GOARCH], Jf: 8},
		{Code: load, K: number},
		{Code: atLeast, K: unix.SYS_SETXATTR, Jf: 6},
		{Code: above, K: unix.SYS_FSETXATTR, Jt: 5},
		{Code: load, K: size},
		{Code: atLeast, K: 4 + 5*8, Jf: 3}, // A header, and five entries or more.
		{Code: mask, K: 7},
		{Code: equals, K: 4, Jf: 1},
		{Code: answer, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: answer, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// Without the second flag, older kernels slow the process down by defences that are meant for sandboxes.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return -1, errno
	}
	return int(fd), nil
}

// notification is struct seccomp_notif.
type notification struct {
	id                            uint64
	thread, _                     uint32
	number, _                     uint32
	_                             uint64
	file, name, value, size, _, _ uint64
}

// response is struct seccomp_notif_resp.
type response struct {
	id, _    uint64
	_, flags uint32
}

// Call is a call that is about to set an ACL.
type Call struct {
	File string // A path that leads to its file from this process, for as long as the call waits.
	Name string // That of the extended attribute.
	List acl.List
	// Kill ends the calling process before the call returns.
	Kill func()
}

// Serve shows each call to a function, and then lets it go on, or succeed at once if that has made it.
// It returns once the last of the watched processes has ended, or never.
func Serve(listener *os.File, see func(Call) (isMade bool)) {
	defer listener.Close()
	ioctl := func(request uintptr, argument unsafe.Pointer) bool {
		for {
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener.Fd(), request, uintptr(argument)); errno != unix.EINTR {
				return errno == 0
			}
		}
	}
	for {
		news := []unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(news, -1); errors.Is(err, unix.EINTR) || news[0].Revents == unix.POLLERR {
			continue // Both come from a signal.
		} else if news[0].Revents&unix.POLLIN == 0 {
			return
		}
		var n notification
		if !ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) {
			continue // A signal has ended the call.
		}
		answer := response{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if call, isACL := n.read(); isACL {
			call.Kill = func() {
				if ioctl(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&n.id)) { // Otherwise another may have its id.
					_ = unix.Kill(int(n.thread), unix.SIGKILL)
				}
			}
			if see(call) {
				answer.flags = 0
			}
		}
		ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
	}
}

func (n notification) read() (call Call, isACL bool) {
	dir := fmt.Sprint("/proc/", n.thread)
	memory, err := os.Open(dir + "/mem")
	if err != nil {
		return call, false
	}
	defer memory.Close()
	bytesAt := func(address, limit uint64) []byte {
		buffer := make([]byte, limit)
		count, _ := memory.ReadAt(buffer, int64(address)) // A string may lie at the end of a mapping.
		return buffer[:count]
	}
	if call.Name = unix.ByteSliceToString(bytesAt(n.name, unix.NAME_MAX)); !acl.IsName(call.Name) {
		return call, false
	}
	const maxValue = 1 << 16 // That is the kernel's limit.
	call.List = acl.List(bytesAt(n.value, min(n.size, maxValue)))
	if n.number == unix.SYS_FSETXATTR {
		call.File = fmt.Sprint(dir, "/fd/", int32(n.file))
	} else if path := unix.ByteSliceToString(bytesAt(n.file, unix.PathMax)); !strings.HasPrefix(path, "/") {
		call.File = dir + "/cwd/" + path
	} else if own, isOwn := strings.CutPrefix(path, "/proc/self/"); isOwn {
		call.File = dir + "/" + own
	} else {
		call.File = dir + "/root" + path
	}
	return call, true
}
