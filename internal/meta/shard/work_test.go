//go:build heavy

package shard

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// buried is a shot whose files are costly to change, though the scale cannot tell. The
// snapshots of /top have it at the bottom of a long chain, which has since been removed.
type buried struct {
	*world
	chain        []string
	paths        []string // The files are in /top/shot now,
	was          string   // and were here, below /top.
	versions     []*pb.Version
	older, newer *pb.Snapshot
}

const buriedDepth = 150

// bury calls before for each file, ahead of the snapshots.
func bury(t *testing.T, files int, before func(w *world, path string)) *buried {
	b := &buried{world: newWorld(t), was: strings.Repeat("/d", buriedDepth) + "/shot"}
	for i := range buriedDepth {
		b.chain = append(b.chain, "/top"+strings.Repeat("/d", i+1))
	}
	b.mkdir("/top")
	b.mkdir(b.chain...)
	b.mkdir("/top" + b.was)
	for i := range files {
		path := fmt.Sprint("/top", b.was, "/", i)
		b.paths, b.versions = append(b.paths, fmt.Sprint("/top/shot/", i)), append(b.versions, b.write(path))
		if before != nil {
			before(b.world, path)
		}
	}
	b.older, b.newer = b.snapshot("/top"), b.snapshot("/top")
	b.do(b.renaming("/top"+b.was, "/top/shot"))
	for _, dir := range slices.Backward(b.chain) {
		b.do(b.removing(dir))
	}
	return b
}

func (b *buried) shard() *Machine { return b.shards[b.ino("/top/shot").Shard()] }

func (b *buried) allHeldBy(snapshot *pb.Snapshot) {
	b.Helper()
	for i, version := range b.versions {
		b.holds(snapshot, fmt.Sprint(b.was, "/", i), version)
	}
}

func (b *buried) trimAll() {
	for m := b.shard(); m.records.NeedsTrim(); {
		b.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: maxTrim}})
	}
}

// overwriteAll returns one step that does so.
func (b *buried) overwriteAll() *pb.Step {
	all := &pb.Changes{}
	for _, path := range b.paths {
		step, _ := b.writing(path)
		all.Files = append(all.Files, step.GetChanges().Files...)
	}
	return &pb.Step{Op: &pb.Step_Changes{Changes: all}}
}

func takeLease(w *world, path string) { w.writing(path) }

func leaveMark(w *world, path string) {
	step, _ := w.writing(path)
	changes := step.GetChanges()
	changes.Files, changes.Unfinished, changes.Mark = nil, changes.Releases, w.next()
	w.do(step)
}

func TestACommitEndsWhenItsSearchesHaveSpentItsBudget(t *testing.T) {
	b := bury(t, 150, nil)
	request := &pb.CommitRequest{Header: &pb.Header{Session: b.session}, Number: b.next()}
	for _, path := range b.paths {
		request.Steps = append(request.Steps, &pb.Step{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: uint64(b.ino(path)), Mode: new(uint32(0o600))}}})
	}
	done := b.apply(b.shard(), &pb.ShardCommand{What: &pb.ShardCommand_Commit{Commit: request}}).(*answer)
	if n := len(done.outcomes); n == 0 || n == len(request.Steps) {
		t.Errorf("one command carried out %d of %d steps", n, len(request.Steps))
	}
}

func TestAStepOfManyCostlyFilesIsSettledInSeveralCommands(t *testing.T) {
	b := bury(t, 40, takeLease)
	b.shard().maxStepWeight = 1 << 20
	step, number, tries := b.overwriteAll(), b.next(), 0
	for err := errSettling; errors.Is(err, errLocked); tries++ {
		if tries > len(b.paths) {
			t.Fatal("the tries get no further")
		}
		b.allHeldBy(b.newer)
		if file, _ := b.Inode(b.ino(b.paths[0])); file.Generation != 1 {
			t.Fatalf("a part of the step has been carried out: %v", file)
		}
		err, _ = b.offer(number, step).(error)
	}
	if file, _ := b.Inode(b.ino(b.paths[len(b.paths)-1])); tries < 3 || file.Generation != 2 {
		t.Errorf("the step took %d commands, and left %v", tries, file)
	}
	b.allHeldBy(b.newer)
}

