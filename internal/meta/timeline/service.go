package timeline

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

const (
	// maxLabel bounds addresses and the names of clients.
	maxLabel = 1024
	// maxFlush bounds how long a snapshot waits for writers.
	maxFlush = time.Minute
	// maxSnapshotting bounds the requests for snapshots and deletions that are in the log and not yet applied. A shard that is on
	// alert waits for those before each commit (R2), so the rest of a crowd waits outside. No shard can keep one of them waiting.
	maxSnapshotting = 64
	// ownFlushes and commonFlushes are a credential's share of such waits (see package share).
	// Each is remembered for up to twice maxFlush.
	ownFlushes    = 16
	commonFlushes = 1 << 18
)

// Config is what the timeline needs from its node.
type Config struct {
	// Stored returns the roster on the node's disk.
	Stored func() *pb.Cluster
	// ReplaceAfter is how long a meta node may be silent and keep its seat.
	ReplaceAfter time.Duration
	// OutAfter is how long a store may be silent before its data is copied elsewhere.
	OutAfter time.Duration
	// GradualFrom replaces restore.GradualFrom, unless it is 0.
	GradualFrom int
}

// Service answers calls to the timeline while this node leads it.
type Service struct {
	config  Config
	machine *Machine
	group   *replica.Group // Nil in other crews.
	router  *wire.Router
	log     *slog.Logger
	leader  atomic.Pointer[leader]
}

// Serve makes the router's node answer calls to the timeline.
func Serve(router *wire.Router, log *slog.Logger, config Config) *Service {
	s := &Service{config: config, router: router, log: log}
	wire.ServeCallBack(router.Node)
	handle(s, wire.OpenSession, (*leader).openSession)
	handle(s, wire.EndSession, (*leader).leave)
	handle(s, wire.Heartbeat, (*leader).heartbeat)
	handle(s, wire.Sessions, (*leader).listSessions)
	handle(s, wire.Reset, (*leader).reset)
	handle(s, wire.CreateSnapshot, (*leader).createSnapshot)
	handle(s, wire.DeleteSnapshot, (*leader).deleteSnapshot)
	handle(s, wire.DeleteMarker, (*leader).deleteMarker)
	handle(s, wire.ConfirmSnapshot, (*leader).confirmSnapshot)
	handle(s, wire.ConfirmEdition, (*leader).confirmEdition)
	handle(s, wire.FindPin, (*leader).findPin)
	handle(s, wire.HoldPins, (*leader).holdPins)
	handle(s, wire.Pins, (*leader).listPins)
	handle(s, wire.BreakPin, (*leader).breakPin)
	handle(s, wire.Take, (*leader).take)
	handle(s, wire.Input, (*leader).input)
	handle(s, wire.NoteTask, (*leader).noteTask)
	handle(s, wire.Tasks, (*leader).tasksBelow)
	handle(s, wire.Join, (*leader).join)
	handle(s, wire.Report, (*leader).report)
	handle(s, wire.Vouch, (*leader).vouch)
	handle(s, wire.TimelineStatus, (*leader).status)
	handle(s, wire.Follow, (*leader).follow)
	handle(s, wire.Decide, (*leader).decide)
	handle(s, wire.Impending, (*leader).impending)
	handle(s, wire.Reach, (*leader).reach)
	handle(s, wire.Roster, (*leader).latestRoster)
	handle(s, wire.ReportMeta, (*leader).reportMeta)
	handle(s, wire.Arrange, (*leader).arrange)
	handle(s, wire.ArrangeStores, (*leader).arrangeStores)
	handle(s, wire.Unreachable, (*leader).unreachable)
	handle(s, wire.SetCoding, (*leader).setCoding)
	handle(s, wire.Restore, (*leader).restore)
	handle(s, wire.AbortRestore, (*leader).abortRestore)
	handle(s, wire.Keep, (*leader).keep)
	handle(s, wire.SetQuota, (*leader).setQuota)
	handle(s, wire.Schedules, (*leader).schedules)
	handle(s, wire.Catalog, (*leader).catalog)
	handle(s, wire.Top, (*leader).top)
	handle(s, wire.SaveTimes, (*leader).saveTimes)
	handle(s, wire.Deeds, (*leader).deeds)
	handle(s, wire.AcceptRecovery, (*leader).acceptRecovery)
	handle(s, wire.ChangeBackups, (*leader).changeBackups)
	handle(s, wire.UpgradeStatus, (*leader).upgradeStatus)
	handle(s, wire.FinishUpgrade, (*leader).finishUpgrade)
	handle(s, wire.Spread, (*leader).spread)
	handle(s, wire.PermitCheck, (*leader).permitCheck)
	handle(s, wire.Arrival, (*leader).arrival)
	return s
}

