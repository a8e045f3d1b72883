package shard

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/quota"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// How a shard comes to know the usage of quotas. See package quota.

// gatherLimit is how long a refusal waits for shards that are away or counting.
const gatherLimit = time.Second

func (m *Machine) loadQuotas(state pebble.Reader) {
	m.meter.Reset()
	for _, value := range kv.Under(state, m.keys.quotas) {
		m.startMetering(state, kv.Decode[pb.Quota](value))
	}
	for key, value := range kv.Under(state, m.keys.reported) {
		m.meter.Reported(realm.Shard(key.LastUint()), kv.Decode[pb.Quota](value))
	}
}

func (m *Machine) startMetering(state pebble.Reader, limits *pb.Quota) {
	m.meter.Set(limits, m.sums.Below(state, realm.Ino(limits.Dir)))
}

func (u *update) setQuota(limits *pb.Quota) {
	if key := u.keys.quotas.Uint(limits.Dir); limits.Bytes == 0 && limits.Files == 0 {
		kv.Delete(u.state, key)
		for key := range kv.Under(u.state, u.keys.reported.Uint(limits.Dir)) {
			kv.Delete(u.state, key)
		}
		u.meter.Remove(limits.Dir)
	} else {
		kv.Put(u.state, key, limits)
		u.startMetering(u.state, limits)
	}
}

func (u *update) storeReported(parts []*pb.ShardCommand_Reported_Part) {
	for _, part := range parts {
		if u.meter.Limits[part.Used.Dir] != nil {
			kv.Put(u.state, u.keys.reported.Uint(part.Used.Dir).Uint(uint64(part.Shard)), part.Used)
			u.meter.Reported(realm.Shard(part.Shard), part.Used)
		}
	}
}

// accounts is the leader's part.
type accounts struct {
	book      *quota.Book
	urgent    chan struct{}   // Holds a token if a report may be due.
	uncounted chan struct{}   // Holds one if the sums may need work.
	following sync.Map        // Has each realm.Shard whose reports are being fetched.
	away      sync.Map        // Has each that has left askOthers without an answer, and has said nothing since.
	informed  atomic.Bool     // See awaitReports,
	informing turns[struct{}] // for this too.

	gathering turns[struct{}]
	rounds    atomic.Uint64 // Of gathering, begun.
	sure      bool          // Of the last round. Whoever has the turn uses it.
}

// reviewUsage is called in a View, after a command that may have changed inodes.
func (l *leader) reviewUsage() {
	if l.machine.needsCount() {
		leaveToken(l.accounts.uncounted)
	}
	if meter := &l.machine.meter; meter.Any() && l.accounts.book.Urgent(meter) {
		leaveToken(l.accounts.urgent)
	}
}

func leaveToken(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}

func (l *leader) keepReporting() {
	for {
		l.publishUsage()
		l.followOthers()
		select {
		case <-l.accounts.urgent:
		case <-l.ctx.Done():
			return
		}
	}
}

func (l *leader) publishUsage() {
	l.group.View(func(pebble.Reader) { l.accounts.book.Publish(&l.machine.meter) })
}

// shareUsage runs at each tick. Only a quota that is filling up gets reports in between.
func (l *leader) shareUsage() {
	l.group.View(func(pebble.Reader) { l.reviewUsage() })
	if l.machine.meter.Any() {
		l.publishUsage()
		l.followOthers()
	}
}

// storeReports runs at each tick.
func (l *leader) storeReports() {
	if !l.machine.meter.Any() || l.machine.outdated.Load() {
		return
	}
	reported := &pb.ShardCommand_Reported{}
	l.group.View(func(pebble.Reader) { reported.Parts = l.accounts.book.Unstored(&l.machine.meter) })
	if len(reported.Parts) > 0 {
		_ = l.run(l.ctx, &pb.ShardCommand{What: &pb.ShardCommand_Reported_{Reported: reported}})
	}
}

// awaitReports comes before a leader first judges by a quota, since the stored reports may be old.
// A shard that has just been added has none, so it asks the others about those that are away.
func (l *leader) awaitReports(ctx context.Context) error {
	if !l.machine.meter.Any() || l.accounts.informed.Load() {
		return nil
	}
	leave, err := l.accounts.informing.enter(ctx, struct{}{})
	if err != nil {
		return err
	}
	defer leave()
	if l.accounts.informed.Load() {
		return nil
	}
	l.askOthers(ctx, func(realm.Shard) *pb.UsageRequest { return &pb.UsageRequest{} })
	for _, absent := range l.otherShards() {
		if l.lastReportOf(absent) == nil {
			l.askOthers(ctx, func(realm.Shard) *pb.UsageRequest { return &pb.UsageRequest{Of: uint32(absent)} })
		}
	}
	if ctx.Err() == nil {
		l.accounts.informed.Store(true)
	}
	return ctx.Err()
}

func (l *leader) lastReportOf(shard realm.Shard) (last *pb.UsageReply) {
	l.group.View(func(pebble.Reader) { last = l.accounts.book.PassOn(&l.machine.meter, shard) })
	return last
}

// askOthers enters the answers in the book, and returns them. It waits only once for a shard that is away.
func (l *leader) askOthers(ctx context.Context, question func(realm.Shard) *pb.UsageRequest) []*pb.UsageReply {
	bounded, cancel := context.WithTimeout(ctx, gatherLimit)
	defer cancel()
	shards := l.otherShards()
	replies := make([]*pb.UsageReply, len(shards))
	var calls sync.WaitGroup
	for i, shard := range shards {
		if _, away := l.accounts.away.Load(shard); away {
			continue
		}
		calls.Go(func() {
			request := question(shard)
			request.Header = &pb.Header{Shard: uint32(shard)}
			reply, err := wire.Usage.Ask(bounded, l.router, shard, request)
			if replies[i] = reply; reply.GetTerm() != 0 {
				l.accounts.book.Learn(cmp.Or(realm.Shard(request.Of), shard), reply)
			} else if err != nil && ctx.Err() == nil {
				l.accounts.away.Store(shard, true)
			}
		})
	}
	calls.Wait()
	return replies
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
		if l.accounts.away.Delete(shard); reply.Term != 0 {
			l.accounts.book.Learn(shard, reply)
			request.Term, request.Version = reply.Term, reply.Version
		}
	}
}

func (l *leader) usage(ctx context.Context, request *pb.UsageRequest) (*pb.UsageReply, error) {
	switch book := l.accounts.book; {
	case request.Of != 0:
		return cmp.Or(l.lastReportOf(realm.Shard(request.Of)), &pb.UsageReply{}), nil
	case len(request.ClaimsIn) > 0:
		l.publishUsage()
		reply, _ := book.Report(request)
		reply = cmp.Or(reply, &pb.UsageReply{})
		reply.Claimed, reply.ClaimedBytes = book.Claimed(request.ClaimsIn)
		return reply, nil
	case request.Fresh:
		if err := l.whenExact(ctx, func(pebble.Reader) { l.accounts.book.Publish(&l.machine.meter) }); err != nil {
			return nil, err
		}
	}
	ctx, done := l.poll(ctx)
	defer done()
	for {
		reply, changed := l.accounts.book.Report(request)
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
