package admin

import (
	"context"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Revoke returns once the timeline has committed that a credential is revoked. The
// other nodes hear of it with their next heartbeats.
func Revoke(ctx context.Context, network wire.Network, metas []string, serial uint64) error {
	o, err := operate(ctx, network, metas)
	if err != nil {
		return err
	}
	return o.arrange(ctx, &pb.ArrangeRequest{What: &pb.ArrangeRequest_Revoke{Revoke: serial}},
		func() bool { return roster.Revoked(o.Cluster, serial) })
}

// Revoked returns the serial numbers of the credentials that are revoked.
func Revoked(ctx context.Context, network wire.Network, metas []string) ([]uint64, error) {
	o, err := operate(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	return o.Revoked, nil
}
