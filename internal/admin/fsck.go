package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// DefaultPatience outlasts the grace that a release gives to readers.
	DefaultPatience = 30 * time.Second

	groupsAtOnce = 4
	// scanLimit bounds a call that reads a shard's records or a page of versions.
	scanLimit = 10 * time.Minute
	// maxListed bounds the report. A lost disk is millions of missing copies.
	maxListed = 100
)

// FsckOptions tunes Fsck.
type FsckOptions struct {
	// Patience is how long a copy may stay missing, or stay after its release,
	// before that is a problem. 0 means DefaultPatience.
	Patience time.Duration
	// Quick reads no file data and no meta node's files, so it finds only the damage that the servers know of.
	Quick bool
}

// FsckReport is what Fsck found. It is clean if it has no problems.
type FsckReport struct {
	Clean    bool     `json:"clean"`
	Records  uint64   `json:"records"`  // Of the shards.
	Versions int      `json:"versions"` // That the live tree, a snapshot or a backup names.
	Copies   int      `json:"copies"`   // Read from the stores, with the right checksums.
	Staged   int      `json:"staged"`   // Copies that a live session may still commit.
	Missing  int      `json:"missing"`  // Copies.
	Damaged  int      `json:"damaged"`  // Copies.
	Leaked   int      `json:"leaked"`   // Copies that nobody needs.
	Lost     int      `json:"lost"`     // Versions of which no store that answered has a copy.
	GivenUp  uint64   `json:"given_up"` // Versions. They are no problem any more.
	Problems []string `json:"problems"`
	Unlisted int      `json:"unlisted_problems"`
	// AfterBackup counts the copies that nobody needs, and that stay until a restored backup is accepted, or a recovery has its new backup.
	AfterBackup int `json:"after_backup"`
	// LostFiles are those that use a version which is lost or has been given up.
	LostFiles []LostFile `json:"lost_files"`
	// Away names the stores that did not answer, and may have some of the lost versions.
	Away []string `json:"away"`

	lost     []version
	expected []string // Those of Away that the cluster has not taken out yet.
}

// version is a pb.Version that can be a key.
type version struct {
	group, shard    uint32
	session, number uint64
	digest          realm.Digest
}

func keyOf(v *pb.Version) version {
	return version{v.GetGroup(), v.GetShard(), v.GetSession(), v.GetNumber(), wire.DigestOf(v)}
}

func (v version) message() *pb.Version {
	return &pb.Version{Group: v.group, Shard: v.shard, Session: v.session, Number: v.number, DigestHigh: v.digest.High, DigestLow: v.digest.Low}
}

func (v version) String() string {
	if placement.IsDescription(v.message()) {
		return fmt.Sprintf("a description of stripe %d (shard %d, set %d)", placement.StripeOf(v.message()), v.shard, placement.SetID(v.group))
	} else if placement.IsColumn(v.group) {
		return fmt.Sprintf("piece %d.%d of stripe %d (shard %d, set %d)", v.session, v.number, placement.StripeOf(v.message()), v.shard, placement.SetID(v.group))
	}
	return fmt.Sprintf("version %d.%d (shard %d, group %d)", v.session, v.number, v.shard, v.group)
}

type flaw int

const (
	lost flaw = iota
	missing
	leaked
)

// finding is a difference between what shards name and what stores hold. The
// two are not listed at one instant, so a finding is only a suspicion until it
// has appeared in every listing for a while.
type finding struct {
	flaw    flaw
	store   uint32 // 0 for lost.
	version version
}

type fsck struct {
	router    *wire.Router
	quick     bool
	onlyLost  bool // It reports no missing or needless copy of a version that some store has.
	metaIsIll bool // checkMetas has reported a node.
	restored  bool // The stores keep all that was written after a restored backup.
	// groupHasStopped means that replicas are undecided, so that their records cannot be audited.
	groupHasStopped bool
	// givenUp holds the shards that have versions which were given up.
	givenUp map[uint32]bool
	stores  map[uint32]string // What to call them; changed only between passes.

	mu       sync.Mutex
	report   FsckReport
	silent   map[uint32]bool             // Stores that have been reported and are not asked again.
	listed   map[uint32]uint64           // How many copies each store showed in the first pass.
	suspects map[uint32]map[finding]bool // By group.
}