// Attach gives the service its group, before the node listens.
func (s *Service) Attach(group *replica.Group) *Machine {
	s.group, s.machine = group, &Machine{Origin: group.Origin}
	group.OnLead(s.lead)
	return s.machine
}

// handle serves a method for as long as one leadership lasts.
func handle[Q, R any](s *Service, method wire.Method[Q, R], answer func(*leader, context.Context, *Q) (*R, error)) {
	method.Handle(s.router.Node, func(ctx context.Context, request *Q) (*R, error) {
		if s.group == nil {
			return nil, wire.NotLeader("")
		}
		if err := s.group.Leading(); err != nil {
			return nil, err
		}
		l := s.leader.Load()
		if l == nil {
			return nil, wire.Unavailable("the timeline's leader is taking over")
		}
		if l.machine.halted.Load() && !servedInRecovery(method.ID) {
			return nil, errRecovering
		}
		if err := l.guardRevocations(ctx, method.ID); err != nil {
			return nil, err
		}
		if err := l.guardTicket(ctx, request); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(l.ctx, cancel)()
		return answer(l, ctx, request)
	})
}

func propose[R any](ctx context.Context, l *leader, command *pb.TimelineCommand) (*R, error) {
	if caller := wire.Caller(ctx); caller.Role != 0 {
		command.Caller = wire.EncodeHolder(caller)
	}
	// Nothing may be promised, and no alert may end, until the command is applied, even if its caller gives up.
	until := ctx
	if names := deletedBy(command); len(names) > 0 {
		free, end := l.snapshotTerms.beginDeleting(names)
		defer end()
		if wait := time.Until(free); wait > 0 && wire.Sleep(ctx, wait) != nil || ctx.Err() != nil {
			return nil, wire.Unavailable("a snapshot is still promised to its readers")
		}
		until = l.ctx
	}
	if end := l.alertFor(ctx, command); end != nil {
		defer end()
		if ctx.Err() != nil {
			return nil, wire.Unavailable("a shard has not yet been told to expect the snapshot")
		}
		until = l.ctx
	}
	if command.GetCreate() != nil || command.GetDelete() != nil {
		select {
		case l.snapshotting <- struct{}{}:
			defer func() { <-l.snapshotting }()
		case <-ctx.Done():
			return nil, wire.Unavailable("many other snapshots are being made or deleted")
		}
	}
	command.Time = time.Now().UnixNano()
	return replica.Ask[R](until, l.group, kv.Encode(nil, command))
}

func (l *leader) createSnapshot(ctx context.Context, request *pb.CreateSnapshotRequest) (*pb.SnapshotReply, error) {
	if request.OnlyFlush {
		return &pb.SnapshotReply{}, l.flush(ctx, request.Ticket, request.Snapshot.GetDir(), time.Duration(request.FlushNanoseconds))
	}
	if errno := realm.CheckSnapshotName(request.Snapshot.GetName()); errno != 0 {
		return nil, wire.Refused(errno)
	}
	if request.Draft != 0 && (request.Snapshot.Reserves || request.Replaces != 0) {
		return nil, wire.Refused(syscall.EINVAL)
	}
	if request.Snapshot.Reserves || request.Replaces != 0 {
		return l.createReserved(ctx, request)
	}
	request.Snapshot = asked(request.Snapshot)
	if err := l.flush(ctx, request.Ticket, request.Snapshot.Dir, time.Duration(request.FlushNanoseconds)); err != nil {
		return nil, err
	}
	reply, err := l.snapshotRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Create{Create: request}})
	if errors.Is(err, syscall.EEXIST) { // The caller must find it, though a draft gets its name later than its sequence.
		var now *pb.Milestone
		l.group.View(func(state pebble.Reader) { now = l.machine.milestone(state, request.Snapshot.Dir) })
		if _, err := l.reach(ctx, now); err != nil {
			return nil, err
		}
	}
	return reply, err
}

