package shard

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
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

func TestNoCommandOfARollbackRewritesManyLargeInodes(t *testing.T) {
	const files, size = 100, 60 << 10
	w := newWorld(t)
	for i := range files {
		path := fmt.Sprint("/", i)
		w.do(&pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: w.place(path), Mode: syscall.S_IFREG, Lease: true}}})
		xattr := &pb.Xattr{Name: []byte("user.padding"), Value: make([]byte, size)}
		w.do(&pb.Step{Op: &pb.Step_SetXattr{SetXattr: &pb.SetXattr{Ino: uint64(w.ino(path)), Xattr: xattr}}})
	}
	root := &pb.Place{Dir: uint64(realm.Root)}
	job := &pb.Restore{Snapshot: w.snapshot(""), Source: root, Target: root, Occupant: root.Dir, Undo: &pb.Snapshot{Name: []byte("undo")}}
	request := &pb.RestoreRequest{Ticket: &pb.Ticket{Session: w.session, Number: w.next()}, Restore: job}
	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Restore{Restore: request}})
	w.advance()

	m, before := w.shards[1], 0
	for rest := m.openFiles(); len(rest) > 0; {
		var command *pb.ShardCommand_Void
		command, rest = m.nextVoid(w.db, 1, rest)
		w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Void_{Void: command}})
		void := 0
		for _, lease := range m.leases {
			if lease.void {
				void++
			}
		}
		if (void-before-1)*size > sweepWeight {
			t.Fatalf("one command rewrote %d inodes of %d bytes", void-before, size)
		}
		before = void
	}
	if before != files {
		t.Errorf("%d of %d leases are void", before, files)
	}
}

func TestTrimmingCountsADeepRecordAsSeveral(t *testing.T) {
	const depth, files = 200, 2 * trimBudget
	w := newWorld(t)
	var dirs []string
	for i := range depth {
		dirs = append(dirs, strings.Repeat("/d", i+1))
	}
	w.mkdir(dirs...)
	bottom := dirs[depth-1]
	for i := range files {
		w.do(w.making(fmt.Sprint(bottom, "/", i), syscall.S_IFREG))
	}
	m := w.shards[w.ino(bottom).Shard()]
	w.snapshot("") // Each search has to climb to this one.
	newer := w.snapshot("")
	for i := range files {
		w.do(w.removing(fmt.Sprint(bottom, "/", i)))
	}
	for _, dir := range slices.Backward(dirs) {
		w.do(w.removing(dir))
	}
	w.delete(newer)

	_, untrimmed := m.records.Old()
	var commands uint64
	for ; m.records.NeedsTrim(); commands++ {
		w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: trimBudget}})
	}
	if commands < 4*untrimmed/trimBudget {
		t.Errorf("%d commands trimmed %d records that are up to %d levels deep", commands, untrimmed, depth)
	}
}
