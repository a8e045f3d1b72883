package wire

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestWhoseWordConfirmsARenewal(t *testing.T) {
	leader := &pb.RenewAtOnceReply_Part{Allegiance: &pb.Allegiance{Term: 5, RosterVersion: 2, Era: 1, Majority: 2}, Renewal: &pb.RenewReply{}}
	for name, c := range map[string]struct {
		other    *pb.Allegiance
		confirms bool
	}{
		"a follower":                      {&pb.Allegiance{Term: 5, RosterVersion: 2, Era: 1, Seat: 1}, true},
		"one that knows no leader":        {nil, false},
		"one that follows a later one":    {&pb.Allegiance{Term: 6, RosterVersion: 2, Era: 1, Seat: 1}, false},
		"one that may have lost its seat": {&pb.Allegiance{Term: 5, RosterVersion: 1, Era: 1, Seat: 1}, false},
		"one that a recovery left out":    {&pb.Allegiance{Term: 5, RosterVersion: 2, Seat: 1}, false},
		"the leader by another address":   {leader.Allegiance, false},
	} {
		if got := ConfirmedRenewal([]*pb.RenewAtOnceReply_Part{{Allegiance: c.other}, leader}); (got != nil) != c.confirms {
			t.Errorf("the word of %s gives %v", name, got)
		}
	}
}
