//go:build knownbugs

package sim

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
)

// Nobody writes, and one store's disk begins to give EIO for every read and every sync. Its last scrub took
// six minutes, as that of 11 GiB does: here slow reads stand in for the size. In the control it took no time.
func TestIdleStoreWithADeadDiskIsNoticed(t *testing.T) {
	t.Parallel()
	known.Bug(t, "leads-idle-store-with-dead-disk-is-healthy", func(t *testing.T) {
		for _, slow := range []time.Duration{0, 3 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				ctx := t.Context()
				c := Start(t, Options{Shards: 1, Stores: 3})
				if err := cmp.Or(frames(ctx, c.Connect("render").FS(), "/frame", 120), Await(ctx, c.Tidy)); err != nil {
					t.Skip("the set-up failed: ", err)
				}
				disk := &wornDisk{}
				wear(c.Stores[0], disk)
				time.Sleep(2 * time.Second)
				disk.slow.Store(int64(slow))
				time.Sleep(120*slow + 30*time.Second)
				healthy := func() bool { status, err := c.status(ctx); return err == nil && status.Healthy }
				if !healthy() {
					t.Skip("not healthy before the fault")
				}

				disk.dead.Store(true)
				defer disk.dead.Store(false) // Or the store's shutdown would end the test's process.
				for began := time.Now(); time.Since(began) < 15*time.Minute; time.Sleep(5 * time.Second) {
					if !healthy() {
						t.Logf("with a scrub of %v, status noticed after %v", 120*slow, time.Since(began).Round(time.Second))
						return
					}
				}
				t.Errorf("with a scrub of %v, status says Healthy 15 minutes after the disk died", 120*slow)
			})
		}
	})
}
