package client_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The higher limit on leases is of no use to write-backs if other writes come to draw on it.
func TestOnlyAWriteBackThatWaitsAsksForALeaseAsOne(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "f", []byte("old"))
		asked, reply := make(chan bool, 8), after(time.Second)
		intercept(w, wire.Acquire, func(request *pb.AcquireRequest, _ simnet.Call) simnet.Fate {
			asked <- request.WriteBack
			return simnet.Fate{HoldReply: reply}
		})
		f := w.open(w.a, "f", os.O_RDWR)
		ctx, cancel := context.WithTimeout(w.ctx, 100*time.Millisecond)
		defer cancel()
		_, err := f.Write(ctx, client.Write{Data: []byte("n"), WriteBack: true, Within: true})
		w.equal("it was interrupted, and had asked as a write-back", []bool{err != nil, <-asked}, []bool{true, true})
		_ = f.Close(w.ctx) // It may report the store that was not written back.
		time.Sleep(2 * time.Second)
		w.write(w.open(w.a, "f", os.O_RDWR), 0, []byte("new"))
		w.equal("a later write asks as a write-back", <-asked, false)
	})
}
