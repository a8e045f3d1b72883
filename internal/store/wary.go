package store

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A wary engine frees no old space, since it may have missed a last copy there. That ends when
// the store has caught up. But one that is out of room would never get there, so it takes the
// word of its peers: it cannot tell by itself, since it may have listed or tried only a part.

func (s *store) makeRoomLoop(ctx context.Context) {
	for s.engine.Wary() && wire.Sleep(ctx, retryAfter) == nil {
		status := s.status()
		if !lacksOnlyRoom(status) {
			continue
		}
		peers := map[uint32]*pb.StoreStatus{}
		doubtful := func(group *pb.GroupStatus) bool { return group.Behind && !s.peerVouches(ctx, group.Id, peers) }
		if !slices.ContainsFunc(status.Groups, doubtful) {
			s.engine.Reassure()
		}
	}
}

func lacksOnlyRoom(status *pb.StoreStatus) bool {
	return status.OutOfRoom && !slices.ContainsFunc(status.Groups, func(group *pb.GroupStatus) bool { return group.Sourceless > 0 })
}

// peerVouches reports whether another member has all of a group. One that is out of room too
// counts as well, or full stores would wait for each other for ever. Answers are kept in asked.
func (s *store) peerVouches(ctx context.Context, groupID uint32, asked map[uint32]*pb.StoreStatus) bool {
	cluster := s.ledger.currentMap()
	group := cluster.Group(groupID)
	return slices.ContainsFunc(group.GetMembers(), func(id uint32) bool {
		if id == s.id || cluster.Store(id).GetDown() {
			return false
		}
		peer, known := asked[id]
		if !known {
			call, cancel := context.WithTimeout(ctx, askLimit)
			defer cancel()
			peer, _ = wire.StoreStatus.Call(call, s.node, cluster.Store(id).GetAddress(), &pb.Empty{})
			asked[id] = peer
		}
		if peer.GetId() != id || peer.MapPosition < group.Since {
			return false
		}
		behind := slices.ContainsFunc(peer.Groups, func(g *pb.GroupStatus) bool { return g.Id == groupID && g.Behind })
		return !behind || lacksOnlyRoom(peer)
	})
}
