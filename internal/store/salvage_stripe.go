package store

import (
	"context"
	"slices"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/store/erasure"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// salvagePiece is for a stripe that has too few sound pieces, of which some may only be damaged. It computes
// the piece in a slot from their sound blocks. Otherwise it returns the failure to get whole pieces, or a graver one.
func (s *store) salvagePiece(ctx context.Context, stripe *pb.Stripe, wanted, slow int, failure error) ([]byte, error) {
	copies := map[int][]source{}
	for slot, piece := range placement.Pieces(stripe) {
		var found []source
		peers := slices.DeleteFunc(s.peers(piece.Group), (*pb.Store).GetDown)
		if found, _, failure = s.copiesOf(ctx, idOf(piece), peers, slow, failure); len(found) > 0 {
			copies[slot] = found
		}
	}
	if len(copies) < len(stripe.Entries) {
		return nil, failure
	}
	piece, err := erasure.RebuildByBlocks(stripe, wanted, func(slot int, into []byte, offset int) bool {
		if copies[slot] == nil {
			return false
		}
		err := gather(copies[slot], into, uint32(offset))
		if err != nil {
			failure = graver(failure, err)
		}
		return err == nil
	})
	if err != nil {
		return nil, failure
	}
	s.log.Info("put a piece together from damaged ones", "stripe", stripe.Id, "slot", wanted)
	return piece, nil
}