func (l *leader) deleteSnapshot(ctx context.Context, request *pb.DeleteSnapshotRequest) (*pb.SnapshotReply, error) {
	// What is outside must neither lose its promises nor be waited for, which would show that it exists.
	// The refusal still goes through the log, so that the ticket has one answer.
	l.group.View(func(state pebble.Reader) {
		if !inside(state, wire.Caller(ctx), request.Dir) {
			request.Dir = 0
		}
	})
	if request.Surrendered != 0 {
		l.snapshotTerms.surrender(snapshotName{request.Dir, string(request.Name)}, request.Surrendered)
		request.Surrendered = 0 // The log has no use for it.
	}
	return l.snapshotRequest(ctx, &pb.TimelineCommand{What: &pb.TimelineCommand_Delete{Delete: request}})
}

// carryOut commits a request that has a ticket, and returns once the shards concerned
// have applied it. It waits for no client and no store (R2).
func (l *leader) carryOut(ctx context.Context, command *pb.TimelineCommand) (*pb.SnapshotOutcome, error) {
	outcome, err := propose[pb.SnapshotOutcome](ctx, l, command)
	if err != nil {
		return nil, err
	}
	if _, err := l.reach(ctx, outcome.Milestone); err != nil {
		return nil, err
	}
	if outcome.Errno != 0 {
		return nil, wire.Refused(syscall.Errno(outcome.Errno))
	}
	return outcome, nil
}

func (l *leader) snapshotRequest(ctx context.Context, command *pb.TimelineCommand) (*pb.SnapshotReply, error) {
	outcome, err := l.carryOut(ctx, command)
	if err != nil {
		return nil, err
	}
	return &pb.SnapshotReply{Position: outcome.Milestone.Position, Snapshot: outcome.Snapshot, Earlier: outcome.Earlier}, nil
}

// flushWait is kept by ticket, since a long wait outlasts one attempt at the call.
type flushWait struct {
	deadline   time.Time
	credential uint64
}

func (l *leader) flushDeadline(caller credential.Holder, request *pb.Ticket, wait time.Duration) (time.Time, error) {
	id, ticket := realm.Session(request.GetSession()), [2]uint64{request.GetSession(), request.GetNumber()}
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, begun := l.flushes[ticket]; !begun {
		if !l.flushShare.HasRoom(id, caller.Serial) {
			// This must not be final, since an earlier leader may have carried the ticket out. The session's own share soon comes free.
			return time.Time{}, wire.Unavailable("the credential %q has lately asked too often to wait for writers", caller.Name)
		}
		l.flushes[ticket] = flushWait{time.Now().Add(wait), caller.Serial}
		l.flushShare.Note(id, caller.Serial, l.flushShare.Held(id)+1)
	}
	return l.flushes[ticket].deadline, nil
}

// flush gives the writers under a directory some time to commit.
func (l *leader) flush(ctx context.Context, request *pb.Ticket, top uint64, wait time.Duration) error {
	if wait <= 0 {
		return nil
	}
	var shards []uint32
	var position uint64
	var ended bool
	var waited time.Duration
	l.group.View(func(state pebble.Reader) {
		waited = l.machine.waitedFor(request.GetSession(), request.GetNumber())
		ended = l.machine.hasEnded(realm.Session(request.GetSession()))
		if inside(state, wire.Caller(ctx), top) {
			shards, position = l.machine.presentShards(state, top), l.machine.totals.Position
		}
	})
	if ended {
		return nil // The request can no longer begin anything, and its session has no share.
	}
	wait = min(wait, maxFlush)
	deadline, err := l.flushDeadline(wire.Caller(ctx), request, wait-waited)
	if err != nil {
		return err
	}
	var calls, noting sync.WaitGroup
	defer noting.Wait()
	bounded, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	noting.Go(func() { l.keepNotingFlush(bounded, request, deadline.Add(-wait)) })
	for _, shard := range shards {
		calls.Go(func() {
			// Whoever has not flushed in time falls after the snapshot.
			_, _ = wire.Flush.Ask(bounded, l.router, realm.Shard(shard),
				&pb.FlushRequest{Header: &pb.Header{Shard: shard, Position: position}, Dir: top})
		})
	}
	calls.Wait()
	return ctx.Err()
}

