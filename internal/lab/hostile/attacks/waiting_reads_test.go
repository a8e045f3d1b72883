//go:build knownbugs

package attacks

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A read-only client of another subtree keeps 6,000 calls waiting for a position that never comes. They are
// about the top directory. An honest mount meanwhile saves a frame in a show that it has not used yet.
func TestWaitingReadsHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	known.RacyBug(t, "security-reader-locks-everybody-out", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 2})
		const calls, patience = 6000, 30 * time.Second
		shard := realm.Root.Shard()
		round := func(name string, request *pb.StatRequest) bool {
			v := newVendor(t, cluster, true) // A new credential, which has no debt from the round before.
			ctx, stop := context.WithCancel(v.ctx)
			var waiting sync.WaitGroup
			defer waiting.Wait()
			defer stop()
			v.setUp(os.MkdirAll(filepath.Join(v.MountPath(0), name, "sq12"), 0o777))
			_, err := wire.ShardStatus.Ask(ctx, v.router, shard, &pb.ShardStatusRequest{Header: &pb.Header{Shard: uint32(shard)}})
			v.setUp(err)
			leader := v.router.Leader(shard)
			for range calls {
				waiting.Go(func() {
					for ctx.Err() == nil {
						wire.Stat.Call(ctx, v.router.Node, leader, request)
						wire.Sleep(ctx, 100*time.Millisecond)
					}
				})
			}
			time.Sleep(5 * time.Second)
			limited, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			began := time.Now()
			err = exec.CommandContext(limited, "sh", "-c", fmt.Sprintf("echo frame > %s/%s/sq12/frame", v.MountPath(1), name)).Run()
			t.Logf("%s: the honest save ended after %v: %v", name, time.Since(began).Round(time.Millisecond), err)
			return err == nil
		}
		if !round("control", &pb.StatRequest{Header: &pb.Header{Shard: uint32(shard), Position: 1 << 40}, Ino: uint64(realm.Root)}) {
			t.Error("even calls that wait before their turn hold up a save")
		}
		if !round("attack", &pb.StatRequest{Header: &pb.Header{Shard: uint32(shard)}, Snapshot: 1 << 40, Ino: uint64(realm.Root)}) {
			t.Error("a read-only credential for one subtree has shut an honest mount out of another")
		}
	})
}
