package metacache

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// term is what the cache knows of one shard's leases.
type term struct {
	// The leader's Raft term and a serial number name its record of this session. All that
	// the cache holds of the shard was granted under that record.
	raftTerm, serial uint64
	heard            uint64    // The number of the latest recall.
	began            time.Time // When the latest answered read was sent,
	answered         uint64    // and its tick.
	filled           uint64    // A tick since the latest answer that may have brought records.
	edited           uint64    // A tick since the latest of this client's changes that has kept leases.
}

func (c *Cache) term(shard realm.Shard) *term {
	if c.terms[shard] == nil {
		c.terms[shard] = &term{}
	}
	return c.terms[shard]
}

// Claim returns what a request tells a shard about this cache.
func (c *Cache) Claim(shard realm.Shard, tick uint64) *pb.LeaseClaim {
	t := c.term(shard)
	return &pb.LeaseClaim{Term: t.raftTerm, Serial: t.serial, Heard: t.heard, Tick: tick}
}

// RanSince reports whether a source's term has been running at some moment since then. A call
// that is slower than the term can thus still finish.
func (c *Cache) RanSince(source Source, then time.Time) bool {
	return source == Forever || wire.IsWithin(c.termLength, c.term(source).began, then)
}

// AnsweredSince reports whether a shard has answered a read that was sent after a tick. All that the
// cache has of that shard was then true at some moment since that tick.
func (c *Cache) AnsweredSince(shard realm.Shard, tick uint64) bool {
	return c.term(shard).answered > tick
}

// HasConfirmed is AnsweredSince for the leader that has sent some news.
func (c *Cache) HasConfirmed(shard realm.Shard, news *pb.Leases, tick uint64) bool {
	return c.term(shard).compare(news) == 0 && c.AnsweredSince(shard, tick)
}

// NoteFilled follows an answer that has brought records.
func (c *Cache) NoteFilled(shard realm.Shard, tick uint64) { c.term(shard).filled = tick }

func (c *Cache) filledAt(source Source) uint64 {
	if source == Forever {
		return 0
	}
	return c.term(source).filled
}

// NoteEdited follows the answer to a change that has kept leases at a shard. Such an answer carries no recalls.
func (c *Cache) NoteEdited(shard realm.Shard, tick uint64) {
	t := c.term(shard)
	t.filled, t.edited = tick, tick
}

// IsUneven reports whether the cache may show one of this client's changes, and lack an earlier one of another's.
func (c *Cache) IsUneven(source Source) bool {
	t := c.terms[source]
	return t != nil && t.answered < t.edited
}

// EndTerm makes the next use of a shard's leases ask the shard first.
func (c *Cache) EndTerm(shard realm.Shard) {
	t := c.term(shard)
	t.began, t.answered = time.Time{}, 0
}

// Hear takes in a shard's recalls, and returns the leases among them that are news.
func (c *Cache) Hear(shard realm.Shard, news *pb.Leases) (recalled []wire.ReadLease) {
	t, in := c.term(shard), tree{shard: shard}
	age := t.compare(news)
	if news == nil || age < 0 {
		return nil
	} else if age > 0 {
		recalled = slices.Collect(maps.Keys(c.holdings[in]))
		c.dropTree(in)
		*t = term{raftTerm: news.Term, serial: news.Serial}
	}
	unheard := min(max(news.Latest, t.heard)-t.heard, uint64(len(news.Recalled)))
	for _, lease := range news.Recalled[uint64(len(news.Recalled))-unheard:] {
		c.drop(c.holdings[in][wire.ReadLease(lease)])
		recalled = append(recalled, wire.ReadLease(lease))
	}
	t.heard = max(t.heard, news.Latest)
	return recalled
}

// compare returns whether news is of an older record than the term's, the same or a newer one.
func (t *term) compare(news *pb.Leases) int {
	return cmp.Or(cmp.Compare(news.GetTerm(), t.raftTerm), cmp.Compare(news.GetSerial(), t.serial))
}

// Accept follows Hear for the reply to a live read, and starts a new term. A reply without
// news comes from a shard that no longer lets this session use leases.
func (c *Cache) Accept(shard realm.Shard, sent Request, news *pb.Leases) Answer {
	t := c.term(shard)
	if news == nil {
		c.dropTree(tree{shard: shard})
		return Answer{}
	}
	if t.compare(news) != 0 || news.NoTerm {
		return Answer{}
	}
	t.answered = max(t.answered, sent.Tick)
	if sent.At.After(t.began) {
		t.began = sent.At
	}
	if news.Latest < t.heard {
		return Answer{}
	}
	c.evict()
	granted := slices.DeleteFunc(news.Granted, func(lease uint64) bool { return c.own.overlaps(wire.ReadLease(lease), sent.Tick) })
	return Answer{cache: c, tree: tree{shard: shard}, granted: granted}
}

const (
	// maxOwnChanges bounds how many leases' latest changes are remembered.
	maxOwnChanges = 1024
	// ownChangeRecent is how long a directory counts as one that this client is working in.
	ownChangeRecent = time.Second
)

// ownChanges remembers which leases this client's own changes have broken, at any shard.
type ownChanges struct {
	leases map[wire.ReadLease]*ownChange
	floor  uint64    // Every change that has been forgotten had ended by this tick.
	inRun  time.Time // Of the latest change that was part of a run.
}

type ownChange struct {
	underWay int
	ended    Request
	run      int // How many have followed each other closely.
}

func (o *ownChanges) overlaps(lease wire.ReadLease, tick uint64) bool {
	change := o.leases[lease]
	return tick < o.floor || change != nil && (change.underWay > 0 || tick < change.ended.Tick)
}

func (o *ownChanges) isRecent(lease wire.ReadLease) bool {
	change := o.leases[lease]
	return change != nil && time.Since(change.ended.At) < ownChangeRecent
}

// Surrender drops leases, at every shard, before this client sends a change. The shard
// then need not wait for this client to acknowledge their recall. It spares what is kept, which may be nil.
func (c *Cache) Surrender(leases []wire.ReadLease, kept *Kept) {
	for _, lease := range leases {
		for shard := range c.terms {
			if h := c.holdings[tree{shard: shard}][lease]; !kept.has(h) {
				c.drop(h)
			}
		}
		if c.own.leases[lease] == nil {
			c.own.leases[lease] = &ownChange{}
		}
		c.own.countInRun(c.own.leases[lease])
		c.own.leases[lease].underWay++
	}
}

// Resume follows Surrender once the change has been answered.
func (c *Cache) Resume(leases []wire.ReadLease, now Request) {
	for _, lease := range leases {
		change := c.own.leases[lease]
		change.underWay, change.ended = change.underWay-1, now
	}
	if len(c.own.leases) > maxOwnChanges {
		maps.DeleteFunc(c.own.leases, func(_ wire.ReadLease, change *ownChange) bool { return change.underWay == 0 })
		c.own.floor = now.Tick
	}
}
