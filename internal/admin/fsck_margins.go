package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// checkMargins reports data that would not survive the promised losses, though its stores have all that they should.
func (f *fsck) checkMargins(ctx context.Context, patience time.Duration) error {
	view, err := f.look(ctx)
	if err != nil {
		return err
	}
	for _, group := range view.Groups {
		if view.Exposed(group) {
			f.problem("replica group %d spans too few failure domains: it is %s", group.Id, whereIs(view.Map, group))
		}
	}
	for deadline := time.Now().Add(patience); view.Coding != nil; _ = wire.Sleep(ctx, drainPollEvery) {
		problems, err := f.exposedStripes(ctx)
		if err != nil || len(problems) == 0 || time.Now().After(deadline) {
			for _, problem := range problems {
				f.problem("%s", problem)
			}
			return err
		}
	}
	return nil
}

// exposedStripes may suspect more than is so, until each shard has had a look at its stripes.
func (f *fsck) exposedStripes(ctx context.Context) (problems []string, _ error) {
	view, err := f.look(ctx)
	if err != nil {
		return nil, err
	}
	var shards []*pb.CodingStatus
	for shard := uint32(1); shard <= f.router.Cluster().Shards; shard++ {
		status, err := ask(ctx, f.router, wire.ShardStatus, realm.Shard(shard), &pb.ShardStatusRequest{Header: view.header(shard)})
		if err != nil {
			return nil, err
		}
		if shards = append(shards, status.Coding); status.Coding.GetExposedBytes() > 0 {
			problems = append(problems, fmt.Sprintf("shard %d has coded data that may have no parity left, since pieces of its stripes have been given up", shard))
		}
	}
	for _, set := range view.Sets {
		if !view.Exposed(set[0]) || !mayHaveStripes(shards, set) {
			continue
		}
		if empty, err := namesNothing(ctx, f.router, set...); err != nil {
			return nil, err
		} else if !empty {
			problems = append(problems, fmt.Sprintf("set %d of coded data spans too few failure domains: it is %s", set.ID(), whereIs(view.Map, set[0])))
		}
	}
	return problems, nil
}

// namesNothing reports whether no shard needs anything of some groups or columns.
func namesNothing(ctx context.Context, router *wire.Router, groups ...*pb.Group) (bool, error) {
	for _, group := range groups {
		for shard := uint32(1); shard <= router.Cluster().Shards; shard++ {
			named, err := ask(ctx, router, wire.Named, realm.Shard(shard), &pb.NamedRequest{Header: &pb.Header{Shard: shard}, Group: group.Id, Limit: 1})
			if err != nil || len(named.Versions) > 0 {
				return false, err
			}
		}
	}
	return true, nil
}
