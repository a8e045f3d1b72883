package labtest

import (
	"errors"
	"os"
	"testing"
)

// DropCopies follows an unmount, if the mount's process is to end by itself. Every mount namespace that another test has made
// meanwhile has a copy of the mount, which would keep it alive for as long as that test runs. Removing the directory drops those.
func DropCopies(t testing.TB, mountPoint string) {
	t.Helper()
	if err := errors.Join(os.Remove(mountPoint), os.Mkdir(mountPoint, 0o755)); err != nil {
		t.Error(err)
	}
}
