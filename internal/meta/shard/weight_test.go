package shard

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestASessionHoldsOnlyWhatOneCommandCanFree(t *testing.T) {
	const limit = 5
	w := newWorld(t)
	create := func(i int) *pb.Step {
		place := &pb.Place{Dir: uint64(realm.Root), Name: fmt.Append(nil, i)}
		return &pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: place, Mode: syscall.S_IFREG, Lease: true}}}
	}
	lock := func(i int, kind pb.Lock_Kind) *pb.Step {
		return &pb.Step{Op: &pb.Step_SetLock{SetLock: &pb.SetLock{Ino: uint64(realm.FileIno(1, uint64(i+1))), Lock: &pb.Lock{Kind: kind}}}}
	}
	for i := range limit {
		w.do(create(i))
		w.do(lock(i, pb.Lock_SHARED))
	}
	w.restart()
	w.shards[1].maxHeld = limit
	if leasing, locking := w.try(create(limit)), w.try(lock(limit, pb.Lock_SHARED)); leasing != syscall.ENFILE || locking != syscall.ENOLCK {
		t.Errorf("one more lease got %v, and one more lock %v", leasing, locking)
	}
	w.do(&pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Releases: []uint64{uint64(w.ino("/0"))}}}})
	w.do(create(limit))
	w.do(lock(0, pb.Lock_UNLOCKED))
	w.do(lock(limit, pb.Lock_SHARED))
	w.fence()
	w.advance()
	if m := w.shards[1]; len(m.leases)+len(m.leased) > 0 {
		t.Errorf("after the fence, the shard has leases %v and %v", m.leases, m.leased)
	}
}

// Others can add links after a client has accepted the writes.
func TestAClientsStepIsTakenHoweverDeepItsFilesLinksAre(t *testing.T) {
	const depth = 40
	w := newWorld(t)
	w.mkdir("/shot", "/deep")
	bottom := "/deep"
	for range depth {
		bottom += "/d"
		w.mkdir(bottom)
	}
	var versions []*pb.Version
	for i := range wire.SureStepFiles {
		path := fmt.Sprint("/shot/", i)
		versions = append(versions, w.write(path))
		w.do(&pb.Step{Op: &pb.Step_Link{Link: &pb.Link{Ino: uint64(w.ino(path)), Place: w.place(fmt.Sprint(bottom, "/", i))}}})
	}
	all := &pb.Changes{}
	for i := range versions {
		one, _ := w.writing(fmt.Sprint("/shot/", i))
		all.Files = append(all.Files, one.GetChanges().Files...)
	}
	step, m := &pb.Step{Op: &pb.Step_Changes{Changes: all}}, w.shards[w.ino("/shot").Shard()]
	snapshot := w.snapshot("/deep")
	w.advance()

	// As if the way up from each link were far longer.
	m.maxStepWeight = 4 * depth * wire.AncestorWeight
	if !m.newScale(w.db).addChanges(step.GetChanges()) {
		t.Error("the leader would refuse the step")
	}
	if done, _ := w.offer(w.next(), step).(*answer); done == nil || done.outcomes[0].Errno != 0 {
		t.Fatalf("the files did not share their search: %v", done)
	}
	for i, version := range versions {
		w.holds(snapshot, fmt.Sprint(strings.TrimPrefix(bottom, "/deep"), "/", i), version)
	}
}
