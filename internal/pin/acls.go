package pin

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/pin/aclwatch"
)

// aclGuard keeps a task in a user namespace from letting others in by dropping an ACL. The kernel hides the other ids in an ACL from
// such a task, and refuses to set it again. Programs pass over any error there and set the mode alone, so they must be stopped.
type aclGuard struct {
	tell    func(format string, args ...any)
	told    []string
	failure atomic.Value // The first error.
}

const rootRecipe = "Have root start it: realmfs pin ... -- setpriv --reuid USER --regid GROUP --init-groups COMMAND"

func (g *aclGuard) judge(call aclwatch.Call) (isMade bool) {
	if !call.List.HasHiddenIDs() {
		return false
	}
	fd, err := unix.Open(call.File, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var stat unix.Stat_t
	table, _ := mountinfo.GetMounts(nil) // It has been read before.
	if unix.Fstat(fd, &stat) != nil || !slices.ContainsFunc(table, output{major: int(unix.Major(stat.Dev)), minor: int(unix.Minor(stat.Dev))}.isIn) {
		return false
	}
	file, buffer := fmt.Sprint("/proc/self/fd/", fd), make([]byte, acl.MaxSize)
	path, _ := os.Readlink(file)                      // It is only for the messages.
	size, _ := unix.Getxattr(file, call.Name, buffer) // The file may have none.
	present, mode := acl.List(buffer[:max(size, 0)]), call.List.ModeAfter(0)
	safe := acl.File{Mode: mode, List: call.List}.SafeMode()
	whole, isAlike := call.List.WithIDsOf(present, uint32(os.Geteuid()), uint32(os.Getegid()))
	switch leavesMode := present == "" && call.Name == acl.AccessName; {
	case isAlike: // As where both files have inherited it.
		g.tellOnce("%q, and others like it, kept the users and groups that their ACLs named, since a user's task cannot name any. %s", path)
		return unix.Setxattr(file, call.Name, []byte(whole), 0) == nil
	case leavesMode && safe == mode:
		g.tellOnce("%q, and others like it, did not get their ACLs. That lets nobody in, but may keep some out. %s", path)
		return false
	case leavesMode && stat.Mode&unix.S_IFMT == unix.S_IFREG: // A copy has its contents by now, and perhaps the mode of any new file.
		_ = unix.Chmod(file, stat.Mode&(0o7700|safe)) // The task fails in any case.
	}
	g.failure.CompareAndSwap(nil, fmt.Errorf("a program was killed before it could leave %q without its ACL, which might let others in. "+
		"A user's task cannot set an ACL that names others. %s", path, rootRecipe))
	call.Kill()
	return false
}

func (g *aclGuard) tellOnce(format, path string) {
	if !slices.Contains(g.told, format) {
		g.told = append(g.told, format)
		g.tell(format, path, rootRecipe)
	}
}

func (g *aclGuard) check() error {
	failure, _ := g.failure.Load().(error)
	return failure
}
