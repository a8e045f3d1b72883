package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/replica/scrub"
)

// A first start writes the mark, and may be cut short before it makes the log.
func TestAMarkWithoutALogDoesNotStopAStart(t *testing.T) {
	d := &disk{fs: scrub.Wrap(vfs.NewMem()), dir: "/"}
	for range 2 {
		if _, err := d.proveSynced(); err != nil {
			t.Fatal(err)
		}
	}
}
