package timeline

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestOnlyItsSessionNamesADraft(t *testing.T) {
	u, _ := cloner(t)
	take := func(draft bool) (session, sequence uint64) {
		session = u.open(&pb.OpenSessionRequest{Nonce: u.next()}).(*pb.OpenSessionReply).Session
		request := &pb.HoldPinsRequest{Ticket: &pb.Ticket{Session: session, Number: 1}, Take: &pb.PinChoice{Dir: top, Draft: draft}}
		return session, u.holdPins(request).(*pb.PinHolds).Taken
	}
	name := func(what string, session, sequence uint64, want syscall.Errno) {
		t.Helper()
		request := &pb.CreateSnapshotRequest{Ticket: &pb.Ticket{Session: session}, Snapshot: &pb.Snapshot{Dir: top, Name: []byte(what)}, Draft: sequence}
		if got := u.createAsked(request); syscall.Errno(got.Errno) != want || want == 0 && got.Snapshot.Sequence != sequence {
			t.Errorf("naming %s gives %v", what, got)
		}
	}
	taker, draft := take(true)
	task, pin := take(false)
	fenced, second := take(true)
	if draft == 0 || pin <= draft || second <= pin {
		t.Fatalf("the drafts %d and %d and the pin %d are not apart", draft, second, pin)
	}
	u.end(&pb.EndSessionRequest{Session: fenced, Reason: "silent"})
	name("a fenced session's draft", fenced, second, syscall.ESTALE)
	name("another's draft", task, draft, syscall.ESTALE)
	name("a task's pin", task, pin, syscall.ESTALE)
	name("its own draft", taker, draft, 0)
	name("it again", taker, draft, syscall.ESTALE)
	if len(u.pins.snapshots) != 1 || len(loadPins(u.state).snapshots) != 1 {
		t.Errorf("more than the task's pin is left: %v", u.pins.snapshots)
	}
}
