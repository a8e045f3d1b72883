package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/store/erasure"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Any store can get a coded version: it asks the shard for the stripe, and reads the version's own
// piece, or else enough of the others. Repair, proxies, writes that need a base, and coding all do it so.

const (
	// maxRebuilds bounds the stripes that one credential's reads keep in memory, each up to 14 MiB.
	maxRebuilds = 8
	// pieceSilence is how long the store of a piece may be silent before the piece is rebuilt, at ten times the cost.
	pieceSilence = 500 * time.Millisecond
	doubtSetFor  = time.Minute
)

// readWhole gets what is stored under one name, from this store's own disk if it is there. It waits for no store that is down.
func (s *store) readWhole(ctx context.Context, flow *wire.Flow, id engine.ID, slow int) (*fetched, error) {
	return s.readWholeFrom(ctx, flow, id, s.peers(id.Group), slow)
}

func (s *store) readWholeFrom(ctx context.Context, flow *wire.Flow, id engine.ID, peers []*pb.Store, slow int) (*fetched, error) {
	if about, data, err := s.readOwn(id, engine.Range{Length: realm.ObjectSize}); err == nil {
		return newFetched(id, about, data, about.Checksums), nil
	}
	c, _, err := s.download(ctx, flow, id, slices.DeleteFunc(peers, (*pb.Store).GetDown), slow)
	return c, err
}

// readVersion gets a version from where its label says, or else from its stripe.
func (s *store) readVersion(ctx context.Context, flow *wire.Flow, version *pb.Version) (*fetched, error) {
	c, err := s.readWhole(ctx, flow, idOf(placement.Stored(version)), 0)
	if err != nil {
		return s.readFromStripe(ctx, flow, version, 0, err)
	}
	return c, nil
}

// readFromStripe is for a version or a piece that could not be had under the name which it is thought to be
// stored under. It takes that failure, and returns it or a graver one if the stripe is of no help either.
func (s *store) readFromStripe(ctx context.Context, flow *wire.Flow, version *pb.Version, slow int, failure error) (*fetched, error) {
	if len(s.ledger.currentMap().Sets) == 0 {
		return nil, failure
	}
	request := &pb.FindStripeRequest{Header: s.header(version.Shard), Version: placement.Plain(version)}
	found, err := askShard(ctx, s, wire.FindStripe, version.Shard, request)
	if err != nil {
		return nil, graver(failure, err)
	} else if found.Stripe == nil {
		return nil, failure
	}
	stripe, slot := found.Stripe, int(found.Slot)
	if placement.IsDescription(version) {
		data := placement.Describe(stripe)
		return newFetched(idOf(version), &pb.ReadReply{Length: uint32(len(data))}, data, wire.Checksums(data)), nil
	}
	data := s.readUntried(ctx, flow, version, placement.Piece(stripe, slot))
	if data == nil {
		if data, err = s.rebuild(ctx, flow, stripe, slot, slow); err != nil {
			return nil, graver(err, failure)
		}
	}
	about := &pb.ReadReply{Length: uint32(len(data)), Context: contextAt(stripe, slot)}
	return newFetched(idOf(version), about, data, wire.Checksums(data)), erasure.Check(stripe, slot, data)
}

// readUntried returns the bytes of a version's piece, unless its label has led there already or the piece cannot be had at once.
func (s *store) readUntried(ctx context.Context, flow *wire.Flow, version, piece *pb.Version) []byte {
	if idOf(piece) == idOf(placement.Stored(version)) {
		return nil
	}
	ctx, cancel := wire.WithSilenceLimit(ctx, pieceSilence)
	defer cancel()
	c, err := s.readWhole(ctx, flow, idOf(piece), 0)
	if err != nil {
		return nil
	}
	return c.whole.Data
}

// rebuild computes the piece in a slot.
func (s *store) rebuild(ctx context.Context, flow *wire.Flow, stripe *pb.Stripe, slot, slow int) ([]byte, error) {
	if err := wire.Charge(ctx, wire.Cost{Work: time.Duration(len(stripe.Entries)) * fetchWork}); err != nil {
		return nil, err
	}
	give, err := s.rebuilds.take(ctx)
	if err != nil {
		return nil, err
	}
	defer give()
	if err := s.probeIfDoubted(ctx, stripe, slot); err != nil {
		return nil, err
	}
	pieces, err := s.gatherPieces(ctx, flow, stripe, slot, slow)
	if errors.Is(err, errSourceless) {
		piece, err := s.salvagePiece(ctx, stripe, slot, slow, err)
		if errors.Is(err, errSourceless) {
			s.doubtedSets.Store(stripe.Set, time.Now())
		}
		return piece, err
	} else if err != nil {
		return nil, err
	} else if pieces[slot] != nil {
		return pieces[slot], nil
	}
	rebuilt, err := erasure.Rebuild(stripe, pieces, slot)
	if err != nil {
		s.log.Error("sound pieces do not decode; check this machine's memory", "error", err)
		return nil, graver(errSourceless, err)
	}
	return rebuilt[0], nil
}

