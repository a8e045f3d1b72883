package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Under load some replica is always a moment behind. One that catches up within
// settleLimit is not ill.
const (
	settleLimit = time.Second
	settleEvery = 20 * time.Millisecond
)

// Target says which cluster to ask, and what is known of it beforehand.
type Target struct {
	Metas  []string          // One that answers is enough.
	Stores []string          // Addresses that must be in the map.
	Names  map[string]string // What people call the nodes, by address.
}

// Report is the state of a cluster.
type Report struct {
	// Healthy means that every server is up and caught up, and that everything
	// which was committed before the question has three copies.
	Healthy  bool     `json:"healthy"`
	Problems []string `json:"problems"` // Why it is not healthy.
	// Partial means that some node did not answer, so the sums are too low.
	Partial bool `json:"partial"`

	Snapshots *uint64 `json:"snapshots"` // Nil if the timeline did not answer.
	// TrimBacklog counts what waits to be trimmed or freed, staged versions too.
	// Each shard or store that did not answer adds 1, so that 0 can be believed.
	TrimBacklog uint64 `json:"trim_backlog"`
	StoredBytes uint64 `json:"stored_bytes"` // Of file data, all copies counted.

	DiskBytes     uint64 `json:"disk_bytes"` // With garbage that awaits compaction.
	MissingCopies uint64 `json:"missing_copies"`
	Repaired      uint64 `json:"repaired_copies"` // Since the stores started.
	Damaged       uint64 `json:"damaged_copies"`  // Likewise.
	ContextClones uint64 `json:"context_clones"`
	LateClones    uint64 `json:"late_clones"`
	Inodes        uint64 `json:"inodes"`
	OldRecords    uint64 `json:"old_records"`
	Clients       uint64 `json:"clients"`
	Position      uint64 `json:"position"`
	ReplicaGroups int    `json:"replica_groups"`

	Metas  []MetaReport  `json:"metas"`
	Groups []GroupReport `json:"groups"` // The timeline, then the shards.
	Stores []StoreReport `json:"stores"`
}

// State is a word for how a node is doing.
type State string

// The states.
const (
	Up         State = "up"
	CatchingUp State = "catching up"
	Silent     State = "not answering"
)

// MetaReport is the state of one meta node.
type MetaReport struct {
	Name     string `json:"name"`
	Address  string `json:"address"`
	State    State  `json:"state"`
	Crew     int    `json:"crew"` // -1 if it has no seat.
	Draining bool   `json:"draining"`
}

// GroupReport is the state of one Raft group.
type GroupReport struct {
	Group  realm.Shard `json:"group"`
	Crew   int         `json:"crew"`
	Leader string      `json:"leader"` // An address, or empty.
	Term   uint64      `json:"term"`
	Commit uint64      `json:"commit"`
}

// StoreReport is the state of one store.
type StoreReport struct {
	ID            uint32 `json:"id"`
	Name          string `json:"name"`
	Address       string `json:"address"`
	Domain        string `json:"domain"`
	State         State  `json:"state"`
	Full          bool   `json:"full"`
	StoredBytes   uint64 `json:"stored_bytes"`
	FreeBytes     uint64 `json:"free_bytes"`
	WrittenBytes  uint64 `json:"written_bytes"`
	Versions      uint64 `json:"versions"`
	Staged        uint64 `json:"staged"`
	MissingCopies uint64 `json:"missing_copies"`
	Repaired      uint64 `json:"repaired_copies"`
	Clones        uint64 `json:"clones"`
}

// Ill records a problem, unless the report has it already.
func (r *Report) Ill(format string, args ...any) {
	r.Healthy = false
	if problem := fmt.Sprintf(format, args...); !slices.Contains(r.Problems, problem) {
		r.Problems = append(r.Problems, problem)
	}
}

func (r *Report) unknown() {
	r.Partial = true
	r.TrimBacklog++
}

type survey struct {
	Report
	target Target
	node   *wire.Node
	roster *pb.Cluster
}

// Status asks every node how it is doing. It fails only if no meta node answers.
//
// The order matters. The shards confirm that each store has been told of all that
// was committed, and only then do the stores themselves say that they lack nothing.
// So no stale opinion, such as the timeline's of a store that has just died, can
// make a cluster look healthy.
func Status(ctx context.Context, network wire.Network, target Target) (*Report, error) {
	s := &survey{Report: Report{Healthy: true, Problems: []string{}}, target: target, node: wire.NewNode(network)}
	if err := s.askMetas(ctx); err != nil {
		return nil, err
	}
	cluster := s.askTimeline(ctx)
	uninformed := s.askShards(ctx)
	s.askStores(ctx, cluster, uninformed)
	return &s.Report, ctx.Err()
}

