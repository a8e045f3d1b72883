package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Expire lets the stores delete the file data that only one backup needs. That backup
// can then no longer be restored.
func Expire(ctx context.Context, network wire.Network, metas []string, number uint64) error {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return err
	}
	status, err := askTimeline(ctx, router, wire.TimelineStatus, &pb.Empty{})
	if err != nil {
		return err
	}
	if wire.KeptBackup(status.Backups, number) == nil {
		return fmt.Errorf("the stores keep no backup with the number %d; 'realmfs backup list' shows those that they do", number)
	}
	_, err = change(ctx, router, &pb.BackupRequest{What: &pb.BackupRequest_Expire{Expire: number}})
	return err
}

func connect(ctx context.Context, network wire.Network, metas []string) (*wire.Router, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	router, err := wire.Discover(ctx, wire.NewNode(network), metas)
	if err != nil {
		return nil, err
	}
	return router, roster.Level(router.Cluster()).Check() // A manifest would lack what this program does not know.
}

func askTimeline[Q, R any](ctx context.Context, router *wire.Router, method wire.Method[Q, R], request *Q) (*R, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, groupLimit, errors.New("no leader of the timeline answers; 'realmfs status' says why"))
	defer cancel()
	return method.Ask(ctx, router, realm.Timeline, request)
}

func change(ctx context.Context, router *wire.Router, request *pb.BackupRequest) (*pb.Backups, error) {
	return askTimeline(ctx, router, wire.ChangeBackups, request)
}
