package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// rig runs four real stores against a meta node that the test plays by hand, so
// that it can force orders of events that a real cluster seldom shows. Group 1
// starts with the members 1, 2 and 3.
type rig struct {
	t      *testing.T
	net    *simnet.Net
	client *wire.Node
	meta   *wire.Node
	disks  map[uint32]vfs.FS
	stops  map[uint32]func()
	count  uint64
	data   map[engine.ID][]byte

	mu        sync.Mutex
	cluster   *placement.Map
	verdicts  map[engine.ID]pb.JudgeReply_Verdict
	otherwise pb.JudgeReply_Verdict // For versions that are not in verdicts.
	// phantoms says, by group, how many versions shard 1 names that no store has. They are numbered from 1.
	phantoms map[uint32]uint64
	fenced   []uint64
	reported map[uint32]*pb.StoreStatus
	listings int // Calls of Named.
	reports  int
	joined   *pb.JoinRequest // The latest.
	point    *pb.LogPoint    // How far the shards have got, if the test cares.
}

const session = 1

func inRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{
			t: t, net: simnet.New(1), disks: map[uint32]vfs.FS{}, stops: map[uint32]func(){}, data: map[engine.ID][]byte{},
			cluster: &placement.Map{}, verdicts: map[engine.ID]pb.JudgeReply_Verdict{}, reported: map[uint32]*pb.StoreStatus{},
		}
		defer r.net.Close()
		r.client, r.meta = wire.NewNode(r.net.Node("client")), wire.NewNode(r.net.Node("meta"))
		r.meta.SetCluster(42)
		describe := func(context.Context, *pb.Empty) (*pb.Cluster, error) {
			cluster, err := roster.Found([]string{"meta"}, 2, 0)
			cluster.Levels = &pb.Levels{Servers: int32(level.Highest), Mounts: int32(level.Highest)}
			cluster.Id = r.meta.Cluster()
			return cluster, err
		}
		wire.Hello.Handle(r.meta, describe)
		wire.Roster.Handle(r.meta, describe)
		wire.Leader.Handle(r.meta, func(context.Context, *pb.Header) (*pb.Empty, error) { return &pb.Empty{}, nil })
		serve(r, wire.Join, r.join)
		serve(r, wire.Report, r.report)
		serve(r, wire.Vouch, func(*pb.VouchRequest) *pb.Empty { return &pb.Empty{} })
		serve(r, wire.Judge, r.judge)
		serve(r, wire.Named, r.named)
		serve(r, wire.Found, r.found)
		stop, err := r.meta.Listen("meta")
		r.must(err)
		defer stop()
		for id := uint32(1); id <= 4; id++ {
			r.disks[id] = vfs.NewCrashableMem()
			r.start(id)
			defer r.stop(id)
		}
		r.setGroup(1, []uint32{1, 2, 3})
		time.Sleep(2 * time.Second)
		test(r)
	})
}

func serve[Q, R any](r *rig, method wire.Method[Q, R], handle func(*Q) *R) {
	method.Handle(r.meta, func(_ context.Context, request *Q) (*R, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if toShard, ok := any(request).(interface{ GetHeader() *pb.Header }); ok && !wire.Covers(r.point, toShard.GetHeader().GetSeen()) {
			return nil, wire.Unavailable("the shard has lost metadata")
		}
		return handle(request), nil
	})
}

func (r *rig) next() uint64 { return uint64(r.cluster.Position) + 1 }

func (r *rig) join(request *pb.JoinRequest) *pb.JoinReply {
	r.joined = request
	store := &pb.Store{Address: request.Address, Incarnation: r.next(), Changed: r.next()}
	fmt.Sscanf(request.Address, "store%d", &store.Id)
	r.cluster = r.cluster.With(&pb.MapChange{Position: r.next(), Stores: []*pb.Store{store}})
	return &pb.JoinReply{Id: store.Id, Incarnation: store.Incarnation, Map: r.cluster.Since(0)}
}

func (r *rig) report(request *pb.ReportRequest) *pb.ReportReply {
	r.reported[request.Status.Id] = request.Status
	r.reports++
	return &pb.ReportReply{Position: uint64(r.cluster.Position), Map: r.cluster.Since(realm.Position(request.MapPosition)), Fenced: r.fenced}
}

