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
	// renewEvery is how long the short cut is taken in a row. Only a Renew can say why an answer was of no use, as that of a crew on old disks is.
	// A pause of that length begins a new row, or a lone save would always take the long way.
	renewEvery = time.Second
	// shortCutRest is how long the short cut is not tried once nodes have twice failed to answer within that time. One late answer is common on a busy machine.
	shortCutRest = 250 * time.Millisecond
)

// shortCut is guarded by Client.mu. The zero value is ready.
type shortCut struct {
	patience   time.Duration // 0 until a Renew has been timed.
	rowBegan   time.Time
	usedAt     time.Time
	failedAt   time.Time
	restsUntil time.Time
	failures   int // It chooses among the followers.
}

func (h treeHost) Renew(ctx context.Context, shard realm.Shard) (*pb.Leases, tree.Query, error) {
	reply, q, err := inquireLocked(ctx, h.client, wire.Renew, anyNodeOf(shard), false,
		func(header *pb.Header) *pb.RenewRequest { return &pb.RenewRequest{Header: header} })
	if cut := &h.client.shortCut; err == nil {
		cut.patience, cut.rowBegan = patienceFor(time.Since(q.At)), time.Now()
	}
	return reply.GetLeases(), q, err
}

// patienceFor takes the time of a Renew.
func patienceFor(renew time.Duration) time.Duration {
	return min(2*renew+shortCutSlack, wire.LeaseTerm)
}

// isOpen is asked before each renewal, and reports whether that may take the short cut.
func (cut *shortCut) isOpen(now time.Time) bool {
	if now.Sub(cut.usedAt) > renewEvery {
		cut.rowBegan = now
	}
	cut.usedAt = now
	return cut.patience > 0 && now.Sub(cut.rowBegan) <= renewEvery && !now.Before(cut.restsUntil)
}

func anyNodeOf(shard realm.Shard) Node { return Node{Ino: uint64(realm.FileIno(shard, 0))} }

func (h treeHost) RenewAtOnce(ctx context.Context, shards []realm.Shard, renewed func(*pb.Leases, tree.Query)) {
	c, cut := h.client, &h.client.shortCut
	if c.committer.SessionLocked().HasEndedLocked() || !cut.isOpen(time.Now()) {
		return
	}
	queries := make([]tree.Query, 0, 4)
	request := &pb.RenewAtOnceRequest{Shards: make([]uint32, 0, 4)}
	for _, shard := range shards[:min(len(shards), wire.MaxShardsAtOnce)] {
		q, header := c.committer.BeginQueryLocked(anyNodeOf(shard).id(), false)
		queries, request.Shards, request.Header = append(queries, q), append(request.Shards, uint32(shard)), header
	}
	request.Header.Shard, request.Header.Seen, request.Header.Leases = 0, nil, &pb.LeaseClaim{Tick: queries[0].Tick, Termless: true}
	deadline, turn := queries[0].At.Add(cut.patience), cut.failures
	c.mu.Unlock()
	replies := wire.RenewAtOnce.CallAll(ctx, c.router.Node, c.majoritiesOf(shards, turn), request, deadline)
	c.mu.Lock()
	if !slices.Contains(replies, nil) {
		cut.patience = patienceFor(2 * time.Since(queries[0].At))
	} else if ctx.Err() == nil && turn == cut.failures { // Calls that were under way together fail as one.
		if queries[0].At.Sub(cut.failedAt) < shortCutRest {
			cut.restsUntil = time.Now().Add(shortCutRest)
		}
		cut.failures, cut.failedAt = turn+1, time.Now()
	}
	for i, q := range queries {
		if renewal := wire.ConfirmedRenewal(request, i, replies); renewal != nil {
			c.conn.Heard(renewal.Position)
			renewed(renewal.Leases, q)
		}
		c.committer.FinishQueryLocked(q)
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
