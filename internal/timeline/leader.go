package timeline

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/schedule"
	"github.com/realmfs/realmfs/internal/wire"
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

	mu       sync.Mutex // May be taken inside a View, never around one.
	applied  map[uint32]uint64
	advanced chan struct{} // Closed and replaced when applied changes.
	silent   map[realm.Session]time.Duration
	stuck    map[realm.Session]*stuckClient
	flushes  map[[2]uint64]time.Time
	health   map[uint32]placement.Health
	joined   bool // A store joined during this tick.
	free     uint64
	capacity uint64
	metas    roster.Health
	saves    latency.History

	drivers drivers

	seedMu  sync.Mutex // May be taken around a View.
	seeding *seeding
}

// stuckClient has lost writes, and refuses changes until it has reported that.
type stuckClient struct {
	silent time.Duration
	reset  bool
}

func (s *Service) lead(ctx context.Context, _ uint64) {
	l := &leader{
		Service: s, ctx: ctx,
		applied: map[uint32]uint64{}, advanced: make(chan struct{}),
		silent: map[realm.Session]time.Duration{}, stuck: map[realm.Session]*stuckClient{},
		flushes: map[[2]uint64]time.Time{}, health: map[uint32]placement.Health{}, metas: roster.Health{},
	}
	for l.adoptRoster() != nil || l.adoptSecret() != nil {
		if wire.Sleep(ctx, tick) != nil {
			return
		}
	}
	defer l.endSeeding()
	defer l.drivers.wait()
	clock := schedule.NewClock(l.router, keeper{l}, l.log)
	defer clock.Wait()
	s.leader.Store(l)
	defer s.leader.Store(nil)
	for wire.Sleep(ctx, tick) == nil {
		l.fenceSilent()
		l.tendMap()
		l.tendCrews()
		l.driveRestores()
		clock.Tick(ctx, l.currentSchedules())
		l.forgetEvents()
	}
}

// fenceSilent also fences those whom a revocation is about to silence.
func (l *leader) fenceSilent() {
	reasons := map[realm.Session]string{}
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		maps.DeleteFunc(l.silent, func(id realm.Session, _ time.Duration) bool { return l.machine.sessions[id] == nil })
		for id, session := range l.machine.sessions {
			if l.silent[id] += tick; l.silent[id] > silenceLimit {
				reasons[id] = "silent for " + wire.FenceAfter.String()
			} else if roster.Revoked(l.machine.roster, session.Session.Holder.GetSerial()) {
				reasons[id] = "its credential was revoked"
			}
		}
		maps.DeleteFunc(l.stuck, func(_ realm.Session, client *stuckClient) bool {
			client.silent += tick
			return client.silent > 5*wire.HeartbeatEvery
		})
		maps.DeleteFunc(l.flushes, func(_ [2]uint64, deadline time.Time) bool { return time.Since(deadline) > maxFlush })
	})
	var fences sync.WaitGroup
	for id, reason := range reasons {
		fences.Go(func() { // A failure is tried again at the next tick.
			_, _ = l.endSession(l.ctx, &pb.EndSessionRequest{Session: uint64(id), Reason: reason})
		})
	}
	fences.Wait()
}

func (l *leader) tendMap() {
	cluster := l.clusterMap()
	l.mu.Lock()
	l.free, l.capacity = 0, 0
	for _, store := range cluster.Stores {
		health, known := l.health[store.Id]
		if !known && store.Down {
			// Leaders that come and go must not put off repair for good.
			health.Silent = min(max(time.Since(time.Unix(0, store.DownSince)), 0), placement.OutAfter-inheritedGrace)
		}
		health.Silent += tick
		l.health[store.Id] = health
		if !store.Out && !store.Draining {
			l.free += health.Status.GetFreeBytes() / placement.Replicas
			l.capacity += health.Status.GetCapacityBytes() / placement.Replicas
		}
	}
	// Stores that start together are placed together, so that nothing has to move.
	wait := l.joined
	l.joined = false
	l.mu.Unlock()
	if wait {
		return
	}
	if change := l.plan(cluster); change != nil {
		for _, store := range change.Stores {
			if store.Down && !cluster.Store(store.Id).Down {
				store.DownSince = time.Now().UnixNano()
			}
		}
		_ = l.replan(l.ctx, cluster, change) // A failure is tried again at the next tick.
	}
}

func (l *leader) plan(cluster *placement.Map) *pb.MapChange {
	return placement.Plan(cluster, l.storeHealth())
}

func (l *leader) storeHealth() map[uint32]placement.Health {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.health)
}

func (l *leader) clusterMap() (cluster *placement.Map) {
	l.group.View(func(pebble.Reader) { cluster = l.machine.cluster })
	return cluster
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

func (l *leader) openSession(ctx context.Context, request *pb.OpenSessionRequest) (*pb.OpenSessionReply, error) {
	if request.Nonce == 0 || len(request.Client) > maxLabel {
		return nil, wire.Malformed("a session needs a nonce, and a name of at most %d bytes", maxLabel)
	}
	reply, err := propose[pb.OpenSessionReply](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Open{Open: request}})
	if caller := wire.Caller(ctx); err == nil && !wire.Trusted(caller) {
		reply.Pass, reply.ReadOnly = l.key.Pass(caller.Serial, reply.Session), caller.ReadOnly
	}
	return reply, err
}

