package hostile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// What one request may cost its sender, the network and all replicas together.
const (
	mostAllocated = 192 << 20
	mostTime      = 2 * time.Second // Of the processor. The race detector gets ten times that.
)

// spent returns the bytes that this process has allocated, and the processor time that it has used.
func spent() (uint64, time.Duration) {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return sample[0].Value.Uint64(), time.Duration(usage.Utime.Nano())
}

func timeLimit() time.Duration {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 10 * mostTime
	}
	return mostTime
}

// A path leads from a request to one of its fields.
type path []protoreflect.FieldDescriptor

// growable lists the paths to all lists, strings and bytes. It reads the protocol's
// definition, so it finds the fields that are added later.
func growable(message protoreflect.MessageDescriptor, above path) (paths []path) {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		here := append(slices.Clip(above), field)
		if field.IsList() || field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind {
			paths = append(paths, here)
		}
		if field.Message() != nil && !slices.Contains(above, field) {
			paths = append(paths, growable(field.Message(), here)...)
		}
	}
	return paths
}

// inflate gives a field so many elements or bytes, or as many as a request has room for.
// It writes them as encoded bytes, which costs the test little.
func (b *babbler) inflate(message protoreflect.Message, to path, count int) {
	const room = wire.MaxMessage - 16<<10
	for _, field := range to[:len(to)-1] {
		if field.IsList() {
			message.Clear(field)
			message = message.Mutable(field).List().AppendMutable().Message()
		} else {
			message = message.Mutable(field).Message()
		}
		if message.Descriptor().Name() == "Step" || message.Descriptor().Name() == "Changes" {
			continue
		} else if proto.Size(message.Interface()) == 0 {
			b.fill(message)
		}
	}
	field := to[len(to)-1]
	message.Clear(field)
	tag := protowire.AppendTag(nil, field.Number(), protowire.BytesType)
	var encoded []byte
	switch {
	case field.Message() != nil:
		element := message.NewField(field).List().NewElement().Message()
		if count < room && b.random.IntN(2) == 0 {
			b.fill(element)
		}
		one, err := proto.Marshal(element.Interface())
		b.ok(err)
		one = protowire.AppendBytes(tag, one)
		encoded = bytes.Repeat(one, min(count, room/len(one)))
	case field.IsList() && field.Kind() == protoreflect.Uint64Kind && count < room: // Distinct inodes of the shard.
		for i := range uint64(count) {
			encoded = protowire.AppendVarint(encoded, uint64(realm.FileIno(b.home, i+1)))
		}
		encoded = protowire.AppendBytes(tag, encoded)
	default:
		encoded = protowire.AppendBytes(tag, bytes.Repeat([]byte{byte(b.home)}, min(count, room)))
	}
	message.SetUnknown(encoded)
}

// exaggerate sends plausible requests in which one field after another is absurdly large.
func exaggerate[Q, R any](b *babbler, method wire.Method[Q, R], address string) {
	descriptor := any(new(Q)).(proto.Message).ProtoReflect().Descriptor()
	for _, to := range growable(descriptor, nil) {
		for _, count := range []int{1 << 8, 1 << 10, 1 << 16, wire.MaxMessage} {
			request, group := new(Q), realm.Timeline
			message := any(request).(proto.Message).ProtoReflect()
			b.fill(message)
			if field := descriptor.Fields().ByName("header"); field != nil {
				message.Set(field, protoreflect.ValueOfMessage(b.header(b.dirs[0]).ProtoReflect()))
				group = b.home
			}
			if field := descriptor.Fields().ByName("ticket"); field != nil {
				message.Set(field, protoreflect.ValueOfMessage(b.ticket().ProtoReflect()))
			}
			b.inflate(message, to, count)
			if commit, ok := any(request).(*pb.CommitRequest); ok {
				b.aim(commit)
			}
			b.judgeCost(fmt.Sprintf("%s with %d in %s", descriptor.Name(), count, to[len(to)-1].FullName()), func(ctx context.Context) (err error) {
				if address == "" {
					_, err = method.Ask(ctx, b.router, group, request)
				} else {
					_, err = method.Call(ctx, b.router.Node, address, request)
				}
				if err == nil {
					b.accepted[method.ID]++
				}
				return err
			})
		}
	}
}

