package cli

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/process/private"
)

func TestDownRefusesADirectoryThatOthersCanChange(t *testing.T) {
	dir := t.TempDir()
	_, err := local.Prepare(local.Options{Dir: dir})
	if err := errors.Join(err, os.Chmod(dir, 0o777)); err != nil {
		t.Fatal(err)
	}
	cmd := newDown()
	cmd.SetArgs([]string{"--dir", dir})
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	if err := cmd.Execute(); !errors.Is(err, private.ErrShared) {
		t.Errorf("got %v", err)
	}
}
