package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// RenewAtOnce is served by every meta node, whether it leads a shard or follows.
var RenewAtOnce = Method[pb.RenewAtOnceRequest, pb.RenewAtOnceReply]{ID: 3100, Who: Everyone}

// MaxShardsAtOnce is the most shards in one such call.
const MaxShardsAtOnce = 16

// ConfirmedRenewal returns the leader's answer among those of one shard's members, or nil unless a majority
// knows of no later leader. Every election needs one of that majority, so none had ended when the first was asked.
func ConfirmedRenewal(parts []*pb.RenewAtOnceReply_Part) *pb.RenewReply {
	for _, leading := range parts {
		if leading.Renewal == nil || leading.Allegiance == nil {
			continue
		}
		own, seats := leading.Allegiance, map[uint32]bool{}
		for _, part := range parts {
			if a := part.Allegiance; a != nil && a.Term == own.Term && a.RosterVersion == own.RosterVersion && a.Era == own.Era {
				seats[a.Seat] = true
			}
		}
		if len(seats) >= int(own.Majority) {
			return leading.Renewal
		}
	}
	return nil
}