func (s *survey) name(address, otherwise string) string {
	if name, ok := s.target.Names[address]; ok {
		return name
	}
	return otherwise
}

// answer is what came of asking one node.
type answer[R any] struct {
	reply *R
	err   error
}

// settle asks again, for a moment, while the node answers and is behind.
func settle[R any](ctx context.Context, last answer[R], ask func() answer[R], behind func(*R) string) answer[R] {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	for last.err == nil && behind(last.reply) != "" && wire.Sleep(ctx, settleEvery) == nil {
		last = ask()
	}
	return last
}

func (s *survey) askMeta(ctx context.Context, address string) (a answer[pb.MetaStatus]) {
	a.reply, a.err = call(ctx, s.node, address, replica.Status, &pb.Empty{}, askLimit)
	return a
}

// findMetas asks the given meta nodes, and then all on the newest roster.
func (s *survey) findMetas(ctx context.Context) (members []string, answers []answer[pb.MetaStatus], err error) {
	given := make([]answer[pb.MetaStatus], len(s.target.Metas))
	fanOut(s.target.Metas, func(i int, address string) { given[i] = s.askMeta(ctx, address) })
	first := slices.IndexFunc(given, func(a answer[pb.MetaStatus]) bool { return a.err == nil })
	if first < 0 {
		var failures []error
		for _, a := range given {
			failures = append(failures, a.err)
		}
		return nil, nil, fmt.Errorf("no meta node answers:\n%w", errors.Join(failures...))
	}
	s.node.SetCluster(given[first].reply.Cluster)
	for answers = given; s.learnRoster(answers); {
		members = s.roster.Metas
		answers = make([]answer[pb.MetaStatus], len(members))
		fanOut(members, func(i int, address string) {
			// Those that answered are asked again, since waiting for the rest took time.
			if j := slices.Index(s.target.Metas, address); j >= 0 && given[j].err != nil {
				answers[i] = given[j]
			} else {
				answers[i] = s.askMeta(ctx, address)
			}
		})
	}
	if s.roster == nil {
		return nil, nil, errors.New("none of the meta nodes that answer has joined a cluster yet")
	}
	return members, answers, nil
}

// learnRoster reports whether the answers brought a newer one.
func (s *survey) learnRoster(answers []answer[pb.MetaStatus]) (newer bool) {
	for _, a := range answers {
		if theirs := a.reply.GetRoster(); theirs.GetVersion() > s.roster.GetVersion() && roster.Check(theirs) == nil {
			s.roster, newer = theirs, true
		}
	}
	return newer
}

// findLeaders fills in the groups, and returns those that have no leader.
func (s *survey) findLeaders(members []string, answers []answer[pb.MetaStatus]) (leaderless []string) {
	for group := range realm.Shard(s.roster.Shards + 1) {
		s.Groups = append(s.Groups, GroupReport{Group: group, Crew: slices.Index(s.roster.Crews, roster.CrewOf(s.roster, group))})
	}
	for i, a := range answers {
		for _, group := range a.reply.GetGroups() {
			if g := int(group.Group); g < len(s.Groups) && group.Role == "leader" && group.Term >= s.Groups[g].Term {
				s.Groups[g].Leader, s.Groups[g].Term, s.Groups[g].Commit = members[i], group.Term, group.Commit
			}
		}
	}
	for _, group := range s.Groups {
		if group.Leader == "" {
			leaderless = append(leaderless, GroupName(group.Group))
		}
	}
	return leaderless
}

