package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

// This file reads from /proc what FUSE does not say about a caller. No common
// request needs any of it.

// statusLine returns the values on one line of the thread's status file.
func (t thread) statusLine(key string) []string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", t))
	_, rest, _ := strings.Cut(string(status), "\n"+key+":")
	line, _, _ := strings.Cut(rest, "\n")
	return strings.Fields(line)
}

// isDying relies on the kernel's marking every thread with SIGKILL when any
// fatal signal comes.
func (t thread) isDying() bool {
	return slices.ContainsFunc(t.statusLine("SigPnd"), func(mask string) bool {
		pending, _ := strconv.ParseUint(mask, 16, 64)
		return pending&(1<<(syscall.SIGKILL-1)) != 0
	})
}

// mayAccess checks permission bits (fuse.R_OK and so on) where the kernel has not.
func mayAccess(caller fuse.Caller, attr client.Attr, want uint32) bool {
	granted := attr.Mode
	switch {
	case caller.Uid == 0:
		return true
	case caller.Uid == attr.UID:
		granted >>= 6
	case caller.Gid == attr.GID || slices.Contains(thread(caller.Pid).statusLine("Groups"), fmt.Sprint(attr.GID)):
		granted >>= 3
	}
	return granted&want == want
}

// canInspectCallers reports whether isMaking can work. Yama denies it to
// ordinary users.
func canInspectCallers() bool {
	scope, err := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	return os.Geteuid() == 0 || err != nil || bytes.HasPrefix(scope, []byte("0"))
}

// pathArguments tells which arguments of a system call are paths that it walks,
// if the last of them names something new.
func pathArguments(call int) []int {
	switch call {
	case unix.SYS_MKDIRAT, unix.SYS_MKNODAT:
		return []int{1}
	case unix.SYS_SYMLINKAT:
		return []int{2}
	case unix.SYS_LINKAT:
		return []int{1, 3}
	}
	return oldPathArguments(call)
}

// isMaking reports whether the thread is in mkdir, mknod, symlink or link, and
// can be looking for this name only in order to make it.
func (t thread) isMaking(name string) bool {
	names := t.namesToMake()
	return len(names) > 0 && slices.Index(names, name) == len(names)-1
}

// mayBeMaking also allows for a link whose source has the same name.
func (t thread) mayBeMaking(name string) bool {
	names := t.namesToMake()
	return len(names) > 0 && names[len(names)-1] == name
}

// namesToMake returns the names on the paths of such a call. The last is the new one.
func (t thread) namesToMake() (names []string) {
	words := t.systemCall()
	if len(words) < 7 {
		return nil
	}
	call, _ := strconv.Atoi(words[0])
	for _, argument := range pathArguments(call) {
		address, _ := strconv.ParseInt(words[1+argument], 0, 64)
		names = append(names, strings.FieldsFunc(t.readPath(address), func(r rune) bool { return r == '/' })...)
	}
	return names
}

// mayBeRenaming reports whether the thread is in a rename, or there is no telling.
func (t thread) mayBeRenaming() bool {
	words := t.systemCall()
	if len(words) == 0 {
		return true
	}
	call, _ := strconv.Atoi(words[0])
	return call == unix.SYS_RENAMEAT2 || isOldRename(call)
}

// systemCall returns the number and the arguments of the call that the thread waits in.
func (t thread) systemCall() []string {
	for range 100 {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", t))
		if !bytes.HasPrefix(text, []byte("running")) { // It has yet to fall asleep.
			return strings.Fields(string(text))
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (t thread) readPath(address int64) string {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", t))
	if err != nil {
		return ""
	}
	defer memory.Close()
	path := make([]byte, unix.PathMax)
	_, _ = memory.ReadAt(path, address) // It stops short at the end of a mapping.
	return unix.ByteSliceToString(path)
}
