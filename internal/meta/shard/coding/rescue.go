package coding

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The stores tell of two things that cannot wait for the next pass, which on a large shard may be hours away.
// They keep telling until each is dealt with, so a note that is dropped does no harm.

// heedStores must be called only while this leader has no stripe under way.
func (c *Coder) heedStores(ctx context.Context) {
	c.abandonStaged(ctx)
	c.rescue(ctx)
}

// NoteStaged takes the id of a stripe that is not sealed, and of which a store has a piece.
func (c *Coder) NoteStaged(stripe uint64) {
	if stripe > placement.MaxStripe/4*3 {
		return // No leader gives out such an id, and abandoning it would leave too few.
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.staged = max(c.staged, stripe)
}

// abandonStaged lets the stores drop the pieces of stripes that have failed, or that an earlier leader has begun.
// It takes all ids up to the present, since the stores may not have found the newest of those yet.
func (c *Coder) abandonStaged(ctx context.Context) {
	c.mu.Lock()
	staged := c.staged
	c.staged = 0
	c.mu.Unlock()
	var open bool
	c.shard.View(func(s State) { open = staged > 0 && s.Serving && staged >= s.StripeTotals().Next })
	if open {
		c.lastStripe = max(c.lastStripe, staged)
		_ = c.seal(ctx, c.newID(), nil) // After a failure the store asks again.
	}
}

// NoteBroken takes a store's question, which names the stripes that have too few pieces left to rebuild its own.
func (c *Coder) NoteBroken(request *pb.JudgeRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, piece := range request.Versions {
		id := placement.StripeOf(piece)
		known := slices.ContainsFunc(c.broken[id], func(other *pb.Version) bool { return other.Group == piece.Group })
		if placement.IsColumn(piece.Group) && !placement.IsDescription(piece) && !known && len(c.broken) < maxBroken && slices.Contains(request.BrokenStripes, id) {
			c.broken[id] = append(c.broken[id], piece)
		}
	}
}

const maxBroken = 1 << 16

// rescue moves what is left of broken stripes to new ones, since one more failure would lose it.
// A broken stripe keeps all its pieces while any version is left in it, so a store that returns still completes it.
func (c *Coder) rescue(ctx context.Context) {
	c.mu.Lock()
	broken := maps.Clone(c.broken)
	clear(c.broken)
	c.mu.Unlock()
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(broken)), stripesPerWindow) {
		var p *pass
		c.shard.View(func(s State) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if s.Serving && inUse(s) {
				p = newPass(c, s)
			}
		})
		if p == nil || ctx.Err() != nil {
			return
		}
		p.urgent, p.turnEnds = true, time.Now().Add(minTurn)
		if _, set := p.nextSet(); set != nil {
			p.code(ctx, arrange(p.survivors(ctx, ids), p.width))
		}
		var useless []*pb.Version
		for _, id := range ids {
			c.shard.View(func(s State) { useless = append(useless, uselessAmong(s, s.Stripe(id), broken[id])...) })
		}
		for pieces := range slices.Chunk(useless, relabelAtOnce) {
			_ = c.shard.GiveUp(ctx, pieces) // After a failure the stores ask again.
		}
	}
}

// uselessAmong returns those of some missing pieces for which repair should not wait: an operator has given
// their stripe up, and nothing is read from them. Like the rest, they count again if a store turns up with them.
func uselessAmong(s State, stripe *pb.Stripe, missing []*pb.Version) (useless []*pb.Version) {
	if stripe == nil || len(givenUpSlots(s.Reader, stripe)) <= int(stripe.ParityColumns) {
		return nil
	}
	backedUp := isBackedUp(stripe, s.Backups())
	for slot, piece := range placement.Pieces(stripe) {
		// A version that has been deleted, and not rescued, may be lost to a backup. That is for an operator to see.
		read := slot < len(stripe.Entries) && (!stripe.Entries[slot].Dead || backedUp && s.VersionOf(piece) == nil)
		if !read && slices.ContainsFunc(missing, func(other *pb.Version) bool { return other.Group == piece.Group }) {
			useless = append(useless, piece)
		}
	}
	return useless
}

// survivors returns the live entries of some stripes whose own pieces are sound.
func (p *pass) survivors(ctx context.Context, stripes []uint64) (sound []*pb.Stripe_Entry) {
	var live []*pb.Stripe_Entry
	for _, id := range stripes {
		p.shard.View(func(s State) {
			if stripe := s.Stripe(id); stripe != nil {
				live = append(live, weigh(stripe, nil, p.width).movable...)
			}
		})
	}
	for i, size := range p.askSizes(ctx, live) {
		if size.GetLength() > 0 {
			sound = append(sound, live[i])
		}
	}
	return sound
}
