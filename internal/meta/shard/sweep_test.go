package shard

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// changing returns a step that cuts a file, gives it a size, and writes two bytes at the start of some objects.
func (w *world) changing(path string, cut, size uint64, indexes ...uint64) *pb.Step {
	step, _ := w.writing(path)
	change := step.GetChanges().Files[0]
	sample := change.Objects[0]
	change.Cut, change.Size, change.Objects = &cut, size, nil
	for _, index := range indexes {
		version := &pb.Version{Group: 1, Shard: sample.Object.Version.Shard, Session: w.session, Number: w.next()}
		change.Objects = append(change.Objects, &pb.Staged{Object: &pb.Object{Index: index, Version: version, Length: 2}, Holders: sample.Holders})
	}
	return step
}

// records counts a file's live object records, hidden or not.
func (w *world) records(ino realm.Ino) int {
	return len(slices.Collect(w.read(ino).Objects(ino, 0, maxObjects, realm.Live)))
}

// sweepOnce runs one command on each shard that has something to sweep, and reports whether any had.
func (w *world) sweepOnce() (swept bool) {
	for _, m := range w.shards {
		if command := m.nextSweep(); command != nil {
			w.apply(m, command)
			swept = true
		}
	}
	return swept
}

func upTo(count uint64) (indexes []uint64) {
	for i := range count {
		indexes = append(indexes, i)
	}
	return indexes
}

func TestNoCommandOfATruncationDropsManyObjects(t *testing.T) {
	const count = 5000
	w := newWorld(t)
	w.do(w.changing("/cache", 0, count*realm.ObjectSize, upTo(count)...))
	ino, left := w.ino("/cache"), count
	w.do(w.changing("/cache", 0, 0))
	for more := true; more; more = w.sweepOnce() {
		now := w.records(ino)
		if left-now > dropsPerCommand {
			t.Fatalf("one command dropped %d objects", left-now)
		}
		left = now
		w.restart()
	}
	if file, _ := w.Inode(ino); left > 0 || file.Allocated > 0 || len(file.Cuts) > 0 {
		t.Errorf("%d objects are left of %v", left, file)
	}
}

func TestASnapshotDuringASweepHoldsNothingThatWasCutOff(t *testing.T) {
	const count = 2 * dropsPerCommand
	w := newWorld(t)
	step := w.changing("/cache", 0, count*realm.ObjectSize, upTo(count)...)
	w.do(step)
	last := step.GetChanges().Files[0].Objects[count-1].Object.Version
	before := w.snapshot("/")
	w.do(w.changing("/cache", 0, 0))
	w.snapshot("/")
	for w.sweepOnce() {
	}
	w.judges(last, pb.JudgeReply_NAMED)
	w.drop(before)
	w.judges(last, pb.JudgeReply_RELEASED)
}

func TestASnapshotBetweenTwoQuickTruncationsHoldsOnlyWhatItShows(t *testing.T) {
	const count = 6 * dropsPerCommand
	w := newWorld(t)
	step := w.changing("/cache", 0, count*realm.ObjectSize, upTo(count)...)
	w.do(step)
	halving := w.changing("/cache", count/2*realm.ObjectSize, count/2*realm.ObjectSize)
	w.do(halving)
	between := w.snapshot("/")
	w.do(w.changing("/cache", 0, 0))
	for w.sweepOnce() {
		w.restart()
	}
	written := step.GetChanges().Files[0]
	w.shows(w.ino("/cache"), realm.Position(between.Sequence), content{}.after(written).after(halving.GetChanges().Files[0]))
	for _, staged := range written.Objects[count/2:] {
		w.judges(staged.Object.Version, pb.JudgeReply_RELEASED)
	}
}

func TestAFileThatIsCutFasterThanItIsSweptWaits(t *testing.T) {
	const count = 1000
	w := newWorld(t)
	w.do(w.changing("/cache", 0, count*realm.ObjectSize, upTo(count)...))
	w.shards[1].dropsPerCommand = 1
	for i := range uint64(maxCuts) {
		w.do(w.changing("/cache", 2*i*realm.ObjectSize, count*realm.ObjectSize))
	}
	step := w.changing("/cache", 500*realm.ObjectSize, count*realm.ObjectSize)
	if err, _ := w.offer(w.next(), step).(error); !wire.Passing(err) {
		t.Fatalf("one more truncation got %v", err)
	}
	w.sweepOnce()
	w.do(step)
}

