package wire

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestWhoseWordConfirmsARenewal(t *testing.T) {
	request := &pb.RenewAtOnceRequest{Shards: []uint32{3}}
	leader := &pb.RenewAtOnceReply{
		Allegiance: &pb.Allegiance{Terms: []uint64{5}, RosterVersion: 2, Era: 1, Majority: 2},
		Renewals:   []*pb.RenewAtOnceReply_Renewal{{Shard: 3, Leases: &pb.Leases{Term: 5}}},
	}
	for name, c := range map[string]struct {
		other    *pb.Allegiance
		confirms bool
	}{
		"a follower":                      {&pb.Allegiance{Terms: []uint64{5}, RosterVersion: 2, Era: 1, Seat: 1}, true},
		"one that knows no leader":        {nil, false},
		"one that follows a later one":    {&pb.Allegiance{Terms: []uint64{6}, RosterVersion: 2, Era: 1, Seat: 1}, false},
		"one that may have lost its seat": {&pb.Allegiance{Terms: []uint64{5}, RosterVersion: 1, Era: 1, Seat: 1}, false},
		"one that a recovery left out":    {&pb.Allegiance{Terms: []uint64{5}, RosterVersion: 2, Seat: 1}, false},
		"the leader by another address":   {leader.Allegiance, false},
	} {
		if got := ConfirmedRenewal(request, 0, []*pb.RenewAtOnceReply{nil, {Allegiance: c.other}, leader}); (got != nil) != c.confirms {
			t.Errorf("the word of %s gives %v", name, got)
		}
	}
}
