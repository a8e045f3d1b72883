package stores

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A render node has one link, so the bytes of a large write leave it once. They go to one
// member of the group, the forwarder. The other members get the request alone, and ask the
// forwarder for the bytes. All three answer this client, so the quorum is counted as for
// any write.
//
// Only a slow forwarder can delay a write. It is therefore a store that has just answered,
// and if it fails all the same, the client sends the bytes to the others itself.
// journal/forwarding.md has the reasons.

const (
	// defaultForwardAbove is about where two more copies on a 1 Gbit/s link cost as much as a
	// ping and an extra hop of 2 ms each. Below it, no single store can delay a write at all.
	defaultForwardAbove = 256 << 10
	// A store that has been first to answer a ping, or part of a quorum, within freshFor
	// may forward without a ping.
	freshFor = 25 * time.Millisecond
	// A store is late if it answers a write lateBy after the quorum, or if a ping to it or a write
	// through it takes lateBy more than two usual writes. Each time adds lateFor to the time for
	// which it is out of favour, up to maxLateFor.
	lateBy     = 20 * time.Millisecond
	lateFor    = 5 * time.Second
	maxLateFor = time.Minute
	// A store that has failed as a forwarder is none for barredFor, and out of favour for half of maxLateFor more.
	barredFor = 10 * time.Second
	// minGrace and byteTime are the parts of Pool.grace. The latter is that of 1 Gbit/s.
	minGrace = 25 * time.Millisecond
	byteTime = 8 * time.Nanosecond
)

// record is what speaks for or against a store as a forwarder.
type record struct {
	answered, failed time.Time // When it last did.
	disfavoured      time.Time // Until when. The more often it has been late, the further off this is.
}

func (r *record) disfavour(more time.Duration) {
	r.disfavoured = time.Now().Add(min(max(time.Until(r.disfavoured), 0)+more, maxLateFor))
}

func (p *Pool) amend(store uint32, change func(*record)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.records[store]
	change(&r)
	p.records[store] = r
}

func (p *Pool) noteAnswer(store uint32) { p.amend(store, func(r *record) { r.answered = time.Now() }) }

func (p *Pool) noteLate(store uint32) { p.amend(store, func(r *record) { r.disfavour(lateFor) }) }

// noteDelay takes the time of a ping to a store, or of a write that it has forwarded.
func (p *Pool) noteDelay(store uint32, took time.Duration) {
	if took > lateBy+2*p.typical(&p.writeTime)+p.node.FirstCall() {
		p.noteLate(store)
	}
}

func (p *Pool) bar(store uint32) {
	p.amend(store, func(r *record) {
		r.failed = time.Now()
		r.disfavour(maxLateFor / 2)
	})
}

// countLarge counts a large write as under way until done is called.
func (p *Pool) countLarge(bytes int) (done func()) {
	add := func(bytes int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.largeBytes += bytes
	}
	add(bytes)
	return func() { add(-bytes) }
}

// grace is how long a healthy store may take to answer, behind the writes that share this client's link.
func (p *Pool) grace() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return minGrace + 2*p.writeTime + time.Duration(p.largeBytes)*byteTime + p.node.FirstCall()
}

// candidates returns the members that may forward, and those of them that have just answered.
func (p *Pool) candidates(v *view, group *pb.Group) (all, fresh []*pb.Store) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, id := range group.Members {
		if p.working(v, id, now) && now.Sub(p.records[id].failed) >= barredFor && v.Store(id) != nil {
			all = append(all, v.Store(id))
		}
	}
	// Only the store that is furthest out of favour is left out, since load makes every store
	// late at times. Two must remain, or a ping would wait if the only one had just been paused.
	if len(all) > 2 {
		slices.SortFunc(all, func(a, b *pb.Store) int { return p.records[b.Id].disfavoured.Compare(p.records[a.Id].disfavoured) })
		if p.records[all[0].Id].disfavoured.After(now) {
			all = all[1:]
		}
	}
	stale := func(store *pb.Store) bool { return now.Sub(p.records[store.Id].answered) >= freshFor }
	return all, slices.DeleteFunc(slices.Clone(all), stale)
}

// hasTimeForCopies reports whether the link takes the large writes under way as quickly as 1 Gbit/s takes forwardAbove.
// Sending every copy is then faster than a ping and a hop, and no single store can delay the write.
func (p *Pool) hasTimeForCopies() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.link.carries(p.largeBytes, time.Duration(p.forwardAbove)*byteTime)
}

func (p *Pool) noteSpeed(bytes int, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.link.note(bytes, took)
}