// Fsck checks a running cluster, busy or not: that every meta node's copy of the
// metadata is up to date and sound, that the shards' records agree
// with each other, that every version they name is on all three of its stores, or has all the pieces
// of its stripe, with the right checksums, that those survive the promised loss of failure domains,
// and that the stores hold nothing else. It changes
// nothing, though a store repairs whatever it finds damaged. An error means
// that the check could not be finished.
func Fsck(ctx context.Context, network wire.Network, metas []string, options FsckOptions) (*FsckReport, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	f, err := newFsck(ctx, router, options.Quick)
	if err != nil {
		return nil, err
	}
	patience := cmp.Or(options.Patience, DefaultPatience)
	// These come first: an audit that meets rot makes its node start afresh, and tells nobody.
	if err := f.checkMetas(ctx, network, patience); err != nil {
		return nil, err
	}
	if err := f.compareReplicas(ctx, network, patience); err != nil {
		return nil, err
	} else if f.groupHasStopped {
		f.problem("nothing else can be checked until that is decided")
		return &f.report, nil
	}
	if left, err := awaitSpares(ctx, router); err != nil {
		return nil, err
	} else if left.pieces > 0 {
		f.problem("the stores have yet to settle about %d coded pieces that no stripe names, so data that seems lost may not be", left.pieces)
	}
	if err := f.checkCopies(ctx, patience); err != nil {
		return nil, err
	}
	if err := f.checkMargins(ctx, patience); err != nil {
		return nil, err
	}
	if err := f.explainLosses(ctx); err != nil {
		return nil, err
	}
	f.report.Clean = len(f.report.Problems) == 0
	return &f.report, nil
}

