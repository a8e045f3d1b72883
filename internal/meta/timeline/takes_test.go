package timeline

import (
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestInputsOutlastTheirSessionAndGoWithTheLastTake(t *testing.T) {
	u, _ := cloner(t)
	session := u.open(&pb.OpenSessionRequest{Nonce: 1}).(*pb.OpenSessionReply).Session
	pin := u.holdPins(&pb.HoldPinsRequest{Ticket: &pb.Ticket{Session: session, Number: 1}, Take: &pb.PinChoice{Dir: top}}).(*pb.PinHolds).Taken
	change := func(what string, request *pb.TakeRequest, want syscall.Errno) {
		t.Helper()
		request.Ticket, request.Dir = &pb.Ticket{Session: session}, top
		if got := syscall.Errno(u.changeTake(request).Errno); got != want {
			t.Errorf("%s gives %v, not %v", what, got, want)
		}
	}
	wantHolders := func(when string, want int) {
		t.Helper()
		for _, table := range []*pinTable{u.pins, loadPins(u.state)} {
			if table.holders[pin] != want || len(table.snapshots) != min(want, 1) {
				t.Fatalf("%s, the pin has %d holders, not %d, and there are %d pins", when, table.holders[pin], want, len(table.snapshots))
			}
		}
	}
	change("a take", &pb.TakeRequest{Id: 1, Inputs: []uint64{pin, pin}}, 0)
	change("its id again", &pb.TakeRequest{Id: 1, Inputs: []uint64{pin}}, syscall.EEXIST)
	u.end(&pb.EndSessionRequest{Session: session})
	u.releasePins(realm.Session(session))
	wantHolders("after the session", 1)

	change("a pin that the credential does not hold", &pb.TakeRequest{Id: 2, Inputs: []uint64{pin}}, syscall.ESTALE)
	change("a fix", &pb.TakeRequest{Id: 2, Inputs: []uint64{pin}, Fixes: 1}, 0)
	change("another", &pb.TakeRequest{Id: 3, Inputs: []uint64{pin}, Fixes: 1}, 0)
	change("a cancellation", &pb.TakeRequest{Action: pb.TakeRequest_CANCEL, Id: 3}, 0)
	wantHolders("after a cancellation", 2)

	u.time += int64(wire.InputsKept)
	u.expireInputs(1)
	u.renewInputs(2)
	wantHolders("after exactly a week", 2)
	u.time += int64(time.Second)
	u.expireInputs(1)
	u.expireInputs(2)
	wantHolders("after more than a week", 1)
	u.time += int64(wire.InputsKept)
	u.expireInputs(2)
	if wantHolders("a week after the last task", 0); len(u.pins.inputCounts) != 0 {
		t.Errorf("the credential is still charged: %v", u.pins.inputCounts)
	}
}

func TestATakesWaysAreKeptAndChargedFromLevelFive(t *testing.T) {
	for at, want := range map[level.Level]int{level.Four: 0, level.Five: 3} {
		u, _ := cloner(t)
		u.totals.Level = int32(at)
		ways := &pb.TakeWays{Guards: []*pb.TakeWays_Guard{{Acl: make([]byte, 2*wire.InputBytes)}}, Links: [][]byte{{1}}}
		u.changeTake(&pb.TakeRequest{Ticket: &pb.Ticket{}, Dir: top, Id: 1, Ways: ways})
		if loaded := loadPins(u.state); loaded.inputCounts[0] != want || !proto.Equal(loaded.inputs[1].GetWays(), ways) && want > 0 {
			t.Errorf("at level %d the take counts as %v, and has %v", at, loaded.inputCounts, loaded.inputs[1])
		}
		u.changeTake(&pb.TakeRequest{Ticket: &pb.Ticket{}, Action: pb.TakeRequest_CANCEL, Dir: top, Id: 1})
		if len(u.pins.inputCounts) != 0 {
			t.Errorf("at level %d the credential is still charged: %v", at, u.pins.inputCounts)
		}
	}
}