func (s *survey) askMetas(ctx context.Context) error {
	members, answers, err := s.findMetas(ctx)
	if err != nil {
		return err
	}
	if s.roster.Open < s.roster.Shards {
		s.Ill("shard %d is being added", s.roster.Shards)
	}
	if leaderless := s.findLeaders(members, answers); len(leaderless) > 0 {
		s.Ill("there is no leader of %s", strings.Join(leaderless, ", "))
	} else {
		fanOut(members, func(i int, address string) {
			answers[i] = settle(ctx, answers[i], func() answer[pb.MetaStatus] { return s.askMeta(ctx, address) }, s.metaBehind)
		})
	}
	for i, address := range members {
		meta := MetaReport{Name: s.name(address, "meta "+address), Address: address, State: Up}
		crew, _ := roster.Seat(s.roster, address)
		meta.Crew, meta.Draining = slices.Index(s.roster.Crews, crew), slices.Contains(s.roster.Draining, address)
		if meta.Draining && crew != nil {
			s.Ill("%s is being drained, which needs a spare and the rest of crew %d up", meta.Name, meta.Crew)
		}
		if a := answers[i]; a.err != nil {
			meta.State = Silent
			if crew != nil {
				s.Ill("%s: %v", meta.Name, a.err)
			} else if !meta.Draining {
				s.Ill("%s, a spare: %v. If it is gone for good, run 'realmfs metas remove %s'", meta.Name, a.err, address)
			}
		} else if why := s.metaBehind(a.reply); why != "" {
			meta.State = CatchingUp
			s.Ill("%s %s", meta.Name, why)
		}
		s.Metas = append(s.Metas, meta)
	}
	return nil
}

// metaBehind returns what keeps a meta node from having applied all that the
// leaders had committed when they were asked, or "".
func (s *survey) metaBehind(status *pb.MetaStatus) string {
	crew, _ := roster.Seat(s.roster, status.Address)
	if status.Tenure != roster.Tenure(s.roster, status.Address) || len(status.Groups) < len(crew.GetGroups()) {
		return "has yet to hear of a change to its seat"
	}
	if status.Rot != "" {
		return "has a damaged disk, which it will refill once the other meta nodes are sound: " + status.Rot
	}
	if status.Recovering {
		return "is recovering, and awaits " + cmp.Or(status.Awaits, "the leaders' logs")
	}
	for _, group := range status.Groups {
		g := int(group.Group)
		if g >= len(s.Groups) {
			continue
		}
		if group.GetAwaits() != "" {
			return "awaits " + group.GetAwaits()
		}
		if commit := s.Groups[g].Commit; group.GetApplied() < commit {
			return fmt.Sprintf("is %d entries behind in %s", commit-group.GetApplied(), GroupName(realm.Shard(g)))
		}
	}
	return ""
}

// askLeader follows one hint, since leaders move to where they are preferred.
func askLeader[Q, R any](ctx context.Context, s *survey, group realm.Shard, method wire.Method[Q, R], request *Q) (a answer[R]) {
	if int(group) >= len(s.Groups) || s.Groups[group].Leader == "" {
		return a
	}
	// A shard may wait a second for its notices to be delivered.
	const limit = askLimit + time.Second
	a.reply, a.err = call(ctx, s.node, s.Groups[group].Leader, method, request, limit)
	if e, ok := errors.AsType[*wire.Error](a.err); ok && e.Leader != "" {
		a.reply, a.err = call(ctx, s.node, e.Leader, method, request, limit)
	}
	return a
}

// askTimeline returns the map, or nil.
func (s *survey) askTimeline(ctx context.Context) *placement.Map {
	a := askLeader(ctx, s, realm.Timeline, wire.TimelineStatus, &pb.Empty{})
	if a.err != nil {
		s.Ill("the timeline's leader: %v", a.err)
	}
	if a.reply == nil {
		s.unknown()
		return nil
	}
	cluster := new(placement.Map).With(a.reply.Map)
	s.Snapshots, s.Clients, s.Position, s.ReplicaGroups = &a.reply.Snapshots, a.reply.Sessions, a.reply.Position, len(cluster.Groups)
	if len(cluster.Groups) == 0 {
		s.Ill("no data can be stored yet: that takes %d stores, and %d have joined", placement.Replicas, len(cluster.Stores))
	} else if !a.reply.Settled {
		s.Ill("replica groups are being formed or moved")
	}
	return cluster
}

