package hostile

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var seeds = flag.Uint64("seeds", 4, "how many runs of nonsense")

// babbler fills requests at random, but with enough sense to get past the first checks.
type babbler struct {
	*attacker
	random      *rand.Rand
	dirs, files []uint64
	snapshots   []uint64
	accepted    map[uint16]int
	waiting     sync.WaitGroup
}

func pick[T any](b *babbler, choices ...T) T { return choices[b.random.IntN(len(choices))] }

func (b *babbler) number(field protoreflect.Name) uint64 {
	if b.random.IntN(12) == 0 {
		return pick(b, 1<<10, realm.ObjectSize, realm.MaxFileSize, math.MaxInt64, math.MaxUint64, b.random.Uint64(), pick(b, b.dirs...), pick(b, b.files...))
	}
	switch field {
	case "dir", "parent":
		return pick(b, b.dirs...)
	case "ino", "releases", "open", "occupant", "unfinished":
		return pick(b, b.files...)
	case "snapshot", "snapshots", "sequence", "from", "to":
		return pick(b, b.snapshots...)
	case "mode":
		return pick[uint64](b, syscall.S_IFREG, syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK)
	case "every_nanoseconds":
		return uint64(time.Minute)
	}
	return b.random.Uint64N(4)
}

func (b *babbler) value(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	switch n := b.number(field.Name()); field.Kind() { //nolint:exhaustive // The protocol has no others.
	case protoreflect.MessageKind:
		b.fill(empty.Message())
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(n&1 == 1)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(n))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(pick(b, "", "a", strings.Repeat("s", 2000)))
	case protoreflect.BytesKind:
		odd := pick(b, "", "..", "\x00", "a/b", "a", "e", "\xff12345678", strings.Repeat("n", 300))
		return protoreflect.ValueOfBytes([]byte(pick(b, "a", "b", "frame", "shot", "all", odd, odd)))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(n))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOfInt32(int32(n))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(n))
	default:
		return protoreflect.ValueOfUint64(n)
	}
}

func (b *babbler) fill(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, i := range b.random.Perm(fields.Len()) { // So each choice of a oneof gets to be the last.
		switch field := fields.Get(i); {
		case b.random.IntN(10) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range b.random.IntN(4) {
				list.Append(b.value(field, list.NewElement()))
			}
		default:
			message.Set(field, b.value(field, message.NewField(field)))
		}
	}
}

// mend makes most changes to files plausible: leased, on the right base, with true receipts.
func (b *babbler) mend(changes *pb.Changes) {
	changes.Settled, changes.Claims = min(changes.Settled, b.count), nil
	for _, file := range changes.Files {
		shard := realm.Ino(file.Ino).Shard()
		leased, err := callOnce(b, wire.Acquire, shard, &pb.AcquireRequest{Header: b.header(file.Ino), Ino: file.Ino})
		if err != nil || b.random.IntN(10) == 0 {
			continue
		}
		file.Base, file.Size = leased.Inode.Generation, pick(b, file.Size, 4*realm.ObjectSize, 4*realm.ObjectSize)
		for i, wild := range file.Objects {
			version := b.newVersion()
			version.Shard = uint32(shard)
			file.Objects[i] = b.stage(version, "noise", 1, 2)
			file.Objects[i].Object.Index = wild.Object.GetIndex()
		}
	}
}

func callOnce[Q, R any](b *babbler, method wire.Method[Q, R], group realm.Shard, request *Q) (*R, error) {
	ctx, cancel := context.WithTimeout(b.ctx, 50*time.Millisecond)
	defer cancel()
	reply, err := method.Ask(ctx, b.router, group, request)
	if err == nil {
		b.accepted[method.ID]++
	}
	return reply, err
}

