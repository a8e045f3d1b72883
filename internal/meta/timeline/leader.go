package timeline

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/schedule"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/activity"
	"github.com/realmfs/realmfs/internal/wire/latency"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

const (
	// tick is the unit in which silence is counted. Counting ticks, not reading
	// a clock, means that a pause of the servers themselves fences nobody.
	tick = 250 * time.Millisecond
	// silenceLimit counts wire.FenceAfter from the first missed heartbeat, with a
	// second's slack for a client that wakes just in time.
	silenceLimit = wire.HeartbeatEvery + wire.FenceAfter + time.Second
	// inheritedGrace is the least that a store which is down gets from a new leader
	// before it is out. It may be starting along with everything else.
	inheritedGrace = 10 * time.Second
	// forgetBatch is how many events are removed at once.
	forgetBatch = 1024
)

// leader is what the timeline knows only while this node leads it.
type leader struct {
	*Service
	ctx    context.Context
	secret []byte // For servers only.
	key    *warrant.Key

	newDomains sync.Map // The spellings of failure domains that first joined under this leader, by placement.DomainKey.
	mapNews    mapNews

	mu        sync.Mutex // May be taken inside a View, never around one.
	applied   map[uint32]uint64
	advanced  chan struct{}                   // Closed and replaced when applied changes.
	silent    map[realm.Session]time.Duration // Negative during a wire.HeartbeatRest.
	stuck     map[realm.Session]*stuckClient
	overflows map[uint64]*overflow    // By credential.
	rollCalls map[uint32][]uint64     // By shard, sorted.
	flushes   map[[2]uint64]flushWait // By session and ticket.
	health    map[uint32]placement.Health
	joined    bool // A store joined during this tick.
	free      uint64
	capacity  uint64
	spare     uint64 // See placement.Spare.
	metas     roster.Health
	saves     latency.History
	backup    backupWriter

	stuckShare, flushShare share.Ledger  // These count stuck and flushes. Guarded by mu,
	stuckPlaces            machinePlaces // and so is this.

	leniency wire.Leniency // Only fenceSilent uses it.

	complaints map[realm.Session]complaint // Guarded by mu.

	reign     uint64
	sightings map[uint32]sighting // Guarded by mu.
	told      map[uint32]uint64   // The last index of this reign that each store has got. Guarded by mu.

	pacer         placement.Pacer // Only tendMap uses it.
	activity      activity.Board
	drivers       drivers
	snapshotting  chan struct{} // See maxSnapshotting.
	alerts        alerts
	holds         holds
	credentials   expiringCredentials
	snapshotTerms *snapshotTerms
	browsing      sync.Map       // From a credential's serial to its turns in browse.
	expiries      sync.WaitGroup // Deletions by schedules that wait for promises to run out.

	pinWaits  map[realm.Session]time.Duration // Only expirePins uses it.
	pinChecks pinChecks
	tasks     runningTasks

	reshaped       atomic.Bool            // A shard may have left a directory since the last search for those.
	shardLost      atomic.Bool            // Some shard has said that it needs a recovery.
	recoveryAwaits atomic.Pointer[string] // For people, while one is under way.

	seedMu  sync.Mutex // May be taken around a View.
	seeding *seeding
}

