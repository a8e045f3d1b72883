package placement

import (
	"iter"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A piece is what one column holds of one stripe. To its store it is a version, with this name:
//
//	         group    session        number         high digest                         low digest
//	data     column   the version's  the version's  | its group (20) | stripe (44) |    the version's
//	parity   column   1              stripe         stripe                              its checksum
//
// No two stripes share a piece, and no piece has the name of a copy, so a late release of one
// never drops another. A data piece can be traced to its version even if the stripe's record is lost.
const (
	stripeBits = 44
	// MaxStripe is the highest id that a stripe can have.
	MaxStripe = 1<<stripeBits - 1
	// paritySession belongs to no client, since stores must join before a session can be opened.
	paritySession = 1
)

// Plain returns a version's name alone.
func Plain(v *pb.Version) *pb.Version {
	return &pb.Version{Group: v.GetGroup(), Shard: v.GetShard(), Session: v.GetSession(), Number: v.GetNumber(), DigestHigh: v.GetDigestHigh(), DigestLow: v.GetDigestLow()}
}

// Stored returns the name under which a version's bytes are kept, going by its label.
func Stored(v *pb.Version) *pb.Version {
	if !IsColumn(v.GetColumn()) {
		return v
	}
	return DataPiece(v, v.Column, v.Stripe)
}

// DataPiece returns the name that a version has in a stripe.
func DataPiece(v *pb.Version, column uint32, stripe uint64) *pb.Version {
	piece := Plain(v)
	piece.Group, piece.DigestHigh = column, uint64(piece.Group)<<stripeBits|stripe&MaxStripe
	return piece
}

// StripeOf returns the id of a piece's stripe.
func StripeOf(piece *pb.Version) uint64 { return piece.DigestHigh & MaxStripe }

// HomeOf returns the replica group of a data piece's version, or 0 for parity.
func HomeOf(piece *pb.Version) uint32 { return uint32(piece.DigestHigh >> stripeBits) }

// Piece returns the name of what is in a slot of a stripe, or nil if the slot is empty.
func Piece(stripe *pb.Stripe, slot int) *pb.Version {
	width := WidthOf(stripe)
	switch column := columnID(stripe.Set, (slot+int(stripe.Rotation))%width.Columns()); {
	case slot < len(stripe.Entries):
		return DataPiece(stripe.Entries[slot].Version, column, stripe.Id)
	case slot >= width.Data:
		return &pb.Version{
			Group: column, Shard: stripe.Shard, Session: paritySession, Number: stripe.Id,
			DigestHigh: stripe.Id, DigestLow: stripe.ParityChecksums[slot-width.Data],
		}
	}
	return nil
}

// Pieces yields the slots of a stripe that are not empty, each with its piece.
func Pieces(stripe *pb.Stripe) iter.Seq2[int, *pb.Version] {
	return func(yield func(int, *pb.Version) bool) {
		for slot := range WidthOf(stripe).Columns() {
			if piece := Piece(stripe, slot); piece != nil && !yield(slot, piece) {
				return
			}
		}
	}
}

// HoldsAll reports whether each piece of a stripe was acknowledged by the present member of
// its column, and none of those has restarted since.
func (m *Map) HoldsAll(stripe *pb.Stripe, holders []*pb.Staged_Holder) bool {
	for _, piece := range Pieces(stripe) {
		if len(holders) == 0 || m.countHolders(piece.Group, holders[:1]) == 0 {
			return false
		}
		holders = holders[1:]
	}
	return true
}
