package sim

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"
)

// Nobody writes, and one store's disk begins to give EIO for every read and every sync. Its last scrub took
// six minutes, as that of 11 GiB does: here slow reads stand in for the size. In the control it took no time.
func TestIdleStoreWithADeadDiskIsNoticed(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			c := Start(t, Options{Shards: 1, Stores: 3})
			if err := cmp.Or(frames(ctx, c.Connect("render").FS(), "/frame", 120), Await(ctx, c.Tidy)); err != nil {
				t.Fatal(err)
			}
			disk := &wornDisk{}
			wear(c.Stores[0], disk)
			time.Sleep(2 * time.Second)
			disk.slow.Store(int64(slow))
			time.Sleep(120*slow + 30*time.Second)
			healthy := func() bool { status, err := c.status(ctx); return err == nil && status.Healthy }
			if !healthy() {
				t.Fatal("not healthy before the fault")
			}

			disk.dead.Store(true)
			defer disk.dead.Store(false) // Or the store's shutdown would end the test's process.
			if time.Sleep(time.Minute); healthy() {
				t.Errorf("with a scrub of %v, status says Healthy a minute after the disk died", 120*slow)
			}
		})
	}
}
