package sim

import (
	"context"
	"errors"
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
