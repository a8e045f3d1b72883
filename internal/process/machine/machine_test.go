package machine

import (
	"syscall"
	"testing"
)

func TestMemoryIsAtMostTheMachines(t *testing.T) {
	var info syscall.Sysinfo_t
	if err := syscall.Sysinfo(&info); err != nil {
		t.Fatal(err)
	}
	if got, total := Memory(), int64(info.Totalram)*int64(info.Unit); got < 16<<20 || got > total {
		t.Errorf("the process has %d bytes, on a machine with %d", got, total)
	}
}
