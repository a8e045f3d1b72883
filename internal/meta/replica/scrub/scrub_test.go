package scrub

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

func TestARemovedTreeIsNoRot(t *testing.T) {
	files := Wrap(vfs.NewMem())
	for _, dir := range []string{"/former-1", "/former-12"} {
		if err := errors.Join(files.MkdirAll(dir, 0o700), durable.WriteFile(files, dir, "identity", []byte("x"))); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(files.RemoveAll("/former-1"), files.CheckWritten(t.Context())); err != nil {
		t.Error(err)
	}
	if err := errors.Join(files.FS.RemoveAll("/former-12"), files.CheckWritten(t.Context())); err == nil {
		t.Error("a file that has vanished is not missed")
	}
}
