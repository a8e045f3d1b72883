package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
)

// Each meta in turn loses the root's entries, with sound checksums. One of them is that shard's leader.
func TestAMetaWithOtherRecordsIsFoundAndAnswersNoMore(t *testing.T) {
	for m := range 3 {
		directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(c.Connect("render").FS().WriteFile(ctx, "/frame", []byte("pixels")))
			time.Sleep(time.Second) // The followers apply it.
			victim, network := c.Metas[m], c.Net.Node("admin")
			c.loseRootsEntries(ctx, victim, must)
			time.Sleep(20 * time.Second) // It gets its groups back.

			wantNamed := func(problems []string) {
				t.Helper()
				if len(problems) != 1 || !strings.HasPrefix(problems[0], "meta "+victim.Name+" disagrees") || !strings.Contains(problems[0], "outvoted") {
					t.Errorf("%s is not named: %q", victim.Name, problems)
				}
			}
			checked, err := admin.Fsck(ctx, network, Names(c.Metas), admin.FsckOptions{})
			must(err)
			wantNamed(checked.Problems)
			time.Sleep(20 * time.Second)
			status, err := admin.Status(ctx, network, admin.Target{Metas: Names(c.Metas)})
			must(err)
			wantNamed(status.Problems)
			_, err = c.Connect("reviewer").FS().ReadFile(ctx, "/frame")
			must(err)

			victim.SwapDisk(simdisk.New(DiskCapacity))
			victim.Start()
			must(Await(ctx, c.Healthy))
			if checked, err = admin.Fsck(ctx, network, Names(c.Metas), admin.FsckOptions{}); err == nil && !checked.Clean {
				err = fmt.Errorf("after the refill: %q", checked.Problems)
			}
			must(err)
		})
	}
}

func TestTwoMetasThatDifferAnswerNobodyUntilOneIsPreferred(t *testing.T) {
	t.Parallel()
	for m := range 2 {
		directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(c.Connect("render").FS().WriteFile(ctx, "/frame", []byte("pixels")))
			time.Sleep(time.Second) // The followers apply it.
			network, reviewer := c.Net.Node("admin"), c.Connect("reviewer").FS()
			c.loseRootsEntries(ctx, c.Metas[m], must)
			c.Metas[2].Kill()
			checked, err := admin.Fsck(ctx, network, Names(c.Metas), admin.FsckOptions{})
			must(err)
			status, err := admin.Status(ctx, network, admin.Target{Metas: Names(c.Metas)})
			must(err)
			for _, problems := range [][]string{checked.Problems, status.Problems} {
				if !strings.Contains(fmt.Sprint(problems), "answers nobody") {
					t.Errorf("the stop is not explained: %q", problems)
				}
			}
			read := make(chan error, 1)
			go func() {
				_, err := reviewer.ReadFile(ctx, "/frame")
				read <- err
			}()
			if time.Sleep(time.Minute); len(read) > 0 {
				t.Error("a read was answered")
			}
			_, err = admin.PreferMeta(ctx, network, Names(c.Metas), c.Metas[1-m].Name)
			must(err)
			must(<-read)
		})
	}
}

// loseRootsEntries does to one replica what bad memory might.
func (c *Cluster) loseRootsEntries(ctx context.Context, victim *Server, must func(error)) {
	victim.Stop()
	db, err := pebble.Open("/data/raft/state", &pebble.Options{FS: victim.Disk(), Logger: durable.Logger{Log: slog.New(slog.DiscardHandler)}})
	must(err)
	entries := kv.Key(replica.Prefix(realm.Root.Shard())).Bytes([]byte("re"))
	must(db.DeleteRange(entries, entries.End(), pebble.Sync))
	must(db.Flush())
	must(db.Close())
	victim.Start()
	must(Await(ctx, c.Healthy))
}

// Nobody has compared the replicas yet.
func TestABackupHasNoRecordsThatOnlyOneReplicaHas(t *testing.T) {
	t.Parallel()
	for m := range 3 {
		directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
			must(c.Connect("render").FS().WriteFile(ctx, "/frame", []byte("pixels")))
			time.Sleep(time.Second)
			c.loseRootsEntries(ctx, c.Metas[m], must)
			time.Sleep(20 * time.Second)
			vault := simdisk.New(DiskCapacity)
			_, err := c.createBackup(ctx, vault, "/vault", 1)
			must(err)
			c.destroyMetas()
			must(c.restoreBackup(ctx, vault, "/vault"))
			must(holds(ctx, c.Connect("viewer").FS(), "/frame", "pixels"))
		})
	}
}
