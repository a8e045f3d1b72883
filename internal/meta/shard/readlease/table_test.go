package readlease

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	reader, writer realm.Session = 1, 2

	shot, assets wire.ReadLease = 10, 12
)

// bench is a table on a simulated clock, and what one reader has heard from it.
type bench struct {
	*testing.T
	table *Table
	news  *pb.Leases
	tick  uint64
}

func onBench(t *testing.T, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) { test(&bench{T: t, table: New(1)}) })
}

func allowed() bool { return true }

// claim acknowledges all that the reader has heard.
func (b *bench) claim() *pb.LeaseClaim {
	b.tick++
	return &pb.LeaseClaim{Term: b.news.GetTerm(), Serial: b.news.GetSerial(), Heard: b.news.GetLatest(), Tick: b.tick}
}

// read returns how many of the leases the reader is granted.
func (b *bench) read(leases ...wire.ReadLease) int {
	answer := b.table.Begin(reader, 0, b.claim(), 0)
	for _, lease := range leases {
		answer.Grant(lease, allowed)
	}
	b.news = answer.Finish()
	return len(b.news.GetGranted())
}

func (b *bench) recall(leases ...wire.ReadLease) *Change {
	return b.table.Recall(Changer{Session: writer}, leases, 7)
}

// wait returns how long a change has to wait, and ends it.
func (b *bench) wait(change *Change) time.Duration {
	began := time.Now()
	if err := change.Wait(b.Context()); err != nil {
		b.Fatal(err)
	}
	change.End()
	return time.Since(began)
}

