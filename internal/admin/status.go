package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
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
	// Healthy means that every server is up and caught up, that everything which was
	// committed before the question has three copies or all of its coded pieces, and that there is room to write.
	Healthy  bool      `json:"healthy"`
	Troubles []Trouble `json:"troubles"` // Why it is not healthy.
	Problems []string  `json:"problems"` // The same, each as one line.
	// Partial means that some node did not answer, so the sums are too low.
	Partial bool `json:"partial"`
	// Cluster is the id, in hexadecimal, or empty if none has been founded.
	Cluster string `json:"cluster"`

	Snapshots *uint64 `json:"snapshots"` // Nil if the timeline did not answer.
	Pins      uint64  `json:"pins"`      // The hidden snapshots of tasks, which are not among those.
	// TrimBacklog counts what waits to be trimmed or freed, staged versions too.
	// Each shard or store that did not answer adds 1, so that 0 can be believed.
	TrimBacklog uint64 `json:"trim_backlog"`
	StoredBytes uint64 `json:"stored_bytes"` // Of file data, all copies counted.
	TrashBytes  uint64 `json:"trash_bytes"`  // Likewise, of data that no shard knows. It goes when room is short.
	// CodingBacklog is the bytes that are old enough to be coded, or must be coded again, and are not
	// done yet. A shard that did not answer, or has yet to look, adds 1.
	CodingBacklog uint64        `json:"coding_backlog"`
	Erasure       ErasureReport `json:"erasure"`

	// What became of overwritten versions, as in pb.ShardStatus. The late and the
	// needless clones are the shards' corrections.
	ContextClones  uint64 `json:"context_clones"`
	LateClones     uint64 `json:"late_clones"`
	NeedlessClones uint64 `json:"needless_clones"`
	ExpiredClones  uint64 `json:"expired_clones"`

	DiskBytes     uint64 `json:"disk_bytes"` // With garbage that awaits compaction.
	MissingCopies uint64 `json:"missing_copies"`
	Repaired      uint64 `json:"repaired_copies"` // Since the stores started.
	Damaged       uint64 `json:"damaged_copies"`  // Likewise.
	GivenUp       uint64 `json:"given_up"`        // Versions that an operator has given up for lost.
	Inodes        uint64 `json:"inodes"`
	OldRecords    uint64 `json:"old_records"`
	Clients       uint64 `json:"clients"`
	Position      uint64 `json:"position"`
	ReplicaGroups int    `json:"replica_groups"`
	MovingGroups  int    `json:"moving_groups"` // Those that a new member is still copying.
	// OutAfterSeconds is how long a store may be silent before it is replaced, or 0 if the timeline did not answer.
	OutAfterSeconds float64 `json:"out_after_seconds"`

	// Recovery is the latest from a loss of metadata, or nil.
	Recovery *RecoveryReport `json:"recovery,omitempty"`

	// Upgrade is nil unless one is under way, and the credential is at least a supervisor's.
	Upgrade *UpgradeReport `json:"upgrade,omitempty"`

	// Backups are those whose file data the stores keep, and LastBackup is the newest that is complete, or nil.
	Backups    []BackupReport `json:"backups"`
	LastBackup *BackupReport  `json:"last_backup"`
	// BackupBytes is the file data that only backups need, all copies counted. The stores
	// are asked in the background, so it is an estimate for a moment after a change.
	BackupBytes uint64 `json:"backup_bytes"`

	Restores []RestoreReport `json:"restores"` // Rollbacks and clones that are under way.

	KeptFiles []KeptFile `json:"kept_files,omitempty"` // For a credential that may list the clients.

	Expiring []ExpiringCredential `json:"expiring_credentials,omitempty"`

	Metas  []MetaReport  `json:"metas"`
	Groups []GroupReport `json:"groups"` // The timeline, then the shards.
	Stores []StoreReport `json:"stores"`

	roster  *pb.Cluster
	stripes []*pb.CodingStatus // Of the shards that have answered.
	cluster *placement.Map     // Nil unless the timeline and all shards have answered.
	broken  []link
}

