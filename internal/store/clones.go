package store

import (
	"context"
	"errors"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// decideOverwrites decides, for each committed overwrite, whether its base is
// replaced or becomes a clone, and returns the bases that are replaced. A write
// whose sequence is newer than its base's came after a snapshot that holds the base,
// so that base stays until the shard releases it. Staying takes no work, because a
// write never changes the bytes of its base.
//
// The caller drops nothing before this has returned, because the version of one
// overwrite may be the base of the next.
func (s *store) decideOverwrites(ctx context.Context, overwrites []*pb.Overwrite) (replaced []engine.ID, err error) {
	for _, overwrite := range overwrites {
		base := idOf(overwrite.Base)
		if err := s.checkVersion(ctx, base); err != nil {
			return nil, err
		}
		newer, err := s.isNewer(overwrite)
		switch {
		case errors.Is(err, engine.ErrAbsent), errors.Is(err, errOtherSequence):
			s.ledger.stage(base) // The store cannot compare, so it will ask the shard.
		case err != nil:
			return nil, err
		case newer:
			s.clones.Add(1)
		default:
			replaced = append(replaced, base)
		}
	}
	return replaced, nil
}

var errOtherSequence = errors.New("the version was written under another sequence than it was committed with")

// isNewer compares the sequences that this store has for the two versions of an overwrite.
func (s *store) isNewer(overwrite *pb.Overwrite) (bool, error) {
	sequence, err := s.engine.Sequence(idOf(overwrite.Version))
	if err != nil {
		return false, err
	}
	baseSequence, err := s.engine.Sequence(idOf(overwrite.Base))
	if err != nil {
		return false, err
	}
	// A client that needs no receipts can tell this store one sequence and the shard
	// another. The shard has then checked a different decision from the one made here.
	if sequence != overwrite.Sequence || baseSequence != overwrite.BaseSequence {
		return false, errOtherSequence
	}
	return sequence > baseSequence, nil
}
