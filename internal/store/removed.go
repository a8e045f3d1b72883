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
	reply, refusal := s.outwaitOldMetas(ctx, request)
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
	return s.outwaitOldMetas(ctx, request)
}

// outwaitOldMetas asks to join. EINVAL means that the leader's release lacks the level in this store's note, which
// checkLevel has found this one to know. So it is the metas that must be replaced, and the store waits for that.
func (s *store) outwaitOldMetas(ctx context.Context, request *pb.JoinRequest) (*pb.JoinReply, error) {
	for tries := 0; ; tries++ {
		reply, err := wire.Join.Ask(ctx, s.router, realm.Timeline, request)
		if !errors.Is(err, syscall.EINVAL) {
			return reply, err
		}
		if tries%30 == 0 {
			s.log.Error("the metas run a release below this cluster's level: upgrade them", "refusal", err)
		}
		if err := wire.Sleep(ctx, wire.HeartbeatEvery); err != nil {
			return nil, err
		}
	}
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
