package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// checkMetas checks every copy of the metadata, where an audit reads only a leader's. Each meta node
// that has a seat must have what the leaders had committed when the check began, in sound files.
// If a seat moves meanwhile, its new occupant is checked in place of the former.
func (f *fsck) checkMetas(ctx context.Context, network wire.Network, patience time.Duration) error {
	var verdicts sync.Map // By tenure: an error, or nil.
	var s *survey
	var seated []string
	for {
		next := f.newSurvey(network)
		found, err := next.findSeated(ctx)
		if err != nil {
			return err
		}
		if s == nil || next.roster.Version >= s.roster.Version { // Those that answer now may all be behind.
			s, seated = next, found
		}
		unchecked := slices.DeleteFunc(slices.Clone(seated), func(address string) bool {
			_, checked := verdicts.Load(roster.Tenure(s.roster, address))
			return checked
		})
		if len(unchecked) == 0 {
			for _, address := range seated {
				if err, _ := verdicts.Load(roster.Tenure(s.roster, address)); err != nil {
					f.problem("meta %s %v", address, err)
					f.metaIsIll = true
				}
			}
			return ctx.Err()
		}
		fanOut(unchecked, func(_ int, address string) {
			err := s.awaitMeta(ctx, address, patience)
			if err == nil && !f.quick {
				err = s.scrubMeta(ctx, address)
			}
			verdicts.Store(roster.Tenure(s.roster, address), err)
		})
	}
}

func (f *fsck) newSurvey(network wire.Network) *survey {
	s := &survey{target: Target{Metas: f.router.Cluster().Metas}, node: wire.NewNode(network)}
	s.node.SetCluster(f.router.Cluster().Id)
	return s
}

// findSeated returns the meta nodes that have seats, and notes how much they must have applied.
func (s *survey) findSeated(ctx context.Context) ([]string, error) {
	members, answers, err := s.findMetas(ctx)
	if err != nil {
		return nil, err
	}
	s.findLeaders(members, answers)
	// A group may be between two leaders, and what any member knows to be committed is.
	for _, a := range answers {
		for _, group := range a.reply.GetGroups() {
			if g := int(group.Group); g < len(s.Groups) {
				s.Groups[g].Commit = max(s.Groups[g].Commit, group.Commit)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(members), func(address string) bool { return roster.Tenure(s.roster, address) == 0 }), nil
}

// hearMeta rides out a short outage.
func (s *survey) hearMeta(ctx context.Context, address string) (*pb.MetaStatus, error) {
	retries, cancel := context.WithTimeout(ctx, 2*askLimit)
	defer cancel()
	for backoff := (wire.Backoff{}); ; {
		a := s.askMeta(ctx, address)
		if a.err == nil {
			return a.reply, nil
		}
		if !wire.Passing(a.err) || backoff.Wait(retries) != nil {
			return nil, a.err
		}
	}
}

// awaitMeta gives a node time to catch up. Damage is told at once, since a refill would hide it.
// Its error, like that of scrubMeta, reads on from the node's name.
func (s *survey) awaitMeta(ctx context.Context, address string, patience time.Duration) error {
	for deadline := time.Now().Add(patience); ; {
		status, err := s.hearMeta(ctx, address)
		if err != nil {
			return fmt.Errorf("could not be checked: %w", err)
		}
		why := s.metaBehind(status)
		if why == "" {
			return nil
		}
		if status.Rot != "" || !time.Now().Before(deadline) || wire.Sleep(ctx, progressEvery) != nil {
			return errors.New(why)
		}
	}
}

// scrubMeta has a node read all its files.
func (s *survey) scrubMeta(ctx context.Context, address string) error {
	_, err := callAtLength(ctx, s, address, replica.Scrub, &pb.Empty{})
	if wire.Is(err, pb.Failure_REFUSED) {
		return fmt.Errorf("has a damaged copy of the metadata: %w", err)
	} else if err != nil {
		return fmt.Errorf("could not be checked: %w", err)
	}
	return nil
}

// callAtLength makes a call that takes as long as a meta node's data is large. It
// has no limit but that the node and its disk go on answering.
func callAtLength[Q, R any](ctx context.Context, s *survey, address string, method wire.Method[Q, R], request *Q) (*R, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcome := make(chan answer[R], 1)
	go func() {
		reply, err := method.Call(ctx, s.node, address, request)
		outcome <- answer[R]{reply, err}
	}()
	for {
		select {
		case a := <-outcome:
			return a.reply, a.err
		case <-time.After(askLimit):
		}
		if status, err := s.hearMeta(ctx, address); err != nil {
			return nil, wire.Unavailable("%v", err)
		} else if status.Hung {
			return nil, errors.New("its disk does not answer")
		}
	}
}
