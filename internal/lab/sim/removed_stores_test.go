package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// remove takes a store out of the cluster. It comes back at once with an empty directory, at the same address.
func (c *Cluster) remove(ctx context.Context, server *Server) error {
	stores, err := c.selectStore(ctx, server)
	if err != nil {
		return err
	}
	return errors.Join(stores.Drain(ctx, func(int) {}), stores.Remove(ctx))
}

// startOn runs a stopped store on some disk, until the cluster refuses it.
func (c *Cluster) startOn(ctx context.Context, server *Server, disk *simdisk.Disk) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	address := server.Name + ":7200"
	return store.Run(ctx, store.Config{
		Network: c.Net.Node(server.Name), FS: disk, Dir: "/data", Listen: address, Domain: server.Name, Metas: Names(c.Metas), Log: c.logger(server.Name),
	})
}

func TestAnOlderBackupDoesNotMakeLiveStoresPassForRemovedOnes(t *testing.T) {
	directed(t, Options{Shards: 1}, func(ctx context.Context, c *Cluster, must func(error)) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Hour)
		defer cancel()
		fs, vault := c.Connect("render").FS(), simdisk.New(DiskCapacity)
		must(frames(ctx, fs, "/", 40))
		_, err := c.createBackup(ctx, vault, "/older", 1)
		must(err)
		removedDisk := c.Stores[0].Disk().Copy()
		for _, server := range c.Stores[:3] {
			must(c.remove(ctx, server))
			time.Sleep(10 * time.Second)
			must(Await(ctx, c.Healthy))
		}
		_, err = c.createBackup(ctx, vault, "/newer", 1)
		must(err)

		for _, backup := range []string{"/older", "/newer"} {
			c.destroyMetas()
			must(c.restoreBackup(ctx, vault, backup))
			time.Sleep(30 * time.Second)
		}
		must(errors.Join(holdsFrames(ctx, c.Connect("viewer").FS(), "/", 40), c.awaitRestored(ctx)))

		// The disk that was removed is still refused. Another backup may need it, until this one is accepted.
		c.Stores[0].Kill()
		for _, advice := range []string{"keep its data", "empty its data directory"} {
			if err := c.startOn(ctx, c.Stores[0], removedDisk); !errors.Is(err, syscall.EIDRM) || !strings.Contains(err.Error(), advice) {
				t.Errorf("the removed store should be told to %s: %v", advice, err)
			}
			if advice == "keep its data" {
				must(c.acceptRecovery(ctx))
			}
		}
	})
}

func TestGivenUpDataReturnsWithStoresThatWereRemoved(t *testing.T) {
	t.Parallel()
	for _, coded := range []bool{false, true} {
		withColdStore(t, Options{Stores: 6, Shards: 2}, func(s *coldStore) {
			if s.fill("/a", 150, 100, 2000); coded {
				s.code()
			}
			// The members of one group go last in the list, and die.
			timeline, err := wire.TimelineStatus.Ask(s.ctx, s.Router, realm.Timeline, &pb.Empty{})
			s.must(err)
			for _, id := range timeline.Map.Groups[0].Members {
				i := slices.IndexFunc(s.Stores, func(store *Server) bool { return store.Name+":7200" == timeline.Map.Stores[id-1].Address })
				s.Stores = slices.Concat(s.Stores[:i], s.Stores[i+1:], s.Stores[i:i+1])
			}
			dead := s.Stores[3:]
			for _, store := range dead {
				store.Kill()
			}
			time.Sleep(70 * time.Second)
			s.giveUp()
			if s.removeLast(3); s.atRest().GivenUp == 0 {
				s.t.Fatal("nothing was lost")
			}

			for _, store := range dead {
				store.Start()
			}
			s.Stores = append(s.Stores, dead...)
			time.Sleep(time.Minute)
			s.checkFiles()
		})
	}
}
