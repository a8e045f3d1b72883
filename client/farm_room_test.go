package client_test

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/credential"
)

// Together the nodes ask for more than one credential may reserve at a time.
func TestAFarmOnOneCredentialGetsENOSPCOnlyWhenTheClusterIsFull(t *testing.T) {
	const nodes, chunk = 12, 2 * mib
	const room = (32 - 8 - 3) * mib // Without the margin, and what compaction and the index need.
	cramped(t, 3, 32*mib, func(w *world) {
		var all errgroup.Group
		counts := make([]int, nodes)
		for i := range nodes {
			name := fmt.Sprint("render", i)
			w.Net.SetHolder(name, credential.Holder{Name: "farm", Serial: 7, Role: credential.Render})
			f := w.open(w.Connect(name), name, create)
			all.Go(func() (err error) {
				counts[i], err = w.appendUntilFull(f, noise(1, chunk))
				return errors.Join(err, f.Close(w.ctx))
			})
		}
		w.ok(all.Wait())
		total := 0
		for _, count := range counts {
			total += count * chunk
		}
		if total < room-chunk {
			t.Errorf("the farm has saved only %d bytes of %d", total, room)
		}
	})
}

func TestAClientsLongWriteMayTakeAllTheRoomThatIsLeft(t *testing.T) {
	cramped(t, 3, 32*mib, func(w *world) {
		w.Net.SetHolder("render", credential.Holder{Name: "farm", Serial: 7, Role: credential.Render})
		w.save(w.Connect("render"), "cache", noise(1, 22*mib))
	})
}
