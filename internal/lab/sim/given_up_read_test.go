package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// loseFrame takes all copies of a frame away: two disks are replaced, and the third machine is gone.
func (d *depot) loseFrame() []byte {
	frame := randomBytes(1, 100<<10)
	d.setUp(d.Connect("render").FS().WriteFile(d.ctx, "/frame", frame))
	d.setUp(d.awaitHealth(time.Minute))
	d.Stores[2].Kill()
	for _, server := range d.Stores[:2] {
		server.SwapDisk(simdisk.New(DiskCapacity))
		server.Start()
	}
	time.Sleep(2 * time.Minute)
	return frame
}

func (d *depot) giveUp() {
	d.setUp(admin.GiveUp(d.ctx, d.Net.Node("operator"), Names(d.Metas), d.fsck()))
	time.Sleep(time.Minute)
}

func (d *depot) openFrame(node string, flags int) *client.File {
	file, err := d.Connect(node).Open(d.ctx, client.Place{Dir: client.Node{Ino: uint64(realm.Root)}, Name: "frame"}, client.OpenOptions{Flags: flags})
	d.setUp(err)
	return file
}

func TestAReadOfAGivenUpVersionFails(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := d.loseFrame()
		if err := d.read("/frame", frame, 2*time.Minute); err == nil || errors.Is(err, syscall.EIO) {
			d.t.Errorf("a read should wait for the store that is away, but gave %v", err)
		}
		d.giveUp()
		if err := d.read("/frame", frame, 10*time.Minute); !errors.Is(err, syscall.EIO) {
			d.t.Errorf("want EIO, but %v", err)
		}
	})
}

func TestAPatchOfAGivenUpVersionFails(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.loseFrame()
		d.giveUp()
		ctx, cancel := context.WithTimeout(d.ctx, 10*time.Minute)
		defer cancel()
		file := d.openFrame("painter", os.O_WRONLY|os.O_SYNC)
		if _, err := file.WriteAt(ctx, []byte("patch"), 5000); !errors.Is(err, syscall.EIO) || ctx.Err() != nil {
			d.t.Errorf("want EIO, but got %v, and the time limit gives %v", err, ctx.Err())
		}
	})
}

func (d *depot) patchFrameAndSaveAnother() {
	ctx, cancel := context.WithTimeout(d.ctx, 10*time.Minute)
	defer cancel()
	mount := d.Connect("painter").FS()
	lost, err := mount.Open(ctx, "/frame", os.O_WRONLY, 0)
	d.setUp(err)
	other, err := mount.Open(ctx, "/other", os.O_WRONLY|os.O_CREATE, 0o644)
	d.setUp(err)
	_, _ = lost.WriteAt(ctx, []byte("patch"), 5000) // Only a refusal here would keep the order of the writes.
	_, err = other.WriteAt(ctx, []byte("pixels"), 0)
	if err = errors.Join(err, other.Close(ctx)); err != nil {
		d.t.Error("a file that has lost nothing could not be saved:", err)
	}
}

func TestAPatchOfALostVersionCostsNoOtherFileItsWrites(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.loseFrame()
		d.giveUp()
		d.patchFrameAndSaveAnother()
	})
}

func TestAPatchCostsNoOtherFileItsWritesBeforeItsBaseIsGivenUp(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.loseFrame()
		d.Stores[2].SwapDisk(simdisk.New(DiskCapacity))
		d.Stores[2].Start()
		time.Sleep(time.Minute)
		d.patchFrameAndSaveAnother()
	})
}

func TestAPatchIsRefusedOnlyWhileItsBaseHasNoCopy(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		d.setUp(d.Connect("render").FS().WriteFile(d.ctx, "/frame", []byte("pixels")))
		d.setUp(d.awaitHealth(time.Minute))
		disks := restartOn(d.Stores, nil)
		time.Sleep(time.Minute)
		file := d.openFrame("painter", os.O_WRONLY)
		if _, err := file.WriteAt(d.ctx, []byte("P"), 0); !errors.Is(err, syscall.EIO) {
			d.t.Errorf("want EIO, but got %v", err)
		}
		restartOn(d.Stores, disks)
		d.setUp(d.awaitHealth(5 * time.Minute))
		_, err := file.WriteAt(d.ctx, []byte("X"), 2)
		d.setUp(errors.Join(err, file.Close(d.ctx), d.read("/frame", []byte("piXels"), time.Minute)))
	})
}

