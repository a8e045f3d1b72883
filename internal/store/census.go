package store

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A wary engine frees no old space, since it may have missed a last copy there. That ends once
// every group of which it may have missed something is accounted for. Catching up does that for a
// member. But a store that is out of room never catches up, nor does one beside a lost version, and
// one that has left a group does not try. They take a census instead, which needs no room.

const (
	waryEvery = time.Second
	// A census that has failed rests for at least censusRest, and censusShare times as long as it took.
	censusRest  = 10 * time.Second
	censusShare = 10
)

// doubts is what a wary store has found out so far.
type doubts struct {
	accounted  map[uint32]bool // Groups.
	nextCensus time.Time
}

// waryLoop also keeps up the notes by which the next start will narrow its doubts.
func (s *store) waryLoop(ctx context.Context) {
	d := doubts{accounted: map[uint32]bool{}}
	for ; ctx.Err() == nil; _ = wire.Sleep(ctx, waryEvery) {
		// Until a recovery is accepted, the shards' lists may lack files that will be wanted.
		// So may those of a crew that has gone back unnoticed, of which only the timeline's point may tell.
		if s.engine.Wary() && !s.keeping.Load() && s.accountForAll(ctx, &d) && s.meetLeader(ctx, uint32(realm.Root.Shard())) == nil {
			s.engine.Reassure()
		}
		// An error has stopped the engine, and the store with it.
		changed, caughtUp := s.ledger.progress()
		if _ = s.engine.NoteMap(changed); caughtUp {
			_ = s.engine.ForgetLacking()
		}
	}
}

// accountForAll reports whether no group can have a last copy that the engine has missed.
func (s *store) accountForAll(ctx context.Context, d *doubts) bool {
	cluster, status := s.ledger.currentMap(), s.status()
	noted, err := s.engine.NotedMap()
	if err != nil || status.MapPosition != uint64(cluster.Position) {
		return false
	}
	var open []*pb.Group
	for _, group := range cluster.GroupsAndColumns() {
		isMember, own := slices.Contains(group.Members, s.id), standingIn(status, group.Id)
		switch {
		case d.accounted[group.Id]:
		case isMember && !own.GetBehind():
			d.accounted[group.Id] = true
		case isMember && !status.OutOfRoom && own.Sourceless == 0:
			return false // It is catching up.
		case isMember || slices.Contains(group.Former, s.id) || group.Changed > noted:
			open = append(open, group)
		}
	}
	start := time.Now()
	if len(open) > 0 && start.Before(d.nextCensus) {
		return false
	}
	peers := map[uint32]*pb.StoreStatus{}
	for _, group := range open {
		left := !slices.Contains(group.Members, s.id) && !slices.Contains(group.Former, s.id)
		if d.accounted[group.Id] = left && s.memberHasAll(ctx, group, peers) || s.census(ctx, group.Id); !d.accounted[group.Id] {
			d.nextCensus = time.Now().Add(max(censusRest, censusShare*time.Since(start)))
			return false
		}
	}
	return true
}

// standingIn returns nil if the store holds and lacks nothing of the group.
func standingIn(status *pb.StoreStatus, group uint32) *pb.GroupStatus {
	if i := slices.IndexFunc(status.Groups, func(g *pb.GroupStatus) bool { return g.Id == group }); i >= 0 {
		return status.Groups[i]
	}
	return nil
}

// memberHasAll spares a rebuilt store the listing of the whole cluster. Answers are kept in asked.
func (s *store) memberHasAll(ctx context.Context, group *pb.Group, asked map[uint32]*pb.StoreStatus) bool {
	cluster := s.ledger.currentMap()
	return slices.ContainsFunc(group.Members, func(id uint32) bool {
		peer, known := asked[id]
		if !known && !cluster.Store(id).GetDown() {
			call, cancel := context.WithTimeout(ctx, askLimit)
			defer cancel()
			peer, _ = wire.StoreStatus.Call(call, s.node, cluster.Store(id).GetAddress(), &pb.Empty{})
			asked[id] = peer
		}
		return peer.GetId() == id && peer.MapPosition >= group.Since && !standingIn(peer, group.Id).GetBehind()
	})
}

// census reports whether each version that the shards name of a group has a sound copy
// in some store's index, or is one that this store cannot have missed.
func (s *store) census(ctx context.Context, group uint32) bool {
	peers := slices.DeleteFunc(s.peers(group), (*pb.Store).GetDown)
	for after := (engine.ID{Group: group, Shard: 1}); after.Shard <= s.router.Cluster().Shards; {
		page, err := s.listNamed(ctx, after, wire.MaxVersionsPerPage)
		if err != nil {
			return false
		}
		sought := slices.DeleteFunc(idsOf(page.Versions), func(id engine.ID) bool {
			sound, _ := s.engine.Sound(id)
			return sound || s.engine.Lacked(id)
		})
		for i := 0; i < len(peers); {
			copies := map[engine.ID]int{}
			if s.countCopies(ctx, peers[i], sought, copies) != nil {
				peers = slices.Delete(peers, i, i+1) // Or each page would wait for it.
				continue
			}
			sought, i = slices.DeleteFunc(sought, func(id engine.ID) bool { return copies[id] > 0 }), i+1
		}
		if len(sought) > 0 {
			// They may have been released since they were listed.
			if verdicts, err := s.judge(ctx, sought); err != nil || len(verdicts.named) > 0 {
				return false
			}
		}
		after = afterPage(after, page)
	}
	return true
}
