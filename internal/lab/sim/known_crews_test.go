//go:build knownbugs

package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/known"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
)

func TestARevocationHoldsFromTheEndOfAForcedRecovery(t *testing.T) {
	known.Bug(t, "recovery-forgets-a-revocation-until-a-store-joins", func(t *testing.T) {
		directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
			old, operator := c.backUp(0), c.Net.Node("operator")
			must(errors.Join(admin.Revoke(ctx, operator, Names(c.Metas), 7), backups.AwaitNoted(ctx, operator, Names(c.Metas), 7)))
			stopAll(c.Stores)
			must(old.restore(ctx))
			limited, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			if _, err := c.Dial(limited, "viewer"); err != nil {
				return // Nobody is served yet.
			}
			if revoked, err := admin.Revoked(ctx, operator, Names(c.Metas)); !slices.Contains(revoked, 7) {
				t.Errorf("sessions are opened, and the revoked credentials are %v (%v)", revoked, err)
			}
		})
	})
}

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
