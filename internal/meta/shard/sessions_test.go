package shard

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// openWith begins a session under a credential, and acts in it.
func (w *world) openWith(credential uint64) realm.Session {
	open := &pb.TimelineCommand_Open{Open: &pb.OpenSessionRequest{Nonce: w.next()}}
	w.session = w.onTimeline(&pb.TimelineCommand{Caller: &pb.Holder{Serial: credential}, What: open}).(*pb.OpenSessionReply).Session
	w.advance()
	return realm.Session(w.session)
}

// restartWithShare gives each credential a small share of the first shard.
func (w *world) restartWithShare(own, common int) {
	w.restart()
	w.shards[1].ownFiles, w.shards[1].commonFiles = own, common
	_ = w.shards[1].Load(w.db)
}

// untilRefused returns how many steps succeed, up to a limit.
func (w *world) untilRefused(want syscall.Errno, step func() *pb.Step) int {
	w.Helper()
	const limit = 100
	for count := range limit {
		if errno := w.try(step()); errno == want {
			return count
		} else if errno != 0 {
			w.Fatalf("the refusal is %v, want %v", errno, want)
		}
	}
	return limit
}

func (w *world) creating() *pb.Step {
	step := w.making(fmt.Sprint("f", w.next()), syscall.S_IFREG)
	step.GetMake().Lease = true
	return step
}

func (w *world) locking() *pb.Step {
	name := fmt.Sprint("f", w.next())
	w.do(w.making(name, syscall.S_IFREG))
	return &pb.Step{Op: &pb.Step_SetLock{SetLock: &pb.SetLock{Ino: uint64(w.ino(name)), Lock: &pb.Lock{Kind: pb.Lock_SHARED}}}}
}

func TestACredentialHasAShareOfLeasesAndOfLocks(t *testing.T) {
	for errno, step := range map[syscall.Errno]func(*world) *pb.Step{syscall.ENFILE: (*world).creating, syscall.ENOLCK: (*world).locking} {
		w := newWorld(t)
		w.restartWithShare(2, 10)
		gets := func(who string, want int) {
			t.Helper()
			if got := w.untilRefused(errno, func() *pb.Step { return step(w) }); got != want {
				t.Errorf("%s gets %d files before %q, want %d", who, got, errno, want)
			}
		}
		greedy := w.openWith(7)
		gets("the first session", 12)
		w.restartWithShare(2, 10)
		fellow := w.openWith(7)
		gets("its fellow", 2)
		w.openWith(8)
		gets("another credential", 12)
		w.session = uint64(greedy)
		w.fence()
		w.advance()
		w.session = uint64(fellow)
		gets("the fellow, once the first has ended,", 10)
	}
}

func TestMarksAndUnsweptFilesCountAgainstTheShare(t *testing.T) {
	w := newWorld(t)
	w.restartWithShare(0, 10)
	w.do(w.making("other", syscall.S_IFREG))
	id := w.openWith(7)
	w.untilRefused(syscall.ENFILE, w.creating)
	changes := &pb.Changes{Mark: 1}
	for ino := range w.shards[1].leased[id] {
		changes.Releases, changes.Unfinished = append(changes.Releases, uint64(ino)), append(changes.Unfinished, uint64(ino))
	}
	w.do(&pb.Step{Op: &pb.Step_Changes{Changes: changes}})
	acquire := func(ino uint64) error {
		command := &pb.ShardCommand_Acquire_{Acquire: &pb.ShardCommand_Acquire{Session: w.session, Ino: ino}}
		err, _ := w.apply(w.shards[1], &pb.ShardCommand{What: command}).(error)
		return err
	}
	if err := acquire(uint64(w.ino("other"))); !errors.Is(err, syscall.ENFILE) {
		t.Errorf("a lease beyond the share gives %v", err)
	}
	if err := acquire(changes.Releases[0]); err != nil {
		t.Errorf("a file that is open for writing already cannot be written on: %v", err)
	}

	// A command that is busy with closed files leaves the marks to the sweep.
	w.fence()
	events := &pb.Events{Events: w.line.Events(w.db, w.shards[1].totals.Position, 1)}
	w.apply(w.shards[1], &pb.ShardCommand{Finished: slices.Repeat([]*pb.Mark{{}}, marksPerSnapshot), What: &pb.ShardCommand_Advance{Advance: events}})
	left := w.shards[1].writing(id)
	w.restartWithShare(0, 10)
	w.openWith(7)
	if got := w.untilRefused(syscall.ENFILE, w.creating); left == 0 || got != 10-left {
		t.Errorf("with %d files yet to be swept, the next session gets %d of 10", left, got)
	}
	w.apply(w.shards[1], w.shards[1].nextSweep())
	if got := w.untilRefused(syscall.ENFILE, w.creating); got != left {
		t.Errorf("the sweep of %d files has made room for %d", left, got)
	}
}

