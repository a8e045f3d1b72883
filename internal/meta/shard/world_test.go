package shard

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/shard/namespace"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/meta/timeline"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const testShards = 3

// world is the timeline and the shards without Raft, a network or a clock, so a
// test chooses the order of everything. Top directories go to shards 2, 3, 1, ...
type world struct {
	testing.TB
	db      *pebble.DB
	line    *timeline.Machine
	shards  map[realm.Shard]*Machine
	counter uint64 // For all that must only rise.
	session uint64 // The one that acts.
}

func newWorld(t testing.TB) *world { return newWorldAt(t, level.Highest) }

func newWorldAt(t testing.TB, at level.Level) *world {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	w := &world{TB: t, db: db}
	t.Cleanup(func() {
		w.audit()
		_ = db.Close()
	})
	w.restart()
	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Roster{Roster: &pb.Cluster{Version: 1, Shards: testShards, Open: testShards}}})
	for i := range placement.Replicas {
		w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Join{Join: &pb.JoinRequest{Address: fmt.Sprint(i), Nonce: w.next()}}})
	}
	groups := &pb.MapChange{Groups: []*pb.Group{{Id: 1, Members: []uint32{1, 2, 3}}}}
	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Replan_{Replan: &pb.TimelineCommand_Replan{Base: 3, Change: groups}}})
	if at > level.One {
		w.onTimeline(raiseTo(at))
	}
	w.open()
	return w
}

// restart forgets all that is in memory.
func (w *world) restart() {
	w.line, w.shards = &timeline.Machine{}, map[realm.Shard]*Machine{}
	_ = w.line.Load(w.db)
	for id := realm.Shard(1); id <= testShards; id++ {
		w.shards[id] = NewMachine(id)
		_ = w.shards[id].Load(w.db)
	}
}

func (w *world) audit() {
	for id, m := range w.shards {
		for _, problem := range m.audit(w.db).Problems {
			w.Errorf("shard %d: %s", id, problem)
		}
	}
}

func (w *world) next() uint64 {
	w.counter++
	return w.counter
}

// apply also does the leader's part for read leases, of which there are no holders here.
func (w *world) apply(machine replica.Machine, command proto.Message) any {
	state := kv.NewState(w.db)
	result := machine.Apply(state, w.next(), kv.Encode(nil, command))
	state.Cut()
	if err := state.WriteBack(); err != nil {
		w.Fatal(err)
	}
	if missing, ok := result.(unrecalled); ok {
		again := command.(*pb.ShardCommand)
		again.Recalled = append(again.Recalled, wire.EncodeLeases(missing)...)
		return w.apply(machine, again)
	}
	return result
}

func (w *world) onTimeline(command *pb.TimelineCommand) any { return w.apply(w.line, command) }

// advance lets the given shards, or all, catch up with the timeline.
func (w *world) advance(shards ...realm.Shard) {
	for id, m := range w.shards {
		if len(shards) == 0 || slices.Contains(shards, id) {
			w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Advance{Advance: &pb.Events{Events: w.line.Events(w.db, m.totals.Position, id)}}})
		}
	}
}

func (w *world) open() {
	w.session = w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Open{Open: &pb.OpenSessionRequest{Nonce: w.next()}}}).(*pb.OpenSessionReply).Session
	w.advance()
}

func (w *world) fence() {
	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_End{End: &pb.EndSessionRequest{Session: w.session, Reason: "test"}}})
}

func (w *world) read(ino realm.Ino) records.Reader { return w.shards[ino.Shard()].records.Read(w.db) }

// Entry implements namespace.View.
func (w *world) Entry(place *pb.Place) (*pb.Entry, error) {
	return lookup(w.read(realm.Ino(place.Dir)), place, realm.Live)
}

// Inode implements namespace.View.
func (w *world) Inode(ino realm.Ino) (*pb.Inode, error) {
	return stat(w.read(ino), ino, realm.Live)
}

