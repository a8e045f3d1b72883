package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Clients accept a write only against room that is certain (R18). A store keeps their
// reservations, and tells one that it has refused whether waiting would help.

const (
	// stagedSettleIn is ample for a client to commit or abandon what it has staged, and for the store to learn which.
	stagedSettleIn = 10 * time.Second
	// inquiryGap spaces out the questions to the shards, however many clients are refused.
	inquiryGap = 100 * time.Millisecond
	// inquiryLimit leaves time to answer the client, whatever the shards do.
	inquiryLimit = wire.LongPoll / 2
)

var needs = map[pb.ReserveRequest_Need]engine.Need{
	pb.ReserveRequest_NEW: engine.NewWrite, pb.ReserveRequest_BEGUN: engine.BegunWrite, pb.ReserveRequest_ACCEPTED: engine.AcceptedWrite,
}

// payerOf bounds every client, but not those who could stop the cluster anyway.
func payerOf(ctx context.Context) engine.Payer {
	if caller := wire.Caller(ctx); wire.Administrators.Admit(caller) != nil {
		return engine.Payer(caller.Serial)
	}
	return engine.Unbounded
}

func (s *store) reserve(ctx context.Context, request *pb.ReserveRequest) (*pb.ReserveReply, error) {
	if err := s.guardSession(ctx, request.Session, request.Pass); err != nil {
		return nil, err
	}
	need, known := needs[request.Need]
	if !known || request.Session == 0 {
		return nil, wire.Malformed("session %d cannot have the need %d", request.Session, request.Need)
	}
	if s.ledger.isFenced(request.Session) {
		return nil, wire.Ended(realm.Session(request.Session))
	}
	reply := &pb.ReserveReply{Store: s.id}
	if request.Bytes <= wire.MaxReservation {
		wanted := engine.Reservation{Number: request.Number, Bytes: int64(request.Bytes), Payer: payerOf(ctx)}
		extra, granted := s.engine.Reserve(request.Session, wanted, need, int64(min(request.Extra, wire.MaxReservation-request.Bytes)))
		reply.Granted, reply.Extra = granted, uint64(extra)
	}
	if reply.Granted {
		s.engine.AwaitRecord(ctx, request.Session)
	}
	return reply, nil
}

func (s *store) prospect(ctx context.Context, request *pb.ProspectRequest) (*pb.ProspectReply, error) {
	if err := s.guardSession(ctx, request.Session, request.Pass); err != nil {
		return nil, err
	}
	if request.Store != 0 {
		if err := s.checkAddressee(ctx, request.Store); err != nil {
			return nil, err
		}
	}
	bytes := int64(min(request.Bytes, wire.MaxReservation))
	need := needs[request.Need]
	if need == engine.AcceptedWrite {
		return &pb.ProspectReply{Good: s.engine.WouldTake(request.Session, bytes)}, nil
	}
	fits := func() bool { return s.engine.CouldReserve(request.Session, payerOf(ctx), need, bytes) }
	return &pb.ProspectReply{Good: fits() || s.roomIsComing(ctx) || fits(), Ample: need == engine.NewWrite && s.engine.HasAmpleRoom(bytes)}, nil
}

// roomIsComing looks at each stage on the way from a write to free space. It goes in
// that order, so that nothing can slip from a later stage into one that has been looked at.
func (s *store) roomIsComing(ctx context.Context) bool {
	if !s.keeping.Load() && (s.shardsAreReleasing(ctx) || s.engine.HasTrash()) {
		return true
	}
	return s.engine.Reclaiming()
}

// inquiry is the latest round of questions to the shards.
type inquiry struct {
	turn      slots // Whoever has its one slot may use the rest.
	began     time.Time
	releasing bool
}

// shardsAreReleasing counts on the commits of what has been staged lately.
// It also says yes if it cannot find out: while servers are down, calls wait.
func (s *store) shardsAreReleasing(ctx context.Context) bool {
	q, asked := &s.inquiry, time.Now()
	ctx, cancel := context.WithTimeout(ctx, inquiryLimit)
	defer cancel()
	if q.turn.take(ctx) != nil {
		return true
	}
	defer q.turn.give()
	// A no must be newer than the question, which may follow a deletion.
	if q.began.After(asked) || q.releasing && time.Since(q.began) < inquiryGap {
		return q.releasing
	}
	if wire.Sleep(ctx, inquiryGap-time.Since(q.began)) != nil {
		return true
	}
	q.began = time.Now()
	var staging map[uint32][]uint64
	if time.Since(s.engine.LastWrite()) < stagedSettleIn {
		staging = s.ledger.stagingSessions()
	}
	var releasing atomic.Bool
	var calls sync.WaitGroup
	for shard := range s.router.Cluster().Open {
		calls.Go(func() {
			request := &pb.ReleasingRequest{Header: s.header(shard + 1), Store: s.id, Staging: staging[shard+1]}
			reply, err := askShard(ctx, s, wire.Releasing, shard+1, request)
			if err != nil || reply.Soon {
				releasing.Store(true)
			}
		})
	}
	calls.Wait()
	q.releasing = releasing.Load()
	return q.releasing
}
