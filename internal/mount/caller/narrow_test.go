package caller

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// On x86, the number of fstat is that of a 32-bit program's open.
func TestNoCallOfA32BitProgramIsTakenForALook(t *testing.T) {
	for stack, want := range map[string]bool{"0x7ffd3a1c2e48": true, "0xffd41b3c": false} {
		call := ParseSystemCall(fmt.Sprintln(unix.SYS_FSTAT, "0x3 0x241 0x0 0x0 0x0 0x0", stack, "0x8049021"))
		if call.OnlyLooks() != want {
			t.Errorf("with its stack at %s, OnlyLooks is %v", stack, !want)
		}
	}
}

func TestNoRunOfAProgramIsMissed(t *testing.T) {
	const narrowExecve = 11
	for call, want := range map[SystemCall]bool{
		Unknown: true,
		{Number: narrowExecve, MayBeNarrow: true}:                          true,
		{Number: unix.SYS_FACCESSAT2, Count: unix.X_OK, MayBeNarrow: true}: true,
		{Number: unix.SYS_FACCESSAT2, Count: unix.R_OK}:                    false,
		{Number: unix.SYS_STATX, MayBeNarrow: true}:                        false,
	} {
		if call.MayAskToRun() != want {
			t.Errorf("MayAskToRun of %+v is %v", call, !want)
		}
	}
}
