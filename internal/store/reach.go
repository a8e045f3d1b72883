package store

import (
	"context"
	"fmt"
	"slices"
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
// Its room counts too, if other stores can call it. Otherwise it would be given the full stores' data.

const (
	callBackEvery = 10 * time.Second
	// unreachableAfter is how many rounds in a row must fail before a store that has joined falls silent.
	unreachableAfter = 3
	// anyStore is no store's nonce. Every store answers a knock with it.
	anyStore = 0
	// maxPeersAsked bounds the stores that are asked to call one back.
	maxPeersAsked = 5
)

func (s *store) answerKnock(_ context.Context, request *pb.CallBackRequest) (*pb.Empty, error) {
	if request.Nonce != anyStore && request.Nonce != s.nonce {
		return nil, wire.Denied(syscall.EADDRINUSE, "another store answers at that address")
	}
	return &pb.Empty{}, nil
}

// checkReachable fails if more metas say that they cannot call a store than that they can.
func (s *store) checkReachable(ctx context.Context, address string, nonce uint64) error {
	metas := roster.Addresses(roster.CrewOf(s.router.Cluster(), realm.Timeline))
	if can, cannot, why := s.askCallBack(ctx, metas, address, nonce); cannot > can {
		return fmt.Errorf("%d of %d meta nodes cannot call this store at %s: open that port, or correct --advertise: %s", cannot, len(metas), address, why)
	}
	return nil
}

// askCallBack returns as soon as those who can call an address cannot be outnumbered.
func (s *store) askCallBack(ctx context.Context, callers []string, address string, nonce uint64) (can, cannot int, why string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, wire.KnockFor+wire.LongPoll)
	defer cancel()
	replies := make(chan *pb.CallBackReply, len(callers))
	for _, caller := range callers {
		calls.Go(func() {
			// One that does not answer has no say.
			reply, _ := wire.CallBack.Call(ctx, s.node, caller, &pb.CallBackRequest{Address: address, Nonce: nonce})
			replies <- reply
		})
	}
	for waiting := len(callers); waiting > 0 && can < cannot+waiting; waiting-- {
		if reply := <-replies; reply.GetFailure() != "" {
			cannot, why = cannot+1, reply.Failure
		} else if reply != nil {
			can++
		}
	}
	return can, cannot, why
}

// peersCanCall asks some stores in other failure domains, since its own may be behind the same firewall.
func (s *store) peersCanCall(ctx context.Context, cluster *placement.Map, self *pb.Store) bool {
	var peers []string
	for _, peer := range cluster.Stores {
		if !peer.Down && peer.Domain != self.Domain && len(peers) < maxPeersAsked {
			peers = append(peers, peer.Address)
		}
	}
	can, cannot, _ := s.askCallBack(ctx, peers, self.Address, s.nonce)
	return can > 0 && can >= cannot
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
	self := cluster.Store(id)
	return self.GetAddress() == address && !s.writesGoOnWithout(ctx, cluster, id) && s.checkReachable(ctx, address, anyStore) != nil && s.mayTakeID(ctx, self)
}

// mayTakeID tells a disk from its copy when the metas can call neither. Whichever answers its own
// call has the address. If that call gets nowhere, the id stays with whoever reports under it.
func (s *store) mayTakeID(ctx context.Context, self *pb.Store) bool {
	ctx, cancel := context.WithTimeout(ctx, wire.KnockFor)
	defer cancel()
	_, err := wire.Knock.Call(ctx, s.node, self.Address, &pb.CallBackRequest{Nonce: s.nonce})
	return err == nil || self.Down && !wire.Is(err, pb.Failure_REFUSED)
}

// writesGoOnWithout reports whether some group has a quorum of other members that are up and can be called.
// If this store's room counts, that group must have room, and do without it altogether: its place might go to a full store.
func (s *store) writesGoOnWithout(ctx context.Context, cluster *placement.Map, id uint32) bool {
	groups := cluster.Groups
	if slices.ContainsFunc(cluster.Stores, (*pb.Store).GetFull) && !s.engine.Full() && s.peersCanCall(ctx, cluster, cluster.Store(id)) {
		groups = slices.DeleteFunc(slices.Clone(groups), func(group *pb.Group) bool { return !cluster.HasRoom(group) || slices.Contains(group.Members, id) })
	}
	serving := map[uint32]bool{id: false}
	for _, group := range groups {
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
