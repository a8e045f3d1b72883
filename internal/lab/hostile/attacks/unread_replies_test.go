//go:build heavy

package attacks

import (
	"bytes"
	"crypto/tls"
	"io"
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A read-only client asks one store for the same object again and again, and takes the answers very slowly.
// It keeps its account nearly full, so there is room for each small request, and none for the reply.
func TestRepliesThatAreNotReadStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 1})
	const rounds, readsInARound, mostMiB = 25, 60, 512 // One address may have 64 + 128 MiB.
	v := newVendor(t, cluster, true)
	v.setUp(os.WriteFile(v.path("f"), bytes.Repeat([]byte("frame"), realm.ObjectSize/5), 0o666))
	stat, err := wire.Stat.Ask(v.ctx, v.router, v.shard, &pb.StatRequest{Header: &pb.Header{Shard: uint32(v.shard)}, Ino: v.ino("f"), Objects: 1})
	v.setUp(err)
	beat, err := wire.Heartbeat.Ask(v.ctx, v.router, 0, &pb.HeartbeatRequest{})
	v.setUp(err)
	time.Sleep(11 * time.Second) // While somebody has lately saved here, the attack is paced and takes longer.
	version, stores := stat.Objects[0].Version, new(placement.Map).With(beat.Map)
	address := stores.Store(stores.Group(version.Group).Members[0]).Address
	node := v.nodeAt(address)
	before := v.liveMiB(node)

	message := encoded(&pb.ReadRequest{Version: version, Length: realm.ObjectSize})
	reader, err := v.dial("127.0.0.1", address)
	v.setUp(err)
	ask := func(times int) {
		var frames []byte
		for range times {
			frames = append(append(frames, frameHeader(wire.Read.ID, len(message), 0)...), message...)
		}
		reader.SetWriteDeadline(time.Now().Add(time.Second))
		reader.Write(frames)
	}
	ask(24) // These fill the socket.
	go func() {
		for wire.Sleep(v.ctx, 200*time.Millisecond) == nil { // This keeps the connection alive.
			io.CopyN(io.Discard, reader, 64<<10)
		}
	}()
	time.Sleep(300 * time.Millisecond)

	// Each of these reserves half a MiB with a header, until it is closed.
	var placeholders []*tls.Conn
	for range 128 {
		c, err := v.dial("127.0.0.1", address)
		if err != nil {
			break
		}
		c.Write(frameHeader(wire.Read.ID, 504<<10, 0))
		placeholders = append(placeholders, c)
	}
	for _, c := range placeholders[:min(rounds, len(placeholders))] {
		c.Close()
		time.Sleep(30 * time.Millisecond)
		ask(readsInARound)
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Second)
	held := v.liveMiB(node) - before
	t.Logf("after %d requests of %d bytes, %v holds %d MiB more, after a collection; its peak was %d MiB", rounds*readsInARound, 28+len(message), node, held, v.peakMiB(node))
	if held > mostMiB {
		t.Error("a read-only credential at one address has taken more memory than any credential may")
	}
}
