package admin

import (
	"context"

	"github.com/realmfs/realmfs/internal/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Recovery says what a forced recovery does.
type Recovery struct {
	Kept      []string `json:"kept"`
	Abandoned []string `json:"abandoned"`
	Warning   string   `json:"warning"`
	Done      bool     `json:"done"`
}

// ForceRecovery tells a meta node that waits for others (R15) to make do with
// those that answer now. Unless acceptLoss is set, it only finds out what would happen.
func ForceRecovery(ctx context.Context, network wire.Network, address string, acceptLoss bool) (*Recovery, error) {
	reply, err := call(ctx, wire.NewNode(network), address, replica.ForceRecovery, &pb.ForceRecoveryRequest{AcceptDataLoss: acceptLoss}, leaderLimit)
	if err != nil {
		return nil, err
	}
	return &Recovery{Kept: reply.Kept, Abandoned: reply.Abandoned, Warning: reply.Warning, Done: acceptLoss}, nil
}
