package shard

import (
	"context"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// pinners are sessions of one credential at a new leader, which gives them a tiny share.
type pinners struct {
	*world
	*guests
	ctx context.Context
	ids []realm.Session
}

func newPinners(t *testing.T, count int) *pinners {
	p := &pinners{world: newWorld(t), ctx: wire.WithCaller(t.Context(), credential.Holder{Serial: 7})}
	for range count {
		p.ids = append(p.ids, p.openWith(7))
	}
	p.guests = newGuests(p.shards[1])
	p.pinShare = share.Ledger{Own: 1, Common: 3}
	return p
}

func (p *pinners) reports(id realm.Session, unpinBelow uint64, open ...uint64) {
	request := &pb.AttendRequest{Header: &pb.Header{Session: uint64(id)}, Open: open, UnpinBelow: unpinBelow, Leaving: true}
	p.attend(p.ctx, request, func() {})
}

func (p *pinners) ticks(count int) {
	for range count {
		p.tend(p.shards[1])
	}
}

func (p *pinners) kept(files []uint64) (count int) {
	for _, ino := range files {
		if !p.condemn(p.read(realm.Root), realm.Ino(ino), 0) {
			count++
		}
		p.forget(realm.Ino(ino))
	}
	return count
}

func someFiles(first, count uint64) (files []uint64) {
	for i := range count {
		files = append(files, uint64(realm.FileIno(1, first+i)))
	}
	return files
}

func TestPinsBeyondTheShareKeepTheirFilesAndNoOthers(t *testing.T) {
	p, files := newPinners(t, 2), someFiles(1, 1000)
	check := func(when string, want int) {
		t.Helper()
		if got := p.kept(someFiles(1, 2000)); got != want || len(p.pinned) > 5 {
			t.Errorf("%s, %d files are kept, want %d; %d pins take memory", when, got, want, len(p.pinned))
		}
	}
	p.reports(p.ids[0], 1, files[:10]...)
	p.reports(p.ids[1], 1, files[10:]...)
	p.ticks(2 * ticksIn(idleLimit))
	check("after a long silence", 1000)

	for tick := range uint64(3) {
		p.reports(p.ids[0], 2+tick, files[:10]...)
		p.reports(p.ids[1], 2+tick, files[500:]...)
		p.ticks(1)
	}
	check("after some were closed", 510)

	p.fence()
	p.advance()
	p.reports(p.ids[0], 9)
	p.ticks(ticksIn(idleLimit))
	if check("when one session has ended and the other has left", 0); len(p.spills) > 0 || p.pinShare.Drawn(7) > 0 {
		t.Errorf("the credential still has %d tables, and pays for %d pins", len(p.spills), p.pinShare.Drawn(7))
	}
}

// The model is a leader whose memory has no bound. Calls and reports come late, and in any order.
func TestSpilledPinsKeepAllThatExactOnesWould(t *testing.T) {
	p, files, random := newPinners(t, 3), someFiles(1, 40), rand.New(rand.NewPCG(1, 2))
	model := *p
	model.guests = newGuests(p.shards[1])
	for step := range uint64(3000) {
		id, tick, kind := p.ids[random.IntN(3)], step/4+1+random.Uint64N(5), random.IntN(30)
		some := files[random.IntN(len(files)):]
		some = some[:min(len(some), random.IntN(6))]
		for _, leader := range []*pinners{p, &model} {
			switch {
			case kind == 0:
				leader.ticks(1)
			case kind < 15:
				leader.reports(id, tick, some...)
			case len(some) > 0:
				_ = leader.pin(p.ctx, &pb.Header{Session: uint64(id), Pin: tick}, realm.Ino(some[0]), realm.Live) // None is doomed.
			}
		}
		for ino := range model.pinned {
			if !p.isPinned(p.read(ino), ino) {
				t.Fatalf("step %d has lost the pin of inode %d", step, ino)
			}
		}
	}
}

func TestASilentSessionKeepsItsFilesThoughAllOfItsPinsHaveSpilled(t *testing.T) {
	p, files := newPinners(t, 1), someFiles(1, 10)
	p.pinShare = share.Ledger{}
	p.reports(p.ids[0], 1, files...)
	p.ticks(2 * ticksIn(idleLimit))
	if kept := p.kept(files); kept != len(files) {
		t.Errorf("%d of %d open files are kept", kept, len(files))
	}
}

func TestASpilledPinOutlastsAnEarlierOneThatComesLate(t *testing.T) {
	p, files := newPinners(t, 1), someFiles(1, 2)
	p.pinShare = share.Ledger{}
	for i, pin := range []uint64{9, 3} {
		_ = p.pin(p.ctx, &pb.Header{Session: uint64(p.ids[0]), Pin: pin}, realm.Ino(files[i]), realm.Live) // None is doomed.
	}
	p.reports(p.ids[0], 5)
	if p.ticks(3); p.kept(files[:1]) != 1 {
		t.Error("a report that was made before the file was opened has ended its pin")
	}
}

func TestSpilledPinsKeepNoFileOutsideTheCredentialsSubtrees(t *testing.T) {
	p := newPinners(t, 1)
	p.pinShare = share.Ledger{}
	// Both directories must be on the first shard, like the top one.
	var dirs []string
	for name := "d"; len(dirs) < 2; name += "d" {
		if p.mkdir(name); p.ino(name).Shard() == 1 {
			dirs = append(dirs, name)
		}
	}
	var files []uint64
	for _, dir := range dirs {
		p.do(p.making(dir+"/f", syscall.S_IFREG))
		files = append(files, uint64(p.ino(dir+"/f")))
		p.shards[1].totals.Serial += spillBits - 1
	}
	p.ctx = wire.WithCaller(t.Context(), credential.Holder{Serial: 7, Subtrees: []realm.Ino{p.ino(dirs[0])}})
	p.reports(p.ids[0], 1, files[0])
	for _, dir := range dirs {
		p.do(p.removing(dir + "/f"))
	}
	if !p.spills[7].mayHave(realm.Ino(files[1])) {
		t.Fatal("the files do not share a bit")
	}
	if own, hidden := p.kept(files[:1]), p.kept(files[1:]); own != 1 || hidden != 0 {
		t.Errorf("%d open files are kept, and %d that the credential never saw", own, hidden)
	}
}

func TestASessionThatHasEndedCannotKeepItsPinsByMakingMore(t *testing.T) {
	p, files := newPinners(t, 1), someFiles(1, 100)
	p.reports(p.ids[0], 1, files[1:]...)
	p.fence()
	p.advance()
	for range ticksIn(wire.LongPoll + 2*time.Second) {
		_ = p.pin(p.ctx, &pb.Header{Session: uint64(p.ids[0]), Pin: 2}, realm.Ino(files[0]), realm.Live) // It is not doomed.
		p.ticks(1)
	}
	if kept := p.kept(files[1:]); kept > 0 {
		t.Errorf("%d files that the session had open are kept", kept)
	}
}

func TestASessionThatNeverAttendsGathersNoContexts(t *testing.T) {
	p := newPinners(t, 1)
	p.writing("leased")
	p.write("closed")
	for _, name := range []string{"leased", "closed"} {
		p.push(p.ids[0], p.ino(name), &pb.Context{Sequence: 1})
	}
	p.ticks(1)
	if contexts := p.guest(p.ids[0]).contexts; len(contexts) != 1 || contexts[p.ino("leased")] == nil {
		t.Errorf("the session has yet to be told of %v", contexts)
	}
}
