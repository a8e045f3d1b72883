package e2e

import (
	"context"
	"crypto/rand"
	"io"
	"maps"
	"math"
	random "math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

func TestWrongAddressesAndDirectoriesGetAClearMessage(t *testing.T) {
	t.Parallel()
	ours := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	shot := saveShot(t, ours.MountPath(0), "shot")
	theirs := labtest.Start(t, local.Options{Metas: 1, Stores: 3})
	check(t, theirs.Down())
	meta, store := ours.Address(meta0), ours.Address(store0)
	free, spare := theirs.Address(meta0), theirs.Address(store0)

	for name, c := range map[string]struct{ saying, command string }{
		"no port":             {"HOST:PORT", "status --metas somewhere"},
		"nobody there":        {"connection refused", "status --metas " + free},
		"status of a store":   {"another kind of node", "status --metas " + store},
		"mount of a store":    {"another kind of node", "mount " + labtest.Dir(t) + " --metas " + store},
		"store joins a store": {"another kind of node", "store --data " + t.TempDir() + " --listen " + spare + " --metas " + store},
		"port in use":         {"in use", "store --data " + t.TempDir() + " --listen " + store + " --metas " + meta},
		"no name to give":     {"--advertise", "store --data " + t.TempDir() + " --listen :1 --metas " + meta},
		"meta not a member":   {"lacks this one", "meta --data " + t.TempDir() + " --listen " + free + " --metas " + meta},
		"store's dir in use":  {"in use", "store --data " + ours.DataDir(store0) + " --listen " + spare + " --metas " + meta},
		"meta's dir in use":   {"in use", "meta --data " + ours.DataDir(meta0) + " --listen " + free + " --metas " + free},
		"another's store":     {"cluster", "store --data " + theirs.DataDir(store0) + " --listen " + spare + " --metas " + meta},
		"another's meta":      {"cluster", "meta --data " + theirs.DataDir(meta0) + " --listen " + spare + " --metas " + spare + "," + meta},
		"store on a meta":     {"not a store", "store --data " + theirs.DataDir(meta0) + " --listen " + spare + " --metas " + meta},
		"meta on a store":     {"not a meta", "meta --data " + theirs.DataDir(store0) + " --listen " + free + " --metas " + free},
		"too few stores":      {"stores, not 2", "up --stores 2 --dir " + t.TempDir()},
		"misspelt subcommand": {"unknown command", "credential revok node17"},
		"an even crew":        {"not 2", "up --metas 2 --dir " + t.TempDir()},
		"tiny stores":         {"at least 1M", "up --store-capacity 1K --dir " + t.TempDir()},
		"no cluster":          {"realmfs up", "status --dir " + t.TempDir()},
	} {
		t.Run(name, func(t *testing.T) { fails(t, c.saying, strings.Fields(c.command)...) })
	}

	shot.verify(t, ours.MountPath(0))
	if report := awaitHealth(t, "--dir", ours.Dir); len(report.Stores) != 3 {
		t.Errorf("the cluster now has %d stores", len(report.Stores))
	}
	check(t, theirs.Up(t.Context()))
	awaitHealth(t, "--dir", theirs.Dir)
}

func TestMalformedMessagesCrashNothingAndLoseNothing(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Stores: 3, Shards: 2, Mounts: 1})
	shot := saveShot(t, cluster.MountPath(0), "shot")
	before := pids(cluster)
	network := transport.New()
	defer network.Close()

	servers := append(cluster.Nodes(local.Meta), store0)
	for _, server := range servers {
		sendNoise(t, cluster.Address(server))
	}
	router, err := wire.Discover(t.Context(), wire.NewNode(network), cluster.MetaAddresses())
	check(t, err)
	opened, err := wire.OpenSession.Ask(t.Context(), router, realm.Timeline, &pb.OpenSessionRequest{Client: "vandal", Nonce: 1, Program: wire.ThisProgram()})
	check(t, err)
	go func() { // On a slow machine the assault outlasts a silent session.
		for wire.Sleep(t.Context(), wire.HeartbeatEvery) == nil {
			wire.Heartbeat.Ask(t.Context(), router, realm.Timeline, &pb.HeartbeatRequest{Session: opened.Session})
		}
	}()
	seed := random.Uint64()
	t.Logf("seed %d", seed)
	vandal := &vandal{Rand: random.New(random.NewPCG(seed, 0)), session: opened.Session}

	assault := func(first, last uint16) {
		t.Helper()
		var calls errgroup.Group
		calls.SetLimit(256)
		for method := first; method <= last; method++ {
			for _, message := range vandal.messages(method) {
				for _, server := range servers {
					calls.Go(func() error {
						// Some wait for a position that never comes.
						ctx, cancel := context.WithTimeout(t.Context(), time.Second)
						defer cancel()
						network.Call(ctx, cluster.Address(server), wire.Request{Method: method, Cluster: router.Cluster().Id, Message: message})
						return nil
					})
				}
			}
		}
		calls.Wait()
		if after := pids(cluster); !maps.Equal(before, after) {
			t.Fatalf("the processes were %v and are %v", before, after)
		}
	}
	assault(0, 99)
	awaitHealth(t, "--dir", cluster.Dir)
	// A chmod of the top directory makes sense, and would shut out an ordinary user.
	_, err = wire.Commit.Ask(t.Context(), router, 1, &pb.CommitRequest{
		Header: &pb.Header{Shard: 1, Session: vandal.session}, Number: vandal.numbers + 1,
		Steps: []*pb.Step{{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: uint64(realm.Root), Mode: new(uint32(0o1777))}}}},
	})
	check(t, err)
	shot.verify(t, cluster.MountPath(0))
	saveShot(t, cluster.MountPath(0), "next").verify(t, cluster.MountPath(0))
	succeeds(t, "fsck", "--dir", cluster.Dir)

	// What it says in a store's name is believed, and may do harm, but must crash nothing.
	timeline, err := wire.TimelineStatus.Ask(t.Context(), router, realm.Timeline, &pb.Empty{})
	check(t, err)
	vandal.poses = timeline.Map.Stores
	assault(wire.Report.ID, wire.Report.ID)
	assault(wire.Commit.ID, wire.Commit.ID)
	shot.verify(t, cluster.MountPath(0))
	awaitHealth(t, "--dir", cluster.Dir)
}