func (s *Service) lead(ctx context.Context, term uint64) {
	l := &leader{
		Service: s, ctx: ctx, snapshotTerms: newSnapshotTerms(term), saves: latency.History{Since: time.Now().UnixNano()},
		silent: map[realm.Session]time.Duration{}, stuck: map[realm.Session]*stuckClient{}, rollCalls: map[uint32][]uint64{},
		applied: map[uint32]uint64{}, advanced: make(chan struct{}), sightings: map[uint32]sighting{}, told: map[uint32]uint64{},
		overflows: map[uint64]*overflow{}, stuckShare: share.Ledger{Common: maxSessions}, flushShare: share.Ledger{Own: ownFlushes, Common: commonFlushes},
		flushes: map[[2]uint64]flushWait{}, health: map[uint32]placement.Health{}, metas: roster.Health{},
		complaints: map[realm.Session]complaint{}, alerts: alerts{byShard: map[uint32]*shardAlert{}}, snapshotting: make(chan struct{}, maxSnapshotting),
	}
	for l.beginReign() != nil || l.adoptRestoredRoster() != nil || l.adoptRoster() != nil ||
		l.adoptSecret() != nil || l.haltIfForced() != nil || l.raiseLevel() != nil {
		if wire.Sleep(ctx, tick) != nil {
			return
		}
	}
	var search sync.WaitGroup
	search.Go(l.keepFindingLeavers)
	defer search.Wait()
	defer l.endSeeding()
	defer l.alerts.wait()
	defer l.drivers.wait()
	defer l.expiries.Wait()
	clock := schedule.NewClock(l.router, keeper{l}, l.log)
	defer clock.Wait()
	s.leader.Store(l)
	defer s.leader.Store(nil)
	defer s.group.Serve()()
	for wire.Sleep(ctx, tick) == nil {
		l.tendRecovery()
		_ = l.raiseLevel() // A failure is tried again at the next tick.
		l.fenceSilent()
		l.expirePins()
		l.expireTakes()
		l.tasks.sweep()
		l.weighComplaints()
		l.tendMap()
		l.tendCrews()
		l.driveRestores()
		clock.Tick(ctx, l.currentSchedules())
		l.abandonSilentBackup()
		l.forgetEvents()
		l.activity.Sweep(time.Now())
		l.snapshotTerms.sweep()
	}
}

func (l *leader) forgetEvents() {
	for {
		var through uint64
		var shards int
		l.group.View(func(pebble.Reader) {
			through, shards = l.machine.totals.Forgotten+forgetBatch, int(l.machine.roster.Shards)
		})
		l.mu.Lock()
		applied := slices.Collect(maps.Values(l.applied))
		l.mu.Unlock()
		if len(applied) < shards || slices.Min(applied) < through {
			return
		}
		if _, err := propose[pb.Empty](l.ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Forget{Forget: through}}); err != nil {
			return
		}
	}
}

func (l *leader) status(ctx context.Context, _ *pb.Empty) (*pb.TimelineStatus, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	var status *pb.TimelineStatus
	var cluster *placement.Map
	glance := func() {
		m := l.machine
		cluster = m.cluster
		status = &pb.TimelineStatus{Position: m.totals.Position, Snapshots: m.totals.Snapshots, Sessions: uint64(len(m.sessions))}
		status.Pins = uint64(len(m.pins.snapshots))
	}
	err := l.browseAfter(ctx, glance, func(state pebble.Reader) {
		then := &Machine{totals: kv.Get[pb.TimelineTotals](state, totalsKey)}
		status.Backups = then.backupsFor(wire.Caller(ctx))
		then.loadRestores(state)
		status.Restores = l.describeRestores(state, then.restores, wire.Caller(ctx))
		then.describeRecovery(state, wire.Caller(ctx), status)
	})
	if err != nil {
		return nil, err
	}
	status.Expiring = l.credentials.list(wire.Caller(ctx))
	if awaits := l.recoveryAwaits.Load(); awaits != nil {
		status.RecoveryAwaits = *awaits
	} else if status.Recovery.GetStage() == pb.Recovery_OVER && l.checkRevocationsKnown() != nil {
		status.RecoveryAwaits = "most stores"
	}
	status.Map, status.OutAfterNanoseconds = cluster.Since(0), int64(l.config.OutAfter)
	status.Unreachable = l.unreachableAmong(cluster.Stores)
	status.Settled = l.plan(cluster) == nil &&
		!slices.ContainsFunc(cluster.GroupsAndColumns(), func(group *pb.Group) bool { return len(group.Former) > 0 })
	return status, nil
}