// babble returns a way to send one random request, in the babbler's own session.
func babble[Q, R any](b *babbler, method wire.Method[Q, R]) func() {
	b.accepted[method.ID] = 0
	return func() {
		request, group := new(Q), realm.Timeline
		message := any(request).(proto.Message).ProtoReflect()
		b.fill(message)
		fields, shard := message.Descriptor().Fields(), pick(b, b.dirs...)
		if commit, ok := any(request).(*pb.CommitRequest); ok && len(commit.Steps) > 0 {
			for _, step := range commit.Steps {
				if changes := step.GetChanges(); changes != nil {
					b.mend(changes)
				}
			}
			commit.Number, shard = b.next(), uint64(wire.Home(commit.Steps[0]))
		}
		if field := fields.ByName("header"); field != nil {
			message.Set(field, protoreflect.ValueOfMessage(b.header(shard).ProtoReflect()))
			group = realm.Ino(shard).Shard()
		}
		if field := fields.ByName("ticket"); field != nil {
			message.Set(field, protoreflect.ValueOfMessage(b.ticket().ProtoReflect()))
		}
		if restore, ok := any(request).(*pb.RestoreRequest); ok && restore.Restore.GetSource() != nil && b.random.IntN(4) > 0 {
			job := restore.Restore
			if job.Snapshot, job.Occupant = (&pb.Snapshot{Sequence: b.all.Sequence, Dir: b.all.Dir}), 0; job.Undo != nil {
				job.Target, job.Occupant = job.Source, pick(b, job.Source.Dir, pick(b, b.files...), pick(b, b.dirs...))
			}
		}
		if reply, err := callOnce(b, method, group, request); err == nil {
			b.learn(reply)
		}
	}
}

func (b *babbler) learn(reply any) {
	switch reply := reply.(type) {
	case *pb.SnapshotReply:
		b.snapshots = append(b.snapshots, reply.Snapshot.GetSequence(), 0)
	case *pb.CommitReply:
		for _, outcome := range reply.Outcomes {
			for _, inode := range outcome.Inodes {
				if realm.Ino(inode.Ino).IsDir() {
					b.dirs = append(b.dirs, inode.Ino)
				} else {
					b.files = append(b.files, inode.Ino)
				}
			}
		}
	}
}

func (b *babbler) babbleAtAStore() {
	write, read := &pb.WriteRequest{}, &pb.ReadRequest{}
	b.fill(write.ProtoReflect())
	b.fill(read.ProtoReflect())
	size := 0
	for _, extent := range write.Extents {
		size += int(min(extent.Length, 4))
	}
	data := string(make([]byte, size))
	write.Version, write.Checksums, write.MapPosition = b.newVersion(), wire.Checksums([]byte(data)), 0
	write.Base = pick(b, nil, write.Base, b.stage(b.newVersion(), "base", 1).Object.Version)
	send := func() {
		if staged, err := b.send(write, data, 1); err == nil {
			read.Version = staged.Object.Version
		}
		_, _, _ = wire.Read.CallBulk(b.ctx, b.router.Node, b.cluster.Store(1).Address, read, nil)
	}
	if write.Forwarder != 0 && data == "" { // The store rightly waits for the bytes, for longer than the babbler may ignore a recall.
		_, _, _ = wire.Read.CallBulk(b.ctx, b.router.Node, b.cluster.Store(1).Address, read, nil) // While its session lasts.
		b.waiting.Go(send)
	} else {
		send()
	}
}

// A panic in a server would end this process.
func TestNonsenseCrashesNothingAndChangesNoSnapshot(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			inStudio(t, func(s *studio) {
				holder := []credential.Holder{
					s.holder(credential.Render), s.holder(credential.Render, shot), s.holder(credential.Supervisor, "show"), s.holder(credential.Supervisor),
				}[seed%4]
				b := &babbler{
					attacker: s.attacker("mallory", holder), random: rand.New(rand.NewPCG(seed, 0)), accepted: map[uint16]int{},
					dirs:  []uint64{s.ino(""), s.ino("show"), s.ino(shot), s.ino(shot), s.ino(hidden), s.ino(far)},
					files: []uint64{s.ino(frame), s.ino(secret), s.ino(far + "/secret")}, snapshots: []uint64{0, s.all.Sequence},
				}
				if b.run(holder.Role); holder.Role == credential.Supervisor && len(holder.Subtrees) == 0 {
					return // It may have deleted the snapshot.
				}
				for _, file := range []string{secret, frame, far + "/secret"} {
					s.holds(".snap/all/"+file, file)
				}
				if len(holder.Subtrees) > 0 {
					s.holds(far+"/secret", far+"/secret")
					s.lists(s.fs, far, "secret")
				}
			})
		})
	}
}

