package caller

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnEndThatTheKernelHasForgottenMayBeAKill(t *testing.T) {
	askEnd = func(int, *unix.PidfdInfo) error { return unix.ENOTTY }
	defer func() { askEnd = unix.IoctlPidfdInfo }()
	child := exec.Command("sleep", "600")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	var exits Exits
	exit := exits.Watch(uint32(child.Process.Pid))
	defer exits.Forget(exit)
	if exit.MayBeKilled() {
		t.Error("a process that runs may be killed")
	}
	if err := child.Process.Kill(); err != nil || child.Wait() == nil {
		t.Fatal("it was not killed: ", err)
	}
	if !exit.MayBeKilled() {
		t.Error("a killed process has ended well")
	}
}
