package timeline

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/share"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestACredentialHasAShareOfStuckClients(t *testing.T) {
	l := &leader{stuck: map[realm.Session]*stuckClient{}, stuckShare: share.Ledger{Common: 2}}
	stuck := func(session, serial uint64) error {
		_, err := l.noteStuckLocked(credential.Holder{Serial: serial}, &pb.HeartbeatRequest{Session: session})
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

func TestACredentialHasAShareOfWaitsForWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &leader{flushes: map[[2]uint64]flushWait{}, flushShare: share.Ledger{Own: 1, Common: 1}}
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
