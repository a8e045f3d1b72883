package wire

import (
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// RenewAtOnce is served by every meta node, whether it leads a shard or follows.
var RenewAtOnce = Method[pb.RenewAtOnceRequest, pb.RenewAtOnceReply]{ID: 3100, Who: Everyone}

// MaxShardsAtOnce is the most shards in one such call.
const MaxShardsAtOnce = 16

// ConfirmedRenewal returns the renewal for a request's i-th shard, or nil unless a majority knows of no later leader than
// the one that gave it. Every election needs one of that majority, so none had ended when the request was sent. Replies may be nil.
func ConfirmedRenewal(request *pb.RenewAtOnceRequest, i int, replies []*pb.RenewAtOnceReply) *pb.RenewAtOnceReply_Renewal {
	for _, leader := range replies {
		for _, renewal := range leader.GetRenewals() {
			if renewal.Shard == request.Shards[i] && hasMajority(leader.Allegiance, i, renewal.Leases.GetTerm(), replies) {
				return renewal
			}
		}
	}
	return nil
}

func hasMajority(leader *pb.Allegiance, i int, term uint64, replies []*pb.RenewAtOnceReply) bool {
	if leader == nil || term == 0 {
		return false
	}
	var seats []uint32
	for _, reply := range replies {
		a := reply.GetAllegiance()
		if a.GetRuns() != 0 && leader.Runs != 0 && a.Runs != leader.Runs {
			continue // One of the two may have been replaced in its seat.
		}
		if i < len(a.GetTerms()) && a.Terms[i] == term && a.RosterVersion == leader.RosterVersion && a.Era == leader.Era && !slices.Contains(seats, a.Seat) {
			seats = append(seats, a.Seat)
		}
	}
	return len(seats) >= int(leader.Majority)
}
