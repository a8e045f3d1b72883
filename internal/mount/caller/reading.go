package caller

import (
	"runtime"
	"slices"

	"golang.org/x/sys/unix"
)

// MayAskToRead is false only of the calls that are known to need no permission to read what their path leads to.
func (c SystemCall) MayAskToRead() bool {
	if flags, isOpen := c.openFlags(); isOpen && !c.MayBeNarrow {
		return flags&unix.O_PATH == 0 && flags&unix.O_ACCMODE != unix.O_WRONLY
	}
	switch c.Number {
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
		return c.MayBeNarrow || c.Count&unix.R_OK != 0
	case Unknown.Number, unix.SYS_OPENAT2, unix.SYS_IO_URING_ENTER:
		return true
	}
	return c.MayBeNarrow || c.Number == oldAccess && runtime.GOARCH == "amd64" && c.Address&unix.R_OK != 0
}

// narrowRuns has the numbers that execve, execveat, access and faccessat have in a 32-bit program.
var narrowRuns = map[string][]int{"amd64": {11, 358, 33, 307}, "arm64": {11, 387, 33, 334}}

// MayAskToRun is false only of the calls that are known neither to run a program nor to ask whether they could.
func (c SystemCall) MayAskToRun() bool {
	switch c.Number {
	case Unknown.Number, unix.SYS_EXECVE, unix.SYS_EXECVEAT:
		return true
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
		return c.Count&unix.X_OK != 0
	}
	return c.MayBeNarrow && slices.Contains(narrowRuns[runtime.GOARCH], c.Number) ||
		c.Number == oldAccess && runtime.GOARCH == "amd64" && c.Address&unix.X_OK != 0
}
