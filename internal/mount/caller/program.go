package caller

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

var (
	errEnded        = errors.New("the command has ended")
	errUnprivileged = errors.New("only root or the mount's own user may do that, and not from inside another container")
)

// OpenProgram returns an O_PATH descriptor of the program of a process, one of whose threads is waiting for the mount.
//
// The mount will run that program, so it fails unless the process has the mount's powers already. A user id does not show
// that: root in a container that has a bind of the mount must not get out by this way.
func OpenProgram(thread, process, uid uint32) (*os.File, error) {
	dir, err := procDir(thread, process)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	path := fmt.Sprint("/proc/self/fd/", dir.Fd(), "/") // It never leads to a later process with the same id.
	shares := func(namespace string) bool {
		theirs, err := os.Readlink(path + "ns/" + namespace)
		ours, _ := os.Readlink("/proc/self/ns/" + namespace)
		return err == nil && theirs == ours
	}
	status, _ := os.ReadFile(path + "status")
	capabilities, _ := field(string(status), "CapEff:", 16)
	isOwner := uid != 0 && int(uid) == os.Geteuid() && shares("mnt")
	isRoot := uid == 0 && capabilities&(1<<unix.CAP_SYS_ADMIN) != 0
	if !shares("user") || !isOwner && !isRoot {
		return nil, errUnprivileged
	}
	return os.OpenFile(path+"exe", unix.O_PATH, 0)
}

// procDir opens a process's directory in procfs.
func procDir(thread, process uint32) (*os.File, error) {
	dir, err := os.OpenFile(fmt.Sprint("/proc/", process), unix.O_PATH, 0)
	if err != nil {
		return nil, errEnded
	}
	// The thread cannot end while it waits. So if it is in that process, the process has had its id all along.
	if !InProcess(thread, process) {
		return nil, errors.Join(errEnded, dir.Close())
	}
	return dir, nil
}
