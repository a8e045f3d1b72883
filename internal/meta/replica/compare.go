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
)

// Replicas that have applied the same commands must have the same records. A leader checks that
// one slice of the keys at a time, so that nothing stays frozen for long however large the state is.
// It commits a command at which each replica hashes the slice (compare_hash.go), collects the
// hashes, and tells those that are not with a majority (compare_verdict.go).

var (
	// Compare has a group's leader compare all the records of its replicas now.
	Compare = wire.Method[pb.CompareRequest, pb.CompareReply]{ID: 1900, Who: wire.Inspectors}

	askHash     = wire.Method[pb.SliceHashRequest, pb.SliceHash]{ID: 1901, Who: wire.Servers}
	sendVerdict = wire.Method[pb.ComparisonVerdict, pb.Empty]{ID: 1902, Who: wire.Servers}
)

const (
	// Between two rounds lie compareEvery, or compareRest times the length of the first.
	compareEvery = 15 * time.Minute
	compareRest  = 20

	sliceBytes = 8 << 20
	// A replica that fails to answer within sliceTimeout, sliceAttempts times in a row, is left out of the rest.
	sliceTimeout  = 10 * time.Second
	sliceAttempts = 3
)

func (h *Host) serveComparisons() {
	Compare.Handle(h.config.Node, h.compare)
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

// comparison is one pass over a group's keys. Its slices are indexed by member.
type comparison struct {
	*Group
	request  *pb.SliceHashRequest // For the latest slice.
	hashes   []*pb.SliceHash      // Likewise. Nil for a member that is absent.
	absent   []bool
	findings []*pb.Disagreement
}

func (h *Host) compare(ctx context.Context, request *pb.CompareRequest) (*pb.CompareReply, error) {
	g := h.Group(realm.Shard(request.Group))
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
	c := &comparison{Group: g, absent: make([]bool, h.seats), findings: make([]*pb.Disagreement, h.seats)}
	for from, more := []byte(nil), true; more; more = len(from) > 0 {
		if err := c.collect(ctx, from); err != nil {
			return nil, err
		}
		c.judge(ctx)
		if from = c.hashes[h.self].Next; g.outvoted() {
			return nil, wire.NotLeader("") // The next leader can go through all the keys.
		}
	}
	return c.conclude(ctx), nil
}

// collect has the replicas hash the slice that begins at a key.
func (c *comparison) collect(ctx context.Context, from []byte) (err error) {
	h := c.host
	missing := make([]bool, h.seats)
	for range sliceAttempts {
		command := &pb.HashCommand{Id: nonce(), From: from, Size: cmp.Or(h.config.sliceBytes, sliceBytes)}
		if c.request, err = Ask[pb.SliceHashRequest](ctx, c.Group, kv.Encode([]byte(hashCommandTag), command)); err != nil {
			return err
		}
		c.hashes = make([]*pb.SliceHash, h.seats)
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
			if c.findings[m] = found; own.Recorded == nil || found.Outvoted {
				c.tell(ctx, member(m), found)
			}
		}
	}
}

// disagreementOf returns nil for a replica that is absent, is with a majority, or differs from none.
func (c *comparison) disagreementOf(own *pb.SliceHash) *pb.Disagreement {
	if own == nil || c.hasMajority(own) {
		return nil
	}
	found := &pb.Disagreement{Index: c.request.Index, Era: c.Forced()}
	for m, other := range c.hashes {
		if hasVote(other) && !sameSlice(own, other) {
			found.Others = append(found.Others, c.host.address(member(m)))
			found.Outvoted = found.Outvoted || c.hasMajority(other)
		}
	}
	if len(found.Others) == 0 {
		return nil
	}
	return found
}

func (c *comparison) hasMajority(hash *pb.SliceHash) bool {
	votes := 0
	for _, other := range c.hashes {
		if hasVote(other) && sameSlice(hash, other) {
			votes++
		}
	}
	return votes >= c.host.majority()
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
		case last.Recorded != nil && c.hasMajority(last):
			c.tell(ctx, member(m), nil)
		}
	}
	return reply
}