// find follows a path down from a directory, and returns 0 if it leads nowhere.
func (w *world) find(ino realm.Ino, path string, at realm.Position) realm.Ino {
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		if ino != 0 {
			ino = realm.Ino(w.read(ino).Entry(ino, []byte(name), at).GetIno())
		}
	}
	return ino
}

func (w *world) ino(path string) realm.Ino { return w.find(realm.Root, path, realm.Live) }

func (w *world) place(path string) *pb.Place {
	i := strings.LastIndex(path, "/")
	return &pb.Place{Dir: uint64(w.ino(path[:i+1])), Name: []byte(path[i+1:])}
}

// attempt is an operation across shards that a test takes step by step.
type attempt struct {
	*world
	plan     *namespace.Plan
	decision *pb.Decision
}

func (w *world) begin(step *pb.Step) *attempt {
	w.Helper()
	plan, err := namespace.For(step, w)
	if err != nil {
		w.Fatalf("planning %v: %v", step, err)
	}
	return &attempt{w, plan, &pb.Decision{
		Attempt: &pb.Attempt{Session: w.session, Number: w.next(), Home: uint32(wire.Home(step))},
		Moves:   plan.Moves, Reaches: plan.Reaches, Made: plan.Made,
	}}
}

// prepare reports whether every shard has locked its part.
func (a *attempt) prepare() bool {
	all := true
	for shard, part := range a.plan.Parts {
		prepared := &pb.Prepared{Attempt: a.decision.Attempt, Part: part}
		reply := a.apply(a.shards[shard], &pb.ShardCommand{What: &pb.ShardCommand_Prepare{Prepare: prepared}}).(*pb.PrepareReply)
		all = all && !reply.Retry && reply.Errno == 0
	}
	return all
}

func (a *attempt) decide(commit bool) {
	a.decision.Commit = commit
	a.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Decide{Decide: a.decision}})
}

// offer returns what the home shard makes of a commit: an *answer or an error.
func (w *world) offer(number uint64, step *pb.Step) any {
	request := &pb.CommitRequest{Header: &pb.Header{Session: w.session}, Number: number, Steps: []*pb.Step{step}}
	return w.apply(w.shards[wire.Home(step)], &pb.ShardCommand{What: &pb.ShardCommand_Commit{Commit: request}})
}

// try carries out a step, across shards if it must.
func (w *world) try(step *pb.Step) syscall.Errno {
	w.Helper()
	if done, ok := w.offer(w.next(), step).(*answer); ok {
		return syscall.Errno(done.outcomes[0].Errno)
	}
	a := w.begin(step)
	if !a.prepare() {
		w.Fatalf("%v could not be prepared", step)
	}
	a.decide(true)
	w.advance()
	return syscall.Errno(w.shards[wire.Home(step)].remembered(w.db, laneOf(a.decision.Attempt))[0].Errno)
}

func (w *world) do(step *pb.Step) {
	w.Helper()
	if errno := w.try(step); errno != 0 {
		w.Fatalf("%v: %v", step, errno)
	}
}

func (w *world) making(path string, mode uint32) *pb.Step {
	return &pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: w.place(path), Mode: mode}}}
}

func (w *world) renaming(from, to string) *pb.Step {
	return &pb.Step{Op: &pb.Step_Rename{Rename: &pb.Rename{From: w.place(from), To: w.place(to)}}}
}

func (w *world) removing(path string) *pb.Step {
	return &pb.Step{Op: &pb.Step_Remove{Remove: &pb.Remove{Place: w.place(path), Dir: w.ino(path).IsDir()}}}
}

func (w *world) mkdir(paths ...string) {
	for _, path := range paths {
		w.do(w.making(path, syscall.S_IFDIR))
	}
}

