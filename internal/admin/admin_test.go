package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// scene is a cluster that answers what a test has set: three metas, one shard,
// and four stores, of which the first three form the only group.
type scene struct {
	mu       sync.Mutex
	nodes    map[string]*wire.Node
	paused   map[string]bool
	roster   *pb.Cluster
	metas    []*pb.MetaStatus
	timeline *pb.TimelineStatus
	shard    *pb.ShardStatus
	stores   []*pb.StoreStatus

	named   []uint64   // Version numbers.
	held    [][]uint64 // By store.
	damaged []uint64   // At the first store.
	audit   []string
	absent  []string // From each comparison of replicas.
	scrub   func(ctx context.Context, meta int) error
}

// Versions from this number on are staged, unless they are named.
const firstStaged = 100

var metas = []string{"m0", "m1", "m2"}

func (s *scene) Listen(string, wire.Handler) (func(), error) { panic("admin serves nothing") }

func (s *scene) Send(string, wire.Request) { panic("admin sends no memos") }

func (s *scene) Call(ctx context.Context, address string, request wire.Request) (wire.Reply, error) {
	s.mu.Lock()
	paused := s.paused[address]
	s.mu.Unlock()
	if paused {
		<-ctx.Done()
		return wire.Reply{}, ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nodes[address].Serve(wire.WithCaller(ctx, credential.Anyone()), request), nil
}

func (s *scene) after(d time.Duration, change func()) {
	time.AfterFunc(d, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		change()
	})
}

func serve[Q, R any](node *wire.Node, method wire.Method[Q, R], answer func(*Q) *R) {
	method.Handle(node, func(_ context.Context, request *Q) (*R, error) { return answer(request), nil })
}

func versionOf(number uint64) *pb.Version {
	return &pb.Version{Group: 1, Shard: 1, Session: 7, Number: number}
}

// page holds one version, so that every listing has to resume.
func page(numbers []uint64, after *pb.Version) []*pb.Version {
	if i := slices.IndexFunc(numbers, func(n uint64) bool { return n > after.GetNumber() }); i >= 0 {
		return []*pb.Version{versionOf(numbers[i])}
	}
	return nil
}

func newScene() *scene {
	s := &scene{nodes: map[string]*wire.Node{}, paused: map[string]bool{}, shard: &pb.ShardStatus{}, named: []uint64{1, 2}}
	s.held = [][]uint64{{1, 2}, {1, 2}, {1, 2}, nil}
	s.timeline = &pb.TimelineStatus{Settled: true, Map: &pb.MapChange{Position: 9, Groups: []*pb.Group{{Id: 1, Members: []uint32{1, 2, 3}, Since: 8}}}}
	s.roster, _ = roster.Found(metas, 1, 0)
	s.roster.Id = 1
	for i, address := range metas {
		group := &pb.MetaStatus_Group{Role: []string{"leader", "follower", "follower"}[i], Commit: 50, Applied: 50}
		s.metas = append(s.metas, &pb.MetaStatus{
			Address: address, Roster: s.roster, Tenure: roster.Tenure(s.roster, address), Groups: []*pb.MetaStatus_Group{group, proto.CloneOf(group)},
		})
		s.metas[i].Groups[1].Group = 1
		s.nodes[address] = s.newMeta(i)
	}
	for i := range s.held {
		id := uint32(i + 1)
		s.timeline.Map.Stores = append(s.timeline.Map.Stores, &pb.Store{Id: id, Address: fmt.Sprint("s", id), Incarnation: 5})
		s.stores = append(s.stores, &pb.StoreStatus{Id: id, Incarnation: 5, CaughtUp: 9})
		s.nodes[fmt.Sprint("s", id)] = s.newStore(i)
	}
	return s
}

func (s *scene) newMeta(i int) *wire.Node {
	node := wire.NewNode(s)
	serve(node, wire.Hello, func(*pb.Empty) *pb.Cluster { return s.roster })
	serve(node, wire.Roster, func(*pb.Empty) *pb.Cluster { return s.roster })
	serve(node, wire.Leader, func(*pb.Header) *pb.Empty { return &pb.Empty{} })
	serve(node, replica.Status, func(*pb.Empty) *pb.MetaStatus { return s.metas[i] })
	replica.Scrub.Handle(node, func(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
		if s.scrub == nil {
			return &pb.Empty{}, nil
		}
		s.mu.Unlock() // It may take long.
		defer s.mu.Lock()
		return &pb.Empty{}, s.scrub(ctx, i)
	})
	serve(node, replica.Compare, func(*pb.CompareRequest) *pb.CompareReply { return &pb.CompareReply{Absent: s.absent} })
	serve(node, wire.TimelineStatus, func(*pb.Empty) *pb.TimelineStatus { return s.timeline })
	serve(node, wire.ShardStatus, func(*pb.ShardStatusRequest) *pb.ShardStatus { return s.shard })
	serve(node, wire.Audit, func(*pb.AuditRequest) *pb.AuditReply { return &pb.AuditReply{Problems: s.audit} })
	serve(node, wire.Locate, func(*pb.LocateRequest) *pb.LocateReply { return &pb.LocateReply{} })
	serve(node, wire.Crossings, func(*pb.CrossingsRequest) *pb.CrossingsReply { return &pb.CrossingsReply{} })
	serve(node, wire.Pins, func(*pb.PinsRequest) *pb.PinsReply { return &pb.PinsReply{} })
	serve(node, wire.Catalog, func(*pb.CatalogRequest) *pb.CatalogReply { return &pb.CatalogReply{} })
	serve(node, wire.Named, func(request *pb.NamedRequest) *pb.NamedReply {
		versions := page(s.named, request.After)
		return &pb.NamedReply{Versions: versions, More: versions != nil}
	})
	serve(node, wire.Judge, func(request *pb.JudgeRequest) *pb.JudgeReply {
		reply := &pb.JudgeReply{}
		for _, v := range request.Versions {
			verdict := pb.JudgeReply_RELEASED
			if v.Number >= firstStaged {
				verdict = pb.JudgeReply_STAGED
			}
			reply.Verdicts = append(reply.Verdicts, verdict)
		}
		return reply
	})
	return node
}

