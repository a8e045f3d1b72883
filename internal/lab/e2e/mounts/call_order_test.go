package mounts

import (
	"os"
	"syscall"
	"testing"
)

// A change takes its place among the writes by the lookup in its own call, and not by an earlier one of that name.
func TestP2AChangeOfANameThatWasLookedUpBeforeFollowsTheWritesSince(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"order", func(t *testing.T, d dirs) {
		name, log, written := d.a+"/name", open(t, d.a+"/log", os.O_WRONLY|os.O_CREATE), ""
		for _, change := range []func() error{
			func() error { return syscall.Mkdir(name, 0o755) },
			func() error { return syscall.Rmdir(name) },
			func() error { return syscall.Symlink("log", name) },
			func() error { return syscall.Unlink(name) },
			func() error { return os.WriteFile(name, nil, 0o644) },
			func() error { return syscall.Rename(name, d.a+"/other") },
		} {
			_, _ = os.Lstat(name)
			_, err := log.WriteString("line\n")
			check(t, err)
			check(t, change())
			written += "line\n"
			wantFile(t, d.b+"/log", written)
		}
	}})
}
