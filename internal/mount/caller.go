package mount

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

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
