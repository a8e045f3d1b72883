package store

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A store that can call out but cannot be called would fetch its groups' data, and serve it to nobody.
// So it has the timeline's crew call it back. While most of them cannot, it does not join, or stops
// reporting and counts as dead. The word of one meta is not enough: the fault may be that one's, or
// it may share the store's machine. Clients may still be able to call it, though. So a store that has
// been a member at that address takes part all the same, for as long as no write could go on without it.

const (
	callBackEvery = 10 * time.Second
	// unreachableAfter is how many rounds in a row must fail before a store that has joined falls silent.
	unreachableAfter = 3
	// anyStore is no store's nonce. Every store answers a knock with it.
	anyStore = 0
)

func (s *store) answerKnock(_ context.Context, request *pb.CallBackRequest) (*pb.Empty, error) {
	if request.Nonce != anyStore && request.Nonce != s.nonce {
		return nil, wire.Denied(syscall.EADDRINUSE, "another store answers at that address")
	}
	return &pb.Empty{}, nil
}

// checkReachable fails if more metas say that they cannot call a store than that they can.
func (s *store) checkReachable(ctx context.Context, address string, nonce uint64) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, wire.KnockFor+wire.LongPoll)
	defer cancel()
	metas := roster.Addresses(roster.CrewOf(s.router.Cluster(), realm.Timeline))
	replies := make(chan *pb.CallBackReply, len(metas))
	for _, meta := range metas {
		calls.Go(func() {
			// A meta that does not answer has no say.
			reply, _ := wire.CallBack.Call(ctx, s.node, meta, &pb.CallBackRequest{Address: address, Nonce: nonce})
			replies <- reply
		})
	}
	var can, cannot int
	var why string
	for waiting := len(metas); waiting > 0 && can < cannot+waiting; waiting-- {
		if reply := <-replies; reply.GetFailure() != "" {
			cannot, why = cannot+1, reply.Failure
		} else if reply != nil {
			can++
		}
	}
	if cannot > can {
		return fmt.Errorf("%d of %d meta nodes cannot call this store at %s: open that port, or correct --advertise: %s", cannot, len(metas), address, why)
	}
	return nil
}

// stayOut returns once this store can be called, or is needed. Its id is 0 if it has never joined.
func (s *store) stayOut(ctx context.Context, id uint32, address string) error {
	for tries := 0; ; tries++ {
		err := s.checkReachable(ctx, address, s.nonce)
		if err == nil {
			return ctx.Err()
		}
		if s.isNeeded(ctx, id, address) {
			s.log.Warn("taking part in the cluster, since no write could go on without this store", "fault", err)
			return ctx.Err()
		}
		if tries%30 == 0 {
			s.log.Error("staying out of the cluster until this store can be called", "cause", err)
		}
		if err := wire.Sleep(ctx, wire.HeartbeatEvery); err != nil {
			return err
		}
	}
}

// isNeeded asks for the map, since a store that does not report hears of no change. One at whose
// address another store answers is never needed: no call would reach it, and it might oust that one.
func (s *store) isNeeded(ctx context.Context, id uint32, address string) bool {
	if id == 0 {
		return false
	}
	call, cancel := context.WithTimeout(ctx, 2*wire.LongPoll)
	defer cancel()
	status, err := wire.TimelineStatus.Ask(call, s.router, realm.Timeline, &pb.Empty{})
	if err != nil {
		return false
	}
	cluster := (&placement.Map{}).With(status.Map)
	return cluster.Store(id).GetAddress() == address && !s.writesGoOnWithout(ctx, cluster, id) && s.checkReachable(ctx, address, anyStore) != nil
}

// writesGoOnWithout reports whether some group has a quorum of other members that are up and can be called.
func (s *store) writesGoOnWithout(ctx context.Context, cluster *placement.Map, id uint32) bool {
	serving := map[uint32]bool{id: false}
	for _, group := range cluster.Groups {
		found := 0
		for _, member := range group.Members {
			if _, known := serving[member]; !known {
				other := cluster.Store(member)
				serving[member] = !other.Down && s.checkReachable(ctx, other.Address, anyStore) == nil
			}
			if serving[member] {
				found++
			}
		}
		if found >= placement.Quorum {
			return true
		}
	}
	return false
}

func (s *store) reachLoop(ctx context.Context, address string) {
	for failures, pause := 0, callBackEvery; wire.Sleep(ctx, pause) == nil; {
		if s.checkReachable(ctx, address, s.nonce) == nil {
			failures, pause = 0, callBackEvery
			continue
		}
		failures, pause = failures+1, wire.HeartbeatEvery
		if failures >= unreachableAfter && s.writesGoOnWithout(ctx, s.ledger.currentMap(), s.id) {
			s.unreachable.Store(true)
			if s.stayOut(ctx, s.id, address) == nil {
				s.log.Info("reporting again")
			}
			s.unreachable.Store(false)
			failures = 0
		}
	}
}
