package shard

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestACommitNeedsCopiesInTwoOfThreeFailureDomains(t *testing.T) {
	for _, c := range []struct {
		at      level.Level
		domains string // Of the stores. The first three are the group, and the first two hold the version.
		want    syscall.Errno
	}{
		{level.Three, "aabc", syscall.EAGAIN},
		{level.Three, "abac", 0},
		{level.Three, "aabb", 0},
		{level.Two, "aabc", 0},
	} {
		w := newWorldAt(t, c.at)
		var holders []*pb.Staged_Holder
		for i, domain := range c.domains {
			join := &pb.JoinRequest{Address: fmt.Sprint(i), Domain: string(domain), Nonce: w.next()}
			joined := w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Join{Join: join}}).(*pb.JoinReply)
			holders = append(holders, &pb.Staged_Holder{Store: joined.Id, Incarnation: joined.Incarnation})
		}
		w.advance()
		step, _ := w.writing("/frame")
		step.GetChanges().Files[0].Objects[0].Holders = holders[:2]
		if got := w.try(step); got != c.want {
			t.Errorf("at level %d, with stores in %q: %v", c.at, c.domains, got)
		}
	}
}
