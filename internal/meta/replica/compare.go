package replica

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Replicas that have applied the same commands must have the same records. A leader checks that
// one slice of the keys at a time, so that nothing stays frozen for long however large the state is.
// It commits a command at which each replica hashes the slice (compare_hash.go), collects the
// hashes, and tells those that are not with a majority (compare_verdict.go).

var (
	// Compare has a group's leader compare all the records of its replicas now.
	Compare = wire.Method[pb.CompareRequest, pb.CompareReply]{ID: 1900, Who: wire.Inspectors}
	// Prefer is Compare, but where no majority agrees, one member's records count as if they had one.
	Prefer = wire.Method[pb.PreferRequest, pb.CompareReply]{ID: 1903, Who: wire.Administrators}

	askHash     = wire.Method[pb.SliceHashRequest, pb.SliceHash]{ID: 1901, Who: wire.Servers}
	sendVerdict = wire.Method[pb.ComparisonVerdict, pb.Empty]{ID: 1902, Who: wire.Servers}
)

const (
	// Between two rounds lie compareEvery, or compareRest times the length of the first.
	compareEvery = 15 * time.Minute
	compareRest  = 20
	// decideEvery is the pause between the comparisons of a group in which a member is undecided.
	decideEvery = 2 * time.Second

	sliceBytes = 8 << 20
	// A replica that fails to answer within sliceTimeout, sliceAttempts times in a row, is left out of the rest.
	sliceTimeout  = 10 * time.Second
	sliceAttempts = 3
)

func (h *Host) serveComparisons() {
	Compare.Handle(h.config.Node, h.compare)
	Prefer.Handle(h.config.Node, h.prefer)
	askHash.Handle(h.config.Node, h.answerHash)
	sendVerdict.Handle(h.config.Node, h.takeVerdict)
}

// keepComparing goes through the groups that this member leads.
func (h *Host) keepComparing() {
	for pause := compareEvery; wire.Sleep(h.life, pause) == nil; {
		began := time.Now()
		for _, id := range h.crew.Load().GetGroups() {
			_, _ = h.compare(h.life, &pb.CompareRequest{Group: id}) // The replicas record what is found.
		}
		pause = max(compareEvery, compareRest*time.Since(began))
	}
}

// keepDeciding lets a group that has stopped go on as soon as a majority agrees, as when an absent member returns.
func (h *Host) keepDeciding() {
	for wire.Sleep(h.life, decideEvery) == nil {
		for _, id := range h.crew.Load().GetGroups() {
			if g := h.Group(realm.Shard(id)); g != nil && (g.disputed.Swap(false) || g.undecided()) {
				_, _ = h.compare(h.life, &pb.CompareRequest{Group: id}) // The replicas record what is found.
			}
		}
	}
}

// comparison is one pass over a group's keys. Its slices are indexed by member.
type comparison struct {
	*Group
	request  *pb.SliceHashRequest // For the latest slice.
	hashes   []*pb.SliceHash      // Likewise. Nil for a member that is absent.
	absent   []bool
	findings []*pb.Disagreement
	chosen   int // The member that an operator prefers, or nobody.
}

const nobody = -1

func (h *Host) compare(ctx context.Context, request *pb.CompareRequest) (*pb.CompareReply, error) {
	return h.runComparison(ctx, realm.Shard(request.Group), nobody)
}

func (h *Host) prefer(ctx context.Context, request *pb.PreferRequest) (*pb.CompareReply, error) {
	chosen := slices.Index(roster.Addresses(h.crew.Load()), request.Address)
	if chosen < 0 {
		return nil, refusal("%q has no seat in this node's crew", request.Address)
	}
	return h.runComparison(ctx, realm.Shard(request.Group), chosen)
}

