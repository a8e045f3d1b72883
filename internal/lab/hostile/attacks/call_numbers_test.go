//go:build knownbugs

package attacks

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
)

// A read-only client sends a million empty calls to a meta, on one connection. In the control each has its own number.
func TestRepeatedCallNumbersLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	known.RacyBug(t, "leads-repeated-call-numbers-leak", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{TLS: true, Stores: 3, Mounts: 1})
		const rounds, batch = 1000, 1000
		v := newVendor(t, cluster, true)
		node := local.Node{Kind: local.Meta, Index: 2}
		for _, repeat := range []bool{false, true} {
			before := v.liveMiB(node)
			c, err := v.dial("127.0.0.1", v.Address(node))
			v.setUp(err)
			go io.Copy(io.Discard, c)
			c.SetWriteDeadline(time.Now().Add(time.Minute))
			for round := range rounds {
				var frames []byte
				for range batch {
					header := frameHeader(wire.Hello.ID, 0, 0)
					if repeat {
						binary.BigEndian.PutUint64(header[4:], uint64(round+1))
					}
					frames = append(frames, header...)
				}
				if _, err := c.Write(frames); err != nil {
					break // A server may well hang up.
				}
			}
			time.Sleep(8 * time.Second)
			grown := v.liveMiB(node) - before
			t.Logf("repeated numbers: %v; with all calls over, the meta's live heap has grown by %d MiB", repeat, grown)
			if grown > 40 && !repeat {
				t.Skip("the control fails")
			} else if grown > 40 {
				t.Error("calls that are over still hold memory")
			}
			c.Close()
		}
	})
}
