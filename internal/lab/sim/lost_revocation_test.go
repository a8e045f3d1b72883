package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/known"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
)

// The simulation has no handshakes, so a server that lists a credential as revoked counts as refusing it.
const stolenSerial = 7

// loseARevocation leaves that credential revoked only on the stores, which are down.
func loseARevocation(ctx context.Context, c *Cluster, must func(error)) {
	old, operator := c.backUp(0), c.Net.Node("operator")
	must(errors.Join(admin.Revoke(ctx, operator, Names(c.Metas), stolenSerial), backups.AwaitNoted(ctx, operator, Names(c.Metas), stolenSerial)))
	stopAll(c.Stores)
	must(old.restore(ctx))
}

func getsASession(ctx context.Context, c *Cluster, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	_, err := c.Dial(ctx, name)
	return err == nil
}

func TestARevokedCredentialGetsNoSessionAfterAForcedRecovery(t *testing.T) {
	directed(t, Options{Shards: 1, Clients: credential.Holder{Role: credential.Render}}, func(ctx context.Context, c *Cluster, must func(error)) {
		if loseARevocation(ctx, c, must); getsASession(ctx, c, "thief") {
			t.Error("it got one while the stores were down")
		}
		if report, err := c.status(ctx); err != nil || !strings.Contains(fmt.Sprint(report.Problems), "only once most stores") {
			t.Errorf("status does not say that mounts wait: %v, %v", report, err)
		}
		for _, store := range c.Stores {
			store.Start()
		}
		if !getsASession(ctx, c, "render") {
			t.Error("nobody gets one with the stores back")
		} else if revoked, err := admin.Revoked(ctx, c.Net.Node("operator"), Names(c.Metas)); !slices.Contains(revoked, stolenSerial) {
			t.Errorf("sessions are opened, and the revoked credentials are %v (%v)", revoked, err)
		}
	})
}

func TestARevocationHoldsFromTheEndOfAForcedRecovery(t *testing.T) {
	known.Bug(t, "recovery-forgets-a-revocation-until-a-store-joins", func(t *testing.T) {
		directed(t, Options{Shards: 1, Clients: credential.Holder{Role: credential.Administrator}}, func(ctx context.Context, c *Cluster, must func(error)) {
			loseARevocation(ctx, c, must)
			getsASession(ctx, c, "thief")
			limited, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			if revoked, err := admin.Revoked(limited, c.Net.Node("thief"), Names(c.Metas)); err == nil && !slices.Contains(revoked, stolenSerial) {
				t.Errorf("an administrator is answered, and the revoked credentials are %v", revoked)
			}
		})
	})
}
