package stores

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client/internal/oplog"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// maxPreloads bounds the memory that one client keeps occupied at the stores.
	maxPreloads = 16
	// The bytes that a write adds to its preload go to every member, if they are at most
	// maxDirectTail. More become a last part, and so leave the client only once.
	maxDirectTail = 64 << 10
	// A write that has changed more than maxChanged of the preloaded bytes does not use them.
	maxChanged = 256 << 10
)

// Preload sends the start of an object to a group while the program is still writing the rest.
// The bytes travel in parts, through a forwarder, and the stores keep them in memory. The
// object's write then names the parts, and carries only what has been added or changed since.
//
// A preload is only a head start. If any of its calls fails, it ends, and the write is sent
// as if there had been none. Its methods never wait. Only End is safe for concurrent use.
type Preload struct {
	pool    *Pool
	numbers *Numbers
	shard   realm.Shard
	view    *view
	group   *pb.Group

	// A store keeps a part for as long as its call lasts, and the calls last until ctx ends.
	ctx context.Context
	end context.CancelFunc

	chosen    chan struct{} // Closed once forwarder is set, or ctx has ended for want of one.
	forwarder *pb.Store

	parts []uint64      // Their numbers, in the order of their bytes.
	sent  oplog.Extents // Their bytes, without a gap from the object's start.
}

// StartPreload begins to choose a forwarder for an object whose committed version is base, which
// may be nil. It returns nil if too little is written yet, or if this is no time for a preload.
// Otherwise the caller must pass the preload to Stage, or end it.
func (p *Pool) StartPreload(ctx context.Context, numbers *Numbers, shard realm.Shard, base *pb.Version, written oplog.Extents) *Preload {
	if !written.Covers(0, p.forwardAbove) {
		return nil
	}
	v := p.current.Load()
	group := p.choose(v, v.Group(base.GetGroup()), false, realm.ObjectSize)
	if !p.admitPreload(v, group) {
		return nil
	}
	l := &Preload{pool: p, numbers: numbers, shard: shard, view: v, group: group, chosen: make(chan struct{})}
	l.ctx, l.end = context.WithCancel(ctx)
	p.calls.Go(func() {
		if l.forwarder = p.chooseForwarder(l.ctx, v, group); l.forwarder == nil {
			l.end()
		}
		close(l.chosen)
		<-l.ctx.Done()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.preloads--
	})
	return l
}

// admitPreload counts a new preload, if there is room for one and all of its group's stores work.
func (p *Pool) admitPreload(v *view, group *pb.Group) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.preloads == maxPreloads || p.fitness(v, group, time.Now()) != healthy {
		return false
	}
	p.preloads++
	return true
}

// End lets the stores forget the parts. It may be called on nil, and more than once.
func (l *Preload) End() {
	if l != nil {
		l.end()
	}
}

// Extend is told all that is written in the object so far, and sends a part if enough is new.
func (l *Preload) Extend(written oplog.Extents) {
	// An object that may yet go to every member directly must not depend on a forwarder.
	// The last place among the parts is kept for the write's tail.
	end, least := written.Prefix(), l.pool.forwardAbove
	if end > least && end-l.sent.End() >= least && len(l.parts) < wire.MaxParts-1 {
		l.sendPart(written.Within(l.sent.End(), end))
	}
}

func (l *Preload) sendPart(part oplog.Extents) {
	p, number := l.pool, l.numbers.last.Add(1)
	l.parts, l.sent = append(l.parts, number), append(l.sent, part...)
	extents, bulk := encodeExtents(part)
	version := l.numbers.version(l.group, l.shard, number)
	for _, store := range l.group.Members {
		p.calls.Go(func() {
			defer l.end()
			if <-l.chosen; l.ctx.Err() != nil {
				return
			}
			request := &pb.WriteRequest{Version: version, Extents: extents, Forwarder: l.forwarder.Id, MapPosition: uint64(l.view.Position)}
			var data [][]byte
			if store == l.forwarder.Id {
				data = bulk
			}
			_, _, err := wire.Preload.CallBulk(l.ctx, p.node, l.view.Store(store).GetAddress(), request, data)
			if wire.Is(err, pb.Failure_LACKS) {
				p.bar(l.forwarder.Id)
			}
		})
	}
}

// preloaded is a write in the form that builds on a preload.
type preloaded struct {
	*Preload
	request *pb.WriteRequest
	bulk    [][]byte
}

// takePreload returns the write's preload if the write should build on it, and else ends it.
// Either way, later attempts have none.
func (w *Write) takePreload(ctx context.Context, v *view) *Preload {
	l := w.Preload
	w.Preload = nil
	if l != nil && l.suits(ctx, v, w) {
		return l
	}
	l.End()
	return nil
}

func (l *Preload) suits(ctx context.Context, v *view, w *Write) bool {
	select {
	case <-l.chosen:
	case <-ctx.Done():
		return false
	}
	p, end := l.pool, w.Extents.End()
	if l.ctx.Err() != nil || end <= p.forwardAbove || w.Extents.Prefix() < max(end, w.Keep) ||
		w.Extents.Within(0, l.sent.End()).Unlike(l.sent).Bytes() > maxChanged {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return v.Group(l.group.Id) == l.group && p.fitness(v, l.group, time.Now()) == healthy
}

// complete takes a write that the preload suits, and its request.
func (l *Preload) complete(written oplog.Extents, request *pb.WriteRequest) *preloaded {
	if tail := written.Within(l.sent.End(), written.End()); tail.Bytes() > maxDirectTail {
		l.sendPart(tail)
	}
	w := &preloaded{Preload: l, request: proto.CloneOf(request)}
	w.request.Preloaded = &pb.WriteRequest_Preloaded{Parts: l.parts}
	w.request.Preloaded.Rest, w.bulk = encodeExtents(written.Unlike(l.sent))
	return w
}

// deliverPreloaded tries to get the write to one member in its short form. That ends early if the
// preload does, or if the forwarder is given up, since the member may be waiting for a part.
func (s *sending) deliverPreloaded(store uint32, address string) (*pb.WriteReply, error) {
	w, f := s.preloaded, s.forwarding
	ctx, cancel := context.WithCancel(f.trusted)
	defer cancel()
	defer context.AfterFunc(w.ctx, cancel)()
	reply, err := s.write(ctx, store, address, w.request, w.bulk)
	if err != nil && s.pool.barred(w.forwarder.Id) {
		f.giveUp()
	}
	return reply, err
}
