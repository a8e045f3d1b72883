package sitecache

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// answer is what a cache sends, but for the checksums, which are always made to fit.
type answer struct{ data, attestation []byte }

func TestAMountTakesNoFalseBytesFromACache(t *testing.T) {
	for name, falsify := range map[string]func(right, earlier answer) answer{
		"other bytes": func(right, _ answer) answer {
			right.data = bytes.Clone(right.data)
			right.data[len(right.data)-1]++
			return right
		},
		"another version": func(_, earlier answer) answer { return earlier },
		"no attestation":  func(right, _ answer) answer { return answer{bytes.Repeat([]byte{1}, len(right.data)), nil} },
		"a false signature": func(right, earlier answer) answer {
			return answer{earlier.data, append(bytes.Clone(earlier.attestation[:36]), right.attestation[36:]...)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			atSite(t, func(s *site) {
				var lies atomic.Int64
				for name, cache := range s.caches {
					var first atomic.Pointer[answer]
					node := wire.NewNode(s.Net.Node(name))
					node.SetCluster(cache.router.Node.Cluster())
					wire.ReadCached.HandleBulk(node, func(ctx context.Context, request *pb.ReadCachedRequest, _ []byte) (*pb.ReadCachedReply, []byte, error) {
						reply, data, err := cache.serve(ctx, request, nil)
						right := answer{bytes.Clone(data), reply.GetAttestation()}
						if len(data) == 0 || first.CompareAndSwap(nil, &right) {
							return reply, data, err
						}
						lies.Add(1)
						sent := falsify(right, *first.Load())
						reply = proto.CloneOf(reply)
						reply.Checksums, reply.Attestation = wire.Checksums(sent.data), sent.attestation
						return reply, sent.data, nil
					})
					cache.stopListening()
					var err error
					cache.stopListening, err = node.Listen(name)
					s.ok(err)
				}
				if s.render(s.node()); lies.Load() == 0 {
					t.Error("no cache was asked twice")
				}
			})
		})
	}
}
