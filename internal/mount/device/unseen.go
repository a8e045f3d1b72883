package device

import "github.com/hanwen/go-fuse/v2/fuse"

const unseenAdvice = "refusing a program outside this mount's pid namespace: give the mount the host's (hostPID: true, or --pid host)"

// hasUnseenCaller reports whether a request comes from a program outside the mount's pid namespace, for which the kernel gives the thread id 0.
// Such a program may still stat the mount point and ask for its space, as a container's manager does, and let go of what it was given.
func hasUnseenCaller(request []byte) bool {
	const statFs, fsync, fsyncDir, interrupt, destroy, notifyReply = 17, 20, 30, 36, 38, 41 // From linux/fuse.h.
	header := as[fuse.InHeader](request)
	switch header.Opcode {
	case opInit, destroy, interrupt, notifyReply, statFs, opFlush, opRelease, opReleaseDir:
		return false
	case fsync, fsyncDir: // After io_submit a worker of the kernel sends these, and that is in the host's namespace.
		return false
	case opGetAttr:
		return header.Pid == 0 && header.NodeId != fuse.FUSE_ROOT_ID
	}
	return header.Pid == 0 && !isWriteBack(request)
}
