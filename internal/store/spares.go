package store

import (
	"context"
	"sync"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A spare is a piece that no stripe names, of a version that is needed. Mostly its stripe was never
// sealed. But a shard that has lost commands may have forgotten a seal after which the copies were
// dropped. So before a spare goes, its store sees to it that the bytes are where the shard expects them.

const spareWorkers = 8

// spares is the queue of those that a shard has judged. They stay staged, so one that
// does not fit, or cannot be handed over yet, is judged and offered again.
type spares struct {
	queue  chan spare
	queued sync.Map // Its keys are the pieces that are in the queue, or in a worker's hands.
}

type spare struct {
	piece     engine.ID
	successor *pb.Version
}

func newSpares() *spares { return &spares{queue: make(chan spare, wire.MaxVersionsPerPage)} }

func (q *spares) offer(s spare) {
	if _, known := q.queued.LoadOrStore(s.piece, nil); known {
		return
	}
	select {
	case q.queue <- s:
	default:
		q.queued.Delete(s.piece)
	}
}

func (s *store) spareLoop(ctx context.Context) {
	for {
		select {
		case next := <-s.spares.queue:
			if s.handOver(ctx, next) {
				_ = s.trash([]engine.ID{next.piece}) // An error has stopped the engine.
			}
			s.spares.queued.Delete(next.piece)
		case <-ctx.Done():
			return
		}
	}
}

// handOver reports whether a spare may go: a quorum has its successor.
func (s *store) handOver(ctx context.Context, one spare) bool {
	cluster, holders := s.ledger.currentMap(), 0
	for _, id := range cluster.Group(one.successor.Group).GetMembers() {
		if member := cluster.Store(id); !member.Down && s.supply(ctx, member, one) == nil {
			holders++
		}
	}
	return holders >= placement.QuorumOf(one.successor.Group)
}

// supply gives a member the successor of a spare, unless it has that.
func (s *store) supply(ctx context.Context, member *pb.Store, one spare) error {
	call, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	held, err := wire.Measure.Call(call, s.node, member.Address, &pb.MeasureRequest{Store: member.Id, Versions: []*pb.Version{one.successor}})
	if err != nil || len(held.Sizes) == 1 && held.Sizes[0].Length > 0 {
		return err
	}
	about, data, err := s.readOwn(one.piece, engine.Range{Length: realm.ObjectSize})
	if err != nil {
		return err
	}
	_, err = s.sendCopy(ctx, member, &pb.PutCopyRequest{Version: one.successor, Context: about.Context, Checksums: about.Checksums}, data)
	return err
}
