package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Discover asks the given meta nodes which cluster they form, until one that has most of the
// addresses answers, or the context ends. It fails at once if they all refuse for good, or cannot agree.
//
// A node that knows its cluster takes no other. It fails with WRONG_CLUSTER if its
// own does not answer, and other clusters have half of the addresses or more.
func Discover(ctx context.Context, node *Node, metas []string) (*Router, error) {
	return discover(ctx, node, metas, func(*pb.Cluster) error { return nil })
}

// DiscoverWorking is Discover for a node that will stay with what it finds. It takes a minority's word only for a cluster whose
// timeline answers, since a meta that is left over from an earlier cluster can have the same addresses on its roster.
func DiscoverWorking(ctx context.Context, node *Node, metas []string) (*Router, error) {
	return discover(ctx, node, metas, func(cluster *pb.Cluster) error {
		node.SetCluster(cluster.Id)
		defer node.SetCluster(0)
		brief, cancel := context.WithTimeout(ctx, workingWithin)
		defer cancel()
		if _, err := Roster.Ask(brief, NewRouter(node, metas, cluster), realm.Timeline, &pb.Empty{}); err != nil {
			return Unavailable("cluster %016x answers at few of the addresses, and its timeline does not (%v); 'realmfs status' says what it waits for", cluster.Id, err)
		}
		return nil
	})
}

// workingWithin is enough to find a leader behind silent nodes.
const workingWithin = 5 * LongPoll

// discover takes a function that judges a cluster for which only a minority has answered, if the node knows none.
func discover(ctx context.Context, node *Node, metas []string, judge func(*pb.Cluster) error) (*Router, error) {
	if len(metas) == 0 {
		return nil, errors.New("no meta address was given")
	}
	for backoff := (Backoff{}); ; {
		cluster, failures := greet(ctx, node, metas, judge)
		if cluster != nil {
			if err := CheckMountFloor(cluster, level.Highest); err != nil {
				return nil, err
			}
			node.SetCluster(cluster.Id)
			return NewRouter(node, metas, cluster), nil
		}
		foreign := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !Is(err, pb.Failure_WRONG_CLUSTER) })
		if 2*len(foreign) >= len(metas) {
			failures = foreign
		}
		hopeful := func(err error) bool { return Passing(err) && !errors.Is(err, syscall.EKEYREJECTED) }
		if !slices.ContainsFunc(failures, hopeful) || backoff.Wait(ctx) != nil {
			return nil, fmt.Errorf("reaching the cluster at %s: %w", strings.Join(metas, ", "), errors.Join(failures...))
		}
	}
}

// greet asks them all at once, so that a paused one costs nothing. But the first to answer may be another
// cluster's, even one that had the very same addresses. So unless most answer alike, all are heard out.
func greet(ctx context.Context, node *Node, metas []string, judge func(*pb.Cluster) error) (*pb.Cluster, []error) {
	round, cancel := context.WithTimeout(ctx, LongPoll)
	defer cancel()
	answers, failures := make([]*pb.Cluster, len(metas)), make([]error, len(metas))
	votes := map[uint64]int{}
	var chosen *pb.Cluster
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i, address := range metas {
		calls.Go(func() {
			cluster, err := askCluster(round, node, address)
			mu.Lock()
			defer mu.Unlock()
			if answers[i], failures[i] = cluster, err; err == nil && chosen == nil {
				if votes[cluster.Id]++; cluster.Id == node.Cluster() || 2*votes[cluster.Id] > len(metas) {
					chosen = cluster
					cancel()
				}
			}
		})
	}
	calls.Wait()
	if chosen != nil || ctx.Err() != nil { // A round that was cut short may have missed a rival.
		return chosen, failures
	}
	chosen, err := choose(metas, answers)
	if chosen != nil {
		err = judge(chosen)
	}
	if err != nil {
		return nil, []error{err}
	}
	if doubtful := cmp.Or(answers...); chosen == nil && doubtful != nil {
		failures = append(failures, CheckAddresses(doubtful, metas, answers))
	}
	return chosen, failures
}

func askCluster(ctx context.Context, node *Node, address string) (*pb.Cluster, error) {
	cluster, err := Hello.Call(ctx, node, address, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	if own := node.Cluster(); own != 0 && own != cluster.Id { // It has joined that one while the call waited.
		return nil, Errorf(pb.Failure_WRONG_CLUSTER, "%s belongs to cluster %016x, and not to %016x", address, cluster.Id, own)
	}
	return cluster, roster.Check(cluster)
}

// choose returns the only cluster that has most of the addresses, or nil if none has.
func choose(metas []string, answers []*pb.Cluster) (*pb.Cluster, error) {
	candidates := slices.Clone(answers)
	for i, cluster := range answers {
		if cluster != nil && CheckAddresses(cluster, metas, answers) != nil {
			candidates[i] = nil
		}
	}
	first := cmp.Or(candidates...)
	for i, other := range candidates {
		if other != nil && other.Id != first.Id {
			return nil, Errorf(pb.Failure_WRONG_CLUSTER, "%s and %s belong to different clusters", metas[slices.Index(candidates, first)], metas[i])
		}
	}
	return first, nil
}

// CheckAddresses fails unless most of the addresses have answered for a cluster, or are or were on its roster.
// Otherwise the cluster that is meant may be down, and this one may have taken one of its addresses.
func CheckAddresses(cluster *pb.Cluster, metas []string, answers []*pb.Cluster) error {
	var unknown []string
	for i, address := range metas {
		if !slices.Contains(cluster.Metas, address) && !slices.Contains(cluster.Removed, address) && (answers[i] == nil || answers[i].Id != cluster.Id) {
			unknown = append(unknown, address)
		}
	}
	if 2*len(unknown) < len(metas) {
		return nil
	}
	return Unavailable("cluster %016x answers, but knows no meta node at %s, so it may not be the one that is meant. "+
		"If it is, give the addresses that its meta nodes advertise", cluster.Id, strings.Join(unknown, " or "))
}
