package sim_test

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/realm"
)

// loseFrame takes all copies of a frame away: two disks are replaced, and the third machine is gone.
func (f *farm) loseFrame() []byte {
	frame := noise(1, 100<<10)
	f.setUp(f.Connect("render").FS().WriteFile(f.ctx, "/frame", frame))
	f.setUp(f.awaitHealth(time.Minute))
	f.Stores[2].Kill()
	for _, server := range f.Stores[:2] {
		server.SwapDisk(simdisk.New(sim.DiskCapacity))
		server.Start()
	}
	time.Sleep(2 * time.Minute)
	return frame
}

func (f *farm) giveUp() {
	f.setUp(admin.GiveUp(f.ctx, f.Net.Node("operator"), sim.Names(f.Metas), f.fsck()))
	time.Sleep(time.Minute)
}

func (f *farm) openFrame(node string, flags int) *client.File {
	file, err := f.Connect(node).Open(f.ctx, client.Place{Dir: client.Node{Ino: uint64(realm.Root)}, Name: "frame"}, client.OpenOptions{Flags: flags})
	f.setUp(err)
	return file
}

func TestAReadOfAGivenUpVersionFails(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
		frame := f.loseFrame()
		if err := f.read("/frame", frame, 2*time.Minute); err == nil || errors.Is(err, syscall.EIO) {
			f.t.Errorf("a read should wait for the store that is away, but gave %v", err)
		}
		f.giveUp()
		if err := f.read("/frame", frame, 10*time.Minute); !errors.Is(err, syscall.EIO) {
			f.t.Errorf("want EIO, but %v", err)
		}
	})
}

func TestAPatchOfAGivenUpVersionFails(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
		f.loseFrame()
		f.giveUp()
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Minute)
		defer cancel()
		file := f.openFrame("painter", os.O_WRONLY|os.O_SYNC)
		if _, err := file.WriteAt(ctx, []byte("patch"), 5000); !errors.Is(err, syscall.EIO) || ctx.Err() != nil {
			f.t.Errorf("want EIO, but got %v, and the time limit gives %v", err, ctx.Err())
		}
	})
}

func TestAFileCountsAsGivenUpUntilACopyTurnsUp(t *testing.T) {
	t.Parallel()
	inFarm(t, sim.Options{Stores: 3}, func(f *farm) {
		frame := f.loseFrame()
		file := f.openFrame("supervisor", os.O_RDONLY)
		want := func(want bool) {
			f.t.Helper()
			if got, err := file.GivenUp(f.ctx); got != want || err != nil {
				f.t.Errorf("given up: %v (%v), want %v", got, err, want)
			}
		}
		want(false)
		f.giveUp()
		want(true)
		f.Stores[2].Start()
		f.setUp(f.read("/frame", frame, time.Minute))
		time.Sleep(time.Minute)
		want(false)
	})
}