func (r *rig) judge(request *pb.JudgeRequest) *pb.JudgeReply {
	reply := &pb.JudgeReply{Position: uint64(r.cluster.Position), Point: r.point}
	for _, version := range request.Versions {
		verdict, ruled := r.verdicts[idOf(version)]
		if !ruled {
			verdict = r.otherwise
		}
		reply.Verdicts = append(reply.Verdicts, verdict)
	}
	return reply
}

func (r *rig) found(request *pb.LossRequest) *pb.Empty {
	for _, version := range request.Versions {
		r.verdicts[idOf(version)] = pb.JudgeReply_NAMED
	}
	return &pb.Empty{}
}

// named sends small pages, so that every test turns some.
func (r *rig) named(request *pb.NamedRequest) *pb.NamedReply {
	r.listings++
	reply := &pb.NamedReply{Position: uint64(r.cluster.Position), Point: r.point}
	if first := request.After.GetNumber() + 1; request.Header.Shard == 1 && first <= r.phantoms[request.Group] {
		last := min(first+uint64(request.Limit)-1, r.phantoms[request.Group])
		for number := first; number <= last; number++ {
			reply.Versions = append(reply.Versions, &pb.Version{Group: request.Group, Shard: 1, Session: session, Number: number})
		}
		if reply.More = last < r.phantoms[request.Group]; reply.More {
			return reply
		}
	}
	limit := len(reply.Versions) + 2
	for id, verdict := range r.verdicts {
		if verdict == pb.JudgeReply_NAMED && id.Group == request.Group && id.Shard == request.Header.Shard && id.Number > request.After.GetNumber() {
			reply.Versions = append(reply.Versions, versionOf(id))
		}
	}
	slices.SortFunc(reply.Versions, func(a, b *pb.Version) int { return int(a.Number) - int(b.Number) })
	if reply.More = len(reply.Versions) > limit; reply.More {
		reply.Versions = reply.Versions[:limit]
	}
	return reply
}

func (r *rig) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rig) position() (position uint64) {
	r.locked(func() { position = uint64(r.cluster.Position) })
	return position
}

func (r *rig) setGroup(id uint32, members []uint32, former ...uint32) {
	r.locked(func() {
		group := &pb.Group{Id: id, Members: members, Former: former, Since: r.next(), Changed: r.next()}
		if old := r.cluster.Group(id); slices.Equal(old.GetMembers(), members) {
			group.Since = old.Since
		}
		r.cluster = r.cluster.With(&pb.MapChange{Position: r.next(), Groups: []*pb.Group{group}})
	})
}

func (r *rig) changeStore(id uint32, change func(*pb.Store)) {
	r.locked(func() {
		store := proto.CloneOf(r.cluster.Store(id))
		store.Changed = r.next()
		change(store)
		r.cluster = r.cluster.With(&pb.MapChange{Position: r.next(), Stores: []*pb.Store{store}})
	})
}

func (r *rig) rule(verdict pb.JudgeReply_Verdict, versions ...*pb.Version) {
	r.locked(func() {
		for _, version := range versions {
			r.verdicts[idOf(version)] = verdict
		}
	})
}

func address(id uint32) string { return fmt.Sprint("store", id) }

func (r *rig) config(id uint32) Config {
	return Config{
		Network: r.net.Node(address(id)), FS: r.disks[id], Dir: "/data/store", Listen: address(id),
		Metas: []string{"meta"}, Capacity: 16 << 20, Log: slog.New(slog.DiscardHandler),
	}
}

func (r *rig) start(id uint32) {
	ctx, cancel := context.WithCancel(context.Background())
	config := r.config(id)
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, config); err != nil {
			r.t.Errorf("store %d: %v", id, err)
		}
	})
	r.stops[id] = func() { cancel(); running.Wait() }
	synctest.Wait()
}

func (r *rig) stop(id uint32) { r.stops[id]() }

