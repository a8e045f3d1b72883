package shard

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// Service answers calls to one shard while this node leads it.
type Service struct {
	machine     *Machine
	group       *replica.Group
	router      *wire.Router
	metaTrouble func() MetaTrouble
	load        func() nodeLoad
	log         *slog.Logger
	leader      atomic.Pointer[leader]

	// These are the node's.
	subtrees *keptSubtrees
	blobs    *keptBlobs
}

// Dispatcher passes a node's calls to the shards that it hosts.
type Dispatcher struct {
	router      *wire.Router
	metaTrouble func() MetaTrouble
	log         *slog.Logger
	shards      sync.Map // From realm.Shard to *Service.

	subtrees *keptSubtrees
	blobs    *keptBlobs
}

// Attach serves a shard from now on.
func (d *Dispatcher) Attach(group *replica.Group) *Machine {
	s := &Service{machine: NewMachine(group.ID()), group: group, router: d.router, metaTrouble: d.metaTrouble, load: d.load, log: d.log.With("shard", group.ID())}
	s.machine.Origin, s.subtrees, s.blobs = group.Origin, d.subtrees, d.blobs
	group.OnLead(s.lead)
	d.shards.Store(group.ID(), s)
	return s.machine
}

// MetaTrouble is what a node knows against the cluster's Raft groups. While there is any, no client is blamed for being slow.
type MetaTrouble struct {
	Outage bool // Some group may have no leader, or one that commits nothing.
	Slow   bool // Some group has lately taken over a second for an entry.
}

// Serve makes the router's node answer calls to shards.
func Serve(router *wire.Router, metaTrouble func() MetaTrouble, log *slog.Logger) *Dispatcher {
	d := &Dispatcher{router: router, metaTrouble: metaTrouble, log: log, subtrees: cache.New[subtreeKey, *keptSubtree](keptSubtreeBytes)}
	d.blobs = cache.New[warrant.BlobName, []byte](keptBlobBytes)
	handle(d, wire.Lookup, (*leader).lookup)
	handle(d, wire.Stat, (*leader).stat)
	handle(d, wire.List, (*leader).list)
	handle(d, wire.Renew, (*leader).renew)
	wire.RenewAtOnce.Handle(router.Node, d.renewAtOnce)
	handle(d, wire.LastParent, (*leader).lastParent)
	handle(d, wire.Glance, (*leader).glance)
	handle(d, wire.Subtree, (*leader).subtree)
	handle(d, wire.Edition, (*leader).edition)
	handle(d, wire.MakeBlob, (*leader).makeBlob)
	handle(d, wire.Snapshots, (*leader).snapshots)
	handle(d, wire.Acquire, (*leader).acquire)
	handle(d, wire.Recall, (*leader).recall)
	handle(d, wire.Attend, (*leader).attend)
	handle(d, wire.Finished, (*leader).finished)
	handle(d, wire.Unchanged, (*leader).unchanged)
	handle(d, wire.Alert, (*leader).raiseAlert)
	handle(d, wire.Flush, (*leader).flush)
	handle(d, wire.Commit, (*leader).commit)
	handle(d, wire.Prepare, (*leader).prepare)
	handle(d, wire.Vacancy, (*leader).vacancy)
	handle(d, wire.Judge, (*leader).judge)
	handle(d, wire.Releasing, (*leader).releasing)
	handle(d, wire.Named, (*leader).named)
	handle(d, wire.ShardStatus, (*leader).status)
	handle(d, wire.Exclusive, (*leader).exclusive)
	handle(d, wire.Quotas, (*leader).quotas)
	handle(d, wire.DirSizes, (*leader).dirSizes)
	handle(d, wire.Usage, (*leader).usage)
	handle(d, wire.Audit, (*leader).audit)
	handle(d, wire.Survey, (*leader).survey)
	handle(d, wire.Standing, (*leader).standing)
	handle(d, wire.Crossings, (*leader).crossings)
	handle(d, wire.Locate, (*leader).locate)
	handle(d, wire.FindStripe, (*leader).findStripe)
	handle(d, wire.GiveUp, (*leader).giveUp)
	handle(d, wire.Losses, (*leader).losses)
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
		header := any(request).(interface{ GetHeader() *pb.Header }).GetHeader()
		if header.GetShard() == 0 || header.Shard > realm.MaxShards {
			return nil, wire.Malformed("there is no shard %d", header.GetShard())
		}
		hosted, ok := d.shards.Load(realm.Shard(header.Shard))
		if !ok {
			return nil, wire.NotLeader("")
		}
		s := hosted.(*Service)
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
		l.noteClaim(ctx, request, header)
		reply, err := answer(l, ctx, request)
		if err == nil {
			l.sign(reply)
		}
		return reply, err
	})
}

// admit waits until the shard has caught up with a caller, and refuses one that a
// recovery is in the way of.
func (l *leader) admit(ctx context.Context, method uint16, header *pb.Header) error {
	if method == wire.Standing.ID || method == wire.Survey.ID {
		return l.catchUp(ctx, header.Position)
	}
	if header.Session != 0 {
		l.patience.noteCall()
	}
	// The root exists from position 1.
	if err := l.catchUp(ctx, max(header.Position, header.Session, 1)); err != nil {
		return err
	}
	if err := l.machine.checkEra(method, header); err != nil {
		return err
	}
	if err := l.guardRevocations(ctx, method, header.Session); err != nil {
		return err
	}
	return l.checkWitness(ctx, header.Seen)
}

func (l *leader) catchUp(ctx context.Context, position uint64) error {
	if l.position.Load() >= position {
		return nil
	}
	defer l.patience.urge()()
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
