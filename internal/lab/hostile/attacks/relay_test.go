//go:build heavy

package attacks

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The same 100 calls go to a shard's leader, first directly, and then by way of another meta node.
// Each names a position that has not come yet, and so waits there for 2 s once it has been decoded.
func TestARelayedCallIsChargedWhereItIsDecoded(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 1})
	const calls, relayMethod, mostMiB = 100, 3, 512 // One address may have 64 MiB, and one credential 512.
	v := newVendor(t, cluster, true)
	leader := v.router.Leader(v.shard)
	other := v.MetaAddresses()[slices.IndexFunc(v.MetaAddresses(), func(address string) bool { return address != leader })]
	node := v.nodeAt(leader)
	step := &pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Files: slices.Repeat([]*pb.FileChange{{}}, 65000)}}}
	message := encoded(&pb.CommitRequest{Header: &pb.Header{Shard: uint32(v.shard), Position: 1 << 40}, Number: 1, Steps: []*pb.Step{step, step}})

	flood := func(what, address string, method uint16, message []byte) (held int) {
		c, err := v.dial("127.0.0.1", address)
		v.setUp(err)
		defer c.Close()
		before := v.liveMiB(node)
		ctx, cancel := context.WithTimeout(v.ctx, 6*time.Second)
		var sender sync.WaitGroup
		sender.Go(func() {
			for range calls {
				c.Write(append(frameHeader(method, len(message), 0), message...))
			}
		})
		for wire.Sleep(ctx, 200*time.Millisecond) == nil {
			held = max(held, v.liveMiB(node)-before)
		}
		cancel()
		c.Close()
		sender.Wait()
		t.Logf("%s: %d calls of %d KiB held %d MiB at the leader, after a collection; its peak is now %d MiB", what, calls, len(message)>>10, held, v.peakMiB(node))
		return held
	}
	if flood("directly", leader, wire.Commit.ID, message) > mostMiB {
		t.Error("even direct calls are not bounded")
	}
	if flood("relayed", other, relayMethod, encoded(&pb.Relayed{Address: leader, Method: uint32(wire.Commit.ID), Message: message})) > mostMiB {
		t.Error("a read-only credential at one address has taken more memory than any credential may")
	}
}
