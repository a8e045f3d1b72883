package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// trimPatience is how long the shards' backlog may fail to shrink. It outlasts an orphan's grace.
	// The backlog need never be 0: a removed file may be open, and others are being removed.
	trimPatience = 5 * time.Second
	trimPoll     = 250 * time.Millisecond
)

// CreateAlone is Create for a backup that replaces all others, which is how an operator frees deleted data.
// A cut also holds what has been removed and awaits trimming, so if there was any, a second backup follows
// the trimming and replaces the first. Waiting before the first would put off a backup that may be urgent.
func CreateAlone(ctx context.Context, network wire.Network, metas []string, options Options) (*Report, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	options.Keep = 1
	backlog := trimBacklog(ctx, router)
	first, err := Create(ctx, network, metas, options)
	if err != nil || backlog == 0 || len(first.Expired) == 0 {
		return first, err
	}
	awaitTrimming(ctx, router)
	second, err := Create(ctx, network, metas, options)
	if err != nil {
		return nil, fmt.Errorf("backup %d was completed, but may hold data that had just been deleted, and making another failed: %w", first.Number, err)
	}
	// Another backup may have been made in between. The first is this command's own, which nobody has heard of.
	second.Expired = slices.DeleteFunc(slices.Concat(first.Expired, second.Expired), func(number uint64) bool { return number == first.Number })
	return second, nil
}

func awaitTrimming(ctx context.Context, router *wire.Router) {
	least, since := trimBacklog(ctx, router), time.Now()
	for least > 0 && time.Since(since) < trimPatience && wire.Sleep(ctx, trimPoll) == nil {
		if backlog := trimBacklog(ctx, router); backlog < least {
			least, since = backlog, time.Now()
		}
	}
}

// trimBacklog counts 1 for a shard that does not answer.
func trimBacklog(ctx context.Context, router *wire.Router) (backlog uint64) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	for shard := uint32(1); shard <= router.Cluster().Shards; shard++ {
		status, err := wire.ShardStatus.Ask(ctx, router, realm.Shard(shard), &pb.ShardStatusRequest{Header: &pb.Header{Shard: shard}})
		if backlog += status.GetTrimBacklog(); err != nil {
			backlog++
		}
	}
	return backlog
}
