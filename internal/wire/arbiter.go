package wire

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Token reads or replaces a store's token. See replica/pledge.go.
var Token = Method[pb.TokenRequest, pb.TokenReply]{ID: 2702, Who: Servers}

// ServeToken makes the node an arbiter. Its token is only in memory, so no disk can bring an earlier one back.
func (n *Node) ServeToken() {
	var token atomic.Uint64
	token.Store(rand.Uint64())
	Token.Handle(n, func(_ context.Context, request *pb.TokenRequest) (*pb.TokenReply, error) {
		if request.Replace {
			token.Add(1)
		}
		return &pb.TokenReply{Token: token.Load()}, nil
	})
}
