package procfs

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAnExactMatchEndsAWrite(t *testing.T) {
	line := func(call, count, position int) string {
		return fmt.Sprintf("%d 0x3 0x7f00 %#x %#x 0x0 0x0 0x7ffc 0x7f11\n", call, count, position)
	}
	const mib = 1 << 20
	for line, want := range map[string]bool{
		line(unix.SYS_WRITE, mib, 0):        true,
		line(unix.SYS_WRITE, 2*mib, 0):      false,
		line(unix.SYS_PWRITE64, 2*mib, 0):   true,
		line(unix.SYS_PWRITE64, 2*mib, mib): false,
		line(unix.SYS_WRITEV, mib, 0):       false,
		"running\n":                         false,
		"-1 0x7ffc 0x7f11\n":                false,
	} {
		if got := describesEnd(line, mib, mib); got != want {
			t.Errorf("%q: got %v for the second MiB of a file", line, got)
		}
	}
}
