package save

import (
	"context"

	"github.com/realmfs/realmfs/internal/wire"
)

// When the cluster recovers from a loss of metadata it begins a new era, in which a file
// may be older than the client has seen it. So what the client has cached counts only in
// the era in which it was learnt, and a shard answers only a client that knows its era.
// Cached file data stays good, since no era gives a version's name to other bytes.

// enterEra acts on the era that a heartbeat tells of.
func (c *Committer) enterEra(era uint64) {
	if era <= c.conn.Era() {
		return
	}
	c.conn.SetEra(era)
	c.tree.EnterEra(era)
	c.conn.Heard(era)
	if c.session != nil && uint64(c.session.id) < era {
		c.session.LoseLocked(wire.NewEra())
		c.losses++ // Even what was confirmed may be gone.
	}
	c.tree.ResetCache()
	c.changed.Raise()
}

// AwaitEraLocked waits until the client has heard of an era after the one that a shard has refused.
func (c *Committer) AwaitEraLocked(ctx context.Context, refused uint64) error {
	for c.conn.Era() == refused {
		if c.barred != nil {
			return c.barred
		}
		c.BeatSoon()
		if err := c.await(ctx, c.changed.Next()); err != nil {
			return err
		}
	}
	return nil
}