// sendNoise sends what is no frame of ours, and frames that are too large.
func sendNoise(t *testing.T, address string) {
	greeting, huge := string(transport.Greeting(false)), "\xff\xff\xff\xff"
	header := greeting + string(make([]byte, 20))
	for opening, want := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":                      greeting,
		"realmfs" + string(rune(transport.Version+1)): greeting,
		greeting:                                    "protocol error",
		header + huge + "\x00\x00\x00\x00":          "over the limits",
		header + "\x00\x00\x00\x00" + huge:          "over the limits",
		header + "\x00\x70\x00\x00\x00\x00\x00\x00": greeting, // Never finished.
	} {
		conn, err := net.Dial("tcp", address)
		check(t, err)
		conn.SetDeadline(time.Now().Add(patience))
		conn.Write([]byte(opening + strings.Repeat(rand.Text(), 100)))
		conn.(*net.TCPConn).CloseWrite()
		if answer, err := io.ReadAll(conn); !strings.Contains(string(answer), want) {
			t.Errorf("%s answered %q with %q and %v", address, opening, answer, err)
		}
		conn.Close()
	}
}

func requestOf[Q, R any](method wire.Method[Q, R]) (uint16, proto.Message) {
	return method.ID, any(new(Q)).(proto.Message)
}

