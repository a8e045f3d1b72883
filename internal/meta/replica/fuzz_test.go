package replica

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

func addSeed(f *testing.F, message proto.Message) {
	f.Helper()
	data, err := proto.Marshal(message)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
}

// hostile shows a message to a leader and to a follower. A peer that lies can
// spoil the group, but must not crash the process.
func hostile[M any](f *testing.F, deliver func(c *cluster, to *Host, message *M)) {
	f.Helper()
	f.Fuzz(func(t *testing.T, data []byte) {
		message := any(new(M)).(proto.Message)
		if proto.Unmarshal(data, message) != nil {
			return
		}
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			c.fill(0, 2, 10)
			for _, m := range []int{a, b} {
				deliver(c, c.node(m).Host, any(proto.Clone(message)).(*M))
			}
			time.Sleep(2 * time.Second)
		})
	})
}

func FuzzBatch(f *testing.F) {
	for _, term := range []uint64{1, 7} {
		all := &pb.RaftBatch{}
		for _, kind := range []raftpb.MessageType{
			raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp,
			raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgPreVote, raftpb.MsgVote, raftpb.MsgTimeoutNow,
		} {
			entries := []*pb.RaftMessage_Entry{{Term: term, Command: []byte("x")}}
			all.Messages = append(all.Messages,
				&pb.RaftMessage{Type: int32(kind), Term: term, Index: 99, Commit: 99, Context: []byte("12345678")},
				&pb.RaftMessage{Type: int32(kind), Term: term, Index: 3, LogTerm: 1, Commit: 4, Entries: entries})
		}
		addSeed(f, all)
	}
	addSeed(f, &pb.RaftBatch{Messages: []*pb.RaftMessage{{Type: int32(raftpb.MsgSnap), Term: 1}}})
	addSeed(f, &pb.RaftBatch{Messages: []*pb.RaftMessage{{Type: int32(raftpb.MsgHeartbeatResp), Term: 1, Context: []byte{1}}}})
	hostile(f, func(c *cluster, to *Host, batch *pb.RaftBatch) {
		c.inLoop(int(to.self), func(*Group) {
			l := to.linkTo(cc)
			batch.Cluster, batch.Tenure, batch.Run, batch.Echo, batch.Number = to.identity().Cluster, l.tenure, l.run, to.challenge, 0
		})
		_ = to.receiveBatch(c.t.Context(), batch)
	})
}

func FuzzChunk(f *testing.F) {
	keys := [][]byte{appliedKey(0), append(Prefix(0), 'k')}
	addSeed(f, &pb.StateChunk{Keys: keys, Values: [][]byte{encodePair(1, 50), {1}}, Last: true})
	addSeed(f, &pb.StateChunk{Keys: [][]byte{keys[0], Prefix(1)}, Values: [][]byte{encodePair(1, 2), {1}}})
	addSeed(f, &pb.StateChunk{Keys: keys, Number: 3})
	hostile(f, func(c *cluster, to *Host, chunk *pb.StateChunk) {
		chunk.Cluster, chunk.Tenure, chunk.Term = to.identity().Cluster, roster.Tenure(to.Roster(), "C"), c.status(int(to.self)).Groups[0].Term
		_, _ = to.receiveChunk(c.t.Context(), chunk)
	})
}

func FuzzPoll(f *testing.F) {
	addSeed(f, &pb.PollRequest{})
	for _, asker := range []uint64{3, 9} {
		addSeed(f, &pb.PollRequest{Asker: &pb.MetaIdentity{Roster: founding(f, 1, "A", "B", "C"), Address: "C", Tenure: asker}, Forced: true})
	}
	hostile(f, func(c *cluster, to *Host, request *pb.PollRequest) { _, _ = to.answerPoll(c.t.Context(), request) })
}

func FuzzIdentity(f *testing.F) {
	addSeed(f, &pb.MetaIdentity{Cluster: 1, Roster: founding(f, 2, "A")})
	addSeed(f, &pb.MetaIdentity{Roster: &pb.Cluster{Version: 3}})
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeIdentity(body)
		data := append(binary.BigEndian.AppendUint32(nil, Format), body...)
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
		if id, err := decodeIdentity(data); err == nil && id.Roster.Version != 0 && roster.Check(id.Roster) != nil {
			t.Errorf("accepted %v", id)
		}
		data[len(data)/2] ^= 1
		if _, err := decodeIdentity(data); err == nil {
			t.Error("accepted a flipped bit")
		}
	})
}
