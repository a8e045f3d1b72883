package admin

import (
	"errors"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAnIncompleteListOfClientsSaysSoAndStillServes(t *testing.T) {
	s, ctx := newScene(), t.Context()
	const listed, unlisted = 5, 6
	for _, address := range metas {
		serve(s.nodes[address], wire.Sessions, func(*pb.SessionsRequest) *pb.SessionsReply {
			return &pb.SessionsReply{
				Sessions:    []*pb.SessionsReply_State{{Session: &pb.Session{Id: listed}, Stuck: true}},
				Overflowing: []*pb.Holder{{Name: "farm", Serial: 7}},
			}
		})
		serve(s.nodes[address], wire.Reset, func(*pb.ResetRequest) *pb.Empty { return &pb.Empty{} })
		serve(s.nodes[address], wire.EndSession, func(*pb.EndSessionRequest) *pb.EndSessionReply { return &pb.EndSessionReply{} })
	}
	if list, err := Clients(ctx, s, metas); len(list) != 1 || !errors.Is(err, ErrIncomplete) || !strings.Contains(err.Error(), `"farm"`) {
		t.Errorf("the list is %v (%v)", list, err)
	}
	if done, err := ResetAll(ctx, s, metas); len(done) != 1 || !errors.Is(err, ErrIncomplete) {
		t.Errorf("a reset of all gave %v (%v)", done, err)
	}
	if _, err := Reset(ctx, s, metas, listed); err != nil {
		t.Errorf("resetting a listed client: %v", err)
	}
	if _, err := Fence(ctx, s, metas, listed); err != nil {
		t.Errorf("fencing a listed client: %v", err)
	}
	if _, err := Reset(ctx, s, metas, unlisted); !errors.Is(err, ErrIncomplete) {
		t.Errorf("resetting another: %v", err)
	}
}
