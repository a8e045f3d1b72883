package client

import (
	"maps"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// renew starts a new term with a shard, or else empties that shard's part of the cache.
// All callers share one renewal, so it outlives any of them.
//
// The same call renews the other terms that are likely to be needed, since a path leads through several
// shards. Nobody waits for those: a caller that needs one meanwhile asks its shard directly.
func (c *Client) renew(shard realm.Shard) {
	others, claims := c.beginOtherRenewals(shard)
	reply, q, err := inquire(c.ctx, c, wire.Renew, Node{Ino: uint64(realm.FileIno(shard, 0))}, false, func(h *pb.Header) *pb.RenewRequest {
		if len(others) == 0 || h.Session != uint64(others[0].session.id) {
			return &pb.RenewRequest{Header: h}
		}
		return &pb.RenewRequest{Header: h, Others: claims}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.accept(q, reply.Leases)
		c.finish(q)
	} else {
		c.meta.Accept(shard, metacache.Request{}, nil)
	}
	for i, other := range others {
		if renewed := reply.GetOthers(); i < len(renewed) && renewed[i].Leases != nil {
			c.heard(renewed[i].Position)
			c.accept(other, renewed[i].Leases)
		}
		c.finish(other)
	}
	interest := c.interest(shard)
	interest.renewing = false
	interest.renewed.raise()
}

// beginOtherRenewals picks the shards whose leases have been used since they were last renewed, and whose
// terms are at least half over. The caller must finish each query. It takes Client.mu.
func (c *Client) beginOtherRenewals(asked realm.Shard) (others []query, claims []*pb.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.interest(asked).consulted = false
	for _, shard := range slices.Sorted(maps.Keys(c.interests)) {
		interest := c.interests[shard]
		if !interest.consulted || interest.renewing || c.session.ended || len(others) == wire.MaxOtherRenewals ||
			c.meta.RanSince(shard, time.Now().Add(wire.ClientTerm/2)) {
			continue
		}
		q := query{stamp: c.stamp(), session: c.session, cache: c.meta, shard: shard}
		// As for any read, the pin keeps a poll from telling the shard that the term is over.
		interest.consulted, interest.pins[q.tick] = false, true
		others, claims = append(others, q), append(claims, &pb.Header{Shard: uint32(shard), Leases: c.claim(shard, q.tick)})
	}
	return others, claims
}
