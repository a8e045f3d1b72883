package replica

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// serving is the set of groups whose machines answer callers here.
type serving struct {
	mu     sync.Mutex
	groups map[uint32]bool
	grown  chan struct{} // Closed and replaced when one is added.
}

// Serve tells the callers who look for the group's leader to come here, until stop is called. It is for the
// function given to OnLead, once that is ready for them: one of a crowd that came too soon would be slow to come again.
func (g *Group) Serve() (stop func()) {
	s := &g.host.serving
	s.mu.Lock()
	defer s.mu.Unlock()
	s.groups[uint32(g.id)] = true
	close(s.grown)
	s.grown = make(chan struct{})
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.groups, uint32(g.id))
	}
}

// awaitLead holds each call for a time of its own, so that those of a launch do not all come again together.
func (h *Host) awaitLead(ctx context.Context, known *pb.LedGroups) (*pb.LedGroups, error) {
	if len(known.Groups) > realm.MaxShards+1 {
		return nil, wire.Malformed("no node leads %d groups", len(known.Groups))
	}
	slices.Sort(known.Groups)
	isNews := func(group uint32) bool { _, found := slices.BinarySearch(known.Groups, group); return !found }
	ctx, cancel := context.WithTimeout(ctx, wire.AwaitLeadFor-rand.N(wire.AwaitLeadFor/3))
	defer cancel()
	for {
		h.serving.mu.Lock()
		groups, grown := slices.Sorted(maps.Keys(h.serving.groups)), h.serving.grown
		h.serving.mu.Unlock()
		// A machine may take a while to notice that its reign is over.
		groups = slices.DeleteFunc(groups, func(id uint32) bool {
			g := h.Group(realm.Shard(id))
			return g == nil || g.Leading() != nil
		})
		if slices.ContainsFunc(groups, isNews) || ctx.Err() != nil {
			return &pb.LedGroups{Groups: groups}, nil
		}
		if _, err := wait(ctx, h, grown); err != nil && ctx.Err() == nil {
			return nil, err
		}
	}
}
