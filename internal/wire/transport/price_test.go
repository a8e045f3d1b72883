package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

func TestAStreamIsPacedOnlyWhileTheDiskIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b budget
		saver, node := b.open(render(1), machine(0)), b.open(render(1), machine(1))
		var diskFree time.Time
		// stream sends as fast as it may, up to 10 Gbit/s, and returns its MiB/s and the longest wait for the disk.
		stream := func(mebibytes int, diskTime time.Duration) (speed float64, longest time.Duration) {
			began, h := time.Now(), header{method: wire.Write.ID, lane: wire.Bulk, bulk: 1 << 20}
			for range mebibytes {
				arrived := time.After(850 * time.Microsecond)
				if time.Since(b.savers[0].at) > time.Second || !node.othersSave(time.Now()) {
					_ = saver.pace(t.Context(), &header{method: wire.Commit.ID})
				}
				_ = node.pace(t.Context(), &h)
				<-arrived
				wait := max(time.Until(diskFree), 0) + diskTime
				diskFree, longest = time.Now().Add(wait), max(longest, wait)
				done := (&bill{account: node}).Writing(h.bulk)
				time.AfterFunc(wait, func() { done(true) })
				(&bill{account: node}).Writing(8 * h.bulk)(false) // Refused writes earn nothing.
			}
			time.Sleep(time.Until(diskFree))
			synctest.Wait()
			return float64(mebibytes) / time.Since(began).Seconds(), longest
		}
		if speed, _ := stream(5000, time.Millisecond/2); speed < 1100 {
			t.Errorf("a disk that keeps up got %.0f MiB/s", speed)
		}
		if _, longest := stream(300, 5*time.Millisecond); longest > 100*time.Millisecond {
			t.Errorf("when the disk turned slow, a write waited for %v", longest)
		}
		if speed, longest := stream(1000, 5*time.Millisecond); speed > 65 || longest > 5*time.Millisecond {
			t.Errorf("a slow disk got %.0f MiB/s, and a write waited for %v", speed, longest)
		}
		stream(300, 2*time.Millisecond)
		if speed, longest := stream(2000, 2*time.Millisecond); speed < 300 || longest > 2*quickWrite {
			t.Errorf("a disk of 500 MiB/s got %.0f, and a write waited for %v", speed, longest)
		}
	})
}
