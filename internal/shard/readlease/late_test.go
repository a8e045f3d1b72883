package readlease

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestALateHolderAndItsNewSessionsDelayOnlyOneChange(t *testing.T) {
	const early, late, reopened, stranger realm.Session = 10, 11, 21, 22
	const short = wire.LeaseTerm / wire.ShortTermDivisor
	onBench(t, func(b *bench) {
		claims := map[realm.Session]*pb.LeaseClaim{}
		// delay lets a session hold a lease and fall silent, and returns how long a change then waits.
		delay := func(session realm.Session, credential uint64) time.Duration {
			for range 3 {
				time.Sleep(quietTime)
				if claims[session] == nil {
					claims[session] = &pb.LeaseClaim{}
				}
				answer := b.table.Begin(session, claims[session], 0)
				answer.For(Reader{Credential: credential, Position: 20})
				answer.Grant(shot, allowed)
				news := answer.Finish()
				claims[session] = &pb.LeaseClaim{Term: news.Term, Serial: news.Serial, Heard: news.Latest}
			}
			return b.wait(b.recall(shot))
		}
		want(b, "the first delay", delay(late, 7), wire.LeaseTerm)
		want(b, "the second", delay(late, 7), short)
		want(b, "that of its new session", delay(reopened, 7), short)
		want(b, "that of an older session with its credential", delay(early, 7), wire.LeaseTerm)
		want(b, "that of a new session with another", delay(stranger, 8), wire.LeaseTerm)
		time.Sleep(probation)
		want(b, "its delay after the probation", delay(late, 7), wire.LeaseTerm)
	})
}

func TestNothingIsGrantedWhileAChangeIsPostponed(t *testing.T) {
	onBench(t, func(b *bench) {
		b.read(shot)
		change := b.recall(shot)
		want(b, "held up by a silent holder", change.IsHeldUp(b.Context()), true)
		change.Postpone()
		for range 2 * maxRefusals {
			want(b, "grants", b.read(shot), 0)
		}
		time.Sleep(reserveTime)
		want(b, "grants once the change has stayed away", b.read(shot), 1)
	})
}
