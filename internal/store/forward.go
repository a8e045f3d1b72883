package store

import (
	"bytes"
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// forwardLimit bounds a third copy, which goes on after the answer.
const forwardLimit = 5 * time.Second

// forward stages a write here and at the other members, side by side.
func (s *store) forward(ctx context.Context, request *pb.WriteRequest, data []byte) (*pb.WriteReply, []byte, error) {
	peers := request.ForwardTo
	if len(peers) == 0 {
		return s.write(ctx, request, data)
	}
	request.ForwardTo = nil
	replies, lasting := make(chan *pb.WriteReply, len(peers)), bytes.Clone(data)
	for _, address := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forwardLimit)
			defer cancel()
			reply, _, _ := wire.Write.CallBulk(ctx, s.node, address, request, [][]byte{lasting})
			replies <- reply
		}()
	}
	reply, _, err := s.write(ctx, request, data)
	if err != nil {
		return nil, nil, err
	}
	for range peers {
		if reply.Second = <-replies; reply.Second != nil {
			return reply, nil, nil
		}
	}
	return nil, nil, wire.Unavailable("no other member took the write")
}
