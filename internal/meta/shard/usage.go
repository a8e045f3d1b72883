package shard

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/quota"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// How a shard comes to know the usage of quotas. See package quota.

const (
	// countStride is how many inodes are counted between two rests.
	countStride = 4096
	// gatherLimit is how long a refusal waits for shards that are away or counting.
	gatherLimit = time.Second
)

func (m *Machine) loadQuotas(state pebble.Reader) {
	m.meter.Reset()
	for _, value := range kv.Under(state, m.keys.quotas) {
		m.meter.Set(kv.Decode[pb.Quota](value))
	}
}

func (u *update) watchInodes() {
	if u.meter.Any() {
		u.Watch = func(was, now *pb.Inode) { u.meter.Changed(&u.Reader, was, now) }
	}
}

func (u *update) setQuota(limits *pb.Quota) {
	if key := u.keys.quotas.Uint(limits.Dir); limits.Bytes == 0 && limits.Files == 0 {
		kv.Delete(u.state, key)
		u.meter.Remove(limits.Dir)
	} else {
		kv.Put(u.state, key, limits)
		u.meter.Set(limits)
	}
	u.watchInodes()
}

// moveDir is told whether inodes of this shard may be below the directory.
func (u *update) moveDir(move *pb.Decision_Move, laden bool) {
	if laden && u.meter.Any() {
		u.meter.Moving(u.Reader, move.Dir, move.Parent)
	}
	if u.Move(move); move.Parent == 0 && u.meter.Limits[move.Dir] != nil {
		u.setQuota(&pb.Quota{Dir: move.Dir})
	}
}

// accounts is the leader's part.
type accounts struct {
	book      *quota.Book
	wake      chan struct{} // Holds a token if a count or a report may be due.
	following sync.Map      // Has each realm.Shard whose reports are being fetched.

	gathering turns[struct{}]
	rounds    atomic.Uint64 // Of gathering, begun.
	sure      bool          // Of the last round. Whoever has the turn uses it.
}

// reviewUsage is called in a View, after a command that may have changed inodes.
func (l *leader) reviewUsage() {
	if book, meter := l.accounts.book, &l.machine.meter; book.Outdated(meter) || meter.Any() && book.Urgent(meter) {
		select {
		case l.accounts.wake <- struct{}{}:
		default:
		}
	}
}

func (l *leader) keepCounting() {
	for {
		l.count()
		l.publishUsage()
		l.followOthers()
		select {
		case <-l.accounts.wake:
		case <-l.ctx.Done():
			return
		}
	}
}

// count reads a frozen state, so that commits go on meanwhile.
func (l *leader) count() {
	m, book := l.machine, l.accounts.book
	var frozen *kv.State
	var reading quota.Reading
	l.group.View(func(state pebble.Reader) {
		if book.Outdated(&m.meter) {
			frozen, reading = m.records.Read(state).Freeze(), m.meter.Read()
		}
	})
	if frozen == nil {
		return
	}
	defer frozen.Close()
	totals := quota.Ledger{}
	if len(reading.Limits) > 0 {
		r := records.Load(frozen, m.keys.records, m.id).Read(frozen)
		totals = reading.Limits.Count(r, l.leisurely(r.Inodes()))
	}
	if l.ctx.Err() == nil {
		book.Counted(reading, totals)
	}
}

// leisurely rests as long as it works, and stops when the leadership ends.
func (l *leader) leisurely(inodes iter.Seq[*pb.Inode]) iter.Seq[*pb.Inode] {
	return func(yield func(*pb.Inode) bool) {
		seen, since := 0, time.Now()
		for inode := range inodes {
			if seen++; seen%countStride == 0 {
				if wire.Sleep(l.ctx, time.Since(since)) != nil {
					return
				}
				since = time.Now()
			}
			if !yield(inode) {
				return
			}
		}
	}
}

func (l *leader) publishUsage() {
	l.group.View(func(pebble.Reader) { l.accounts.book.Publish(&l.machine.meter) })
}

// shareUsage runs at each tick. Only a quota that is filling up gets reports in between.
func (l *leader) shareUsage() {
	if l.machine.meter.Any() {
		l.publishUsage()
		l.group.View(func(pebble.Reader) { l.reviewUsage() })
		l.followOthers()
	}
}

func (l *leader) followOthers() {
	if !l.machine.meter.Any() {
		return
	}
	for _, shard := range l.otherShards() {
		if _, followed := l.accounts.following.LoadOrStore(shard, true); !followed {
			l.tasks.Go(func() { l.followUsage(shard) })
		}
	}
}

func (l *leader) otherShards() (shards []realm.Shard) {
	for i := range l.router.Cluster().Open {
		if shard := realm.Shard(i + 1); shard != l.machine.id {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (l *leader) followUsage(shard realm.Shard) {
	defer l.accounts.following.Delete(shard)
	for request := (&pb.UsageRequest{Header: &pb.Header{Shard: uint32(shard)}}); l.ctx.Err() == nil && l.machine.meter.Any(); {
		reply, err := wire.Usage.Ask(l.ctx, l.router, shard, request)
		if err != nil {
			return // The next tick starts again.
		}
		if reply.Term != 0 {
			l.accounts.book.Learn(shard, reply)
			request.Term, request.Version = reply.Term, reply.Version
		}
	}
}

func (l *leader) usage(ctx context.Context, request *pb.UsageRequest) (*pb.UsageReply, error) {
	var epoch uint64
	if request.Fresh {
		if err := l.barrier(ctx); err != nil {
			return nil, err
		}
		l.group.View(func(pebble.Reader) {
			epoch = l.machine.meter.Epoch()
			l.accounts.book.Publish(&l.machine.meter)
			l.reviewUsage()
		})
	}
	ctx, done := l.poll(ctx)
	defer done()
	for {
		reply, changed := l.accounts.book.Report(request, epoch)
		if reply != nil {
			return reply, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return &pb.UsageReply{}, nil
		}
	}
}

// gather reports whether the book now has all that was committed before the call.
// Callers share a round, so that a farm which meets its quota makes no storm.
func (l *leader) gather(ctx context.Context) (sure bool) {
	a := &l.accounts
	before := a.rounds.Load()
	leave, err := a.gathering.enter(ctx, struct{}{})
	if err != nil {
		return false
	}
	defer leave()
	if a.rounds.Load() > before {
		return a.sure
	}
	a.rounds.Add(1)
	ctx, cancel := context.WithTimeout(l.ctx, gatherLimit)
	defer cancel()
	var position uint64
	l.group.View(func(pebble.Reader) { position = l.machine.totals.Position })
	var calls sync.WaitGroup
	var missed atomic.Bool
	for _, shard := range l.otherShards() {
		calls.Go(func() {
			request := &pb.UsageRequest{Header: &pb.Header{Shard: uint32(shard), Position: position}, Fresh: true}
			if reply, _ := wire.Usage.Ask(ctx, l.router, shard, request); reply.GetTerm() == 0 {
				missed.Store(true)
			} else {
				a.book.Learn(shard, reply)
			}
		})
	}
	own, _ := l.usage(ctx, &pb.UsageRequest{Fresh: true})
	calls.Wait()
	a.sure = own.GetTerm() != 0 && !missed.Load()
	return a.sure
}
