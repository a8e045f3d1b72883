// Package procfs reads from /proc what FUSE does not say about a caller: which system
// call it waits in and with what paths, how far the kernel has got with that, whether
// it is being killed, and its groups. It keeps nothing.
//
// Procfs may be closed to a mount, so each question has an answer for not knowing.
package procfs

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Thread is the kernel's id of a calling thread.
type Thread uint32

// IsOpen reports whether procfs will tell. It shows stacks only to the
// machine's root, and not in every kernel.
func IsOpen() bool {
	stack, err := os.ReadFile("/proc/thread-self/stack")
	return err == nil && bytes.Contains(stack, []byte("read"))
}

// peek returns what procfs says of the thread at this instant. It is called under
// a directory's lock, where package os would add five system calls.
func (t Thread) peek(file string) (text string, allowed bool) {
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/%s", t, file), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", false
	}
	var buffer [2048]byte
	n, err := unix.Read(fd, buffer[:])
	_ = unix.Close(fd) // It was only read.
	return string(buffer[:max(n, 0)]), err == nil
}

// asleep is peek, once the text shows that the thread has fallen asleep; or nothing.
func (t Thread) asleep(file string, shows func(string) bool) string {
	for range 1000 {
		if text, allowed := t.peek(file); !allowed || shows(text) {
			return text
		}
		time.Sleep(time.Millisecond)
	}
	return ""
}

// statusLine returns the values on one line of the thread's status file.
func (t Thread) statusLine(key string) []string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", t))
	_, rest, _ := strings.Cut(string(status), "\n"+key+":")
	line, _, _ := strings.Cut(rest, "\n")
	return strings.Fields(line)
}

// IsDying relies on the kernel's marking every thread with SIGKILL when any
// fatal signal comes.
func (t Thread) IsDying() bool {
	return slices.ContainsFunc(t.statusLine("SigPnd"), func(mask string) bool {
		pending, _ := strconv.ParseUint(mask, 16, 64)
		return pending&(1<<(syscall.SIGKILL-1)) != 0
	})
}

// IsInGroup reports whether a group is among the thread's supplementary ones.
func (t Thread) IsInGroup(gid uint32) bool {
	return slices.Contains(t.statusLine("Groups"), fmt.Sprint(gid))
}

// Purpose is why the kernel looks a name up. All lookups look the same, but the
// kernel treats their errors differently.
type Purpose struct {
	// Rechecking: it holds a dentry, and after an error only drops that and asks again.
	Rechecking bool
	// Walking: it is not yet at the last name of a call that makes or renames.
	Walking bool
}

// walkers are the kernel's functions that walk a path. A compiler inlines some, but never all.
var walkers = []string{"link_path_walk", "walk_component", "path_lookupat", "path_parentat", "filename_lookup", "filename_parentat"}

// Purpose reads the kernel's stack of a thread that waits for a lookup.
func (t Thread) Purpose() Purpose {
	stack := t.asleep("stack", func(stack string) bool { return strings.Contains(stack, "fuse_") })
	return Purpose{
		Rechecking: strings.Contains(stack, "fuse_dentry_revalidate"),
		Walking:    slices.ContainsFunc(walkers, func(name string) bool { return strings.Contains(stack, name) }),
	}
}
