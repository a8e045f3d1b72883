package readlease

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// asks has a session ask for twenty leases, and returns the answer.
func (b *bench) asks(session realm.Session, credential uint64, claim *pb.LeaseClaim) *pb.Leases {
	answer := b.table.Begin(session, credential, claim, 0)
	for dir := range uint64(20) {
		answer.Grant(wire.ContentsLease(uint64(realm.DirIno(1, realm.Position(dir+1)))), allowed)
	}
	return answer.Finish()
}

func claimAfter(news *pb.Leases, tick uint64) *pb.LeaseClaim {
	return &pb.LeaseClaim{Term: news.Term, Serial: news.Serial, Heard: news.Latest, Tick: tick}
}

func TestACredentialHasAShareOfLeasesThatIdleSessionsGiveUp(t *testing.T) {
	onBench(t, func(b *bench) {
		b.table.shares = share.Ledger{Own: 2, Common: 10}
		first := b.asks(1, 7, &pb.LeaseClaim{Tick: 1})
		want(b, "the first session's leases", len(first.Granted), 12)
		want(b, "its fellow's", len(b.asks(2, 7, &pb.LeaseClaim{Tick: 1}).Granted), 2)
		want(b, "another credential's", len(b.asks(3, 8, &pb.LeaseClaim{Tick: 1}).Granted), 12)
		b.table.Reported(1, claimAfter(first, 2), true)
		b.table.Sweep(func(realm.Session) bool { return false })
		want(b, "the fellow's, once the first has left", len(b.asks(2, 7, &pb.LeaseClaim{Tick: 2}).Granted), 12)
	})
}

func TestARecalledLeaseCountsUntilItsHolderHasReported(t *testing.T) {
	onBench(t, func(b *bench) {
		b.table.shares = share.Ledger{Own: 2, Common: 10}
		for _, lease := range b.asks(1, 7, &pb.LeaseClaim{Tick: 1}).Granted {
			b.recall(wire.ReadLease(lease)).End()
		}
		time.Sleep(2 * quietTime)
		want(b, "a fellow's leases, before the acknowledgement", len(b.asks(2, 7, &pb.LeaseClaim{Tick: 1}).Granted), 2)
		claim := claimAfter(b.table.News(1), 2)
		want(b, "the holder's, before its report", len(b.asks(1, 7, claim).Granted), 0)
		b.table.Reported(1, claim, false)
		want(b, "the holder's, after it", len(b.asks(1, 7, claim).Granted), 12)
		b.table.Sweep(func(realm.Session) bool { return false })
		want(b, "recalls that are kept", len(b.table.unreported), 0)
	})
}
