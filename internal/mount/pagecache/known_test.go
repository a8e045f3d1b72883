package pagecache

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

func TestACachedWriteUncoversNoPaddingHoweverLongItsDropTakes(t *testing.T) {
	known.Bug(t, "slow-drop-uncovers-false-zeros", func(t *testing.T) {
		play(t, func(_ *testing.T, k *toyKernel) {
			time.AfterFunc(time.Minute, hold(k.pageLock))
			k.resize(3000)
			k.Changed(k.ctx, Change{Handle: writer, End: 3000, Written: spans.Of(2999, 3000), HoldsPages: true})
			k.step("answer", func() { k.kernelSize = 3000 })
		})
	})
}