// aim makes sure that a commit gets as far as the shard's log, if it is let in.
func (b *babbler) aim(commit *pb.CommitRequest) {
	first := &pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{SettleOn: []uint32{uint32(b.home)}}}}
	commit.Number, commit.Steps = b.next(), append([]*pb.Step{first}, commit.Steps...)
}

func (b *babbler) judgeCost(what string, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(b.ctx, 20*time.Millisecond)
	defer cancel()
	bytesBefore, timeBefore := spent()
	err := call(ctx)
	<-ctx.Done() // The followers apply it meanwhile.
	bytesAfter, timeAfter := spent()
	if allocated, took := bytesAfter-bytesBefore, timeAfter-timeBefore; allocated > mostAllocated || took > timeLimit() {
		b.t.Errorf("a %s took %d MiB and %v, and got %v", what, allocated>>20, took, err)
	}
	b.ok(second(askTimeline(b.attacker, wire.Heartbeat, &pb.HeartbeatRequest{Session: b.session, Pass: b.pass})))
}

func TestAbsurdRequestsTakeLittleTimeAndMemory(t *testing.T) {
	aloneInStudio(t, func(s *studio) {
		b := &babbler{
			attacker: s.attacker("mallory", s.holder(credential.Supervisor)), random: rand.New(rand.NewPCG(1, 0)), accepted: map[uint16]int{},
			dirs: []uint64{s.ino(shot), s.ino(hidden)}, files: []uint64{s.ino(frame), s.ino(secret)}, snapshots: []uint64{0, s.all.Sequence},
		}
		exaggerate(b, wire.Commit, "")
		exaggerate(b, wire.Lookup, "")
		exaggerate(b, wire.Stat, "")
		exaggerate(b, wire.Renew, "")
		exaggerate(b, wire.RenewAtOnce, "")
		exaggerate(b, wire.Glance, "")
		exaggerate(b, wire.LastParent, "")
		exaggerate(b, wire.ConfirmSnapshot, "")
		exaggerate(b, wire.FindPin, "")
		exaggerate(b, wire.HoldPins, "")
		exaggerate(b, wire.NoteTask, "")
		exaggerate(b, wire.List, "")
		exaggerate(b, wire.Subtree, "")
		exaggerate(b, wire.Edition, "")
		exaggerate(b, wire.ReadBlob, b.cluster.Store(1).Address)
		exaggerate(b, wire.Snapshots, "")
		exaggerate(b, wire.Attend, "")
		exaggerate(b, wire.Finished, "")
		exaggerate(b, wire.Exclusive, "")
		exaggerate(b, wire.ChangedEntries, "")
		exaggerate(b, wire.Heartbeat, "")
		exaggerate(b, wire.OpenSession, "")
		exaggerate(b, wire.Spread, "")
		exaggerate(b, wire.CreateSnapshot, "")
		exaggerate(b, wire.DeleteSnapshot, "")
		exaggerate(b, wire.Keep, "")
		exaggerate(b, wire.Restore, "")
		exaggerate(b, wire.Write, b.cluster.Store(1).Address)
		exaggerate(b, wire.Read, b.cluster.Store(1).Address)
		if t.Logf("accepted, by method: %v", b.accepted); b.accepted[wire.Commit.ID] < 20 {
			t.Error("too little got past the first checks")
		}
		b.leave()
		s.ok(s.fs.WriteFile(s.ctx, far+"/after", []byte("after")))
		s.holds(far+"/after", "after")
	})
}