func TestARepeatGetsItsOutcomesWithoutHugeInodes(t *testing.T) {
	w := newWorld(t)
	w.do(w.making("f", syscall.S_IFREG))
	f := uint64(w.ino("f"))
	w.do(&pb.Step{Op: &pb.Step_SetXattr{SetXattr: &pb.SetXattr{Ino: f, Xattr: &pb.Xattr{Name: []byte("user.a"), Value: make([]byte, 63<<10)}}}})
	steps := slices.Repeat([]*pb.Step{{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: f}}}}, 9)
	steps = append(steps, w.making("g", syscall.S_IFREG), w.making("g", syscall.S_IFREG))
	request := &pb.CommitRequest{Header: &pb.Header{Session: w.session}, Number: w.next(), Steps: steps}
	commit := func() []*pb.Outcome {
		return w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Commit{Commit: request}}).(*answer).outcomes
	}
	first := commit()
	if size := proto.Size(w.shards[1].sessions[realm.Session(w.session)]); size > 100 {
		t.Errorf("the session's record in memory has %d bytes", size)
	}
	w.restart()
	again := commit()
	if size := proto.Size(&pb.ShardAnswer{Outcomes: again}); size > maxRememberedBytes+1<<10 {
		t.Errorf("%d bytes are remembered", size)
	}
	sameErrno := func(a, b *pb.Outcome) bool { return a.Errno == b.Errno }
	if len(first) != len(steps) || !slices.EqualFunc(first, again, sameErrno) || !proto.Equal(first[9].Inodes[0], again[9].Inodes[0]) {
		t.Errorf("the repeat has other errnos, or has made another file: %v", again[9:])
	}
}

func TestClaimsOutlastARestartAndGoWithTheSession(t *testing.T) {
	w := newWorld(t)
	step, _ := w.writing("f")
	step.GetChanges().Claims = &pb.Claims{Next: 9, Pending: []uint64{4}}
	w.do(step)
	w.restart()
	for claim, late := range map[uint64]bool{3: true, 4: false, 9: false} {
		command := &pb.ShardCommand_Acquire_{Acquire: &pb.ShardCommand_Acquire{Session: w.session, Ino: uint64(w.ino("f")), Claim: claim}}
		if err, _ := w.apply(w.shards[1], &pb.ShardCommand{What: command}).(error); wire.Is(err, pb.Failure_MALFORMED) != late {
			t.Errorf("request %d gives %v", claim, err)
		}
	}
	w.fence()
	w.advance()
	if keys := w.shards[1].keys; kv.Any(w.db, keys.answers) || kv.Any(w.db, keys.claims) {
		t.Error("the session has left its answer or its claims behind")
	}
}

func TestALeaseKeepsNoCopyOfManyLinks(t *testing.T) {
	if few := leaseOf(&pb.Inode{Parents: []uint64{1, 2, 1, 3, 4, 4}}); few.partial || !slices.Equal(few.parents, []uint64{1, 2, 3, 4}) {
		t.Errorf("a file in four directories has the lease %+v", few)
	}
	if many := leaseOf(&pb.Inode{Parents: []uint64{1, 2, 3, 4, 5, 1}}); !many.partial || cap(many.parents) > maxCopiedParents {
		t.Errorf("a file in five has %+v", many)
	}
}

// acquiring asks for the lease of a new file, for a write-back or for another write.
func (w *world) acquiring(name string, writeBack bool) error {
	w.do(w.making(name, syscall.S_IFREG))
	request := &pb.ShardCommand_Acquire{Session: w.session, Ino: uint64(w.ino(name)), WriteBack: writeBack}
	err, _ := w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Acquire_{Acquire: request}}).(error)
	return err
}

func TestWriteBacksHaveAsManyLeasesAgainAsTheirSession(t *testing.T) {
	const limit = 5
	w := newWorld(t)
	w.shards[1].maxHeld = limit
	w.untilRefused(syscall.ENFILE, w.creating)
	if err := w.acquiring("written", false); !errors.Is(err, syscall.ENFILE) {
		t.Errorf("a write beyond the limit gives %v", err)
	}
	for i := range limit {
		if err := w.acquiring(fmt.Sprint("mapped", i), true); err != nil {
			t.Errorf("write-back %d gives %v", i, err)
		}
	}
	if err := w.acquiring("more", true); !errors.Is(err, syscall.ENFILE) {
		t.Errorf("a write-back beyond twice the limit gives %v", err)
	}
}

func TestLeasesOfWriteBacksBeyondTheLimitOutlastARestartAndEndWithTheirSession(t *testing.T) {
	const limit = 5
	w := newWorld(t)
	id := w.openWith(7)
	w.shards[1].maxHeld = limit
	w.untilRefused(syscall.ENFILE, w.creating)
	for i := range limit {
		if err := w.acquiring(fmt.Sprint("mapped", i), true); err != nil {
			t.Fatal(err)
		}
	}
	w.restart()
	w.shards[1].maxHeld = limit
	if held, errno := w.shards[1].writing(id), w.try(w.creating()); held != 2*limit || errno != syscall.ENFILE {
		t.Errorf("after a restart it has %d leases, and a create gives %v", held, errno)
	}
	w.fence()
	w.advance()
	if held := w.shards[1].writing(id); held != 0 {
		t.Errorf("after its end it has %d leases", held)
	}
}

// A program that ends closes none of its files until this write-back is over.
func TestAWriteBackGetsALeaseThoughItsSessionHasUsedUpTheShare(t *testing.T) {
	w := newWorld(t)
	w.restartWithShare(0, 10)
	w.openWith(7)
	acquire := func(name string, mark uint64) error {
		request := &pb.ShardCommand_Acquire{Session: w.session, Ino: uint64(w.ino(name)), WriteBack: true, Mark: mark}
		err, _ := w.apply(w.shards[1], &pb.ShardCommand{What: &pb.ShardCommand_Acquire_{Acquire: request}}).(error)
		return err
	}
	w.do(w.making("mapped", syscall.S_IFREG))
	w.do(w.making("late", syscall.S_IFREG))
	mapping := acquire("mapped", 1)
	w.untilRefused(syscall.ENFILE, w.creating)
	if err := errors.Join(mapping, acquire("mapped", 0)); err != nil {
		t.Error(err)
	}
	if err := acquire("late", 2); !errors.Is(err, syscall.ENFILE) {
		t.Errorf("a mapping whose write-back could get no lease gives %v", err)
	}
}
