package store

import (
	"context"
	"errors"
	"slices"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/store/erasure"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The store of a spare hands it over, but that store may be lost too. So a store that holds the description
// of a stripe which its shard does not know sees to all of that stripe's versions, and decodes those whose pieces are gone.

func (s *store) isSoundDescription(id engine.ID) bool {
	return placement.IsDescription(versionOf(id)) && s.hasSound(id)
}

// offerDescription takes one that no stripe names. Its stripe counts as undecoded until a try has shown otherwise.
func (s *store) offerDescription(id engine.ID) {
	s.undecoded.LoadOrStore(id, true)
	s.spares.offer(spare{piece: id})
}

// settleDescription reports whether a description that no stripe names may go.
func (s *store) settleDescription(ctx context.Context, id engine.ID) (settled bool) {
	_, description, err := s.readOwn(id, engine.Range{Length: realm.ObjectSize})
	if err != nil {
		return false // If it is damaged, the next verdict has it dropped.
	}
	stripe, err := placement.ReadDescription(versionOf(id), description)
	if err != nil {
		s.log.Error("cannot use the description of a stripe", "version", id, "error", err)
		s.undecoded.Store(id, false)
		return true
	}
	successors, judged := s.successorsOf(ctx, stripe)
	if !judged {
		return false
	}
	forgotten, owing := &forgottenStripe{store: s, Stripe: stripe, successors: successors}, false
	settled = true
	for slot, successor := range successors {
		if successor != nil {
			safe, owed := forgotten.settle(ctx, slot, successor)
			settled, owing = settled && safe, owing || owed
		}
	}
	s.undecoded.Store(id, owing)
	return settled
}

// successorsOf returns, by slot, the names under which the shard needs a stripe's versions, if not as those pieces.
func (s *store) successorsOf(ctx context.Context, stripe *pb.Stripe) (successors []*pb.Version, judged bool) {
	request := &pb.JudgeRequest{Header: s.header(stripe.Shard), Versions: placement.Contents(stripe)[:len(stripe.Entries)]}
	reply, err := askShard(ctx, s, wire.Judge, stripe.Shard, request)
	if err != nil || s.trust(ctx, stripe.Shard, reply.Point) != nil || slices.Contains(reply.Verdicts, pb.JudgeReply_STAGED) {
		return nil, false
	}
	successors = make([]*pb.Version, len(reply.Verdicts))
	for slot, verdict := range reply.Verdicts {
		if verdict == pb.JudgeReply_SPARE {
			successors[slot], reply.Successors = reply.Successors[0], reply.Successors[1:]
		}
	}
	return successors, true
}

// forgottenStripe keeps the pieces that one try has read.
type forgottenStripe struct {
	*store
	*pb.Stripe
	pieces     [][]byte      // By slot.
	failures   []error       // Likewise,
	successors []*pb.Version // as are these.
}

// settle reports whether a version needs no more of this stripe, and else whether it has yet to be decoded.
func (f *forgottenStripe) settle(ctx context.Context, slot int, successor *pb.Version) (safe, owed bool) {
	var failure error
	supplied := f.supplyAll(ctx, successor, func() (*pb.ReadReply, []byte, error) {
		var data []byte
		if data, failure = f.piece(ctx, slot); failure != nil {
			data, failure = f.decode(ctx, slot)
		}
		return &pb.ReadReply{Context: contextAt(f.Stripe, slot), Checksums: wire.Checksums(data)}, data, failure
	})
	awaited := func(other *pb.Store) bool { return other.Down && !other.Removed }
	if errors.Is(failure, errSourceless) && !slices.ContainsFunc(f.ledger.currentMap().Stores, awaited) {
		return true, false // It is lost. While a recovery awaits an operator, each review tries again.
	}
	if cluster := f.ledger.currentMap(); supplied && cluster.Up(cluster.Group(successor.Group)) > 0 {
		return f.isProtected(ctx, successor), false
	}
	_, failure = f.piece(ctx, slot)
	return false, failure != nil
}

// piece also finds one that its store has handed over and dropped.
func (f *forgottenStripe) piece(ctx context.Context, slot int) ([]byte, error) {
	if f.pieces == nil {
		columns := placement.WidthOf(f.Stripe).Columns()
		f.pieces, f.failures = make([][]byte, columns), make([]error, columns)
	}
	if f.pieces[slot] != nil || f.failures[slot] != nil {
		return f.pieces[slot], f.failures[slot]
	}
	data, err := f.readAs(ctx, slot, idOf(placement.Piece(f.Stripe, slot)))
	if err != nil && slot < len(f.successors) && f.successors[slot] != nil {
		failure := err
		if data, err = f.readAs(ctx, slot, idOf(f.successors[slot])); err != nil {
			err = graver(failure, err)
		}
	}
	f.pieces[slot], f.failures[slot] = data, err
	return data, err
}

// readAs asks every store, since the map may have forgotten the stripe's set too. It also finds what is in the trash.
func (f *forgottenStripe) readAs(ctx context.Context, slot int, id engine.ID) ([]byte, error) {
	peers := f.peers(id.Group)
	for _, other := range f.ledger.currentMap().Present() {
		if other.Id != f.id && !slices.ContainsFunc(peers, func(peer *pb.Store) bool { return peer.Id == other.Id }) {
			peers = append(peers, other)
		}
	}
	c, err := f.readWholeFrom(ctx, &f.repairDownloads, id, peers, 0)
	if err != nil {
		return nil, err
	} else if erasure.Check(f.Stripe, slot, c.whole.Data) != nil {
		return nil, errSourceless
	}
	return c.whole.Data, nil
}

func (f *forgottenStripe) decode(ctx context.Context, wanted int) ([]byte, error) {
	needed, failure := len(f.Entries), errSourceless
	for slot := range placement.Pieces(f.Stripe) {
		if _, err := f.piece(ctx, slot); err != nil {
			failure = graver(failure, err)
		} else if needed--; needed == 0 {
			rebuilt, err := erasure.Rebuild(f.Stripe, f.pieces, wanted)
			if err != nil {
				return nil, err
			}
			f.log.Info("decoded a version of a stripe that its shard has forgotten", "stripe", f.Id, "slot", wanted)
			return rebuilt[0], nil
		}
	}
	return nil, failure
}

// undecodedStripes counts no description that has since been damaged or dropped, since no try at it would follow.
// It counts one that the store had as it joined, and that has no final verdict yet.
func (s *store) undecodedStripes() (count uint64) {
	for _, id := range s.ledger.inheritedAndStaged() {
		if _, offered := s.undecoded.Load(id); !offered && s.isSoundDescription(id) {
			count++
		}
	}
	for id, owing := range s.undecoded.Range {
		if owing.(bool) && s.isSoundDescription(id.(engine.ID)) {
			count++
		}
	}
	return count
}