// run ends when all that the shards and stores hold is accounted for.
func (b *babbler) run(role credential.Role) {
	commit := babble(b, wire.Commit)
	calls := []func(){
		commit, commit, commit, commit, commit, commit, commit, commit, commit, commit, b.babbleAtAStore,
		babble(b, wire.Recall), babble(b, wire.Lookup), babble(b, wire.Stat), babble(b, wire.List), babble(b, wire.Renew), babble(b, wire.RenewAtOnce), babble(b, wire.ConfirmSnapshot), babble(b, wire.Snapshots), babble(b, wire.Acquire),
		babble(b, wire.Attend), babble(b, wire.Finished), babble(b, wire.Exclusive), babble(b, wire.ChangedInodes), babble(b, wire.ChangedEntries),
		babble(b, wire.Heartbeat), babble(b, wire.OpenSession), babble(b, wire.Spread), babble(b, wire.Quotas), babble(b, wire.DirSizes), babble(b, wire.CreateSnapshot),
	}
	if role == credential.Supervisor {
		calls = append(calls, babble(b, wire.DeleteSnapshot), babble(b, wire.Keep), babble(b, wire.Restore), babble(b, wire.Catalog), babble(b, wire.Deeds))
	}
	for i, opened := 0, time.Now(); i < 2000; i++ {
		if pick(b, calls...)(); i%50 == 0 {
			b.wait(1)
		}
		if time.Since(opened) > wire.FenceAfter/2 { // It ignores recalls, and would be fenced.
			b.leave()
			b.open()
			opened = time.Now()
		}
	}
	b.waiting.Wait()
	b.t.Logf("accepted, by method: %v", b.accepted)
	if b.accepted[wire.Commit.ID] < 100 {
		b.t.Error("too little got past the first checks")
	}
	b.leave()
	schedules, err := b.owner.Schedules(b.ctx)
	for _, schedule := range schedules {
		b.ok(b.owner.RemoveSchedule(b.ctx, schedule.ID))
	}
	settling, cancel := context.WithTimeout(b.ctx, 5*time.Minute)
	defer cancel()
	b.ok(err, sim.Await(settling, b.Tidy))
}

// A command that is too large for the other replicas would stop its group for good,
// and so would a record that is too large for a reply.
func TestBloatedRequestsStopNothing(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		bloated := &pb.Changes{SettleOn: []uint32{uint32(s.home)}, Claims: &pb.Claims{Pending: make([]uint64, wire.MaxMessage-100)}}
		if _, err := a.commit(&pb.Step{Op: &pb.Step_Changes{Changes: bloated}}); !wire.Is(err, pb.Failure_MALFORMED) {
			t.Errorf("a bloated commit got %v", err)
		}
		padding := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), bytes.Repeat([]byte{1}, 3<<20))
		file := a.create("padded")
		change := &pb.FileChange{Ino: file.Ino, Size: 4 * realm.ObjectSize}
		for index := range uint64(3) {
			staged := a.stage(a.newVersion(), "x", 1, 2)
			staged.Object.Index, change.Base, change.Objects = index, index, []*pb.Staged{staged}
			staged.Object.ProtoReflect().SetUnknown(padding)
			s.ok(second(a.commit(&pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Files: []*pb.FileChange{change}}}})))
		}
		s.snapshot(shot, "s")
		s.ok(second(s.fs.ReadFile(s.ctx, shot+"/.snap/s/padded")))
	})
}
