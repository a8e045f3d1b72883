package caller

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// changesAttributes reports whether a call may change the attributes of the file that its first argument is a descriptor of.
func (c SystemCall) changesAttributes() bool {
	switch c.Number {
	case unix.SYS_FCHMOD, unix.SYS_FCHMODAT2, unix.SYS_FCHOWN, unix.SYS_FCHOWNAT, unix.SYS_UTIMENSAT, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	}
	return false
}

func (t hostThread) changesAttributesOf(inode uint64) bool {
	if !isFUSE(t.read("wchan")) {
		return false
	}
	call := ParseSystemCall(t.systemCall())
	_, target := call.place(t.read, false)
	return call.changesAttributes() && target == inode
}

// AreChangersCapable reports whether any threads are seen to change a file's attributes through a descriptor, and whether
// all of them have some capabilities. Like FlushWaiters, this is slow. The limit is for a caller that has yet to fall asleep.
func (h Host) AreChangersCapable(inode, needed uint64, limit time.Duration) (capable, seen bool) {
	for deadline := time.Now().Add(limit); h.ShowsAll() && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		changers := slices.DeleteFunc(h.possibleCallers(), func(t hostThread) bool { return !t.changesAttributesOf(inode) })
		if len(changers) > 0 {
			return !slices.ContainsFunc(changers, func(t hostThread) bool {
				effective, _ := field(t.read("status"), "CapEff:", 16)
				return effective&needed != needed
			}), true
		}
	}
	return false, false
}
