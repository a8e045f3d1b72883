package client_test

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestALinkFindsASourceThatIsReplacedMeanwhile(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.b, "latest", []byte("old"))
		w.save(w.b, "next", []byte("new"))
		late := after(time.Second)
		intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) (fate simnet.Fate) {
			if request.Steps[0].GetLink() != nil {
				fate.HoldRequest = late
			}
			return fate
		})
		linking := meanwhile(func() error { return w.a.FS().Link(w.ctx, "latest", "kept") })
		w.ok(w.b.FS().Rename(w.ctx, "next", "latest", 0))
		w.ok(linking())
		w.holds(w.a, "kept", []byte("new"))
	})
}
