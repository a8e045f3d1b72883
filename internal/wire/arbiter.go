package wire

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Stores are the arbiters of the pledges that meta nodes make. See replica/pledge.go.

const (
	// PledgingSeats is the size of the crews that make pledges. A larger one has members to spare.
	PledgingSeats = 3
	// Arbiters is how many a pledge has. Any one can void it, and so does the restart of any.
	Arbiters = 3
)

var (
	// ReadToken is served by stores.
	ReadToken = Method[pb.Empty, pb.TokenReply]{ID: 2702, Who: Servers}
	// VoidPledges has a store change its token, and a meta node drop the pledges that it keeps.
	VoidPledges = Method[pb.Empty, pb.Empty]{ID: 2705, Who: Servers}
)

// ServeToken makes the node an arbiter. Its token is only in memory, so no disk can bring an earlier one back.
func (n *Node) ServeToken() {
	var token atomic.Uint64
	token.Store(rand.Uint64())
	ReadToken.Handle(n, func(context.Context, *pb.Empty) (*pb.TokenReply, error) {
		return &pb.TokenReply{Token: token.Load()}, nil
	})
	VoidPledges.Handle(n, func(context.Context, *pb.Empty) (*pb.Empty, error) {
		token.Add(1)
		return &pb.Empty{}, nil
	})
}
