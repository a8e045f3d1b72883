package mend

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestADraftKeepsTheNameThatOnlyAShardRemembers(t *testing.T) {
	draft := &pb.Snapshot{Sequence: 5, Dir: 1, Name: []byte("_pin-5"), Shards: []uint32{1}, Hidden: &pb.Hidden{Draft: true}}
	named := &pb.Snapshot{Sequence: 5, Dir: 1, Name: []byte("approved"), Shards: []uint32{1}}
	job := Job{Timeline: Timeline{Era: 100, Snapshots: []*pb.Snapshot{draft}}, Standings: []*pb.ShardStanding{{}}}
	if staying := job.stayingSnapshots(holdings{{5: named}}); len(staying) != 1 || string(staying[0].Name) != "approved" || staying[0].Hidden != nil {
		t.Errorf("what stays is %v", staying)
	}
}
