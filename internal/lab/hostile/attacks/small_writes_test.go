//go:build heavy

package attacks

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Each write changes 70 scattered bytes of a base of 1 MiB. That gives too many pieces, so the store writes the version out whole.
func TestWritesThatAreFlattenedStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 1})
	const writes, mostMiB = 1800, 512 // One address may have 64 + 128 MiB.
	v := newVendor(t, cluster, false)
	s, err := wire.OpenSession.Ask(v.ctx, v.router, 0, &pb.OpenSessionRequest{Nonce: 1, Program: wire.ThisProgram()})
	v.setUp(err)
	beat, err := wire.Heartbeat.Ask(v.ctx, v.router, 0, &pb.HeartbeatRequest{})
	v.setUp(err)
	stores := new(placement.Map).With(beat.Map)
	address := stores.Store(stores.Group(1).Members[0]).Address
	version := func(number uint64) *pb.Version {
		return &pb.Version{Group: 1, Shard: uint32(v.shard), Session: s.Session, Number: number, Permit: s.Pass}
	}
	data, base := make([]byte, realm.ObjectSize), version(1)
	rand.Read(data)
	first := &pb.WriteRequest{Version: base, Length: realm.ObjectSize, Extents: []*pb.WriteRequest_Extent{{Length: realm.ObjectSize}}, Checksums: wire.Checksums(data)}
	reply, _, err := wire.Write.CallBulk(v.ctx, v.router.Node, address, first, [][]byte{data})
	v.setUp(err)
	base.DigestHigh, base.DigestLow, data = reply.DigestHigh, reply.DigestLow, data[:70]
	patch := &pb.WriteRequest{Base: base, Keep: realm.ObjectSize, Length: realm.ObjectSize, Checksums: wire.Checksums(data)}
	for i := range uint32(len(data)) {
		patch.Extents = append(patch.Extents, &pb.WriteRequest_Extent{Offset: 2*i + 1, Length: 1})
	}
	var frames []byte
	for i := range uint64(writes) {
		patch.Version = version(2 + i)
		message := encoded(patch)
		frames = append(append(append(frames, frameHeader(wire.Write.ID, len(message), len(data))...), message...), data...)
	}
	time.Sleep(11 * time.Second)

	node := v.nodeAt(address)
	before := v.peakMiB(node)
	c, err := v.dial("127.0.0.1", address)
	v.setUp(err)
	c.SetDeadline(time.Now().Add(2 * time.Minute))
	go c.Write(frames)
	done := 0
	for i, header := 0, make([]byte, 28); i < writes; i++ {
		if _, err := io.ReadFull(c, header); err != nil {
			break
		}
		io.CopyN(io.Discard, c, int64(binary.BigEndian.Uint32(header[20:])))
		if header[0] == 2 {
			done++
		}
	}
	t.Logf("%d writes, of %d KiB in all, of which %d succeeded, took %v from a peak of %d MiB to one of %d", writes, len(frames)>>10, done, node, before, v.peakMiB(node))
	if v.peakMiB(node)-before > mostMiB {
		t.Error("one address has taken more memory than any credential may")
	}
}
