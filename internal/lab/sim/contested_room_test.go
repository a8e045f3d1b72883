package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
)

// The write is larger than the session's allowance. Its lease goes to the rival while
// it reserves room, and comes back only after a heartbeat. There is no quota, and no loss.
func TestAWriteKeepsItsRoomAtTheStoresWhileASlowRivalHasItsLease(t *testing.T) {
	t.Parallel()
	testRoomBesideSlowRival(t, false)
}

func TestAWriteBackKeepsItsRoomThereToo(t *testing.T) {
	t.Parallel()
	testRoomBesideSlowRival(t, true)
}

func testRoomBesideSlowRival(t *testing.T, writeBack bool) {
	small := func(k int) (string, int64) { return fmt.Sprint("rack", k), 16 << 20 }
	inDepot(t, Options{Shards: 1, Stores: 3, Place: small}, func(d *depot) {
		mount := d.Connect("painter").FS()
		d.setUp(mount.WriteFile(d.ctx, "/sound", randomBytes(2, 4096)))
		file, err := mount.Open(d.ctx, "/sound", os.O_WRONLY, 0)
		d.setUp(err)
		rival, err := d.Connect("rival").FS().Open(d.ctx, "/sound", os.O_WRONLY, 0)
		d.setUp(err)
		delays := map[uint32]time.Duration{uint32(wire.Commit.ID): 2500 * time.Millisecond, uint32(wire.Reserve.ID): 300 * time.Millisecond}
		d.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if delay := delays[uint32(call.Request.Method)]; delay > 0 {
				late := make(chan struct{})
				time.AfterFunc(delay, func() { close(late) })
				fate.HoldRequest = late
			}
			return fate
		})
		var rivals sync.WaitGroup
		defer rivals.Wait()
		ctx, cancel := context.WithTimeout(d.ctx, time.Minute)
		defer cancel()
		rivals.Go(func() {
			for wire.Sleep(ctx, 100*time.Millisecond) == nil {
				_, _ = rival.WriteAt(ctx, []byte("x"), 20<<20)
			}
		})
		_, err = file.Write(ctx, client.Write{Data: randomBytes(3, 2<<20), Offset: 1000, WriteBack: writeBack})
		if err = errors.Join(err, file.Close(ctx)); err != nil {
			d.t.Error("the write could not be saved:", err)
		}
	})
}