// chooseForwarder returns nil if the client is to send every copy, as it must if no member is fit.
func (s *sending) chooseForwarder(ctx context.Context, v *view, group *pb.Group) *pb.Store {
	p := s.pool
	if s.awaited && p.heedsLink && !p.isDistant() && p.hasTimeForCopies() {
		return nil
	}
	all, fresh := p.candidates(v, group)
	if p.isDistant() && len(all) > 0 {
		return p.distantForwarder(all, s.awaited)
	}
	if len(fresh) > 0 {
		return fresh[rand.IntN(len(fresh))]
	}
	answers := make(chan *pb.Store, len(all))
	started, limit := time.Now(), p.grace()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, store := range all {
		p.calls.Go(func() {
			answered := p.ping(p.ctx, store, limit)
			p.noteDelay(store.Id, time.Since(started))
			if answered {
				answers <- store
			} else {
				answers <- nil
			}
		})
	}
	for range all {
		select {
		case store := <-answers:
			if store != nil {
				p.noteAnswer(store.Id)
				return store
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (p *Pool) ping(ctx context.Context, store *pb.Store, limit time.Duration) (answered bool) {
	ctx, cancel := wire.WithSilenceLimit(ctx, limit)
	defer cancel()
	_, err := wire.Ping.Call(ctx, p.node, store.Address, &pb.Empty{})
	return err == nil
}

// forwarding is the state of a write that has a forwarder.
type forwarding struct {
	request *pb.WriteRequest // It names the forwarder.
	// trusted ends when the forwarder is given up. The other members' calls end with it.
	trusted context.Context
	giveUp  context.CancelFunc
	// open ends, by settle, once the write has a quorum or has failed.
	open   context.Context
	settle context.CancelFunc
	// doubted says that it was given up although the bytes were moving.
	doubted atomic.Bool
}

// startForwarding watches the way from this client to the forwarder. The other members
// watch the way from there to themselves.
func (s *sending) startForwarding(ctx context.Context, forwarder *pb.Store) *forwarding {
	p, f := s.pool, &forwarding{request: proto.CloneOf(s.request)}
	f.request.Forwarder = forwarder.Id
	f.trusted, f.giveUp = context.WithCancel(ctx)
	f.open, f.settle = context.WithCancel(ctx)
	p.calls.Go(func() {
		if wire.Sleep(f.open, p.grace()) == nil {
			s.watchForwarder(f, forwarder)
		}
	})
	return f
}

// watchForwarder sends a ping after the bytes. If it is answered, they have arrived, and the
// write is waiting for disks. More copies from this client would not help then.
func (s *sending) watchForwarder(f *forwarding, forwarder *pb.Store) {
	p, grace := s.pool, s.pool.grace()
	ctx, cancel := context.WithCancel(f.open)
	defer cancel()
	ctx, line := wire.WithLine(ctx)
	answered := make(chan bool, 1)
	p.calls.Go(func() { answered <- p.ping(ctx, forwarder, grace) })
	for wait := grace; ; {
		select {
		case ok := <-answered:
			if !ok && f.open.Err() == nil {
				p.bar(forwarder.Id)
				f.giveUp()
			}
			return
		case <-time.After(wait):
		}
		if line.Grace(grace) == 0 {
			wait = grace // The ping is about to fail.
		} else if wait = s.transfer.HedgeIn(line, grace); wait == 0 {
			f.doubted.Store(true)
			f.giveUp()
			return
		}
	}
}

// outranForwarder reports whether the copies that followed a doubt have come first. The slow link was the forwarder's then.
func (s *sending) outranForwarder() bool {
	f := s.forwarding
	return f != nil && f.doubted.Load() && slices.Contains(s.silent, f.request.Forwarder)
}

// deliver gets the write to one member, through the forwarder if that works.
func (s *sending) deliver(ctx context.Context, store uint32, address string) (*pb.WriteReply, error) {
	p, f := s.pool, s.forwarding
	write := func(ctx context.Context, request *pb.WriteRequest, bulk [][]byte) (*pb.WriteReply, error) {
		began := time.Now()
		reply, _, err := wire.Write.CallBulk(ctx, p.node, address, request, bulk)
		took := time.Since(began)
		if first := err == nil && s.ample.CompareAndSwap(nil, new(began.Add(outpacedBy*took))); first && s.bytes > p.forwardAbove {
			p.noteSpeed(s.bytes, took-time.Duration(reply.StoringNanos))
		}
		// An answer after the quorum may come from a store that is about to stall again.
		if err == nil && f != nil && f.open.Err() == nil {
			p.noteAnswer(store)
		}
		return reply, err
	}
	if f == nil {
		return write(ctx, s.request, s.bulk)
	}
	if store == f.request.Forwarder {
		reply, err := write(ctx, f.request, s.bulk)
		if err != nil {
			f.giveUp()
		}
		return reply, err
	}
	began := time.Now()
	reply, err := write(f.trusted, f.request, nil)
	// On a slow link, the bytes may still be on their way to the forwarder when a member stops asking for them.
	for wire.Is(err, pb.Failure_LACKS) && time.Since(began) >= wire.ForwardLimit && s.transfer.Grace(minPatience) > 0 {
		began = time.Now()
		reply, err = write(f.trusted, f.request, nil)
	}
	if err == nil || ctx.Err() != nil {
		return reply, err
	}
	// After a quorum, the fault is more likely the complaining member's own.
	if wire.Is(err, pb.Failure_LACKS) && f.open.Err() == nil {
		p.bar(f.request.Forwarder)
	}
	return write(ctx, s.request, s.bulk)
}
