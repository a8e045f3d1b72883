//go:build knownbugs

package sim

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
)

// No store has yet searched for long enough to tell the shard of the loss.
func TestAPatchCostsNoOtherFileItsWritesJustAfterItsBaseIsLost(t *testing.T) {
	known.Bug(t, "patch-of-lost-bytes-ends-the-session", func(t *testing.T) {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			d.setUp(d.Connect("render").FS().WriteFile(d.ctx, "/frame", randomBytes(1, 100<<10)))
			d.setUp(d.awaitHealth(time.Minute))
			restartOn(d.Stores, nil)
			d.patchFrameAndSaveAnother()
		})
	})
}