func TestSnapshotsBetweenTheTriesOfAStepHoldNoneOfIt(t *testing.T) {
	b := bury(t, 40, takeLease)
	b.shard().maxStepWeight = 1 << 20
	b.mkdir("/other")
	step, number := b.overwriteAll(), b.next()
	for range 2 {
		if err, _ := b.offer(number, step).(error); !errors.Is(err, errSettling) {
			t.Fatalf("the step needs no settling: %v", err)
		}
		b.snapshot("/other")
		b.advance()
	}
	between := b.snapshot("/top/shot")
	if done, _ := b.offer(number, step).(*answer); done == nil || done.outcomes[0].Errno != 0 {
		t.Fatalf("the third try gives %v", done)
	}
	b.allHeldBy(b.newer)
	b.delete(b.newer)
	b.trimAll()
	for i, version := range b.versions {
		b.holds(between, fmt.Sprint(i), version)
	}
	b.delete(between)
	b.trimAll()
	b.allHeldBy(b.older)
}

func TestObjectsThatAreFiledUnderAHalfTrimmedSnapshotAreNotPassedOver(t *testing.T) {
	b := bury(t, 150, nil)
	step := b.overwriteAll()
	b.delete(b.newer)
	for _, untrimmed := b.shard().records.Old(); untrimmed > 5; _, untrimmed = b.shard().records.Old() {
		b.apply(b.shard(), &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: 2}})
	}
	b.do(step)
	b.trimAll()
	b.allHeldBy(b.older)
	b.delete(b.older)
	b.trimAll()
	for _, version := range b.versions {
		b.judges(version, pb.JudgeReply_RELEASED)
	}
}

func TestASaveLeavesSearchesBeyondItsBudgetToTrimming(t *testing.T) {
	b := bury(t, 150, nil)
	step := b.overwriteAll() // Taking the leases has made the newer snapshot the files' context.
	b.delete(b.newer)
	b.trimAll()
	b.do(step)
	if _, untrimmed := b.shard().records.Old(); untrimmed == 0 {
		t.Error("one command searched for the holder of every file's object")
	}
	b.audit()
	b.allHeldBy(b.older)
	b.restart()
	b.trimAll()
	b.allHeldBy(b.older)
	b.delete(b.older)
	b.trimAll()
	for _, version := range b.versions {
		b.judges(version, pb.JudgeReply_RELEASED)
	}
}

func TestASaveBeyondItsBudgetKeepsHiddenObjectsForTheSnapshotsThatNeedThem(t *testing.T) {
	const size = 3 * realm.ObjectSize
	var last []*pb.Version
	b := bury(t, 150, func(w *world, path string) {
		step := w.changing(path, 1, size, 1, 2)
		last = append(last, step.GetChanges().Files[0].Objects[1].Object.Version)
		w.do(step)
	})
	b.shard().dropsPerCommand = 1
	for _, path := range b.paths {
		b.do(b.changing(path, 0, 0))
	}
	afterCut, all := b.snapshot("/top"), &pb.Changes{}
	for _, path := range b.paths {
		all.Files = append(all.Files, b.changing(path, 0, size, 2).GetChanges().Files...)
	}
	b.do(&pb.Step{Op: &pb.Step_Changes{Changes: all}})
	b.audit()
	for i, path := range b.paths {
		ino := b.ino(path)
		r := b.read(ino)
		held := slices.Collect(r.Objects(ino, 2, 3, realm.Position(b.older.Sequence)))
		if len(held) != 1 || held[0].Version.Number != last[i].Number {
			t.Fatalf("the snapshot from before the cut has %v of %s", held, path)
		}
		for object := range r.Objects(ino, 0, 3, realm.Position(afterCut.Sequence)) {
			if !records.Hidden(r.Inode(ino, realm.Position(afterCut.Sequence)), object) {
				t.Fatalf("the snapshot from after the cut shows %v of %s", object, path)
			}
		}
	}
	b.delete(b.older)
	b.delete(b.newer)
	b.trimAll()
	b.judges(last[0], pb.JudgeReply_RELEASED)
	b.judges(last[len(last)-1], pb.JudgeReply_NAMED) // Nobody searched for its holder.
	b.delete(afterCut)
	b.trimAll()
	b.judges(last[len(last)-1], pb.JudgeReply_RELEASED)
}

