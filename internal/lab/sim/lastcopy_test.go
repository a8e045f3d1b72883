package sim

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
)

func (w *warehouse) wantReadable(path, want string) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	w.must(holds(ctx, w.Connect("review").FS(), path, want))
}

// Repair is kept from helping, so that the client alone must wait long enough.
func TestAReaderWaitsForASlowStoreThatHasTheOnlyCopy(t *testing.T) {
	inWarehouse(t, Options{Stores: 3}, func(w *warehouse) {
		w.must(w.fs.WriteFile(w.ctx, "/frame", []byte("pixels")))
		w.await(time.Minute, w.Tidy)
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			if call.Request.Method == wire.Read.ID && call.From != "review" {
				fate.DropRequest = true
			} else if call.Request.Method == wire.Read.ID && call.To == w.Stores[0].Name {
				gate := make(chan struct{})
				time.AfterFunc(3500*time.Millisecond, func() { close(gate) })
				fate.HoldReply = gate
			}
			return fate
		})
		w.replace(w.Stores[1])
		w.replace(w.Stores[2])
		w.wantReadable("/frame", "pixels")
	})
}

func TestAReplacedStoreGivesTheLastCopyWhenNoMemberIsUp(t *testing.T) {
	inWarehouse(t, Options{Stores: 8}, func(w *warehouse) {
		w.must(w.fs.WriteFile(w.ctx, "/frame", []byte("pixels")))
		w.await(time.Minute, w.Tidy)
		group := w.loseGroup("/frame", func(*Server) {})
		old := w.server(w.clusterMap().Store(group.Members[0]))
		old.Kill()
		w.await(5*time.Minute, func(context.Context) error {
			if slices.Contains(placement.Holders(w.clusterMap().Group(group.Id)), group.Members[0]) {
				return errors.New("the store has not been replaced")
			}
			return nil
		})
		w.loseGroup("/frame", w.kill)
		old.Start()
		w.wantReadable("/frame", "pixels")
	})
}

// The timeline's new leader does not know that two stores have yet to catch up, so only the writer can tell what it waits for.
func TestAWriterThatWaitsForTheOnlyCopyOfItsBaseIsNotFenced(t *testing.T) {
	t.Parallel()
	inWarehouse(t, Options{Stores: 3, OutAfter: placement.DefaultOutAfter}, func(w *warehouse) {
		w.must(w.fs.WriteFile(w.ctx, "/frame", []byte("pixels")))
		w.await(time.Minute, w.Tidy)
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Read.ID && call.To == w.Stores[0].Name}
		})
		w.replace(w.Stores[1])
		w.replace(w.Stores[2])
		time.Sleep(5 * time.Second)
		w.restartTimelineLeader()
		time.Sleep(5 * time.Second)
		file, err := w.fs.Open(w.ctx, "/frame", os.O_WRONLY, 0)
		w.must(err)
		w.Stores[0].Kill()
		_, err = file.WriteAt(w.ctx, []byte("P"), 0)
		w.must(err)
		other := make(chan error, 1)
		go func() {
			file, err := w.Connect("other").FS().Open(w.ctx, "/frame", os.O_WRONLY, 0)
			if err == nil {
				_, err = file.WriteAt(w.ctx, []byte("S"), 5)
				err = errors.Join(err, file.Close(w.ctx))
			}
			other <- err
		}()
		time.Sleep(3 * time.Minute)
		w.Net.SetHook(nil)
		w.Stores[0].Start()
		w.must(errors.Join(file.Close(w.ctx), <-other))
		w.wantReadable("/frame", "PixelS")
	})
}