func newFsck(ctx context.Context, router *wire.Router, quick bool) (*fsck, error) {
	latest, err := ask(ctx, router, wire.Roster, realm.Timeline, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	router.Learn(latest)
	return &fsck{
		router: router, quick: quick, givenUp: map[uint32]bool{}, stores: map[uint32]string{},
		report: FsckReport{Problems: []string{}, LostFiles: []LostFile{}, Away: []string{}},
		silent: map[uint32]bool{}, listed: map[uint32]uint64{}, suspects: map[uint32]map[finding]bool{},
	}, nil
}

// checkCopies compares what the shards name with what the stores hold, and reports the differences that last.
func (f *fsck) checkCopies(ctx context.Context, patience time.Duration) error {
	if err := f.firstPass(ctx); err != nil {
		return err
	}
	deadline := time.Now().Add(patience)
	for pause := 50 * time.Millisecond; f.hasDoubts() && time.Now().Before(deadline); pause = min(2*pause, time.Second) {
		if err := cmp.Or(wire.Sleep(ctx, pause), f.recheck(ctx)); err != nil {
			return err
		}
	}
	if err := f.acquitRebuildable(ctx); err != nil {
		return err
	}
	f.convict()
	return nil
}

// hasDoubts reports whether another look could change the answer. A pending recovery keeps needless copies for good,
// and with onlyLost they matter only as places where a version may be.
func (f *fsck) hasDoubts() bool {
	for _, suspects := range f.suspects {
		for suspect := range suspects {
			if suspect.flaw == lost || !f.onlyLost {
				return true
			}
		}
	}
	return false
}

func (f *fsck) firstPass(ctx context.Context) error {
	view, err := f.look(ctx)
	if err != nil {
		return err
	}
	for shard := range f.router.Cluster().Shards {
		if err := f.audit(ctx, view.header(shard+1)); err != nil {
			return fmt.Errorf("auditing shard %d: %w", shard+1, err)
		}
	}
	if err := f.checkNames(ctx, view.position); err != nil {
		return err
	}
	// Asked first, so that a paused store costs seconds and not a scanLimit.
	f.countCopies(ctx, view)
	var groups errgroup.Group
	groups.SetLimit(groupsAtOnce)
	for _, group := range view.GroupsAndColumns() {
		groups.Go(func() error {
			found, err := f.compare(ctx, view, group, nil, true)
			f.suspect(found)
			return err
		})
	}
	if err := groups.Wait(); err != nil {
		return err
	}
	// Only a store with more than it showed can hold copies of others' groups.
	for i, copies := range f.countCopies(ctx, view) {
		if store := view.Stores[i]; copies > f.listed[store.GetId()] {
			for _, group := range view.GroupsAndColumns() {
				f.suspect(f.strays(ctx, store, group))
			}
		}
	}
	return ctx.Err()
}

// recheck drops the suspicions that a fresh listing does not repeat.
func (f *fsck) recheck(ctx context.Context) error {
	view, err := f.look(ctx)
	if err != nil {
		return err
	}
	for id, suspects := range f.suspects {
		outsiders := map[uint32]bool{}
		for suspect := range suspects {
			outsiders[suspect.store] = suspect.flaw == leaked
		}
		found, err := f.compare(ctx, view, view.Group(id), outsiders, false)
		if err != nil {
			return err
		}
		again := map[finding]bool{}
		for _, finding := range found {
			if suspects[finding] {
				again[finding] = true
			}
		}
		if f.suspects[id] = again; len(again) == 0 {
			delete(f.suspects, id)
		}
	}
	return nil
}

// view is the map, and a position no older than it.
type view struct {
	*placement.Map
	position uint64
}

func (v view) header(shard uint32) *pb.Header { return &pb.Header{Shard: shard, Position: v.position} }

func (f *fsck) look(ctx context.Context) (view, error) {
	status, err := ask(ctx, f.router, wire.TimelineStatus, realm.Timeline, &pb.Empty{})
	f.restored = servesRestoredBackup(status.GetRecovery()) || status.GetRecovery().GetAwaitsBackup()
	for _, store := range status.GetMap().GetStores() {
		f.stores[store.GetId()] = fmt.Sprintf("store %d (%s)", store.GetId(), store.GetAddress())
	}
	return view{new(placement.Map).With(status.GetMap()), status.GetPosition()}, err
}

func (f *fsck) audit(ctx context.Context, header *pb.Header) error {
	reply, err := scanShard(ctx, f.router, wire.Audit, header, &pb.AuditRequest{Header: header})
	if err != nil {
		return err
	}
	f.report.Records += reply.Records
	f.report.GivenUp += reply.GivenUp
	f.givenUp[header.Shard] = reply.GivenUp > 0
	for _, problem := range reply.Problems {
		f.problem("shard %d: %s", header.Shard, problem)
	}
	return nil
}

// scanShard makes a call that reads all of a shard. It finds the leader itself, since
// the router gives up on a call that takes long.
func scanShard[Q, R any](ctx context.Context, router *wire.Router, method wire.Method[Q, R], header *pb.Header, request *Q) (*R, error) {
	ctx, cancel := context.WithTimeout(ctx, scanLimit)
	defer cancel()
	for backoff := (wire.Backoff{}); ; {
		if _, err := ask(ctx, router, wire.Leader, realm.Shard(header.Shard), header); err != nil {
			return nil, err
		}
		reply, err := method.Call(ctx, router.Node, router.Leader(realm.Shard(header.Shard)), request)
		if err == nil || !wire.Passing(err) || backoff.Wait(ctx) != nil {
			return reply, err
		}
	}
}

// countCopies returns how many versions each store of the map says that it has.
func (f *fsck) countCopies(ctx context.Context, view view) []uint64 {
	counts, duties := make([]uint64, len(view.Stores)), view.Duties()
	fanOut(view.Stores, func(i int, store *pb.Store) {
		if store.Removed || store.Draining && duties[store.Id] == 0 {
			return // It may be switched off.
		}
		status, ok := callStore(ctx, f, store, wire.StoreStatus, &pb.Empty{}, askLimit)
		if ok {
			counts[i] = status.Versions
		}
	})
	return counts
}

// compare lists one group at the shards and then at its stores, and at those
// outsiders that are suspected of holding some of it. The first pass also reads
// and counts the copies.
func (f *fsck) compare(ctx context.Context, view view, group *pb.Group, outsiders map[uint32]bool, first bool) ([]finding, error) {
	named, err := f.named(ctx, view, group.GetId())
	if err != nil {
		return nil, err
	}
	var found []finding
	copies, unnamed, damaged := map[version]int{}, map[version][]uint32{}, map[version][]uint32{}
	for _, id := range placement.Holders(group) {
		held, spoilt, ok := f.inventory(ctx, view.Store(id), group.GetId(), first)
		for _, v := range spoilt {
			damaged[v] = append(damaged[v], id)
		}
		for v := range held {
			if copies[v]++; !named[v] {
				unnamed[v] = append(unnamed[v], id)
			}
		}
		for v := range named {
			if ok && !held[v] && slices.Contains(group.GetMembers(), id) {
				found = append(found, finding{missing, id, v})
			}
		}
	}
	elsewhere := map[version]bool{}
	for id, suspected := range outsiders {
		if !suspected {
			continue
		}
		for _, stray := range f.strays(ctx, view.Store(id), group) {
			// An outsider rightly keeps what the group has too few copies of.
			if elsewhere[stray.version] = true; !named[stray.version] || copies[stray.version] >= placement.QuorumOf(group.GetId()) {
				found = append(found, stray)
			}
		}
	}
	for v := range named {
		if copies[v] == 0 && !elsewhere[v] {
			found = append(found, finding{lost, 0, v})
		}
	}
	released, staged, err := f.judge(ctx, view, unnamed)
	if first && err == nil {
		f.update(func() { f.report.Versions += len(named); f.report.Staged += staged })
		err = f.reportDamage(ctx, view, damaged)
	}
	return append(found, released...), err
}

// reportDamage tells of damaged copies even if repair is quick, since no race explains a wrong
// checksum. Those of a version that was given up are kept for their sound blocks, and are no news.
func (f *fsck) reportDamage(ctx context.Context, view view, damaged map[version][]uint32) error {
	verdicts, err := f.verdicts(ctx, view, damaged)
	for v, verdict := range verdicts {
		if verdict == pb.JudgeReply_GIVEN_UP {
			continue
		}
		for _, store := range damaged[v] {
			f.update(func() { f.report.Damaged++ })
			f.problem("%s had a damaged copy of %v", f.stores[store], v)
		}
	}
	return err
}

// strays returns what a store holds of a group that it has no part in.
func (f *fsck) strays(ctx context.Context, store *pb.Store, group *pb.Group) (found []finding) {
	if slices.Contains(placement.Holders(group), store.GetId()) {
		return nil
	}
	held, _, _ := f.inventory(ctx, store, group.GetId(), false)
	for v := range held {
		found = append(found, finding{leaked, store.GetId(), v})
	}
	return found
}

func (f *fsck) named(ctx context.Context, view view, group uint32) (map[version]bool, error) {
	named := map[version]bool{}
	for shard := range f.router.Cluster().Shards {
		request := &pb.NamedRequest{Header: view.header(shard + 1), Group: group}
		for more := true; more; {
			reply, err := ask(ctx, f.router, wire.Named, realm.Shard(shard+1), request)
			if err != nil {
				return nil, err
			}
			for _, v := range reply.Versions {
				named[keyOf(v)], request.After = true, v
			}
			more = reply.More
		}
	}
	return named, nil
}

// inventory returns a store's sound and damaged copies of a group, or false if it is silent.
func (f *fsck) inventory(ctx context.Context, store *pb.Store, group uint32, verify bool) (held map[version]bool, damaged []version, ok bool) {
	held = map[version]bool{}
	for request := (&pb.InventoryRequest{Store: store.GetId(), Group: group, Verify: verify && !f.quick}); ; {
		reply, ok := callStore(ctx, f, store, wire.Inventory, request, scanLimit)
		if !ok {
			return nil, damaged, false
		}
		for _, v := range reply.Versions {
			held[keyOf(v)] = true
		}
		for _, v := range reply.Damaged {
			delete(held, keyOf(v))
			damaged = append(damaged, keyOf(v))
		}
		if request.After = reply.Resume; request.After == nil {
			break
		}
	}
	if verify {
		f.update(func() { f.report.Copies += len(held); f.listed[store.GetId()] += uint64(len(held)) })
	}
	return held, damaged, true
}

// judge asks the shards about versions that they had not named, given with
// their holders. Those committed since are neither released nor staged.
func (f *fsck) judge(ctx context.Context, view view, unnamed map[version][]uint32) (released []finding, staged int, err error) {
	verdicts, err := f.verdicts(ctx, view, unnamed)
	for v, verdict := range verdicts {
		for _, store := range unnamed[v] {
			switch verdict {
			case pb.JudgeReply_RELEASED:
				released = append(released, finding{leaked, store, v})
			case pb.JudgeReply_STAGED, pb.JudgeReply_SPARE:
				staged++
			}
		}
	}
	return released, staged, err
}

func (f *fsck) verdicts(ctx context.Context, view view, held map[version][]uint32) (map[version]pb.JudgeReply_Verdict, error) {
	all := map[version]pb.JudgeReply_Verdict{}
	for shard, versions := range byShard(slices.Collect(maps.Keys(held))) {
		for page := range slices.Chunk(versions, wire.MaxVersionsPerPage) {
			// A version of a shard that does not exist can never be named.
			verdicts := slices.Repeat([]pb.JudgeReply_Verdict{pb.JudgeReply_RELEASED}, len(page))
			if shard >= 1 && shard <= f.router.Cluster().Shards {
				reply, err := ask(ctx, f.router, wire.Judge, realm.Shard(shard), &pb.JudgeRequest{Header: view.header(shard), Versions: page})
				if err != nil {
					return nil, err
				}
				copy(verdicts, reply.Verdicts)
			}
			for i, v := range page {
				all[keyOf(v)] = verdicts[i]
			}
		}
	}
	return all, nil
}

// callStore rides out a short outage. After a longer one it reports the store,
// once, and asks it nothing more.
func callStore[Q, R any](ctx context.Context, f *fsck, store *pb.Store, method wire.Method[Q, R], request *Q, limit time.Duration) (*R, bool) {
	var silent bool
	f.update(func() { silent = f.silent[store.GetId()] })
	if silent {
		return nil, false
	}
	retries, cancel := context.WithTimeout(ctx, 2*askLimit)
	defer cancel()
	for backoff := (wire.Backoff{}); ; {
		reply, err := call(ctx, f.router.Node, store.GetAddress(), method, request, limit)
		if err == nil {
			return reply, true
		}
		if !wire.Passing(err) || backoff.Wait(retries) != nil {
			f.update(func() { silent, f.silent[store.GetId()] = f.silent[store.GetId()], true })
			if !silent {
				f.problem("%s could not be checked: %v", f.stores[store.GetId()], err)
			}
			return nil, false
		}
	}
}

func (f *fsck) suspect(found []finding) {
	f.update(func() {
		for _, one := range found {
			if one.flaw == leaked && f.restored {
				f.report.AfterBackup++
				continue
			}
			if one.flaw == missing && f.onlyLost {
				continue
			}
			if f.suspects[one.version.group] == nil {
				f.suspects[one.version.group] = map[finding]bool{}
			}
			f.suspects[one.version.group][one] = true
		}
	})
}

// convict reports the remaining suspects, the gravest first.
func (f *fsck) convict() {
	var all []finding
	for _, suspects := range f.suspects {
		all = slices.AppendSeq(all, maps.Keys(suspects))
	}
	slices.SortFunc(all, func(a, b finding) int {
		return cmp.Or(cmp.Compare(a.flaw, b.flaw), cmp.Compare(a.store, b.store),
			cmp.Compare(a.version.session, b.version.session), cmp.Compare(a.version.number, b.version.number))
	})
	for _, one := range all {
		switch one.flaw {
		case lost:
			f.report.Lost++
			f.report.lost = append(f.report.lost, one.version)
			f.problem("no store that answered has %v", one.version)
		case missing:
			f.report.Missing++
			f.problem("%s lacks %v", f.stores[one.store], one.version)
		case leaked:
			f.report.Leaked++
			f.problem("%s keeps %v, which nobody needs there", f.stores[one.store], one.version)
		}
	}
}

func (f *fsck) problem(format string, args ...any) {
	f.update(func() {
		if len(f.report.Problems) < maxListed {
			f.report.Problems = append(f.report.Problems, fmt.Sprintf(format, args...))
		} else {
			f.report.Unlisted++
		}
	})
}

func (f *fsck) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}