// askShards returns the stores that have not been told of all that they must hold.
func (s *survey) askShards(ctx context.Context) (uninformed []uint32) {
	shards := s.Groups[min(1, len(s.Groups)):]
	answers := make([]answer[pb.ShardStatus], len(shards))
	fanOut(shards, func(i int, shard GroupReport) {
		// With the timeline's position, a deleted snapshot is in the backlog already.
		header := &pb.Header{Shard: uint32(shard.Group), Position: s.Position}
		answers[i] = askLeader(ctx, s, shard.Group, wire.ShardStatus, &pb.ShardStatusRequest{Header: header})
	})
	for i, a := range answers {
		if a.err != nil {
			s.Ill("the leader of %s: %v", GroupName(shards[i].Group), a.err)
		}
		if a.reply == nil {
			s.unknown()
			continue
		}
		s.TrimBacklog += a.reply.TrimBacklog
		s.Inodes += a.reply.Inodes
		s.OldRecords += a.reply.OldRecords
		s.ContextClones += a.reply.ContextClones
		s.LateClones += a.reply.LateClones
		uninformed = append(uninformed, a.reply.Uninformed...)
	}
	return uninformed
}

// askStores asks those of the map, if there is one, and those that are expected.
func (s *survey) askStores(ctx context.Context, cluster *placement.Map, uninformed []uint32) {
	var stores []*pb.Store
	required := map[uint32]uint64{} // The position with which each must have caught up.
	if cluster != nil {
		stores = slices.Clone(cluster.Stores)
		for _, group := range cluster.Groups {
			for _, member := range group.GetMembers() {
				required[member] = max(required[member], group.GetSince())
			}
		}
	}
	for _, address := range s.target.Stores {
		if !slices.ContainsFunc(stores, func(store *pb.Store) bool { return store.GetAddress() == address }) {
			stores = append(stores, &pb.Store{Address: address})
		}
	}
	slices.SortStableFunc(stores, func(a, b *pb.Store) int {
		return slices.Index(s.target.Stores, a.GetAddress()) - slices.Index(s.target.Stores, b.GetAddress())
	})

	answers := make([]answer[pb.StoreStatus], len(stores))
	fanOut(stores, func(i int, store *pb.Store) {
		ask := func() (a answer[pb.StoreStatus]) {
			a.reply, a.err = call(ctx, s.node, store.GetAddress(), wire.StoreStatus, &pb.Empty{}, askLimit)
			return a
		}
		answers[i] = settle(ctx, ask(), ask, func(status *pb.StoreStatus) string { return storeBehind(store, status, required[store.GetId()]) })
	})
	for i, store := range stores {
		report := s.addStore(store, answers[i].reply)
		var why string
		switch {
		case answers[i].err != nil:
			report.State = Silent
			s.unknown()
			s.Ill("%s: %v", report.Name, answers[i].err)
		case cluster == nil: // There is nothing to hold it against.
		case store.GetId() == 0 || store.GetIncarnation() != answers[i].reply.Incarnation:
			why = "has only just started"
		case store.GetDown() || store.GetOut():
			why = "answers, but the timeline does not hear from it"
		case slices.Contains(uninformed, store.GetId()):
			why = "has yet to be told by a shard what it must hold"
		default:
			why = storeBehind(store, answers[i].reply, required[store.GetId()])
		}
		if why != "" {
			report.State = CatchingUp
			s.Ill("%s %s", report.Name, why)
		}
	}
}

func storeBehind(store *pb.Store, status *pb.StoreStatus, required uint64) string {
	switch {
	case status.Missing > 0:
		return fmt.Sprintf("is being repaired: %d copies to go, %d done", status.Missing, status.Repaired)
	case status.CaughtUp < max(required, store.GetIncarnation()):
		return "is checking its copies against the shards"
	}
	return ""
}

func (s *survey) addStore(store *pb.Store, status *pb.StoreStatus) *StoreReport {
	s.TrimBacklog += status.GetStaged()
	s.StoredBytes += status.GetStoredBytes()
	s.DiskBytes += status.GetDiskBytes()
	s.MissingCopies += status.GetMissing()
	s.Repaired += status.GetRepaired()
	s.Damaged += status.GetDamaged()
	s.Stores = append(s.Stores, StoreReport{
		ID: store.GetId(), Name: s.name(store.GetAddress(), fmt.Sprint("store ", store.GetId())),
		Address: store.GetAddress(), Domain: store.GetDomain(), State: Up, Full: status.GetFull(),
		StoredBytes: status.GetStoredBytes(), FreeBytes: status.GetFreeBytes(), WrittenBytes: status.GetWrittenBytes(),
		Versions: status.GetVersions(), Staged: status.GetStaged(),
		MissingCopies: status.GetMissing(), Repaired: status.GetRepaired(), Clones: status.GetClones(),
	})
	return &s.Stores[len(s.Stores)-1]
}