func TestWhatASessionLeavesOnEveryReplicaIsBounded(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		claim := func(count int) error {
			changes := &pb.Changes{SettleOn: []uint32{uint32(s.home)}, Claims: &pb.Claims{Pending: make([]uint64, count)}}
			return second(a.commit(&pb.Step{Op: &pb.Step_Changes{Changes: changes}}))
		}
		if err := claim(wire.MaxClaims + 1); !wire.Is(err, pb.Failure_MALFORMED) {
			t.Errorf("too many pending claims got %v", err)
		}
		s.ok(claim(wire.MaxClaims))
		ticket := a.ticket()
		ticket.Number = wire.MaxTickets
		_, err := askTimeline(a, wire.CreateSnapshot, &pb.CreateSnapshotRequest{Ticket: ticket, Snapshot: &pb.Snapshot{Dir: s.ino(shot), Name: []byte("s")}})
		if !wire.Is(err, pb.Failure_MALFORMED) {
			t.Errorf("a ticket far ahead of the oldest got %v", err)
		}
	})
}

func TestACredentialHasABoundedNumberOfSessions(t *testing.T) {
	inStudio(t, func(s *studio) {
		const most = 32768
		a := s.render()
		var openers sync.WaitGroup
		var refused atomic.Int64
		for range 1024 {
			openers.Go(func() {
				for range most / 1024 {
					_, err := askTimeline(a, wire.OpenSession, &pb.OpenSessionRequest{Client: strings.Repeat("n", 1024), Nonce: rand.Uint64() | 1, Program: wire.ThisProgram()})
					if errors.Is(err, syscall.EUSERS) {
						refused.Add(1)
					}
				}
			})
		}
		if openers.Wait(); refused.Load() != 1 {
			t.Errorf("%d sessions were refused, and one was too many", refused.Load())
		}
		// An operator must still be able to connect, and to see whom to revoke.
		s.ok(second(askTimeline(s.attacker("operator", s.holder(credential.Administrator)), wire.Sessions, &pb.SessionsRequest{})))
	})
}

// If such pins were kept, they would hold the files that get these numbers later.
func TestInodesThatDoNotExistCannotBePinned(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.attacker("mallory", s.holder(credential.Render))
		request := &pb.AttendRequest{Header: a.header(s.ino(shot)), Leaving: true}
		for serial := range uint64(100) {
			request.Open = append(request.Open, uint64(realm.FileIno(s.home, serial)))
		}
		s.ok(second(askShard(a, wire.Attend, request)), s.fs.WriteFile(s.ctx, shot+"/new", nil))
		ino := s.ino(shot + "/new")
		s.ok(s.fs.Unlink(s.ctx, shot+"/new"))
		a.wait(15)
		s.refused("a stat of the removed file", second(a.stat(0, ino)), syscall.ESTALE)
	})
}

func TestSayingStuckHidesNoHostAndNoCredential(t *testing.T) {
	inStudio(t, func(s *studio) {
		holder := s.holder(credential.Render)
		a, operator := s.attacker("mallory", holder), s.attacker("operator", credential.Anyone())
		opened, err := askTimeline(a, wire.OpenSession, &pb.OpenSessionRequest{Client: "node17", Nonce: 17, Program: wire.ThisProgram()})
		s.ok(err)
		listed := func(client string, stuck bool) {
			t.Helper()
			_, failure := askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: opened.Session, Pass: opened.Pass, Stuck: true, Client: client})
			reply, err := askTimeline(operator, wire.Sessions, &pb.SessionsRequest{})
			s.ok(errors.Join(failure, err))
			if !slices.ContainsFunc(reply.Sessions, func(state *pb.SessionsReply_State) bool {
				return state.Session.Client == "node17" && state.Session.Holder.GetSerial() == holder.Serial && state.Stuck == stuck
			}) {
				t.Errorf("the sessions are %v", reply.Sessions)
			}
		}
		listed("somebody else", false)
		s.ok(second(askTimeline(a, wire.EndSession, &pb.EndSessionRequest{Session: opened.Session, Pass: opened.Pass})))
		listed("node17", true)
	})
}