// probeIfDoubted fails if too few pieces exist, and reads no bytes to find that out. It asks only in a set that has
// lately lacked too many. Readers and repair try again and again there, and each try would read all that is left.
func (s *store) probeIfDoubted(ctx context.Context, stripe *pb.Stripe, wanted int) error {
	if since, doubted := s.doubtedSets.Load(stripe.Set); !doubted || time.Since(since.(time.Time)) > doubtSetFor {
		return nil
	}
	slots, failure := s.rankPieces(stripe, wanted)
	lacking := make([]bool, placement.WidthOf(stripe).Columns())
	var probes sync.WaitGroup
	for _, slot := range slots {
		probes.Go(func() {
			id := idOf(placement.Piece(stripe, slot))
			if _, _, err := s.readOwn(id, engine.Range{}); err != nil {
				_, _, err = s.locate(ctx, id, slices.DeleteFunc(s.peers(id.Group), (*pb.Store).GetDown))
				lacking[slot] = errors.Is(err, errSourceless)
			}
		})
	}
	probes.Wait()
	if left := slices.DeleteFunc(slots, func(slot int) bool { return lacking[slot] }); len(left) >= len(stripe.Entries) || !lacking[wanted] {
		return nil
	}
	s.doubtedSets.Store(stripe.Set, time.Now())
	return failure
}

// gatherPieces returns, by slot, as many sound pieces as the stripe has entries. It asks for one more
// whenever one fails or is late. Its last resort is the wanted piece itself, which is enough alone.
func (s *store) gatherPieces(ctx context.Context, flow *wire.Flow, stripe *pb.Stripe, wanted, slow int) ([][]byte, error) {
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		slot  int
		piece *fetched
		err   error
	}
	order, failure := s.rankPieces(stripe, wanted)
	answers, waiting := make(chan answer, len(order)), 0
	askNext := func() {
		if len(order) > 0 {
			a := answer{slot: order[0]}
			order, waiting = order[1:], waiting+1
			reads.Go(func() {
				a.piece, a.err = s.readWhole(ctx, flow, idOf(placement.Piece(stripe, a.slot)), slow)
				answers <- a
			})
		}
	}
	for range stripe.Entries {
		askNext()
	}
	pieces := make([][]byte, placement.WidthOf(stripe).Columns())
	for needed := len(stripe.Entries); waiting > 0; {
		select {
		case a := <-answers:
			if waiting--; a.err != nil {
				failure = graver(failure, a.err)
			} else if err := erasure.Check(stripe, a.slot, a.piece.whole.Data); err != nil {
				s.log.Error("a piece has sound checksums of its own, but is not what its stripe has recorded", "error", err)
			} else if pieces[a.slot], needed = a.piece.whole.Data, needed-1; needed == 0 || a.slot == wanted {
				return pieces, nil
			}
			if pieces[a.slot] == nil {
				askNext()
			}
		case <-time.After(hedgeAfter):
			askNext()
		}
	}
	return nil, failure
}

// errPiecesAway is an errSourceless that the return of some store may end.
var errPiecesAway = errors.Join(errSourceless, errors.New("some stores of its stripe are down"))

// rankPieces returns the slots in the order in which to read them, and what it means if every store that is up lacks its piece.
func (s *store) rankPieces(stripe *pb.Stripe, wanted int) (order []int, lacking error) {
	cluster, lacking := s.ledger.currentMap(), errSourceless
	for slot, piece := range placement.Pieces(stripe) {
		if slot != wanted {
			order = append(order, slot)
		}
		if slices.ContainsFunc(placement.Holders(cluster.Group(piece.Group)), func(id uint32) bool { return cluster.Store(id).GetDown() }) {
			lacking = errPiecesAway
		}
	}
	return append(order, wanted), lacking
}

// copyFromStripe is readFromStripe for a store that is to keep the result.
func (s *store) copyFromStripe(ctx context.Context, flow *wire.Flow, id engine.ID, slow int, failure error) error {
	if !errors.Is(failure, engine.ErrAbsent) {
		return failure
	}
	c, err := s.readFromStripe(ctx, flow, versionOf(id), slow, failure)
	if err != nil {
		return err
	}
	return s.stage(c.whole)
}

// brokenStripes returns the stripes of those pieces that repair has lately found too little to rebuild.
func (s *store) brokenStripes(ids []engine.ID) (stripes []uint64) {
	for _, id := range s.ledger.sourceless(ids) {
		if placement.IsColumn(id.Group) && !placement.IsDescription(versionOf(id)) {
			stripes = append(stripes, placement.StripeOf(versionOf(id)))
		}
	}
	return stripes
}
