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
// it may share the store's machine.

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

func (s *store) awaitReachable(ctx context.Context, address string) error {
	for tries := 0; ; tries++ {
		err := s.checkReachable(ctx, address, s.nonce)
		if err == nil {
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

// othersAreReachable reports whether writes could go on without this store. If not, its silence
// gains nothing, and would stop them though the fault may be only on the way from the metas.
func (s *store) othersAreReachable(ctx context.Context) bool {
	found := 0
	for _, other := range s.ledger.currentMap().Stores {
		if other.Id != s.id && !other.Down && s.checkReachable(ctx, other.Address, anyStore) == nil {
			if found++; found == placement.Quorum {
				return true
			}
		}
	}
	return false
}

func (s *store) reachLoop(ctx context.Context, address string) {
	for failures, pause := 0, callBackEvery; wire.Sleep(ctx, pause) == nil; {
		if s.checkReachable(ctx, address, s.nonce) == nil {
			failures, pause = 0, callBackEvery
		} else if failures, pause = failures+1, wire.HeartbeatEvery; failures >= unreachableAfter && s.othersAreReachable(ctx) {
			s.unreachable.Store(true)
			if s.awaitReachable(ctx, address) == nil {
				s.log.Info("this store can be called again")
			}
			s.unreachable.Store(false)
			failures = 0
		}
	}
}
