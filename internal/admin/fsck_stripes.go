package admin

import (
	"context"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// acquitRebuildable takes back the suspicion that a piece is lost, wherever enough of its stripe is left.
// Such a piece is still reported as missing, or its store as silent.
func (f *fsck) acquitRebuildable(ctx context.Context) error {
	view, err := f.look(ctx)
	if err != nil {
		return err
	}
	type stripe struct {
		shard, set uint32
		id         uint64
	}
	absent := map[stripe][]finding{}
	for group, suspects := range f.suspects {
		for one := range suspects {
			if one.flaw == lost && placement.IsDescription(one.version.message()) {
				delete(suspects, one) // The shard's record gives it.
			} else if one.flaw == lost && view.SetOf(group) != nil {
				key := stripe{one.version.shard, placement.SetID(group), placement.StripeOf(one.version.message())}
				absent[key] = append(absent[key], one)
			}
		}
	}
	for _, pieces := range absent {
		first, lacking := pieces[0].version, len(pieces)
		if f.givenUp[first.shard] { // Such pieces are not listed, and so are not among the suspects.
			request := &pb.FindStripeRequest{Header: view.header(first.shard), Version: first.message()}
			found, err := ask(ctx, f.router, wire.FindStripe, realm.Shard(first.shard), request)
			if err != nil {
				return err
			}
			lacking += int(found.GivenUp)
		}
		if lacking <= view.SetOf(first.group).Width().Parity {
			for _, one := range pieces {
				delete(f.suspects[one.version.group], one)
			}
		}
	}
	return nil
}