// leave ends the caller's own session, or any for an administrator.
func (l *leader) leave(ctx context.Context, request *pb.EndSessionRequest) (*pb.EndSessionReply, error) {
	if err := l.guardSession(ctx, request.Session, request.Pass); err != nil && wire.Administrators.Admit(wire.Caller(ctx)) != nil {
		return nil, err
	}
	reason := strings.ToValidUTF8(request.Reason[:min(len(request.Reason), maxLabel)], "")
	return l.endSession(ctx, &pb.EndSessionRequest{Session: request.Session, Reason: reason})
}

func (l *leader) endSession(ctx context.Context, request *pb.EndSessionRequest) (*pb.EndSessionReply, error) {
	reply, err := propose[pb.EndSessionReply](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_End{End: request}})
	if err == nil && request.Reason != "" {
		l.log.Warn("session fenced", "session", request.Session, "reason", request.Reason)
	}
	return reply, err
}

func (l *leader) heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (reply *pb.HeartbeatReply, err error) {
	id := realm.Session(request.Session)
	if id != 0 {
		if err := l.guardSession(ctx, request.Session, request.Pass); err != nil {
			return nil, err
		}
	}
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		reply = &pb.HeartbeatReply{
			Map:       l.machine.cluster.Since(realm.Position(request.MapPosition)),
			Limited:   l.machine.totals.Quotas > 0,
			FreeBytes: l.free, CapacityBytes: l.capacity, Sessions: uint32(len(l.machine.sessions)), Roster: l.machine.rosterAfter(request.RosterVersion),
		}
		l.saves.Add(time.Now(), request.Saves)
		switch {
		case id == 0:
		case request.Session > l.machine.totals.Position:
			err = wire.Unavailable("this node has not heard of session %d", id)
		case request.Stuck:
			reply.Reset_ = l.stuck[id] != nil && l.stuck[id].reset
			l.stuck[id] = &stuckClient{reset: reply.Reset_}
		case l.machine.sessions[id] == nil:
			err = wire.Ended(id)
		default:
			l.silent[id] = 0
		}
	})
	return reply, err
}

func (l *leader) listSessions(ctx context.Context, _ *pb.Empty) (*pb.SessionsReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	reply := &pb.SessionsReply{}
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for id, session := range l.machine.sessions {
			if l.stuck[id] == nil {
				reply.Sessions = append(reply.Sessions, &pb.SessionsReply_State{Session: session.Session, SilentSeconds: uint32(l.silent[id] / time.Second)})
			}
		}
		for id := range l.stuck {
			reply.Sessions = append(reply.Sessions, &pb.SessionsReply_State{Session: &pb.Session{Id: uint64(id)}, Stuck: true})
		}
	})
	slices.SortFunc(reply.Sessions, func(a, b *pb.SessionsReply_State) int { return cmp.Compare(a.Session.Id, b.Session.Id) })
	return reply, nil
}

func (l *leader) reset(_ context.Context, request *pb.ResetRequest) (*pb.Empty, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	client := l.stuck[realm.Session(request.Session)]
	if client == nil {
		return nil, wire.Refused(syscall.ESRCH)
	}
	client.reset = true
	return &pb.Empty{}, nil
}

func (l *leader) join(ctx context.Context, request *pb.JoinRequest) (*pb.JoinReply, error) {
	if _, _, err := net.SplitHostPort(request.Address); err != nil || request.Nonce == 0 || len(request.Address)+len(request.Domain) > maxLabel {
		return nil, wire.Malformed("a store needs a nonce, and a HOST:PORT and domain of at most %d bytes", maxLabel)
	}
	reply, err := propose[pb.JoinReply](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Join{Join: request}})
	if err != nil {
		return nil, err
	}
	reply.Secret = l.secret
	l.log.Info("store joined", "store", reply.Id, "address", request.Address, "incarnation", reply.Incarnation)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.health[reply.Id], l.joined = placement.Health{}, true
	return reply, nil
}

func (l *leader) report(_ context.Context, request *pb.ReportRequest) (reply *pb.ReportReply, _ error) {
	l.group.View(func(pebble.Reader) {
		m := l.machine
		reply = &pb.ReportReply{Position: m.totals.Position, Map: m.cluster.Since(realm.Position(request.MapPosition))}
		reply.Roster = m.rosterAfter(request.RosterVersion)
		for _, event := range slices.Backward(m.fenced) {
			if event.Position <= request.FencedAfter {
				break
			}
			reply.Fenced = append(reply.Fenced, event.GetEnded())
		}
		if store := m.cluster.Store(request.Status.GetId()); store != nil && store.Incarnation == request.Status.Incarnation {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.health[store.Id] = placement.Health{Status: request.Status}
		}
	})
	return reply, nil
}

func (l *leader) status(ctx context.Context, _ *pb.Empty) (*pb.TimelineStatus, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	var status *pb.TimelineStatus
	var cluster *placement.Map
	l.group.View(func(pebble.Reader) {
		m := l.machine
		cluster = m.cluster
		status = &pb.TimelineStatus{Position: m.totals.Position, Snapshots: m.totals.Snapshots, Sessions: uint64(len(m.sessions))}
		status.Restores = uint64(len(m.restores))
	})
	status.Map = cluster.Since(0)
	status.Settled = l.plan(cluster) == nil &&
		!slices.ContainsFunc(cluster.Groups, func(group *pb.Group) bool { return len(group.Former) > 0 })
	return status, nil
}
