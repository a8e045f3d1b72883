package sim

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

// The store that is away has the only copy, and another store of the cluster has moved to its address.
func TestAStoreDoesNotSpeakForTheOneWhoseAddressItHasTaken(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := d.loseFrame()
		disk := simdisk.New(DiskCapacity)
		stop := d.startElsewhere("other", disk)
		time.Sleep(10 * time.Second)
		stop()
		stop = d.startElsewhere(d.Stores[2].Name, disk)
		if err := d.read("/frame", frame, 2*time.Minute); err == nil || errors.Is(err, syscall.EIO) {
			t.Errorf("a read should wait for the store that is away, but gave %v", err)
		}
		stop()
		d.Stores[2].Start()
		d.setUp(d.read("/frame", frame, time.Minute))
	})
}