// copyDisk returns what a power cut would leave of a store's disk now.
func (r *rig) copyDisk(id uint32) vfs.FS {
	return r.disks[id].(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

func (r *rig) restartOn(id uint32, disk vfs.FS) {
	r.stop(id)
	r.disks[id] = disk
	r.start(id)
}

// rot flips a bit in place in every file that matches, under a running store.
func (r *rig) rot(id uint32, dir string, offset int64, match func(name string) bool) {
	disk := r.disks[id]
	dir = disk.PathJoin("/data/store", dir)
	names, err := disk.List(dir)
	r.must(err)
	for _, name := range names {
		if match(name) {
			file, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			r.must(err)
			b := []byte{0}
			if _, err := file.ReadAt(b, offset); !errors.Is(err, io.EOF) {
				file.WriteAt([]byte{b[0] ^ 1}, offset)
			}
			file.Close()
		}
	}
}

func every(string) bool { return true }

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

type staging struct {
	*pb.WriteRequest
	bulk []byte
}

// prepare returns a new object, or with a base an overwrite of its first bytes.
func (r *rig) prepare(base *pb.Version, size int) staging {
	r.count++
	bulk := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(r.count)}).Read(bulk)
	old := r.data[idOf(base)]
	whole := slices.Concat(bulk, old[min(size, len(old)):])
	version := &pb.Version{Group: 1, Shard: uint32(1 + r.count%2), Session: session, Number: r.count}
	r.data[idOf(version)] = whole
	return staging{&pb.WriteRequest{
		Version: version, Base: base, Keep: uint32(len(old)), Length: uint32(len(whole)),
		Extents: []*pb.WriteRequest_Extent{{Length: uint32(size)}}, Checksums: wire.Checksums(bulk), MapPosition: r.position(),
	}, bulk}
}

func (r *rig) send(w staging, store uint32) (*pb.WriteReply, error) {
	reply, _, err := wire.Write.CallBulk(r.t.Context(), r.client, address(store), w.WriteRequest, [][]byte{w.bulk})
	return reply, err
}

func (r *rig) write(w staging, stores ...uint32) *pb.Version {
	r.t.Helper()
	for _, store := range stores {
		_, err := r.send(w, store)
		r.must(err)
	}
	return w.Version
}

func (r *rig) notify(notices *pb.Notices, stores ...uint32) {
	r.t.Helper()
	for _, store := range stores {
		notices.Store, notices.MapPosition = store, r.position()
		_, err := wire.Notify.Call(r.t.Context(), r.client, address(store), notices)
		r.must(err)
	}
}

// commit makes new versions that the given stores hold, and have been told to keep.
func (r *rig) commit(count int, stores ...uint32) (versions []*pb.Version) {
	for range count {
		versions = append(versions, r.write(r.prepare(nil, 70<<10), stores...))
	}
	r.rule(pb.JudgeReply_NAMED, versions...)
	r.notify(&pb.Notices{Keep: versions}, stores...)
	return versions
}

func (r *rig) release(versions []*pb.Version, stores ...uint32) {
	r.rule(pb.JudgeReply_RELEASED, versions...)
	r.notify(&pb.Notices{Release: versions}, stores...)
}

func (r *rig) status(store uint32) *pb.StoreStatus {
	r.t.Helper()
	status, err := wire.StoreStatus.Call(r.t.Context(), r.client, address(store), &pb.Empty{})
	r.must(err)
	return status
}

func (r *rig) wantHeld(store uint32, held bool, versions ...*pb.Version) {
	r.t.Helper()
	for _, version := range versions {
		reply, data, err := wire.Read.CallBulk(r.t.Context(), r.client, address(store), &pb.ReadRequest{Version: version, Length: realm.ObjectSize}, nil)
		if held && err != nil || !held && !wire.Is(err, pb.Failure_LACKS) {
			r.t.Fatalf("reading %v at store %d: %v; want it held: %v", version, store, err, held)
		}
		if held && (!bytes.Equal(data, r.data[idOf(version)]) || !slices.Equal(reply.Checksums, wire.Checksums(data))) {
			r.t.Fatalf("store %d gave the wrong bytes for %v", store, version)
		}
	}
}

// wantCaughtUp checks what the store says, and what the timeline has been told.
func (r *rig) wantCaughtUp(store uint32, caughtUp bool) {
	r.t.Helper()
	var want, told uint64
	if caughtUp {
		want = r.position()
	}
	r.locked(func() { told = r.reported[store].GetCaughtUp() })
	if status := r.status(store); status.CaughtUp != want || told != want {
		r.t.Fatalf("store %d reported caught_up %d and has {%v}; want %d", store, told, status, want)
	}
}

// hold keeps the replies to a store's calls of one method back, until let go.
func (r *rig) hold(store uint32, method uint16) (letGo func()) {
	gate := make(chan struct{})
	r.net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		if call.From == address(store) && call.Request.Method == method {
			fate.HoldReply = gate
		}
		return fate
	})
	return func() { r.net.SetHook(nil); close(gate) }
}
