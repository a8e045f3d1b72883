package client

import (
	"context"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client/internal/tree"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A Renew takes two round trips, since the leader asks its followers whether it still leads. A client whose leases have no
// term renews in every call, so it asks the followers itself, with one call to each node for all shards. That
// short cut is tried once and briefly. Whatever it does not settle is left to Renew, which can find leaders and wait.

const (
	// shortCutSlack is how much longer than two Renews the short cut may take.
	shortCutSlack = 20 * time.Millisecond
	// renewTimeLasts is how long the time of one Renew is relied on for that.
	renewTimeLasts = time.Second
	// shortCutRest is how long the short cut is not tried once nodes have twice failed to answer within that time. One late answer is common on a busy machine.
	shortCutRest = 250 * time.Millisecond
)

// shortCut is guarded by Client.mu. The zero value is ready.
type shortCut struct {
	patience   time.Duration
	timedAt    time.Time
	failedAt   time.Time
	restsUntil time.Time
	failures   int // It chooses among the followers.
}

func (h treeHost) Renew(ctx context.Context, shard realm.Shard) (*pb.Leases, tree.Query, error) {
	reply, q, err := inquireLocked(ctx, h.client, wire.Renew, anyNodeOf(shard), false,
		func(header *pb.Header) *pb.RenewRequest { return &pb.RenewRequest{Header: header} })
	if cut := &h.client.shortCut; err == nil {
		cut.patience, cut.timedAt = min(2*time.Since(q.At)+shortCutSlack, wire.LeaseTerm), time.Now()
	}
	return reply.GetLeases(), q, err
}

func anyNodeOf(shard realm.Shard) Node { return Node{Ino: uint64(realm.FileIno(shard, 0))} }

func (h treeHost) RenewAtOnce(ctx context.Context, shards []realm.Shard, renewed func(*pb.Leases, tree.Query)) {
	c, cut := h.client, &h.client.shortCut
	if now := time.Now(); c.session.ended || now.Sub(cut.timedAt) > renewTimeLasts || now.Before(cut.restsUntil) {
		return
	}
	var queries []tree.Query
	request := &pb.RenewAtOnceRequest{}
	for _, shard := range shards[:min(len(shards), wire.MaxShardsAtOnce)] {
		q, header := c.beginQuery(anyNodeOf(shard), false)
		queries, request.Shards, request.Header = append(queries, q), append(request.Shards, uint32(shard)), header
	}
	request.Header.Shard, request.Header.Seen, request.Header.Leases = 0, nil, &pb.LeaseClaim{Tick: queries[0].Tick, Termless: true}
	brief, cancel := context.WithTimeout(ctx, cut.patience)
	defer cancel()
	turn := cut.failures
	c.mu.Unlock()
	replies := wire.RenewAtOnce.CallAll(brief, c.router.Node, c.majoritiesOf(shards, turn), request)
	c.mu.Lock()
	if slices.Contains(replies, nil) && ctx.Err() == nil && turn == cut.failures { // Calls that were under way together fail as one.
		if queries[0].At.Sub(cut.failedAt) < shortCutRest {
			cut.restsUntil = time.Now().Add(shortCutRest)
		}
		cut.failures, cut.failedAt = turn+1, time.Now()
	}
	for i, q := range queries {
		if renewal := wire.ConfirmedRenewal(request, i, replies); renewal != nil {
			c.heard(renewal.Position)
			renewed(renewal.Leases, q)
		}
		c.finish(q)
	}
}

// majoritiesOf returns the leaders of some shards, and as few other nodes as make a majority of each one's crew.
func (c *Client) majoritiesOf(shards []realm.Shard, turn int) (nodes []string) {
	for _, shard := range shards {
		if leader := c.router.Leader(shard); !slices.Contains(nodes, leader) {
			nodes = append(nodes, leader)
		}
	}
	for _, shard := range shards {
		crew := roster.Addresses(roster.CrewOf(c.router.Cluster(), shard))
		mayLack := (len(crew) - 1) / 2
		others := slices.DeleteFunc(crew, func(member string) bool { return slices.Contains(nodes, member) })
		for i := range len(others) - mayLack {
			nodes = append(nodes, others[(turn+i)%len(others)])
		}
	}
	return nodes
}
