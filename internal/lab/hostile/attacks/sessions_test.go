//go:build heavy

package attacks

import (
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each session makes one commit of about 150 bytes, and then only sends heartbeats.
func TestSessionsHoldNoMoreThanABudget(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 1})
	const sessions, mostMiB = 750, 512 // The most that docs/resource-limits.md gives the calls of one credential.
	v := newVendor(t, cluster, false)
	v.setUp(os.WriteFile(v.path("f"), nil, 0o666))
	for _, name := range []string{"user.a", "user.b"} {
		v.setUp(syscall.Setxattr(v.path("f"), name, make([]byte, 63<<10), 0))
	}
	var steps []*pb.Step
	for range 9 {
		steps = append(steps, &pb.Step{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: v.ino("f")}}})
	}
	before := map[local.Node]int{}
	for _, node := range v.Nodes(local.Meta) {
		before[node] = v.liveMiB(node)
	}

	var beats sync.WaitGroup
	t.Cleanup(beats.Wait)
	began, made, sent := time.Now(), 0, 0
	for ; made < sessions && time.Since(began) < 3*time.Minute; made++ {
		s, err := wire.OpenSession.Ask(v.ctx, v.router, 0, &pb.OpenSessionRequest{Nonce: rand.Uint64() | 1, Program: wire.ThisProgram()})
		if err == nil {
			beats.Go(func() {
				for wire.Sleep(v.ctx, 10*time.Second) == nil {
					wire.Heartbeat.Ask(v.ctx, v.router, 0, &pb.HeartbeatRequest{Session: s.Session, Pass: s.Pass, MapPosition: 1 << 60, RosterVersion: 1 << 60})
				}
			})
			request := &pb.CommitRequest{Header: &pb.Header{Shard: uint32(v.shard), Session: s.Session, Pass: s.Pass}, Number: 1, Steps: steps}
			sent += len(encoded(request))
			_, err = wire.Commit.Ask(v.ctx, v.router, v.shard, request)
		}
		if err != nil && made == 0 {
			v.setUp(err)
		} else if err != nil {
			t.Log("turned away: ", err)
			break
		}
	}
	t.Logf("%d sessions of the 32,768 that are allowed sent %d KiB of commits in %v", made, sent>>10, time.Since(began).Round(time.Second))
	time.Sleep(6 * time.Second) // No call is in progress, and all that waited in memory has been written.
	for _, node := range v.Nodes(local.Meta) {
		held := v.liveMiB(node) - before[node]
		t.Logf("%v holds %d MiB more than before, after a collection; its peak was %d MiB", node, held, v.peakMiB(node))
		if held > mostMiB {
			t.Fail()
		}
	}
}