func (h *Host) runComparison(ctx context.Context, id realm.Shard, chosen int) (*pb.CompareReply, error) {
	g := h.Group(id)
	if g == nil {
		return nil, wire.NotLeader("")
	} else if h.seats == 1 {
		return &pb.CompareReply{}, nil
	}
	select {
	case g.comparing <- struct{}{}:
		defer func() { <-g.comparing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	era := g.Forced()
	c := &comparison{Group: g, chosen: chosen, absent: make([]bool, h.seats), findings: make([]*pb.Disagreement, h.seats)}
	for from, more := []byte(nil), true; more; more = len(from) > 0 {
		if err := c.collect(ctx, from); err != nil {
			return nil, err
		}
		c.judge(ctx)
		if from = c.hashes[h.self].Next; g.outvoted() {
			return nil, wire.NotLeader("") // The next leader can go through all the keys.
		}
	}
	if c.findings[h.self] == nil {
		g.unopposedIn.Store(era)
	}
	return c.conclude(ctx), nil
}

// collect has the replicas hash the slice that begins at a key.
func (c *comparison) collect(ctx context.Context, from []byte) error {
	h := c.host
	missing := make([]bool, h.seats)
	for range sliceAttempts {
		command := &pb.HashCommand{Id: nonce(), From: from, Size: cmp.Or(h.config.sliceBytes, sliceBytes)}
		if c.barred() {
			return wire.NotLeader("")
		}
		result, err := c.submit(ctx, kv.Encode([]byte(hashCommandTag), command))
		if err != nil {
			return err
		}
		c.request, c.hashes = result.(*pb.SliceHashRequest), make([]*pb.SliceHash, h.seats)
		var calls sync.WaitGroup
		for m := range member(h.seats) {
			calls.Go(func() {
				if !c.absent[m] {
					c.hashes[m] = callMember(ctx, h, m, askHash, h.answerHash, c.request)
				}
				missing[m] = c.hashes[m] == nil
			})
		}
		if calls.Wait(); slices.Equal(missing, c.absent) {
			break
		}
	}
	if c.absent = missing; missing[h.self] {
		return wire.Unavailable("the leader of group %d could not hash its own state", c.id)
	}
	return nil
}

// callMember returns nil after a failure.
func callMember[Q, R any](ctx context.Context, h *Host, m member, method wire.Method[Q, R], own func(context.Context, *Q) (*R, error), request *Q) *R {
	ctx, cancel := context.WithTimeout(ctx, sliceTimeout)
	defer cancel()
	var reply *R
	var err error
	if m == h.self {
		reply, err = own(ctx, request)
	} else {
		reply, err = method.Call(ctx, h.config.Node, h.address(m), request)
	}
	if err != nil {
		return nil
	}
	return reply
}

// judge tells each replica that differs in the latest slice, unless it knows as much already.
func (c *comparison) judge(ctx context.Context) {
	for m, own := range c.hashes {
		if own.GetRecorded().GetOutvoted() {
			c.findings[m] = own.Recorded
		} else if found := c.disagreementOf(own); found != nil {
			found.Origin = c.origin(m)
			if c.findings[m] = found; own.Recorded == nil || own.Recorded.Era != found.Era || found.Outvoted {
				c.tell(ctx, member(m), found)
			}
		}
	}
}

// disagreementOf returns nil for a replica that is absent, is with a majority, or differs from none.
func (c *comparison) disagreementOf(own *pb.SliceHash) *pb.Disagreement {
	if own == nil || c.prevails(own) {
		return nil
	}
	found := &pb.Disagreement{Index: c.request.Index, Era: c.Forced()}
	for m, other := range c.hashes {
		if hasVote(other) && !sameSlice(own, other) {
			found.Others = append(found.Others, c.host.address(member(m)))
			found.Outvoted = found.Outvoted || c.prevails(other)
		}
	}
	if len(found.Others) == 0 {
		return nil
	}
	return found
}

// prevails reports whether the group goes on with a slice. An operator's choice overrules no majority.
func (c *comparison) prevails(hash *pb.SliceHash) bool {
	if c.chosen == nobody || slices.ContainsFunc(c.hashes, c.hasMajority) {
		return c.hasMajority(hash)
	}
	return hasVote(c.hashes[c.chosen]) && sameSlice(hash, c.hashes[c.chosen])
}

// hasMajority counts the copies of a disputed state as one, or a refill would decide for whoever leads.
// If no other state is left, there is nothing to decide.
func (c *comparison) hasMajority(hash *pb.SliceHash) bool {
	votes, origins := 0, map[uint32]bool{}
	for m, other := range c.hashes {
		if hash != nil && hasVote(other) && sameSlice(hash, other) {
			votes++
			origins[c.origin(m)] = true
		}
	}
	return len(origins) >= c.host.majority() || votes == c.host.seats
}

func (c *comparison) origin(m int) uint32 {
	return cmp.Or(c.hashes[m].Recorded.GetOrigin(), uint32(m)+1)
}

// hasVote leaves out those that have been outvoted, so that a majority always stays able to lead.
func hasVote(hash *pb.SliceHash) bool { return hash != nil && !hash.Recorded.GetOutvoted() }

func sameSlice(a, b *pb.SliceHash) bool {
	return bytes.Equal(a.Hash, b.Hash) && bytes.Equal(a.Next, b.Next)
}

// tell may fail. The next comparison then comes to the same verdict.
func (c *comparison) tell(ctx context.Context, m member, found *pb.Disagreement) {
	verdict := &pb.ComparisonVerdict{Group: c.request.Group, Id: c.request.Id, Disagreement: found}
	callMember(ctx, c.host, m, sendVerdict, c.host.takeVerdict, verdict)
}

// conclude clears the records of the replicas that were with a majority throughout. Nobody joins a
// comparison late, so that holds for each that has no finding and is with a majority at the end.
func (c *comparison) conclude(ctx context.Context) *pb.CompareReply {
	reply := &pb.CompareReply{}
	for m, last := range c.hashes {
		switch address := c.host.address(member(m)); {
		case c.findings[m] != nil:
			reply.Findings = append(reply.Findings, &pb.CompareReply_Finding{Address: address, Disagreement: c.findings[m]})
		case c.absent[m]:
			reply.Absent = append(reply.Absent, address)
		case last.Recorded != nil && c.prevails(last):
			c.tell(ctx, member(m), nil)
		}
	}
	return reply
}