// writing takes the lease, and returns the step that replaces a file's first
// object, with a context that has heard of no snapshot.
func (w *world) writing(path string) (*pb.Step, *pb.Version) {
	if w.ino(path) == 0 {
		w.do(w.making(path, syscall.S_IFREG))
	}
	ino := w.ino(path)
	w.apply(w.shards[ino.Shard()], &pb.ShardCommand{What: &pb.ShardCommand_Acquire_{Acquire: &pb.ShardCommand_Acquire{Session: w.session, Ino: uint64(ino)}}})
	version := &pb.Version{Group: 1, Shard: uint32(ino.Shard()), Session: w.session, Number: w.next()}
	file := &pb.FileChange{Ino: uint64(ino), Base: w.read(ino).Inode(ino, realm.Live).Generation, Size: 1, Objects: []*pb.Staged{{
		Object:  &pb.Object{Version: version, Length: 1},
		Holders: []*pb.Staged_Holder{{Store: 1, Incarnation: 1}, {Store: 2, Incarnation: 2}},
	}}}
	changes := &pb.Changes{Files: []*pb.FileChange{file}, Releases: []uint64{file.Ino}, Settled: version.Number + 1}
	return &pb.Step{Op: &pb.Step_Changes{Changes: changes}}, version
}

func (w *world) write(path string) *pb.Version {
	step, version := w.writing(path)
	w.do(step)
	return version
}

// snapshot lets only those shards catch up for which the request would wait.
func (w *world) snapshot(path string) *pb.Snapshot {
	request := &pb.CreateSnapshotRequest{
		Ticket:   &pb.Ticket{Session: w.session, Number: w.next()},
		Snapshot: &pb.Snapshot{Dir: uint64(w.ino(path)), Name: fmt.Append(nil, w.next())},
	}
	outcome := w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Create{Create: request}}).(*pb.SnapshotOutcome)
	for _, shard := range outcome.Milestone.Shards {
		w.advance(realm.Shard(shard))
	}
	return outcome.Snapshot
}

func (w *world) delete(snapshot *pb.Snapshot) {
	request := &pb.DeleteSnapshotRequest{Ticket: &pb.Ticket{Session: w.session, Number: w.next()}, Dir: snapshot.Dir, Name: snapshot.Name}
	w.onTimeline(&pb.TimelineCommand{What: &pb.TimelineCommand_Delete{Delete: request}})
	w.advance()
}

// drop deletes a snapshot and trims, with a restart after each step.
func (w *world) drop(snapshot *pb.Snapshot) {
	w.delete(snapshot)
	for id := range w.shards {
		for w.shards[id].records.NeedsTrim() {
			w.apply(w.shards[id], &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: trimBudget}})
			w.restart()
		}
	}
}

// holds checks which version of a file a snapshot has, if any.
func (w *world) holds(snapshot *pb.Snapshot, path string, want *pb.Version) {
	w.Helper()
	w.advance()
	at := realm.Position(snapshot.Sequence)
	var got *pb.Version
	if ino := w.find(realm.Ino(snapshot.Dir), path, at); ino != 0 {
		if w.read(ino).Inode(ino, at) == nil {
			w.Fatalf("snapshot %d has lost the inode of %s", at, path)
		}
		for object := range w.read(ino).Objects(ino, 0, 1, at) {
			got = object.Version
		}
	}
	if !proto.Equal(got, want) {
		w.Fatalf("snapshot %d has version {%v} of %s, want {%v}", at, got, path, want)
	}
	if want != nil {
		w.judges(want, pb.JudgeReply_NAMED)
	}
}

func (w *world) judges(version *pb.Version, want pb.JudgeReply_Verdict) {
	w.Helper()
	if got := w.shards[realm.Shard(version.Shard)].verdict(w.db, version); got != want {
		w.Fatalf("version {%v} is %v, want %v", version, got, want)
	}
}

func (w *world) unlocked() {
	w.Helper()
	w.advance()
	for id, m := range w.shards {
		if len(m.prepared) > 0 {
			w.Fatalf("shard %d still holds locks for %v", id, m.prepared)
		}
	}
}
