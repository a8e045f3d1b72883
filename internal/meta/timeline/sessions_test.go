package timeline

import (
	"errors"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestACredentialHasAShareOfStuckClients(t *testing.T) {
	l := &leader{stuck: map[realm.Session]*stuckClient{}, overflows: map[uint64]*overflow{}, stuckShare: share.Ledger{Common: 2}}
	stuck := func(session, serial uint64) error {
		_, err := l.noteStuckLocked(credential.Holder{Serial: serial}, netip.Addr{}, &pb.HeartbeatRequest{Session: session})
		return err
	}
	if err := errors.Join(stuck(1, 7), stuck(2, 7), stuck(2, 7), stuck(3, 8)); err != nil || !errors.Is(stuck(4, 7), syscall.EUSERS) {
		t.Errorf("%d clients are listed: %v", len(l.stuck), err)
	}
	for range 6 * wire.HeartbeatEvery / tick {
		l.forgetOldLocked()
	}
	if err := stuck(4, 7); err != nil {
		t.Errorf("after the others fell silent: %v", err)
	}
}

func TestAStuckMountIsListedWhateverAnotherMachineReports(t *testing.T) {
	l := &leader{stuck: map[realm.Session]*stuckClient{}, overflows: map[uint64]*overflow{}, stuckShare: share.Ledger{Common: 2}}
	report := func(address string, first, last uint64) {
		for session := first; session <= last; session++ {
			_, _ = l.noteStuckLocked(credential.Holder{Serial: 7}, netip.MustParseAddr(address), &pb.HeartbeatRequest{Session: session}) // Only the list counts.
		}
	}
	const honest = 1000
	report("192.0.2.1", 1, honest-1)
	report("192.0.2.2", honest, honest)
	report("192.0.2.1", 1, honest-1)
	if l.stuck[honest] == nil || len(l.stuck) != 2+placesPerMachine+1 {
		t.Errorf("%d clients are listed, and the honest one as %v", len(l.stuck), l.stuck[honest])
	}
	for range 6 * wire.HeartbeatEvery / tick {
		l.forgetOldLocked()
	}
	if len(l.stuckPlaces.count) > 0 {
		t.Errorf("silent clients keep their places: %v", l.stuckPlaces.count)
	}
}

// No address tells these reports apart.
func TestAStuckMountIsListedOrElseTheListSaysThatItIsIncomplete(t *testing.T) {
	l := &leader{stuck: map[realm.Session]*stuckClient{}, overflows: map[uint64]*overflow{}, stuckShare: share.Ledger{Common: 2}}
	report := func(sessions ...uint64) {
		l.forgetOldLocked()
		for _, session := range sessions {
			_, _ = l.noteStuckLocked(credential.Holder{Name: "farm", Serial: 7}, netip.Addr{}, &pb.HeartbeatRequest{Session: session}) // Only the list counts.
		}
	}
	const honest = 3
	if report(1, 2); len(l.overflowing()) > 0 {
		t.Errorf("all are listed, but the list names %v", l.overflowing())
	}
	for range 2 * forgetStuckAfter / tick {
		report(1, 2, honest, 1, 2)
		if named := l.overflowing(); len(named) != 1 || named[0].Name != "farm" || named[0].Serial != 7 {
			t.Fatalf("two reports have kept the third out, and the list names %v", named)
		}
	}
	for range 3 * forgetStuckAfter / tick {
		report(honest)
	}
	if l.stuck[honest] == nil || len(l.overflowing()) > 0 {
		t.Errorf("once the others are silent it is listed as %v, and the list names %v", l.stuck[honest], l.overflowing())
	}
}

// leaderWithSessions lets each have one wait for writers, and their credential one more.
func leaderWithSessions(ids ...realm.Session) *leader {
	m := &Machine{totals: &pb.TimelineTotals{Position: 100}, sessions: map[realm.Session]*pb.TimelineSession{}}
	for _, id := range ids {
		m.sessions[id] = &pb.TimelineSession{}
	}
	return &leader{Service: &Service{machine: m}, flushes: map[[2]uint64]flushWait{}, flushShare: share.Ledger{Own: 1, Common: 1}}
}

func TestAnEndedSessionsWaitsForWritersAreForgotten(t *testing.T) {
	l := leaderWithSessions(1, 2)
	for _, ticket := range []*pb.Ticket{{Session: 1, Number: 1}, {Session: 1, Number: 2}, {Session: 2, Number: 1}} {
		if _, err := l.flushDeadline(credential.Holder{Serial: 7}, ticket, maxFlush); err != nil {
			t.Fatal(err)
		}
	}
	delete(l.machine.sessions, 1)
	l.forgetOldLocked()
	if _, kept := l.flushes[[2]uint64{2, 1}]; !kept || len(l.flushes) != 1 || l.flushShare.Drawn(7) != 0 {
		t.Errorf("only the live session's wait should be left: %v", l.flushes)
	}
}

func TestACredentialHasAShareOfWaitsForWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := leaderWithSessions(1, 2)
		wait := func(session, number uint64) error {
			_, err := l.flushDeadline(credential.Holder{Serial: 7}, &pb.Ticket{Session: session, Number: number}, time.Second)
			return err
		}
		if err := errors.Join(wait(1, 1), wait(1, 2), wait(1, 2), wait(2, 1)); err != nil || !wire.Is(wait(1, 3), pb.Failure_UNAVAILABLE) {
			t.Errorf("%d waits are remembered: %v", len(l.flushes), err)
		}
		time.Sleep(2 * maxFlush)
		l.forgetOldLocked()
		if err := wait(1, 3); err != nil {
			t.Errorf("after the others were over: %v", err)
		}
	})
}
