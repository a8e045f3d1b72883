package send

import (
	"errors"
	"os"
	"testing"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// Otherwise the run would copy the tree, take no snapshot, and report success.
func TestASnapshotThatCannotBeLookedUpIsAnError(t *testing.T) {
	s := Send{source: t.TempDir() + "/.snap/monday"}
	if err := os.MkdirAll(s.source, 0o755); err != nil {
		t.Fatal(err)
	}
	if err := s.findSnapshot(); !errors.Is(err, control.ErrNotMounted) {
		t.Errorf("got %v, want the lookup's error", err)
	}
}
