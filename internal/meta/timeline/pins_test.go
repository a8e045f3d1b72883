package timeline

import (
	"maps"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestASessionAndACredentialHaveAShareOfPins(t *testing.T) {
	u, _ := cloner(t)
	var foreign uint64 // Another credential's pin, which each request claims to hold.
	// hoard opens a session, which takes new pins until it is refused, and is then fenced.
	hoard := func(serial uint64) (session uint64, holds *pb.PinHolds) {
		u.caller = &pb.Holder{Serial: serial}
		session = u.open(&pb.OpenSessionRequest{Nonce: u.next()}).(*pb.OpenSessionReply).Session
		for holds = (&pb.PinHolds{}); holds.Errno == 0 && holds.Number <= wire.MaxSessionPins; {
			holds = u.holdPins(&pb.HoldPinsRequest{
				Ticket: &pb.Ticket{Session: session, Number: holds.Number + 1}, Sequences: append(holds.Sequences, foreign),
				Take: &pb.PinChoice{Dir: top, Position: u.totals.Position},
			}).(*pb.PinHolds)
		}
		if syscall.Errno(holds.Errno) != syscall.EDQUOT {
			t.Fatalf("a session that holds %d pins gets the errno %d", len(holds.Sequences), holds.Errno)
		}
		u.end(&pb.EndSessionRequest{Session: session, Reason: "silent"})
		return session, holds
	}
	first, _ := hoard(7)
	for range wire.MaxCredentialPins / wire.MaxSessionPins {
		hoard(7)
	}
	if count := len(u.pins.snapshots); count != wire.MaxCredentialPins {
		t.Fatalf("one credential has %d pins", count)
	}
	_, others := hoard(8)
	foreign = others.Sequences[1]
	if _, holds := hoard(7); len(others.Sequences) != wire.MaxSessionPins || len(holds.Sequences) != 0 {
		t.Errorf("another credential gets %d, and the first then holds %d of those", len(others.Sequences), len(holds.Sequences))
	}
	u.breakPin(others.Sequences[0])
	u.releasePins(realm.Session(first))
	if _, holds := hoard(7); len(holds.Sequences) != wire.MaxSessionPins {
		t.Errorf("once one session's pins have expired, the next gets %d", len(holds.Sequences))
	}
	loaded := loadPins(u.state)
	if !maps.Equal(loaded.holders, u.pins.holders) || !maps.Equal(loaded.sessions, u.pins.sessions) || !maps.EqualFunc(loaded.credentials, u.pins.credentials, maps.Equal) {
		t.Error("a replica that restarts has other counts")
	}
}
