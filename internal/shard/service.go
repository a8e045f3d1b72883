package shard

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/replica"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// cachePerDir lets each shard cache one directory for so many bytes of the node's cache of
// blocks. A directory takes about 200 bytes, so that adds one part in 64 for each shard.
const cachePerDir = 64 * 200

// Service answers calls to one shard while this node leads it.
type Service struct {
	machine *Machine
	group   *replica.Group
	router  *wire.Router
	outage  func() bool
	load    func() nodeLoad
	log     *slog.Logger
	audits  *audits
	leader  atomic.Pointer[leader]
}

// Dispatcher passes a node's calls to the shards that it hosts.
type Dispatcher struct {
	router     *wire.Router
	outage     func() bool
	log        *slog.Logger
	cachedDirs int
	audits     audits
	shards     sync.Map // From realm.Shard to *Service.
}

// Attach serves a shard from now on.
func (d *Dispatcher) Attach(group *replica.Group) *Machine {
	s := &Service{machine: NewMachine(group.ID()), group: group, router: d.router, outage: d.outage, load: d.load, log: d.log.With("shard", group.ID())}
	s.audits, s.machine.cachedDirs = &d.audits, d.cachedDirs
	group.OnLead(s.lead)
	d.shards.Store(group.ID(), s)
	return s.machine
}

// Serve makes the router's node answer calls to shards. While outage reports that
// some Raft group has no leader, no client is blamed for being slow. The shards' caches of
// directories are sized in proportion to the node's cache of blocks.
func Serve(router *wire.Router, outage func() bool, cacheBytes int64, log *slog.Logger) *Dispatcher {
	d := &Dispatcher{router: router, outage: outage, log: log, cachedDirs: int(cacheBytes / cachePerDir)}
	d.audits.turn, d.audits.jobs = make(chan struct{}, 1), map[auditName]*auditJob{}
	handle(d, wire.Lookup, (*leader).lookup)
	handle(d, wire.Stat, (*leader).stat)
	handle(d, wire.List, (*leader).list)
	handle(d, wire.Renew, (*leader).renewAll)
	handle(d, wire.RenewBatch, (*leader).renewBatch)
	handle(d, wire.Snapshots, (*leader).snapshots)
	handle(d, wire.Acquire, (*leader).acquire)
	handle(d, wire.Attend, (*leader).attend)
	handle(d, wire.Finished, (*leader).finished)
	handle(d, wire.Flush, (*leader).flush)
	handle(d, wire.Commit, (*leader).commit)
	handle(d, wire.Prepare, (*leader).prepare)
	handle(d, wire.Judge, (*leader).judge)
	handle(d, wire.Named, (*leader).named)
	handle(d, wire.ShardStatus, (*leader).status)
	handle(d, wire.Exclusive, (*leader).exclusive)
	handle(d, wire.Quotas, (*leader).quotas)
	handle(d, wire.Usage, (*leader).usage)
	handleAnywhere(d, wire.Audit, (*Service).audit)
	handle(d, wire.Survey, (*leader).survey)
	handle(d, wire.Standing, (*leader).standing)
	handleAnywhere(d, wire.Crossings, (*Service).crossings)
	handle(d, wire.Locate, (*leader).locate)
	handle(d, wire.GiveUp, (*leader).giveUp)
	handle(d, wire.Found, (*leader).found)
	handle(d, wire.Void, (*leader).void)
	handle(d, wire.Edits, (*leader).edits)
	handle(d, wire.RecallAhead, (*leader).recallAhead)
	handle(d, wire.Discard, (*leader).discard)
	handle(d, wire.ChangedInodes, (*leader).changedInodes)
	handle(d, wire.ChangedEntries, (*leader).changedEntries)
	return d
}

// handle passes a call to the leader of its shard, once that has caught up with
// the caller (R3).
func handle[Q, R any](d *Dispatcher, method wire.Method[Q, R], answer func(*leader, context.Context, *Q) (*R, error)) {
	method.Handle(d.router.Node, func(ctx context.Context, request *Q) (*R, error) {
		s, header, err := d.addressee(request)
		if err != nil {
			return nil, err
		}
		if err := s.group.Leading(); err != nil {
			return nil, err
		}
		l := s.leader.Load()
		if l == nil {
			return nil, wire.Unavailable("the leader of shard %d is taking over", header.Shard)
		}
		if err := l.admit(ctx, method.ID, header); err != nil {
			return nil, err
		}
		if err := l.guardSession(ctx, header); err != nil {
			return nil, err
		}
		s.prefetch(request)
		return answer(l, ctx, request)
	})
}

// handleAnywhere passes a call to this node's replica of its shard, leader or not, once that
// has caught up with the caller.
func handleAnywhere[Q, R any](d *Dispatcher, method wire.Method[Q, R], answer func(*Service, context.Context, *Q) (*R, error)) {
	method.Handle(d.router.Node, func(ctx context.Context, request *Q) (*R, error) {
		s, header, err := d.addressee(request)
		if err != nil {
			return nil, err
		}
		poll, done := context.WithTimeout(ctx, wire.LongPoll)
		defer done()
		if s.group.Await(poll, func(pebble.Reader) bool { return s.machine.totals.Position >= max(header.Position, 1) }) != nil {
			return nil, wire.Unavailable("this replica of shard %d has not yet heard of position %d", header.Shard, header.Position)
		}
		if err := s.machine.checkEra(method.ID, header); err != nil {
			return nil, err
		}
		return answer(s, ctx, request)
	})
}

// addressee returns the shard that a request is for, and the request's header.
func (d *Dispatcher) addressee(request any) (*Service, *pb.Header, error) {
	header := request.(interface{ GetHeader() *pb.Header }).GetHeader()
	if header.GetShard() == 0 || header.Shard > realm.MaxShards {
		return nil, nil, wire.Malformed("there is no shard %d", header.GetShard())
	}
	hosted, ok := d.shards.Load(realm.Shard(header.Shard))
	if !ok {
		return nil, nil, wire.NotLeader("")
	}
	return hosted.(*Service), header, nil
}

// admit waits until the shard has caught up with a caller, and refuses one that a
// recovery is in the way of.
func (l *leader) admit(ctx context.Context, method uint16, header *pb.Header) error {
	if method == wire.Standing.ID || method == wire.Survey.ID {
		return l.catchUp(ctx, header.Position)
	}
	// The root exists from position 1.
	if err := l.catchUp(ctx, max(header.Position, header.Session, 1)); err != nil {
		return err
	}
	return l.machine.checkEra(method, header)
}

func (l *leader) catchUp(ctx context.Context, position uint64) error {
	if l.position.Load() >= position {
		return nil
	}
	ctx, done := l.poll(ctx)
	defer done()
	if !l.position.await(ctx, position) {
		return wire.Unavailable("shard %d has not yet heard of position %d", l.machine.id, position)
	}
	return nil
}

// poll returns a context that ends after a long poll, or with the leadership.
func (l *leader) poll(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithTimeout(ctx, wire.LongPoll)
	unhook := context.AfterFunc(l.ctx, cancel)
	return ctx, func() { unhook(); cancel() }
}

func propose[R any](ctx context.Context, l *leader, command *pb.ShardCommand) (*R, error) {
	return replica.Ask[R](ctx, l.group, kv.Encode(nil, command))
}

// run proposes a command that has no reply.
func (l *leader) run(ctx context.Context, command *pb.ShardCommand) error {
	_, err := propose[pb.Empty](ctx, l, command)
	return err
}