func (l *leader) decide(ctx context.Context, decision *pb.Decision) (*pb.Milestone, error) {
	makes := slices.ContainsFunc(decision.Moves, func(move *pb.Decision_Move) bool { return move.Dir == 0 })
	if makes != (decision.Made != nil) || makes && (len(decision.Moves) != 1 || decision.Moves[0].Parent == 0) {
		return nil, wire.Malformed("a new directory needs one move and an inode")
	}
	if err := wire.CheckLane(decision.Attempt.GetLane()); err != nil {
		return nil, err
	}
	if decision.Commit && !makes {
		defer l.reshaped.Store(true)
	}
	return propose[pb.Milestone](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Decide{Decide: decision}})
}

// follow also tells how far a shard is. The word of a deposed leader is as good as any.
func (l *leader) follow(ctx context.Context, request *pb.FollowRequest) (*pb.Events, error) {
	var current *pb.Cluster
	var position uint64
	l.group.View(func(pebble.Reader) { current, position = l.machine.roster, l.machine.totals.Position })
	added := request.Shard > current.Open
	switch {
	case request.Shard == 0 || request.Shard > current.Shards:
		return nil, wire.Malformed("there is no shard %d", request.Shard)
	case added && l.machine.halted.Load():
		return nil, errRecovering // The recovery does not know of this shard.
	case added && request.Applied == 0 && position > 0:
		return l.seed(request)
	}
	if err := l.changeRoster(ctx, roster.Started(current, realm.Shard(request.Shard)), nil); err != nil {
		return nil, err
	}
	if added {
		l.endSeeding()
	}
	if request.Lost {
		l.shardLost.Store(true)
	}
	l.noteRollCall(request)
	if doubt, err := l.sight(ctx, request); doubt != nil || err != nil {
		return &pb.Events{Seen: doubt}, err
	}
	reply := l.awaitEvents(ctx, request)
	if reply.Diverged { // A leader that has been deposed is merely behind the shard.
		if err := l.group.Barrier(ctx); err != nil {
			return nil, err
		}
		reply = l.awaitEvents(ctx, request)
	}
	return reply, nil
}

// awaitEvents returns an empty reply if there is no news for a long poll.
func (l *leader) awaitEvents(ctx context.Context, request *pb.FollowRequest) *pb.Events {
	poll, cancel := context.WithTimeout(ctx, wire.LongPoll)
	defer cancel()
	reply := &pb.Events{}
	if request.Applied == 0 {
		reply.Secret = l.secret
	}
	held := false
	_ = l.group.Await(poll, func(state pebble.Reader) bool {
		m := l.machine
		if recovery := m.totals.Recovery; recovery.GetStage() == pb.Recovery_MENDING && request.Applied < recovery.Era {
			reply.Era = m.eraStart(state)
			return true
		}
		if reply.Diverged = !m.continues(state, request.Applied, request.AppliedTime); reply.Diverged {
			return true
		}
		// What a shard applies after a loss, or in a recovery, confirms nothing to a client.
		if !request.Lost && !m.recovering() {
			l.noteApplied(request.Shard, request.Applied)
		}
		if held = request.Patient && m.totals.Position > request.Applied; !held {
			reply.Events = m.Events(state, request.Applied, realm.Shard(request.Shard))
		}
		return held || len(reply.Events) > 0
	})
	if held {
		l.holdBack(poll, request)
		request.Patient = false
		return l.awaitEvents(ctx, request)
	}
	return reply
}

func (l *leader) noteApplied(shard uint32, position uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if position > l.applied[shard] {
		l.applied[shard] = position
		close(l.advanced)
		l.advanced = make(chan struct{})
	}
}

func (l *leader) reach(ctx context.Context, milestone *pb.Milestone) (*pb.Empty, error) {
	if err := l.awaitShards(ctx, milestone); err != nil {
		return nil, err
	}
	l.findLeaversAt(ctx, milestone)
	return &pb.Empty{}, l.checkEra(milestone)
}

func (l *leader) awaitShards(ctx context.Context, milestone *pb.Milestone) error {
	l.holds.hurry(milestone)
	for {
		l.mu.Lock()
		behind := slices.IndexFunc(milestone.GetShards(), func(shard uint32) bool { return l.applied[shard] < milestone.Position })
		advanced := l.advanced
		l.mu.Unlock()
		if behind < 0 {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return wire.Unavailable("shard %d has not yet applied position %d", milestone.Shards[behind], milestone.Position)
		}
	}
}
