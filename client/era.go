package client

import (
	"context"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// When the cluster recovers from a loss of metadata it begins a new era, in which a file
// may be older than the client has seen it. So what the client has cached counts only in
// the era in which it was learnt, and a shard answers only a client that knows its era.
// Cached file data stays good, since no era gives a version's name to other bytes.

// Era names the latest recovery that the client has heard of. It is 0 if there has been none.
func (c *Client) Era() uint64 { return c.era.Load() }

// enterEra acts on the era that a heartbeat tells of.
func (c *Client) enterEra(era uint64) {
	if era <= c.era.Load() {
		return
	}
	c.era.Store(era)
	c.tree.EnterEra(era)
	c.heard(era)
	if c.session != nil && uint64(c.session.id) < era {
		c.loseLocked(c.session, wire.NewEra())
		c.losses++ // Even what was confirmed may be gone.
	}
	c.tree.ResetCache()
	c.changed.raise()
}

// awaitEraLocked waits until the client has heard of an era after the one that a shard has refused.
func (c *Client) awaitEraLocked(ctx context.Context, refused uint64) error {
	for c.era.Load() == refused {
		if c.barred != nil {
			return c.barred
		}
		c.beatSoon()
		if err := c.await(ctx, c.changed.next()); err != nil {
			return err
		}
	}
	return nil
}

// witness keeps the latest point of each shard's log that the client has heard of, and every
// request shows it. So a shard that has gone back finds out, and begins a recovery, before it
// takes the number of a lost inode for that of a new one. The zero value is ready.
type witness struct {
	mu     sync.Mutex
	points map[realm.Shard]*pb.LogPoint
}

func (w *witness) seen(shard realm.Shard) *pb.LogPoint {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.points[shard]
}

// note takes the point in a reply, if it has one.
func (w *witness) note(shard realm.Shard, request, reply any) {
	answered, ok := reply.(interface{ GetPoint() *pb.LogPoint })
	if !ok {
		return
	}
	shown := request.(interface{ GetHeader() *pb.Header }).GetHeader().GetSeen()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.points == nil {
		w.points = map[realm.Shard]*pb.LogPoint{}
	}
	w.points[shard] = wire.Latest(w.points[shard], shown, answered.GetPoint())
}
