//go:build heavy

package attacks

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// One store goes silent, and the operator drains it. Meanwhile a render client keeps 400 writes of one byte
// in flight to each other store, each over a base that it has never written.
func TestRepairGoesOnBesideMadeUpBases(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{TLS: true, Stores: 4, Mounts: 1})
	const limit = time.Minute
	v := newVendor(t, cluster, false)
	for i := range 600 {
		v.setUp(os.WriteFile(fmt.Sprint(v.MountPath(0), "/frame", i), make([]byte, 4096), 0o644))
	}
	s, err := wire.OpenSession.Ask(v.ctx, v.router, 0, &pb.OpenSessionRequest{Nonce: 1, Program: wire.ThisProgram()})
	v.setUp(err)
	beat, err := wire.Heartbeat.Ask(v.ctx, v.router, 0, &pb.HeartbeatRequest{})
	v.setUp(err)
	stores, silent := new(placement.Map).With(beat.Map), local.Node{Kind: local.Store, Index: 3}
	var groups []uint32
	for _, group := range stores.Groups {
		if slices.ContainsFunc(group.Members, func(id uint32) bool { return stores.Store(id).Address == v.Address(silent) }) {
			groups = append(groups, group.Id)
		}
	}
	pid, _ := v.Process(silent)
	v.setUp(syscall.Kill(pid, syscall.SIGSTOP))
	defer syscall.Kill(pid, syscall.SIGCONT)

	ctx, cancel := context.WithTimeout(v.ctx, limit+10*time.Second)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	calls.Go(func() {
		for wire.Sleep(ctx, time.Second) == nil {
			_, _ = wire.Heartbeat.Ask(ctx, v.router, 0, &pb.HeartbeatRequest{Session: s.Session})
		}
	})
	var sent atomic.Uint64
	for k := 0; k < 3*400; k++ {
		calls.Go(func() {
			for address := v.Address(local.Node{Kind: local.Store, Index: k % 3}); wire.Sleep(ctx, 100*time.Millisecond) == nil; {
				n, data := sent.Add(1), []byte{1}
				version := func(number uint64) *pb.Version {
					return &pb.Version{Group: groups[int(n)%len(groups)], Shard: uint32(v.shard), Session: s.Session, Number: number, Permit: s.Pass}
				}
				_, _, _ = wire.Write.CallBulk(ctx, v.router.Node, address, &pb.WriteRequest{
					Version: version(2*n + 1), Base: version(2 * n), Keep: 2, Length: 2,
					Extents: []*pb.WriteRequest_Extent{{Length: 1}}, Checksums: wire.Checksums(data),
				}, [][]byte{data})
			}
		})
	}
	time.Sleep(5 * time.Second)

	patience, stop := context.WithTimeout(v.ctx, limit)
	defer stop()
	began := time.Now()
	out, err := exec.CommandContext(patience, labtest.Binary(t), "stores", "drain", v.Address(silent), "--dir", v.Dir).CombinedOutput()
	if patience.Err() != nil {
		status, _ := exec.Command(labtest.Binary(t), "status", "--dir", v.Dir).CombinedOutput()
		t.Fatalf("after %v, and %d writes of one byte, the third copies are still not made:\n%s", limit, sent.Load(), status)
	} else if err != nil {
		t.Fatalf("the drain failed: %s", out)
	}
	t.Logf("the third copies were made in %v, beside %d writes", time.Since(began), sent.Load())
}
