package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

func TestADistantReaderOfASnapshotWaitsForFewRoundTrips(t *testing.T) {
	run(t, func(w *world) {
		const roundTrip = 80 * time.Millisecond
		names := assetNames(12, 10)
		w.publish(names...)
		w.mkdir(w.b, "show/.snap/s")
		top := w.stat(w.a, "show/.snap/s").Node
		w.Net.SetConditions(simnet.Conditions{Delay: roundTrip / 2})
		took := takes(func() {
			for _, name := range names {
				node := top
				for step := range strings.SplitSeq(name, "/") {
					attr, err := w.a.Lookup(w.ctx, client.Place{Dir: node, Name: step})
					w.ok(err)
					node = attr.Node
				}
				f, err := w.a.OpenNode(w.ctx, node, client.OpenOptions{})
				w.ok(err)
				w.shows(f, []byte(name))
			}
		})
		w.atMost("round trips for 120 files", uint64(took/roundTrip), 15)
	})
}
