package store

import (
	"context"
	"maps"
	"slices"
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
	successor *pb.Version // Nil for a description: see forgotten.go.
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

// inherit takes the groups of which the store holds anything as it joins. Its status counts the columns
// among them, and their spares, so that an operator can wait for those after a recovery.
func (l *ledger) inherit(held []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, group := range held {
		if placement.IsColumn(group) {
			l.inheritedColumns[group] = true
			l.addReview(group, 0, false)
		}
	}
}

func (l *ledger) inheritedAndStaged() []engine.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.inheritedPieces))
}

// handOver reports whether a spare may go. Every store that is up must have its part of
// the successor's copies or stripe, and that must be enough to outlast one more failure.
func (s *store) handOver(ctx context.Context, one spare) bool {
	if one.successor == nil {
		return s.settleDescription(ctx, one.piece)
	}
	return s.supplyAll(ctx, one.successor, func() (*pb.ReadReply, []byte, error) {
		return s.readOwn(one.piece, engine.Range{Length: realm.ObjectSize})
	}) && s.isProtected(ctx, one.successor)
}

// spareBytes gets the contents of a successor. It is called only if some member lacks them.
type spareBytes func() (*pb.ReadReply, []byte, error)

// supplyAll reports whether all members of a successor's group that are up have it.
func (s *store) supplyAll(ctx context.Context, successor *pb.Version, get spareBytes) bool {
	cluster, failed := s.ledger.currentMap(), false
	for _, id := range cluster.Group(successor.Group).GetMembers() {
		if member := cluster.Store(id); !member.Down {
			failed = s.supply(ctx, member, successor, get) != nil || failed
		}
	}
	return !failed
}

// isProtected reports whether a successor that has been supplied outlasts one more failure.
func (s *store) isProtected(ctx context.Context, successor *pb.Version) bool {
	cluster := s.ledger.currentMap()
	group := cluster.Group(successor.Group)
	if !placement.IsColumn(successor.Group) {
		return cluster.Writable(group)
	}
	return cluster.Up(group) > 0 && s.hasParity(ctx, successor)
}

// hasParity reports whether a piece's stripe has more pieces than it needs, and lacks none at a store that is up.
func (s *store) hasParity(ctx context.Context, of *pb.Version) bool {
	found, err := askShard(ctx, s, wire.FindStripe, of.Shard, &pb.FindStripeRequest{Header: s.header(of.Shard), Version: of})
	if err != nil || found.Stripe == nil {
		return false
	}
	cluster, pieces := s.ledger.currentMap(), 0
	for _, piece := range placement.Pieces(found.Stripe) {
		if member := cluster.Store(cluster.Group(piece.Group).Members[0]); !member.Down {
			if held, _ := s.askHeld(ctx, member, piece); !held {
				return false
			}
			pieces++
		}
	}
	return pieces > len(found.Stripe.Entries)
}

func (s *store) askHeld(ctx context.Context, member *pb.Store, version *pb.Version) (bool, error) {
	call, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	reply, err := wire.Measure.Call(call, s.node, member.Address, &pb.MeasureRequest{Store: member.Id, Versions: []*pb.Version{version}})
	return len(reply.GetSizes()) == 1 && reply.Sizes[0].Length > 0, err
}

// supply gives a member the successor of a spare, unless it has that.
func (s *store) supply(ctx context.Context, member *pb.Store, successor *pb.Version, get spareBytes) error {
	if held, err := s.askHeld(ctx, member, successor); held || err != nil {
		return err
	}
	about, data, err := get()
	if err != nil {
		return err
	}
	_, err = s.sendCopy(ctx, member, &pb.PutCopyRequest{Version: successor, Context: about.Context, Checksums: about.Checksums}, data)
	return err
}
