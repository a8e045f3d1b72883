//go:build heavy

package sim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// Each turn cuts the power of the drained node or of its heir in one more sync, and then loses the other copy of the frames.
func TestAPowerCutAtAnyStepOfAHandOverLosesNothing(t *testing.T) {
	for _, victim := range []string{"meta1", "meta3"} {
		for step, reached := int32(1), true; reached && !t.Failed(); step++ {
			var left atomic.Int32
			options := oneSpare
			options.Seed = uint64(step)
			options.Syncing = func(s *Server) {
				if s.Name == victim && left.Load() > 0 && left.Add(-1) == 0 {
					s.CutPower(0.5)
					go s.Start()
				}
			}
			directed(t, options, func(ctx context.Context, c *Cluster, must func(error)) {
				old := c.Metas[0].Disk().Copy()
				fs := c.Connect("render").FS()
				c.Net.Isolate("meta2")
				must(frames(ctx, fs, "/frame", 20))
				time.Sleep(3 * time.Second)
				drained := c.beginDrain(ctx, "meta1")
				time.Sleep(3 * time.Second)
				c.Net.SetHook(func(call simnet.Call) simnet.Fate {
					return simnet.Fate{DropRequest: isCopy(call) && call.From != "meta3"}
				})
				left.Store(step)
				c.Net.Heal()
				must(c.awaitSeat(ctx, "meta3"))
				c.Metas[0].SwapDisk(old)
				c.Net.SetHook(nil)
				c.Metas[0].Start()
				must(<-drained)
				reached = left.Swap(0) == 0
				must(holdsFrames(ctx, c.Connect("viewer").FS(), "/frame", 20))
			})
		}
	}
}