// content is what a file must show: by index, each object's version and length.
type content map[uint64][2]uint64

func (c content) after(change *pb.FileChange) content {
	next := content{}
	for index, object := range c {
		object[1] = min(object[1], *change.Cut-min(*change.Cut, index*realm.ObjectSize))
		if object[1] > 0 {
			next[index] = object
		}
	}
	for _, staged := range change.Objects {
		next[staged.Object.Index] = [2]uint64{staged.Object.Version.Number, uint64(staged.Object.Length)}
	}
	return next
}

func (w *world) shows(ino realm.Ino, at realm.Position, want content) {
	w.Helper()
	got := content{}
	for _, object := range objects(w.read(ino), w.read(ino).Inode(ino, at), 0, wire.MaxObjectsPerPage, at) {
		got[object.Index] = [2]uint64{object.Version.Number, uint64(object.Length)}
		w.judges(object.Version, pb.JudgeReply_NAMED)
	}
	if !maps.Equal(got, want) {
		w.Fatalf("inode %d at %d shows %v, want %v", ino, at, got, want)
	}
}

// cloneOf copies a file from a snapshot, as a clone or a rollback does.
func (w *world) cloneOf(ino realm.Ino, snapshot *pb.Snapshot) realm.Ino {
	m, job := w.shards[ino.Shard()], &pb.Restore{Number: w.next(), Snapshot: snapshot}
	to := realm.CopyIno(ino, job.Number, 1)
	edit := &pb.Edit{What: &pb.Edit_Copy_{Copy: &pb.Edit_Copy{From: uint64(ino), To: uint64(to)}}}
	m.restores[job.Number] = job
	for job.Applied == 0 {
		w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Edits{Edits: &pb.EditsRequest{Restore: job.Number, Edits: []*pb.Edit{edit}}}})
	}
	delete(m.restores, job.Number)
	if err := w.db.Delete(m.keys.restores.Uint(job.Number), pebble.NoSync); err != nil {
		w.Fatal(err)
	}
	return to
}

func TestWhatATruncationHasCutOffNeverShowsAgain(t *testing.T) {
	const span = 100
	for seed := range uint64(3) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
		live, kept := content{}, map[*pb.Snapshot]content{}
		var snapshots []*pb.Snapshot
		w.do(w.making("/cache", syscall.S_IFREG))
		ino := w.ino("/cache")
		for range 100 {
			w.shards[1].dropsPerCommand = 1 + random.IntN(4)
			switch n := random.IntN(10); {
			case n < 5:
				cut := random.Uint64N(span)*realm.ObjectSize + random.Uint64N(2)
				size := max(cut, random.Uint64N(2)*span*realm.ObjectSize)
				written := slices.DeleteFunc(upTo(size/realm.ObjectSize), func(uint64) bool { return random.IntN(4) > 0 })
				step := w.changing("/cache", cut, size, written...)
				w.do(step)
				live = live.after(step.GetChanges().Files[0])
			case n < 7:
				snapshots = append(snapshots, w.snapshot("/"))
				kept[snapshots[len(snapshots)-1]] = live
			case n < 8 && len(snapshots) > 0:
				i := random.IntN(len(snapshots))
				w.shows(w.cloneOf(ino, snapshots[i]), realm.Live, kept[snapshots[i]])
				w.drop(snapshots[i])
				snapshots = slices.Delete(snapshots, i, i+1)
			default:
				w.sweepOnce()
			}
			w.shows(ino, realm.Live, live)
			for _, snapshot := range snapshots {
				w.shows(ino, realm.Position(snapshot.Sequence), kept[snapshot])
			}
		}
		for w.sweepOnce() {
		}
		if w.records(ino) != len(live) {
			t.Errorf("after the sweep the file has %d records for %d objects", w.records(ino), len(live))
		}
	}
}

