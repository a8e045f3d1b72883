package store

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// askToJoin lets a removed store join as a new one if it has data that was given up. An operator
// removes a dead store after giving up what it alone had, and that data is repaired if it turns up after all.
func (s *store) askToJoin(ctx context.Context, request *pb.JoinRequest) (*pb.JoinReply, error) {
	reply, refusal := wire.Join.Ask(ctx, s.router, realm.Timeline, request)
	if !errors.Is(refusal, syscall.EIDRM) {
		return reply, refusal
	}
	if needed, err := s.holdsGivenUp(ctx, request.Held); err != nil {
		return nil, err
	} else if !needed {
		return nil, refusal
	}
	s.log.Warn("this store was removed, but has data that was given up for lost, and so joins as a new one", "store", request.Id)
	request.Id = 0
	return wire.Join.Ask(ctx, s.router, realm.Timeline, request)
}

func (s *store) holdsGivenUp(ctx context.Context, groups []uint32) (bool, error) {
	for _, group := range groups {
		for shard := uint32(1); shard <= s.router.Cluster().Shards; shard++ {
			after, last := engine.ID{Group: group, Shard: shard}, engine.LastOf(group)
			for last.Shard = shard; ; {
				page, err := s.engine.List(after, last, wire.MaxVersionsPerPage)
				if err != nil {
					return false, err
				} else if len(page) == 0 {
					break
				}
				request := &pb.LossesRequest{Header: &pb.Header{Shard: shard}}
				for _, held := range page {
					request.Versions, after = append(request.Versions, versionOf(held.ID)), held.ID
				}
				if reply, err := wire.Losses.Ask(ctx, s.router, realm.Shard(shard), request); err != nil || reply.GivenUp {
					return err == nil, err
				}
			}
		}
	}
	return false, nil
}
