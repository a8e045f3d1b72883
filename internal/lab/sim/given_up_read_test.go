package sim_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
)

// All copies of a frame are lost: two disks are replaced, and the third machine is gone for good. The
// operator gives the frame up. A read must then fail, and not wait for ever.
func TestAReadOfAGivenUpVersionFails(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
		frame := noise(1, 100<<10)
		f.setUp(f.Connect("render").FS().WriteFile(f.ctx, "/frame", frame))
		f.Stores[2].Kill()
		for _, server := range f.Stores[:2] {
			server.SwapDisk(simdisk.New(sim.DiskCapacity))
			server.Start()
		}
		time.Sleep(2 * time.Minute)
		f.setUp(admin.GiveUp(f.ctx, f.Net.Node("operator"), sim.Names(f.Metas), f.fsck()))
		time.Sleep(time.Minute)
		if err := f.read("/frame", frame, 10*time.Minute); !errors.Is(err, syscall.EIO) {
			t.Errorf("want EIO, but %v", err)
		}
	})
}
