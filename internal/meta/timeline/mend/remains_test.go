package mend

import (
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAConfirmedNameOutlastsATimelineThatHasMissedIt(t *testing.T) {
	provisional := &pb.Snapshot{Sequence: 5, Dir: 1, Name: []byte("unchecked-1"), Destined: []byte("review")}
	confirmed := &pb.Snapshot{Sequence: 5, Dir: 1, Name: []byte("review")}
	j := Job{Timeline: Timeline{Era: 100}}
	if kept := j.judge(provisional, []*pb.Snapshot{provisional, confirmed}, nil); string(kept.GetName()) != "review" {
		t.Errorf("it stays as %v", kept)
	}
}
