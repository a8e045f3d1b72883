package caller

import (
	"errors"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

// UntracedVariable names an environment variable for tests alone. It lets root's mount start without CAP_SYS_PTRACE,
// so that tests which need root can see what a user's mount does under Yama.
const UntracedVariable = "REALMFS_TEST_UNTRACED"

// Untrace has a command that starts root's mount do so without that capability. It needs setpriv.
func Untrace(cmd *exec.Cmd) {
	outer := exec.Command("setpriv", append([]string{"--bounding-set=-sys_ptrace", cmd.Path}, cmd.Args[1:]...)...)
	cmd.Path, cmd.Args, cmd.Err, cmd.Env = outer.Path, outer.Args, outer.Err, append(cmd.Environ(), UntracedVariable+"=1")
}

// Check fails unless a mount in this process could look at its callers. One that serves only its own user needs no capability.
func Check(servesOthers bool) error {
	if self, err := os.Readlink("/proc/self"); err != nil || self != strconv.Itoa(os.Getpid()) {
		return errors.New("/proc is not that of this process's pid namespace, so the mount could not tell who calls it: mount that procfs on /proc")
	}
	if servesOthers && !MayTraceAll() && os.Getenv(UntracedVariable) == "" {
		return errors.New("a mount for all users needs CAP_SYS_PTRACE, to see which call each is in: in a container, add that capability (--cap-add SYS_PTRACE)")
	}
	return nil
}

// MayTraceAll reports whether this process has the capability to look at any other.
func MayTraceAll() bool {
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	return unix.Capget(&header, &sets[0]) == nil && sets[0].Effective&(1<<unix.CAP_SYS_PTRACE) != 0
}
