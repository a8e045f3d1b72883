package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	backups "github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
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
	directed(t, Options{Shards: 1, Clients: credential.Holder{Role: credential.Administrator}}, func(ctx context.Context, c *Cluster, must func(error)) {
		loseARevocation(ctx, c, must)
		getsASession(ctx, c, "thief")
		limited, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		if revoked, err := admin.Revoked(limited, c.Net.Node("thief"), Names(c.Metas)); err == nil && !slices.Contains(revoked, stolenSerial) {
			t.Errorf("an administrator is answered, and the revoked credentials are %v", revoked)
		}
	})
}

func TestARevokedAdministratorAsksNoShardAndRemovesNoStoresAfterAForcedRecovery(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		loseARevocation(ctx, c, must)
		time.Sleep(30 * time.Second)
		c.Net.SetHolder("thief", credential.Holder{Role: credential.Administrator})
		thief := c.Net.Node("thief")
		router, err := wire.Discover(ctx, wire.NewNode(thief), Names(c.Metas))
		must(err)
		list := func() error {
			limited, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			_, err := wire.Quotas.Ask(limited, router, 1, &pb.QuotasRequest{Header: &pb.Header{Shard: 1}})
			return err
		}
		if list() == nil {
			t.Error("a shard answers while the stores are down")
		}
		remove := func(network wire.Network) error {
			stores, err := admin.SelectStores(ctx, network, Names(c.Metas), admin.Selection{Stores: []string{"1"}})
			must(err)
			limited, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			return stores.Remove(limited)
		}
		if err := remove(thief); !errors.Is(err, syscall.EACCES) {
			t.Errorf("an administrator's removal of a store: %v", err)
		}
		if err := remove(c.Net.Node("operator")); errors.Is(err, syscall.EACCES) {
			t.Errorf("a removal with a server's credential: %v", err)
		}
		for _, store := range c.Stores {
			store.Start()
		}
		must(list())
	})
}

func TestARevocationComesBackFromStoresThatTheLeaderCannotAsk(t *testing.T) {
	directed(t, Options{Shards: 1, Clients: credential.Holder{Role: credential.Render}}, func(ctx context.Context, c *Cluster, must func(error)) {
		loseARevocation(ctx, c, must)
		c.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.StoreNote.ID}
		})
		for _, store := range c.Stores {
			store.Start()
		}
		if !getsASession(ctx, c, "render") {
			t.Error("nobody gets a session with the stores back")
		} else if revoked, err := admin.Revoked(ctx, c.Net.Node("operator"), Names(c.Metas)); !slices.Contains(revoked, stolenSerial) {
			t.Errorf("sessions are opened, and the revoked credentials are %v (%v)", revoked, err)
		}
	})
}
