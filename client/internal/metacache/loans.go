package metacache

import (
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// OnRecall sets a function that is called whenever what a lease covers may stop being true, before
// the cache forgets it. It is for a user who has passed such records on.
func (c *Cache) OnRecall(recall func(wire.ReadLease)) { c.onRecall = recall }

func (c *Cache) recall(lease wire.ReadLease) {
	if c.onRecall != nil {
		c.onRecall(lease)
	}
}

// RecallAll is for a cache that is being replaced. It makes no later call of that function.
func (c *Cache) RecallAll() {
	for shard := range c.terms {
		for lease := range c.holdings[tree{shard: shard}] {
			c.recall(lease)
		}
	}
	c.onRecall = nil
}

// TermLeft returns for how long a shard's term will go on running, by the clock that is further ahead (see wire.IsWithin).
func (c *Cache) TermLeft(shard realm.Shard, now time.Time) time.Duration {
	end := c.term(shard).began.Add(c.termLength)
	return max(0, min(end.Sub(now), end.Round(0).Sub(now.Round(0))))
}

// LacksPlace reports whether a cached live directory has a name that should be lent, and no place lease for that. A shard
// may grant the lease on its contents alone. Nothing would ask for the other again if the cache went on answering.
func (c *Cache) LacksPlace(id ID, dir *pb.Inode) bool {
	if c.onRecall == nil || id.Snapshot != 0 || !id.IsDir() {
		return false
	}
	placed, _ := c.Placed(id)
	_, hasName := placeOf(dir)
	return hasName && placed == nil
}

// IsPlacedAt reports whether a place lease says that a live directory has a name.
func (c *Cache) IsPlacedAt(dir, parent uint64, name string) bool {
	h := c.places[place{parent, name}]
	return h != nil && h.placed.Ino == dir
}