func TestAnAcceptedPatchOfLostBytesFailsWithAllThatFollows(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		mount := d.Connect("painter").FS()
		d.setUp(mount.WriteFile(d.ctx, "/frame", []byte("pixels")))
		frame, err := mount.Open(d.ctx, "/frame", os.O_WRONLY, 0)
		d.setUp(err)
		done, err := mount.Open(d.ctx, "/done", os.O_WRONLY|os.O_CREATE, 0o644)
		d.setUp(err)
		restartOn(d.Stores, nil)
		for _, file := range []*client.File{frame, done} {
			_, err = file.WriteAt(d.ctx, []byte("X"), 2)
			d.setUp(err)
		}
		time.Sleep(10 * time.Second)
		d.giveUp()
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
		defer cancel()
		for _, file := range []*client.File{done, frame} {
			if err := file.Close(ctx); !errors.Is(err, syscall.EIO) {
				d.t.Errorf("want EIO, but got %v", err)
			}
		}
		d.setUp(d.read("/done", nil, time.Minute))
	})
}

func TestARefusedPatchLeavesItsFileToACopyThatTurnsUp(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := d.loseFrame()
		d.giveUp()
		file := d.openFrame("painter", os.O_WRONLY)
		if _, err := file.WriteAt(d.ctx, []byte("first"), 0); !errors.Is(err, syscall.EIO) {
			d.t.Errorf("want EIO, but got %v", err)
		}
		d.Stores[2].Start()
		d.setUp(d.read("/frame", frame, time.Minute))
		time.Sleep(time.Minute)
		_, err := file.WriteAt(d.ctx, []byte("again"), 5000)
		copy(frame[5000:], "again")
		if err := errors.Join(err, file.Close(d.ctx), d.read("/frame", frame, time.Minute)); err != nil {
			d.t.Error(err)
		}
	})
}

func TestAFileCountsAsGivenUpUntilACopyTurnsUp(t *testing.T) {
	t.Parallel()
	inDepot(t, Options{Stores: 3}, func(d *depot) {
		frame := d.loseFrame()
		file := d.openFrame("supervisor", os.O_RDONLY)
		want := func(want bool) {
			d.t.Helper()
			if got, err := file.GivenUp(d.ctx); got != want || err != nil {
				d.t.Errorf("given up: %v (%v), want %v", got, err, want)
			}
		}
		want(false)
		d.giveUp()
		want(true)
		d.Stores[2].Start()
		d.setUp(d.read("/frame", frame, time.Minute))
		time.Sleep(time.Minute)
		want(false)
	})
}

// The write is larger than the session's allowance, so it needs a reservation, and that must outlast its question.
func TestAPatchKeepsItsRoomAtTheStoresWhileItAsksAboutItsBase(t *testing.T) {
	t.Parallel()
	patchSlowly(t, func(context.Context, *depot) {})
}

// The lease goes to the rival while the patch reserves room, and with it the word that the shard has losses.
func TestAPatchKeepsItsRoomAtTheStoresWhenItsLeaseGoesElsewhere(t *testing.T) {
	t.Parallel()
	patchSlowly(t, func(ctx context.Context, d *depot) {
		file, err := d.Connect("rival").FS().Open(ctx, "/sound", os.O_WRONLY, 0)
		for err == nil && wire.Sleep(ctx, 100*time.Millisecond) == nil {
			_, err = file.WriteAt(ctx, []byte("x"), 20<<20)
		}
		if ctx.Err() == nil {
			d.t.Error("the rival could not write:", err)
		}
	})
}

// patchSlowly patches a sound file, on a shard with losses, while answers are late and a rival runs.
func patchSlowly(t *testing.T, rival func(context.Context, *depot)) {
	small := func(k int) (string, int64) { return fmt.Sprint("rack", k), 16 << 20 }
	inDepot(t, Options{Shards: 1, Stores: 3, Place: small}, func(d *depot) {
		d.loseFrame()
		d.Stores[2].SwapDisk(simdisk.New(DiskCapacity))
		d.Stores[2].Start()
		time.Sleep(time.Minute)
		d.giveUp()
		mount := d.Connect("painter").FS()
		d.setUp(mount.WriteFile(d.ctx, "/sound", randomBytes(2, 4096)))
		delays := map[uint32]time.Duration{uint32(wire.Losses.ID): 2500 * time.Millisecond, uint32(wire.Reserve.ID): 300 * time.Millisecond}
		d.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if delay := delays[uint32(call.Request.Method)]; delay > 0 {
				late := make(chan struct{})
				time.AfterFunc(delay, func() { close(late) })
				fate.HoldReply = late
			}
			return fate
		})
		var rivals sync.WaitGroup
		defer rivals.Wait()
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
		defer cancel()
		file, err := mount.Open(ctx, "/sound", os.O_WRONLY, 0)
		d.setUp(err)
		rivals.Go(func() { rival(ctx, d) })
		_, err = file.WriteAt(ctx, randomBytes(3, 2<<20), 1000)
		if err = errors.Join(err, file.Close(ctx)); err != nil {
			d.t.Error("a patch of sound bytes could not be saved:", err)
		}
	})
}