var requests = sync.OnceValue(func() map[uint16]proto.Message {
	all := map[uint16]proto.Message{}
	add := func(id uint16, request proto.Message) { all[id] = request }
	add(requestOf(wire.Leader))
	add(requestOf(wire.OpenSession))
	add(requestOf(wire.Heartbeat))
	add(requestOf(wire.Reset))
	add(requestOf(wire.CreateSnapshot))
	add(requestOf(wire.DeleteSnapshot))
	add(requestOf(wire.Join))
	add(requestOf(wire.Report))
	add(requestOf(wire.Lookup))
	add(requestOf(wire.Stat))
	add(requestOf(wire.List))
	add(requestOf(wire.Snapshots))
	add(requestOf(wire.Acquire))
	add(requestOf(wire.Attend))
	add(requestOf(wire.Commit))
	add(requestOf(wire.Judge))
	add(requestOf(wire.Named))
	add(requestOf(wire.ShardStatus))
	add(requestOf(wire.Audit))
	add(requestOf(wire.Locate))
	add(requestOf(wire.Losses))
	add(requestOf(wire.Write))
	add(requestOf(wire.Forward))
	add(requestOf(wire.Reserve))
	add(requestOf(wire.Prospect))
	add(requestOf(wire.Releasing))
	add(requestOf(wire.Read))
	add(requestOf(wire.Notify))
	add(requestOf(wire.Inventory))
	return all
})

// vandal makes requests that decode but make no sense. It has a session of its
// own, to get past the first checks, and never poses as another client, nor unasked
// as a store: nodes do not authenticate, so they would rightly obey that.
type vandal struct {
	*random.Rand
	session uint64
	numbers uint64
	poses   []*pb.Store
}

func (v *vandal) messages(method uint16) [][]byte {
	messages := [][]byte{nil, {0xff}, {0x0a, 0xff, 0xff, 0xff, 0xff, 0x0f}, {0x0a, 0}, {0x0a, 0, 0x12, 0, 0x1a, 0, 0x22, 0}}
	rounds := 40
	if method == wire.Commit.ID {
		rounds = 400
	}
	for request := requests()[method]; request != nil && rounds > 0; rounds-- {
		message := request.ProtoReflect().New()
		v.fill(message)
		if commit, ok := message.Interface().(*pb.CommitRequest); ok {
			v.numbers++
			commit.Number = v.numbers
			commit.Header = &pb.Header{Shard: 1, Session: v.session}
		}
		data, _ := proto.Marshal(message.Interface())
		messages = append(messages, data)
	}
	return messages
}

func (v *vandal) fill(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, i := range v.Perm(fields.Len()) {
		switch field := fields.Get(i); {
		case v.IntN(5) == 0:
		case field.IsList():
			for list := message.Mutable(field).List(); v.IntN(3) > 0; {
				list.Append(v.value(field, list.NewElement()))
			}
		default:
			message.Set(field, v.value(field, message.NewField(field)))
		}
	}
	if len(v.poses) == 0 {
		return
	}
	switch store := pick(v, v.poses...); message := message.Interface().(type) {
	case *pb.StoreStatus:
		message.Id, message.Incarnation = store.Id, store.Incarnation
	case *pb.Staged_Holder:
		message.Store, message.Incarnation = store.Id, store.Incarnation
	}
}

func (v *vandal) value(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	number := pick[uint64](v, 0, 1, 1, 2, 3, uint64(realm.Root), uint64(realm.Root), 1<<20+1, 1<<31, 1<<63, math.MaxUint64)
	if field.Name() == "session" {
		number = pick(v, 0, v.session, v.session, v.session, math.MaxUint64)
	}
	if field.Name() == "incarnation" {
		number = pick[uint64](v, 0, 1<<31, math.MaxUint64)
	}
	name := pick(v, "", "x", "..", ".snap", "a/b", "\x00", strings.Repeat("n", 70000))
	switch field.Kind() {
	case protoreflect.MessageKind:
		v.fill(zero.Message())
		return zero
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(v.IntN(2) == 0)
	case protoreflect.StringKind:
		return protoreflect.ValueOf(name)
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(name))
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(number))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(int32(number))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(int64(number))
	default:
		return protoreflect.ValueOf(number)
	}
}

func pick[T any](v *vandal, values ...T) T { return values[v.IntN(len(values))] }
