package sitecache

import (
	"cmp"
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// beatLimit ends a heartbeat that has found no leader.
	beatLimit = 5 * time.Second
	// beatGap spaces out the heartbeats that are sent to get a newer map.
	beatGap = 100 * time.Millisecond
)

var errCutOff = wire.Unavailable("this cache has not heard from the cluster for %v, and cannot know which credentials are revoked", wire.FenceAfter)

// Ready returns why the cache serves nobody, or nil.
func (c *Cache) Ready() error {
	if !wire.IsWithin(wire.FenceAfter, *c.heardAt.Load(), time.Now()) {
		return errCutOff
	}
	return nil
}

func (c *Cache) beatSoon() {
	select {
	case c.poke <- struct{}{}:
	default:
	}
}

// keepInTouch sends heartbeats, and logs when they begin to fail and when they succeed again.
func (c *Cache) keepInTouch() {
	for failing := false; wire.Sleep(c.ctx, beatGap) == nil; {
		select {
		case <-time.After(wire.HeartbeatEvery - beatGap):
		case <-c.poke:
		case <-c.ctx.Done():
			return
		}
		ctx, cancel := context.WithTimeout(c.ctx, beatLimit)
		err := c.heartbeat(ctx)
		cancel()
		if err != nil && !failing && c.ctx.Err() == nil {
			c.log.Warn("the cluster does not answer", "error", err)
		} else if err == nil && failing {
			c.log.Info("the cluster answers again")
		}
		failing = err != nil
	}
}

// heartbeat brings in the cluster map, the era and the revoked credentials.
func (c *Cache) heartbeat(ctx context.Context) error {
	var sent time.Time
	reply, err := wire.Heartbeat.AskAfresh(ctx, c.router, realm.Timeline, func() *pb.HeartbeatRequest {
		sent = time.Now()
		return &pb.HeartbeatRequest{MapPosition: uint64(c.stores.Map().Position), RosterVersion: c.router.Cluster().Version}
	})
	if err != nil {
		return err
	}
	c.stores.Update(reply.Map, reply.Era)
	c.router.SetCrowd(reply.Sessions)
	c.router.Learn(reply.Roster)
	if err := cmp.Or(wire.CheckMountFloor(c.router.Cluster(), level.Highest), c.router.CheckClientLevel(ctx)); err != nil {
		return err
	}
	c.era.Store(reply.Era)
	c.heardAt.Store(&sent)
	return nil
}