func TestAFileThatIsRemovedBeforeItIsSweptLeavesNothing(t *testing.T) {
	const count = 2 * dropsPerCommand
	w := newWorld(t)
	w.do(w.changing("/cache", 0, count*realm.ObjectSize, upTo(count)...))
	ino, m := w.ino("/cache"), w.shards[1]
	w.do(w.changing("/cache", 0, 0))
	w.do(w.removing("/cache"))
	for m.totals.Orphans > 0 {
		(&gallery{world: w}).reap()
	}
	if w.sweepOnce(); w.records(ino) > 0 || kv.Any(w.db, m.keys.cut) {
		t.Errorf("%d records are left, or the file still waits for a sweep", w.records(ino))
	}
}

func TestNoCommandFreesManyLargeInodesOfASessionThatHasEnded(t *testing.T) {
	const files, size = 300, 60 << 10
	w := newWorld(t)
	for i := range files {
		path := fmt.Sprint("/", i)
		w.do(&pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: w.place(path), Mode: syscall.S_IFREG, Lease: true}}})
		ino, xattr := uint64(w.ino(path)), &pb.Xattr{Name: []byte("user.padding"), Value: bytes.Repeat([]byte{1}, size)}
		w.do(&pb.Step{Op: &pb.Step_SetXattr{SetXattr: &pb.SetXattr{Ino: ino, Xattr: xattr}}})
		w.do(&pb.Step{Op: &pb.Step_SetLock{SetLock: &pb.SetLock{Ino: ino, Lock: &pb.Lock{Kind: pb.Lock_SHARED}}}})
		if i%2 == 0 {
			w.do(&pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Releases: []uint64{ino}, Unfinished: []uint64{ino}, Mark: 1}}})
		}
	}
	session, left := realm.Session(w.session), files
	w.fence()
	w.advance()
	for more := true; more; more = w.sweepOnce() {
		w.restart()
		now := w.shards[1].writing(session)
		if (left-now-1)*size > maxCommandWeight {
			t.Fatalf("one command rewrote %d inodes of %d bytes", left-now, size)
		}
		left = now
	}
	if m := w.shards[1]; left > 0 || kv.Any(w.db, m.keys.locks) || kv.Any(w.db, m.keys.ended) {
		t.Errorf("%d files are still open, or locks or the session are left", left)
	}
}

func TestACopyOfASparseFileCountsTheObjectsThatItStepsOver(t *testing.T) {
	const filled = 20 * editBudget
	w := newWorld(t)
	w.write("/cache")
	ino := w.ino("/cache")
	write := func(index uint64) {
		step, _ := w.writing("/cache")
		file := step.GetChanges().Files[0]
		file.Size, file.Objects[0].Object.Index = (filled+2)*realm.ObjectSize, index
		w.do(step)
	}
	write(0)
	write(filled + 1)
	m, job := w.shards[ino.Shard()], &pb.Restore{Number: w.next(), Snapshot: w.snapshot("/")}
	for index := range uint64(filled) {
		write(index + 1)
	}
	m.restores[job.Number] = job
	edit := &pb.Edit{What: &pb.Edit_Copy_{Copy: &pb.Edit_Copy{From: uint64(ino), To: uint64(realm.CopyIno(ino, job.Number, 1))}}}
	commands := 0
	for ; job.Applied == 0 && commands < filled; commands++ {
		w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Edits{Edits: &pb.EditsRequest{Restore: job.Number, Edits: []*pb.Edit{edit}}}})
	}
	if commands != filled/editBudget+1 {
		t.Errorf("%d commands have stepped over %d objects, with a budget of %d", commands, filled, editBudget)
	}
	want := slices.Collect(w.read(ino).Objects(ino, 0, maxObjects, realm.Position(job.Snapshot.Sequence)))
	got := slices.Collect(w.read(ino).Objects(realm.Ino(edit.GetCopy().To), 0, maxObjects, realm.Live))
	if len(want) != 2 || !slices.EqualFunc(got, want, func(a, b *pb.Object) bool { return a.Index == b.Index && proto.Equal(a.Version, b.Version) }) {
		t.Errorf("the copy has %v, and the snapshot %v", got, want)
	}
}