// A restart empties the caches, so the two runs stand for two replicas.
func TestTrimmingCountsADeepRecordAsSeveralWhateverIsCached(t *testing.T) {
	var runs [2][]uint64
	for run := range runs {
		b := bury(t, 20, nil)
		b.do(b.overwriteAll())
		b.delete(b.newer)
		for b.shard().records.NeedsTrim() {
			_, untrimmed := b.shard().records.Old()
			runs[run] = append(runs[run], untrimmed)
			b.apply(b.shard(), &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: trimBudget}})
			if run == 1 {
				b.restart()
			}
		}
		b.allHeldBy(b.older)
	}
	if !slices.Equal(runs[0], runs[1]) {
		t.Errorf("one replica had %v records left to trim, and the other %v", runs[0], runs[1])
	}
	if commands, records := uint64(len(runs[0])), runs[0][0]; commands < 4*records/trimBudget {
		t.Errorf("%d commands trimmed %d records that are up to %d levels deep", commands, records, buriedDepth)
	}
}

func TestACommandTakesAwayOnlyTheMarksThatItsBudgetCovers(t *testing.T) {
	b := bury(t, 150, leaveMark)
	m, command := b.shard(), &pb.ShardCommand{}
	for ino, number := range m.marks[realm.Session(b.session)] {
		command.Finished = append(command.Finished, &pb.Mark{Session: b.session, Ino: uint64(ino), Number: number})
	}
	b.apply(m, command)
	if left := len(m.marks[realm.Session(b.session)]); left == 0 || left == len(b.paths) {
		t.Errorf("one command left %d of %d marks", left, len(b.paths))
	}
	if b.apply(m, command); slices.ContainsFunc(command.Finished, m.stands) {
		t.Error("a second command did not take away the rest")
	}
}

func TestOneSessionsManyClosesDoNotKeepAnothersFromASnapshot(t *testing.T) {
	var closed closedFiles
	for i := range uint64(2 * marksPerSnapshot) {
		closed.add(markID{session: 1, ino: i}, 100+i)
	}
	closed.add(markID{session: 2, ino: 1 << 40}, 1)
	marks := closed.forSnapshot()
	if len(marks) != marksPerSnapshot || marks[0].Ino != 2*marksPerSnapshot-1 || marks[1].Session != 2 {
		t.Errorf("a snapshot comes with %d marks, the first of them %v", len(marks), marks[:2])
	}
}

func TestABatchOfEventsEndsWhenItsSearchesHaveSpentItsBudget(t *testing.T) {
	var sessions []uint64
	b := bury(t, 150, func(w *world, path string) {
		takeLease(w, path)
		sessions = append(sessions, w.session)
		w.open()
	})
	for _, b.session = range sessions {
		b.fence()
	}
	m := b.shard()
	b.advance()
	if left := len(m.sessions); left <= 1 || left >= len(sessions) {
		t.Errorf("one command left %d of %d sessions", left, len(sessions))
	}
	for len(m.sessions) > 1 || b.sweepOnce() {
		b.advance()
	}
	if len(m.leases) > 0 {
		t.Errorf("%d leases are left in the end", len(m.leases))
	}
}

// beginRollback freezes a directory, for the restore with the number 1.
func (w *world) beginRollback(path string, to *pb.Snapshot) {
	place := &pb.Place{Dir: uint64(w.ino(path))}
	job := &pb.Restore{Snapshot: to, Source: place, Target: place, Occupant: place.Dir, Undo: &pb.Snapshot{Name: []byte("undo")}}
	request := &pb.RestoreRequest{Ticket: &pb.Ticket{Session: w.session, Number: w.next()}, Restore: job}
	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Restore{Restore: request}})
	w.advance()
}

// allEdits returns how many commands some edits of restore 1 took.
func (w *world) allEdits(m *Machine, edits []*pb.Edit) (commands int) {
	request := &pb.EditsRequest{Restore: 1, First: m.restores[1].Applied, Edits: edits}
	for end := request.First + uint64(len(edits)); m.restores[1].Applied < end; commands++ {
		if commands > len(edits) {
			w.Fatal("the edits get no further")
		}
		w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Edits{Edits: request}})
	}
	return commands
}

