package replica

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func TestALaterMessageStandsOnlyForWhatItSays(t *testing.T) {
	var l link
	one, two := &Group{id: 1}, &Group{id: 2}
	put := func(g *Group, kind raftpb.MessageType, term, index, commit uint64, reject bool, entries ...*raftpb.Entry) {
		l.enqueue(g, &raftpb.Message{Type: &kind, Term: &term, Index: &index, Commit: &commit, Reject: &reject, Entries: entries})
	}
	put(one, raftpb.MsgApp, 1, 4, 4, false, &raftpb.Entry{})
	put(one, raftpb.MsgApp, 1, 5, 5, false) // It yields to the next.
	put(one, raftpb.MsgApp, 1, 5, 5, false, &raftpb.Entry{})
	put(one, raftpb.MsgApp, 1, 6, 6, false) // It waits for the tick.

	put(two, raftpb.MsgAppResp, 1, 7, 0, false) // It is replaced.
	put(two, raftpb.MsgAppResp, 1, 9, 0, false)
	put(two, raftpb.MsgAppResp, 1, 8, 0, false)
	put(two, raftpb.MsgAppResp, 1, 12, 0, true)
	put(two, raftpb.MsgAppResp, 2, 13, 0, false)

	var got []string
	for _, m := range l.outbox {
		got = append(got, fmt.Sprintf("%d:%d", m.Group, m.Index))
	}
	if want := "[1:4 1:5 2:9 2:8 2:12 2:13]"; fmt.Sprint(got) != want {
		t.Errorf("the outbox has %v, want %s", got, want)
	}
	if len(l.commits) != 1 || l.commits[0].Commit != 6 {
		t.Errorf("%v wait for the tick", l.commits)
	}
}
