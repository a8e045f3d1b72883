//go:build knownbugs

package sim

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestANewMountJoinsNoLeftoverThatAloneAnswers(t *testing.T) {
	known.Bug(t, "new-mount-joins-another-cluster", func(t *testing.T) {
		inDepot(t, Options{Stores: 3}, func(d *depot) {
			defer d.replaceByLeftover(d.Metas[0])()
			stopAll(d.Metas[1:])
			if got := d.discover(Names(d.Metas)); got != 0 {
				t.Errorf("a new mount joins cluster %x", got)
			}
		})
	})
}