func want[T comparable](b *bench, what string, got, want T) {
	b.Helper()
	if got != want {
		b.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func TestAChangeWaitsOnlyForATermThatRuns(t *testing.T) {
	onBench(t, func(b *bench) {
		b.read(shot, assets)
		time.Sleep(100 * time.Millisecond)
		want(b, "the wait for a silent holder", b.wait(b.recall(shot)), 400*time.Millisecond)
		want(b, "the wait once its term is over", b.wait(b.recall(assets)), 0)
		b.read()
		want(b, "recalls that come with the next answer", len(b.news.Recalled), 2)
	})
}

func TestAChangeWaitsForTheRecallsOfAnEarlierOne(t *testing.T) {
	onBench(t, func(b *bench) {
		b.read(shot)
		b.recall(shot).End() // Its caller has given up.
		want(b, "the wait", b.wait(b.recall(shot)), wire.LeaseTerm)
	})
}

func TestOnlyTheRightAcknowledgementEndsAWait(t *testing.T) {
	for name, c := range map[string]struct {
		claim *pb.LeaseClaim
		wait  time.Duration
	}{
		"the right one":     {&pb.LeaseClaim{Term: 1, Serial: 1, Heard: 1}, 0},
		"an earlier recall": {&pb.LeaseClaim{Term: 1, Serial: 1}, wire.LeaseTerm},
		"another record":    {&pb.LeaseClaim{Term: 1, Serial: 2, Heard: 1}, wire.LeaseTerm},
		"another leader":    {&pb.LeaseClaim{Term: 2, Serial: 1, Heard: 1}, wire.LeaseTerm},
	} {
		onBench(t, func(b *bench) {
			b.read(shot)
			change := b.recall(shot)
			b.table.Acknowledge(reader, c.claim)
			want(b, name, b.wait(change), c.wait)
		})
	}
}

func TestNothingIsGrantedDuringAChangeOrSoonAfter(t *testing.T) {
	onBench(t, func(b *bench) {
		change := b.recall(shot)
		time.Sleep(time.Minute)
		b.table.Sweep(func(realm.Session) bool { return false })
		want(b, "grants during the change", b.read(shot), 0)
		change.End()
		want(b, "grants just after it", b.read(shot), 0)
		time.Sleep(quietTime)
		want(b, "grants later", b.read(shot), 1)
	})
}

func TestAnAnswerThatARecallOvertakesGrantsNothing(t *testing.T) {
	onBench(t, func(b *bench) {
		answer := b.table.Begin(reader, 0, b.claim(), 0)
		answer.Grant(shot, allowed)
		b.recall(shot)
		want(b, "grants", len(answer.Finish().Granted), 0)
	})
}

// A listing reads its names first and its inodes afterwards, and one lease covers both.
func TestASlowAnswerDoesNotGrantWhatItHasRefused(t *testing.T) {
	onBench(t, func(b *bench) {
		change := b.recall(shot)
		answer := b.table.Begin(reader, 0, b.claim(), 0)
		answer.Grant(shot, allowed)
		change.End()
		time.Sleep(quietTime)
		answer.Grant(shot, allowed)
		want(b, "grants", len(answer.Finish().Granted), 0)
	})
}

func TestALateRequestCannotSurrenderANewerGrant(t *testing.T) {
	onBench(t, func(b *bench) {
		late := Changer{Session: reader, Surrendered: []uint64{uint64(shot)}, Tick: b.claim().Tick}
		b.read(shot)
		b.table.Recall(late, []wire.ReadLease{shot}, 0).End()
		want(b, "the wait of the next change", b.wait(b.recall(shot)), wire.LeaseTerm)
	})
}

func TestALateFarewellDoesNotEndANewerTerm(t *testing.T) {
	onBench(t, func(b *bench) {
		b.read()
		late := b.claim()
		b.read(shot)
		b.table.Reported(reader, late, true)
		want(b, "the wait", b.wait(b.recall(shot)), wire.LeaseTerm)
	})
}

func TestANewLeaderWaitsOutItsPredecessorsTerms(t *testing.T) {
	onBench(t, func(b *bench) {
		b.table = New(2)
		want(b, "the wait of a close", b.wait(b.recall()), 0)
		want(b, "the wait of a change", b.wait(b.recall(shot)), wire.LeaseTerm)
	})
}

func TestAnEndedSessionKeepsItsTermAndIsThenForgotten(t *testing.T) {
	onBench(t, func(b *bench) {
		ended := func(realm.Session) bool { return true }
		b.read(shot, assets)
		first := b.news.Serial
		b.table.Sweep(ended)
		want(b, "the wait", b.wait(b.recall(shot)), wire.LeaseTerm)
		time.Sleep(2 * quietTime)
		b.table.Sweep(ended)
		want(b, "what the table remembers", b.table.Held()+len(b.table.holders)+len(b.table.granted)+len(b.table.changing), 0)
		b.read()
		want(b, "a new record has a higher serial", b.news.Serial > first, true)
	})
}

func TestOrphansStayUntilTheHolderHasReported(t *testing.T) {
	onBench(t, func(b *bench) {
		kept := func() bool {
			_, found := b.table.OrphansFrom()
			return found
		}
		b.read(shot, assets)
		b.recall(shot)
		b.table.Reported(reader, b.claim(), false)
		want(b, "kept after a report from before the recall", kept(), true)
		b.read()
		b.table.Reported(reader, b.claim(), false)
		want(b, "kept after a later report", kept(), false)
		b.recall(assets)
		time.Sleep(wire.FenceAfter)
		want(b, "kept while a paused holder may come back", kept(), true)
		time.Sleep(time.Hour)
		want(b, "kept while its session lasts", kept(), true)
		want(b, "sessions that are awaited", len(b.table.Unreported()), 1)
		b.table.Sweep(func(realm.Session) bool { return true })
		want(b, "kept once it has ended", kept(), false)
	})
}

func TestAHolderThatAcknowledgesNothingTakesBoundedMemory(t *testing.T) {
	onBench(t, func(b *bench) {
		for round := range wire.ReadLease(8) {
			var leases []wire.ReadLease
			for i := range wire.ReadLease(maxPerHolder / 2) {
				leases = append(leases, round*maxPerHolder+i)
			}
			b.news = nil
			b.read(leases...)
			time.Sleep(wire.LeaseTerm)
			b.wait(b.recall(leases...))
		}
		want(b, "its recalls are bounded", len(b.table.holders[reader].recalls) <= 2*maxPerHolder, true)
	})
}

func TestOnePauseGetsAHolderNoBan(t *testing.T) {
	onBench(t, func(b *bench) {
		b.read(shot, assets)
		first, second := b.recall(shot), b.recall(assets)
		var both sync.WaitGroup
		both.Go(func() { b.wait(first) })
		both.Go(func() { b.wait(second) })
		both.Wait()
		time.Sleep(2 * quietTime)
		b.read()
		want(b, "grants", b.read(shot), 1)
	})
}

func TestALeaseThatGainsManyHoldersAtOnceTellsOfACrowd(t *testing.T) {
	onBench(t, func(b *bench) {
		crowded := func(session int, lease wire.ReadLease) bool {
			answer := b.table.Begin(realm.Session(session), 0, &pb.LeaseClaim{Tick: 1}, 0)
			answer.Grant(lease, allowed)
			return answer.Crowded()
		}
		for session := 1; session <= 2*crowdSize; session++ {
			time.Sleep(time.Second / 10)
			if crowded(session, shot) {
				b.Fatal("ten new holders a second count as a crowd")
			}
		}
		time.Sleep(2 * time.Second)
		for session := 1; session <= 2*crowdSize; session++ {
			if got := crowded(session, assets); got != (session >= crowdSize) {
				b.Errorf("holder %d of a burst is told %t", session, got)
			}
		}
	})
}