func TestEditsAndDiscardsOfLargeInodesEndAtTheirBudget(t *testing.T) {
	w := newWorld(t)
	w.mkdir("/shot")
	w.write("/shot/f")
	shot, file := w.ino("/shot"), w.ino("/shot/f")
	for i := range 2 * maxCommandWeight / trimBudget / wire.ElementWeight {
		w.do(&pb.Step{Op: &pb.Step_SetXattr{SetXattr: &pb.SetXattr{Ino: uint64(file), Xattr: &pb.Xattr{Name: fmt.Append(nil, "user.", i)}}}})
	}
	w.beginRollback("/shot", w.snapshot("/shot"))
	m := w.shards[file.Shard()]
	var copies, links []*pb.Edit
	for i := range uint64(trimBudget) { // By their number, one command would take them all.
		to := uint64(realm.CopyIno(file, 1, i))
		copies = append(copies, &pb.Edit{What: &pb.Edit_Copy_{Copy: &pb.Edit_Copy{From: uint64(file), To: to}}})
		links = append(links, &pb.Edit{What: &pb.Edit_Link_{Link: &pb.Edit_Link{Ino: to, To: uint64(shot)}}})
	}
	if w.allEdits(m, copies) < 2 {
		t.Error("one command made all the copies")
	}
	if w.allEdits(m, links) < 2 {
		t.Error("one command made all the links")
	}

	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_AbortRestore{AbortRestore: 1}})
	w.advance()
	commands := 0
	for request := (&pb.DiscardRequest{Restore: 1, From: &pb.Bookmark{Inodes: true}}); request.From != nil; commands++ {
		request.From = w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Discard{Discard: request}}).(*pb.DiscardReply).Next
	}
	if commands < 2 || m.totals.Orphans != trimBudget {
		t.Errorf("%d commands discarded %d of %d copies", commands, m.totals.Orphans, trimBudget)
	}
}

func TestARollbackVoidsLeasesInCommandsOfBoundedWork(t *testing.T) {
	b := bury(t, 40, takeLease)
	b.do(b.making("/top/outside", syscall.S_IFREG))
	takeLease(b.world, "/top/outside")
	b.beginRollback("/top/shot", b.older)

	void := 0
	check := func() {
		before := void
		void = 0
		for _, m := range b.shards {
			for _, lease := range m.leases {
				if lease.void {
					void++
				}
			}
		}
		if void-before > len(b.paths)/2 {
			t.Fatalf("one command voided %d leases", void-before)
		}
	}
	check()
	for _, m := range b.shards {
		for command, _ := m.nextVoid(b.db, 1, m.openFiles()); len(command.Files) > 0; check() {
			command = b.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Void_{Void: command}}).(*pb.ShardCommand_Void)
		}
	}
	if void != len(b.paths) {
		t.Errorf("%d leases are void, and the shot has %d", void, len(b.paths))
	}
}

func TestQuestionsThatShareAClimbGetTheirOwnAnswers(t *testing.T) {
	w := newWorld(t)
	w.mkdir("/a", "/a/b", "/a/b/c", "/x", "/x/y", "/x/y/z")
	var dirs []realm.Ino
	for _, path := range []string{"/a/b/c", "/x/y/z", "/x", "/a/b", "/", "/a", "/x/y"} {
		dirs = append(dirs, w.ino(path))
	}
	w.snapshot("/")
	w.snapshot("/a/b")
	w.snapshot("/x")
	w.do(w.renaming("/x/y", "/a/b/y"))
	last := w.snapshot("/a/b/c")
	w.advance()
	r := w.read(realm.Root)
	for position := range realm.Position(last.Sequence) {
		holder := r.HoldersSince(position)
		for _, dir := range dirs {
			if got, want := holder(dir), r.DirHolder(dir, realm.Span{Born: position, Died: realm.Forever}); got != want {
				t.Errorf("since %d, directory %d is held by %d, want %d", position, dir, got, want)
			}
		}
	}
	for _, top := range dirs {
		below := r.Below(top)
		for _, dir := range dirs {
			if got := below([]uint64{uint64(dir)}); got != r.Under(dir, top) {
				t.Errorf("directory %d is below %d: %t", dir, top, got)
			}
		}
	}
}