func (s *scene) newStore(i int) *wire.Node {
	node := wire.NewNode(s)
	serve(node, wire.StoreStatus, func(*pb.Empty) *pb.StoreStatus {
		s.stores[i].Versions = uint64(len(s.held[i]))
		return s.stores[i]
	})
	serve(node, wire.Inventory, func(request *pb.InventoryRequest) *pb.InventoryReply {
		reply := &pb.InventoryReply{Versions: page(s.held[i], request.After)}
		for _, v := range reply.Versions {
			if reply.Resume = v; request.Verify && i == 0 && slices.Contains(s.damaged, v.Number) {
				reply.Damaged = reply.Versions
			}
		}
		return reply
	})
	return node
}

type scenario struct {
	arrange func(*scene)
	problem string // Empty if there should be none.
}

func play(t *testing.T, scenarios map[string]scenario, limit time.Duration, examine func(*testing.T, *scene) (ok bool, problems []string)) {
	for name, c := range scenarios {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, began := newScene(), time.Now()
				c.arrange(s)
				ok, problems := examine(t, s)
				if ok != (c.problem == "") || !strings.Contains(strings.Join(problems, "\n"), c.problem) {
					t.Errorf("want %q, got %v and %q", c.problem, ok, problems)
				}
				if took := time.Since(began); took > limit {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestHealthNeedsEveryCondition(t *testing.T) {
	play(t, map[string]scenario{
		"all is well": {func(*scene) {}, ""},
		"a moment behind": {func(s *scene) {
			s.metas[2].Groups[1].Applied = 49
			s.after(100*time.Millisecond, func() { s.metas[2].Groups[1].Applied, s.stores[0].Missing = 50, 1 })
			s.after(300*time.Millisecond, func() { s.stores[0].Missing = 0 })
		}, ""},
		"paused meta and store": {func(s *scene) { s.paused["m2"], s.paused["s4"] = true, true }, "no answer from s4 within"},
		"recovering meta":       {func(s *scene) { s.metas[2].Recovering, s.metas[2].Awaits = true, "m1" }, "awaits m1"},
		"lagging meta":          {func(s *scene) { s.metas[2].Groups[1].Applied = 40 }, "10 entries behind in shard 1"},
		"meta's disk hangs":     {func(s *scene) { s.metas[2].Hung = true }, "m2 has a disk that does not answer"},
		"no leader":             {func(s *scene) { s.metas[0].Groups[1].Role = "candidate" }, "no leader of shard 1"},
		"no groups":             {func(s *scene) { s.timeline.Map.Groups = nil }, "no data can be stored"},
		"groups moving":         {func(s *scene) { s.timeline.Settled = false }, "moved"},
		"uninformed store":      {func(s *scene) { s.shard.Uninformed = []uint32{2} }, "store 2 has yet to be told"},
		"store taken for down":  {func(s *scene) { s.timeline.Map.Stores[1].Down = true }, "does not hear"},
		"store restarted":       {func(s *scene) { s.stores[1].Incarnation = 6 }, "just started"},
		"store lacks copies":    {func(s *scene) { s.stores[1].Missing = 3 }, "3 copies to go"},
		"store has no room":     {func(s *scene) { s.stores[1].Missing, s.stores[1].OutOfRoom = 3, true }, "repair is stuck"},
		"store's disk hangs":    {func(s *scene) { s.stores[1].HungSeconds = 12 }, "store 2 has a disk that does not answer"},
		"cluster is full":       {func(s *scene) { s.stores[1].Full = true }, "ENOSPC"},
		"cluster was just full": {func(s *scene) { s.stores[1].LatelyFull = true }, "ENOSPC"},
		"idle store is full":    {func(s *scene) { s.stores[3].Full = true }, ""},
		"store behind a group":  {func(s *scene) { s.stores[1].CaughtUp = 7 }, "store 2 is checking"},
		"store behind its join": {func(s *scene) { s.stores[3].CaughtUp = 4 }, "store 4 is checking"},
		"dead store":            {func(s *scene) { s.paused["s1"] = true }, "1 of 1 replica groups lack 1 of their 3 stores"},
		"dead rack, replaced": {func(s *scene) {
			s.timeline.Map.Stores = append(s.timeline.Map.Stores, &pb.Store{Id: 5, Address: "s5"})
			for _, store := range s.timeline.Map.Stores[3:] {
				store.Domain, store.Down, store.Out, s.paused[store.Address] = "rack9", true, true, true
			}
		}, "all 2 in rack9; all of that data has three copies elsewhere; start what has stopped, or if it is gone for good: realmfs stores remove --domain rack9"},
		"store being drained": {func(s *scene) { s.timeline.Map.Stores[0].Draining = true }, "stores undrain s1"},
		"narrow group":        {func(s *scene) { s.timeline.Map.Stores[3].Domain = "rack9" }, "1 of 1 replica groups span too few failure domains: group 1"},
		"meta being drained":  {func(s *scene) { s.roster.Draining = []string{"m2"} }, "m2 is being drained"},
		"drain in a restored backup": {func(s *scene) {
			s.roster.Draining, s.timeline.Recovery = []string{"m2"}, &pb.Recovery{Backup: 1, Stage: pb.Recovery_OVER, Pending: true}
		}, ""},
		"one wrong clock": {func(s *scene) {
			s.metas[0].Clock, s.metas[1].Clock, s.stores[0].Clock, s.stores[1].Clock = 1e9, 1e9+30, 1e9+3630, 1e9
		}, "differ from the others': store 1 (+60 min);"},
		"store removed":      {func(s *scene) { s.timeline.Map.Stores[3].Removed, s.timeline.Map.Stores[3].Down = true, true }, ""},
		"store never joined": {func(s *scene) { s.timeline.Map.Stores = s.timeline.Map.Stores[:3] }, "just started"},
	}, 5*time.Second, func(t *testing.T, s *scene) (bool, []string) {
		report, err := Status(t.Context(), s, Target{Metas: metas[1:2], Stores: []string{"s4"}})
		if err != nil {
			t.Fatal(err)
		}
		if report.Partial != (report.TrimBacklog > 0) || len(s.paused) > 0 && !report.Partial {
			t.Errorf("partial is %v, and the backlog %d", report.Partial, report.TrimBacklog)
		}
		return report.Healthy, report.Problems
	})
}

func TestFsckTellsDamageFromWorkInProgress(t *testing.T) {
	play(t, map[string]scenario{
		"all is well": {func(*scene) {}, ""},
		"staged":      {func(s *scene) { s.held[0] = []uint64{1, 2, firstStaged} }, ""},
		"third copy and release on their way": {func(s *scene) {
			s.held[0], s.held[1] = []uint64{1}, []uint64{1, 2, 3}
			s.after(10*time.Second, func() { s.held[0], s.held[1] = s.named, s.named })
		}, ""},
		"always something on its way": {func(s *scene) {
			s.held[0] = []uint64{1}
			s.after(time.Second, func() { s.named, s.held = []uint64{3}, [][]uint64{nil, {3}, {3}, nil} })
		}, ""},
		"former member":  {func(s *scene) { s.held[3], s.timeline.Map.Groups[0].Former = []uint64{1}, []uint32{4} }, ""},
		"missing":        {func(s *scene) { s.held[1] = []uint64{1} }, "store 2 (s2) lacks version 7.2"},
		"lost":           {func(s *scene) { s.named = []uint64{1, 2, 3} }, "no store that answered has version 7.3"},
		"damaged":        {func(s *scene) { s.damaged = []uint64{2} }, "damaged copy of version 7.2"},
		"leaked":         {func(s *scene) { s.held[2] = []uint64{1, 2, 3} }, "store 3 (s3) keeps version 7.3"},
		"on an outsider": {func(s *scene) { s.held[3] = []uint64{1} }, "store 4 (s4) keeps version 7.1"},
		"narrow group":   {func(s *scene) { s.timeline.Map.Stores[3].Domain = "rack9" }, "replica group 1 spans too few failure domains"},
		"paused store":   {func(s *scene) { s.paused["s1"] = true }, "store 1 (s1) could not be checked"},
		"bad records":    {func(s *scene) { s.audit = []string{"a wrong count"} }, "shard 1: a wrong count"},
	}, DefaultPatience+2*time.Second, func(t *testing.T, s *scene) (bool, []string) {
		report, err := Fsck(t.Context(), s, metas, FsckOptions{})
		if err != nil {
			t.Fatal(err)
		}
		return report.Clean, report.Problems
	})
}

func TestFsckCountsTheLastCopyOnAnOutsider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene()
		s.held = [][]uint64{{1}, {1}, {1}, {2}}
		report, err := Fsck(t.Context(), s, metas, FsckOptions{})
		if err != nil || report.Lost != 0 || report.Leaked != 0 || report.Missing != 3 {
			t.Fatalf("got %+v, %v", report, err)
		}
	})
}