// ExpiringCredential is one that a running node uses, and that must soon be renewed.
type ExpiringCredential struct {
	Name    string    `json:"name"`
	Serial  string    `json:"serial"`
	Expires time.Time `json:"expires"`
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
	Inodes uint64      `json:"inodes"` // Of a shard that has answered.
}

// Trouble is one thing that is wrong, however many nodes it concerns.
type Trouble struct {
	What     string `json:"what"`
	Response string `json:"response,omitempty"` // What the cluster is doing about it.
	Advice   string `json:"advice,omitempty"`   // What an operator can do.
}

func (t Trouble) String() string {
	return strings.Join(slices.DeleteFunc([]string{t.What, t.Response, t.Advice}, func(s string) bool { return s == "" }), "; ")
}

// Ill records a trouble, unless the report has it already.
func (r *Report) Ill(trouble Trouble) {
	r.Healthy = false
	if !slices.Contains(r.Troubles, trouble) {
		r.Troubles, r.Problems = append(r.Troubles, trouble), append(r.Problems, trouble.String())
	}
}

// awaits records a trouble that needs no more words.
func (r *Report) awaits(format string, args ...any) {
	r.Ill(Trouble{What: fmt.Sprintf(format, args...)})
}

// MetadataAnswered reports whether the timeline and all shards have answered, so that their sums are whole.
func (r *Report) MetadataAnswered() bool { return r.cluster != nil }

func (r *Report) unknown() {
	r.Partial = true
	r.TrimBacklog++
}

type survey struct {
	Report
	target  Target
	node    *wire.Node
	settled bool // The timeline plans no change to the map.
	clocks  []clock
}

// Status asks every node how it is doing. It fails only if no meta node answers.
//
// The order matters. The shards confirm that each store has been told of all that
// was committed, and only then do the stores themselves say that they lack nothing.
// So no stale opinion, such as the timeline's of a store that has just died, can
// make a cluster look healthy.
func Status(ctx context.Context, network wire.Network, target Target) (*Report, error) {
	s := &survey{Report: Report{Healthy: true, Troubles: []Trouble{}, Problems: []string{}}, target: target, node: wire.NewNode(network)}
	s.Restores, s.Backups = []RestoreReport{}, []BackupReport{}
	if err := s.askMetas(ctx); err != nil {
		return nil, err
	}
	broken, metas := make(chan []link), slices.Clone(s.Metas)
	go func() { broken <- findBrokenLinks(ctx, s.node, metas) }()
	cluster := s.askTimeline(ctx)
	s.explainMetaDrains()
	uninformed := s.askShards(ctx)
	if !s.Partial {
		s.cluster = cluster
	}
	s.askStores(ctx, cluster, uninformed)
	s.explainClocks()
	s.broken = <-broken
	s.explainLinks()
	return &s.Report, ctx.Err()
}

// AwaitHealth asks until the cluster is healthy or the limit has passed, and
// returns the last answer.
func AwaitHealth(ctx context.Context, limit time.Duration, status func(context.Context) (*Report, error)) (*Report, error) {
	return Await(ctx, limit, status, func(report *Report) bool { return report.Healthy })
}

