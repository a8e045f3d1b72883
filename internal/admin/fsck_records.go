package admin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Reading all of a shard's records is left to a follower, for which no save waits.

const (
	// maxLag is how many entries a follower may be behind its leader, and still be asked.
	maxLag = 1 << 14
	// auditAttempts is how often a shard's check is begun, each time on a replica that is chosen anew.
	auditAttempts = 5
)

// replicas chooses who reads each shard.
type replicas struct {
	router *wire.Router
	mu     sync.Mutex
	chosen map[string]int // How often each node has been. A node reads one shard at a time.
}

// choose returns a follower that keeps up, or else the leader. It also returns an entry
// that the leader had committed during the call.
func (r *replicas) choose(ctx context.Context, header *pb.Header) (address string, applied uint64, err error) {
	shard := realm.Shard(header.Shard)
	if _, err := ask(ctx, r.router, wire.ShardStatus, shard, &pb.ShardStatusRequest{Header: header}); err != nil {
		return "", 0, err
	}
	members := roster.Addresses(roster.CrewOf(r.router.Cluster(), shard))
	groups := make([]*pb.MetaStatus_Group, len(members))
	fanOut(members, func(i int, member string) {
		status, _ := call(ctx, r.router.Node, member, replica.Status, &pb.Empty{}, askLimit)
		for _, group := range status.GetGroups() {
			if group.Group == header.Shard {
				groups[i] = group
			}
		}
	})
	leader := r.router.Leader(shard)
	if i := slices.Index(members, leader); i >= 0 {
		applied = groups[i].GetCommit()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, group := range groups {
		fit := group.GetRole() == "follower" && group.Leader != "" && group.Applied+maxLag >= applied
		if fit && (address == "" || r.chosen[members[i]] < r.chosen[address]) {
			address = members[i]
		}
	}
	address = cmp.Or(address, leader)
	r.chosen[address]++
	return address, applied, nil
}

// avoid makes a node the last choice among followers.
func (r *replicas) avoid(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chosen[address] += realm.MaxShards
}

// checkShards starts from a position that the timeline has reached.
func (f *fsck) checkShards(ctx context.Context, view view) error {
	readers := &replicas{router: f.router, chosen: map[string]int{}}
	shards, ctx := errgroup.WithContext(ctx)
	for shard := range f.router.Cluster().Shards {
		shards.Go(func() error {
			if err := f.checkShard(ctx, readers, view.header(shard+1)); err != nil {
				return fmt.Errorf("auditing shard %d: %w", shard+1, err)
			}
			return nil
		})
	}
	return shards.Wait()
}

// checkShard begins the audit anew if its replica fails, and resumes the listing of crossings.
func (f *fsck) checkShard(ctx context.Context, readers *replicas, header *pb.Header) error {
	audited, crossings := false, &pb.CrossingsRequest{Header: header}
	for attempt := 1; ; attempt++ {
		address, applied, err := readers.choose(ctx, header)
		if err != nil {
			return err
		}
		if !audited {
			err = f.audit(ctx, address, &pb.AuditRequest{Header: header, Job: rand.Uint64() | 1, Applied: applied})
		}
		if err == nil {
			audited, err = true, f.checkCrossings(ctx, address, crossings)
		}
		if !wire.Passing(err) || attempt == auditAttempts || wire.Sleep(ctx, time.Second) != nil {
			return err
		}
		readers.avoid(address)
	}
}

func (f *fsck) audit(ctx context.Context, address string, request *pb.AuditRequest) error {
	shard := request.Header.Shard
	for {
		reply, err := callReplica(ctx, f.router.Node, address, wire.Audit, request)
		if err != nil {
			return err
		}
		if reply.Unfinished {
			f.update(func() { f.audits[shard] = share{min(reply.Read, reply.Expected), reply.Expected} })
			continue
		}
		f.update(func() {
			f.audits[shard] = share{f.audits[shard].total, f.audits[shard].total}
			f.report.Records += reply.Records
			f.report.GivenUp += reply.GivenUp
			f.givenUp[shard] = reply.GivenUp > 0
		})
		for _, problem := range reply.Problems {
			f.problem("shard %d: %s", shard, problem)
		}
		return nil
	}
}

// callReplica rides out a broken connection, so that hours of an audit are not lost to one.
func callReplica[Q, R any](ctx context.Context, node *wire.Node, address string, method wire.Method[Q, R], request *Q) (*R, error) {
	deadline := time.Now().Add(leaderLimit)
	for backoff := (wire.Backoff{}); ; {
		reply, err := call(ctx, node, address, method, request, leaderLimit/2)
		if !wire.Passing(err) || time.Now().After(deadline) || backoff.Wait(ctx) != nil {
			return reply, err
		}
	}
}