// Await is like AwaitHealth, for any condition.
func Await(ctx context.Context, limit time.Duration, status func(context.Context) (*Report, error), done func(*Report) bool) (*Report, error) {
	for deadline := time.Now().Add(limit); ; {
		began := time.Now()
		report, err := status(ctx)
		if err == nil && done(report) || !time.Now().Before(deadline) {
			return report, err
		}
		// Asking a large cluster is work for all of it, so it gets as long a rest.
		if err := wire.Sleep(ctx, min(max(progressEvery, time.Since(began)), time.Until(deadline))); err != nil {
			return nil, err
		}
	}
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
func settle[R any](ctx context.Context, last answer[R], ask func() answer[R], behind func(*R) bool) answer[R] {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	for last.err == nil && behind(last.reply) && wire.Sleep(ctx, settleEvery) == nil {
		last = ask()
	}
	return last
}

// MetaStatus asks one meta node about itself.
func MetaStatus(ctx context.Context, network wire.Network, address string) (*pb.MetaStatus, error) {
	return call(ctx, wire.NewNode(network), address, replica.Status, &pb.Empty{}, askLimit)
}

func (s *survey) askMeta(ctx context.Context, address string) (a answer[pb.MetaStatus]) {
	a.reply, a.err = call(ctx, s.node, address, replica.Status, &pb.Empty{}, askLimit)
	return a
}

// findMetas asks the given meta nodes, and then all on the newest roster.
func (s *survey) findMetas(ctx context.Context) (members []string, answers []answer[pb.MetaStatus], err error) {
	given := make([]answer[pb.MetaStatus], len(s.target.Metas))
	fanOut(s.target.Metas, func(i int, address string) { given[i] = s.askMeta(ctx, address) })
	if !slices.ContainsFunc(given, func(a answer[pb.MetaStatus]) bool { return a.err == nil }) {
		var failures []error
		for _, a := range given {
			failures = append(failures, a.err)
		}
		return nil, nil, fmt.Errorf("no meta node answers:\n%w", errors.Join(failures...))
	}
	s.chooseCluster(given)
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
	s.checkAddresses(given)
	return members, answers, nil
}

// chooseCluster takes the one for which most have answered, and turns the answers of others into failures.
func (s *survey) chooseCluster(given []answer[pb.MetaStatus]) {
	var chosen uint64
	votes := map[uint64]int{}
	for _, a := range given {
		if id := a.reply.GetCluster(); id != 0 {
			if votes[id]++; votes[id] > votes[chosen] {
				chosen, s.Cluster = id, fmt.Sprintf("%016x", id)
			}
		}
	}
	for i, a := range given {
		if id := a.reply.GetCluster(); id != 0 && id != chosen {
			given[i] = answer[pb.MetaStatus]{err: fmt.Errorf("a meta node of cluster %016x has its address", id)}
		}
	}
	s.node.SetCluster(chosen)
}

// checkAddresses keeps a cluster that a mount would not join from being called healthy.
func (s *survey) checkAddresses(given []answer[pb.MetaStatus]) {
	answers := make([]*pb.Cluster, len(given))
	for i, a := range given {
		if a.err == nil {
			answers[i] = s.roster
		}
	}
	if err := wire.CheckAddresses(s.roster, s.target.Metas, answers); err != nil {
		s.awaits("%v", err)
	}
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

func (s *survey) explainMetaDrains() {
	if s.Recovery != nil && !s.Recovery.Accepted { // No seat changes hands until then, and the runbook first waits for health.
		return
	}
	for _, meta := range s.Metas {
		if meta.Draining && meta.Crew >= 0 {
			s.awaits("%s is being drained, which needs a spare and the rest of crew %d up", meta.Name, meta.Crew)
		}
	}
}

func (s *survey) askMetas(ctx context.Context) error {
	members, answers, err := s.findMetas(ctx)
	if err != nil {
		return err
	}
	if s.roster.Open < s.roster.Shards {
		s.awaits("shard %d is being added", s.roster.Shards)
	}
	unfounded := answers[0].reply.GetRecovering() &&
		!slices.ContainsFunc(answers, func(a answer[pb.MetaStatus]) bool { return a.err != nil || a.reply.Cluster != 0 })
	if leaderless := s.findLeaders(members, answers); unfounded {
		s.explainFounding(members[0], answers[0].reply)
	} else if len(leaderless) > 0 {
		s.explainLeaderless(leaderless, answers)
	} else {
		fanOut(members, func(i int, address string) {
			answers[i] = settle(ctx, answers[i], func() answer[pb.MetaStatus] { return s.askMeta(ctx, address) },
				func(status *pb.MetaStatus) bool { return s.metaBehind(status) != "" })
		})
	}
	for i, address := range members {
		meta := MetaReport{Name: s.name(address, "meta "+address), Address: address, State: Up}
		crew, _ := roster.Seat(s.roster, address)
		meta.Crew, meta.Draining = slices.Index(s.roster.Crews, crew), slices.Contains(s.roster.Draining, address)
		if a := answers[i]; a.err != nil {
			meta.State = Silent
			trouble := Trouble{
				What:     fmt.Sprintf("%s does not answer: %v", meta.Name, a.err),
				Response: "its crew works while most of it is up; a spare, if there is one, will take its seat, though not while a recovery is unaccepted",
				Advice:   fmt.Sprintf("start it, or if it is gone for good: realmfs metas remove %s", address),
			}
			if crew == nil {
				trouble.Response = "it is a spare, so nothing depends on it"
			}
			if crew != nil || !meta.Draining {
				s.Ill(trouble)
			}
		} else if why := s.metaBehind(a.reply); why != "" {
			meta.State = CatchingUp
			if !unfounded {
				s.awaits("%s %s", meta.Name, why)
			}
		}
		if answers[i].reply.GetNearlyFull() {
			s.Ill(Trouble{What: meta.Name + " has a disk that is nearly full", Response: "it will stop when that is full", Advice: "make room there"})
		}
		s.noteClock(meta.Name, answers[i].reply.GetClock())
		s.Metas = append(s.Metas, meta)
	}
	for _, trouble := range s.disagreements(answers) {
		s.Ill(trouble)
	}
	return nil
}

// metaBehind returns what keeps a meta node from having applied all that the
// leaders had committed when they were asked, or "".
func (s *survey) metaBehind(status *pb.MetaStatus) string {
	crew, _ := roster.Seat(s.roster, status.Address)
	if status.Tenure == 0 && status.Recovering {
		return "awaits " + status.Awaits
	}
	if status.Tenure != roster.Tenure(s.roster, status.Address) || len(status.Groups) < len(crew.GetGroups()) {
		return "has yet to hear of a change to its seat"
	}
	if status.Hung {
		return "has a disk that does not answer; the rest of its crew leads, and a spare, if there is one, will take its seat"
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
		s.awaits("the timeline's leader: %v", a.err)
	}
	if a.reply == nil {
		s.unknown()
		return nil
	}
	cluster := new(placement.Map).With(a.reply.Map)
	s.Pins = a.reply.Pins
	s.Snapshots, s.Clients, s.Position, s.ReplicaGroups = &a.reply.Snapshots, a.reply.Sessions, a.reply.Position, len(cluster.Groups)
	if len(cluster.Groups) == 0 {
		s.Ill(Trouble{
			What:   fmt.Sprintf("no data can be stored yet: that takes %d stores with room, and %d have joined", placement.Replicas, len(cluster.Present())),
			Advice: "start more with 'realmfs store'",
		})
	}
	s.settled, s.OutAfterSeconds = a.reply.Settled, time.Duration(a.reply.OutAfterNanoseconds).Seconds()
	s.noteRecovery(a.reply)
	s.explainUnreachable(cluster, a.reply)
	s.Erasure.ErasurePolicy = policyOf(cluster)
	s.noteBackups(a.reply.Backups)
	s.noteRestores(a.reply.Restores)
	s.askUpgrade(ctx)
	for _, c := range a.reply.Expiring {
		s.Expiring = append(s.Expiring, ExpiringCredential{c.Name, credential.FormatSerial(c.Serial), time.Unix(c.Expires, 0)})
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
			s.awaits("the leader of %s: %v", GroupName(shards[i].Group), a.err)
		}
		if a.reply == nil {
			if s.unknown(); s.Snapshots == nil || s.Erasure.DataPieces > 0 {
				s.CodingBacklog++
			}
			continue
		}
		s.addCoding(a.reply.Coding)
		s.noteRecalls(ctx, a.reply.Recalls)
		s.TrimBacklog += a.reply.TrimBacklog
		s.BackupBytes += a.reply.BackupBytes * placement.Replicas
		s.Inodes += a.reply.Inodes
		shards[i].Inodes = a.reply.Inodes
		s.OldRecords += a.reply.OldRecords
		s.GivenUp += a.reply.GivenUp
		s.ContextClones += a.reply.ContextClones
		s.LateClones += a.reply.LateClones
		s.NeedlessClones += a.reply.NeedlessClones
		s.ExpiredClones += a.reply.ExpiredClones
		uninformed = append(uninformed, a.reply.Uninformed...)
	}
	return uninformed
}
