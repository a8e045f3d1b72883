package store

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A client sends the bytes of a large write to one member of the group, the forwarder, and
// only the request to the other two. These ask the forwarder for the bytes, and it hands them
// over as soon as it has them, before its own disk does.
//
// Nothing but bytes passes between the stores. Each store checks the client's own request,
// charges the client's budget, works out the digest and answers the client itself. So
// forwarding lends a client no rights, and no store vouches for another.
// journal/forwarding.md has the reasons.

const (
	// forwardPoll is how long a forwarder holds a call while it waits for the write. The
	// answer that it is still waiting shows that it is alive, however slow the client's link is.
	forwardPoll = 25 * time.Millisecond
	// A forwarder that is silent for silenceStep, silenceSteps times over, is given up. A
	// pause of the asking store itself uses up only one step.
	silenceStep  = 30 * time.Millisecond
	silenceSteps = 3
	// Steps in which its bytes arrive do not count, or a busy link would get two more copies of
	// each write to carry. But maxSteps end before the client would move the write.
	maxSteps = 12
)

// askForwarder gets the bytes of a write that came without them, in a buffer from the pool.
func (s *store) askForwarder(ctx context.Context, request *pb.WriteRequest) ([]byte, error) {
	if len(request.Extents) != 1 || request.Extents[0].Length > realm.ObjectSize {
		return nil, wire.Malformed("a forwarded write has one extent, of at most %d bytes", realm.ObjectSize)
	}
	if err := s.admitWrite(ctx, request); err != nil {
		return nil, err
	}
	// The address comes from this store's own map, and is that of a fellow member.
	current := s.ledger.currentMap()
	members := current.Group(request.Version.GetGroup()).GetMembers()
	if request.Forwarder == s.id || !slices.Contains(members, request.Forwarder) || !slices.Contains(members, s.id) {
		return nil, wire.Unavailable("stores %d and %d are not two members of group %d", s.id, request.Forwarder, request.Version.GetGroup())
	}
	ask := &pb.ForwardRequest{Version: versionOf(undigested(idOf(request.Version))), Extent: request.Extents[0]}
	size := int(ask.Extent.Length)
	if err := wire.Charge(ctx, wire.Cost{Memory: size, Bulk: size, Forwarded: true}); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(wire.ForwardLimit); ; {
		data, err := s.pollForwarder(ctx, current.Store(request.Forwarder).GetAddress(), ask)
		if err == nil && len(data) == size {
			return data, nil
		}
		if !wire.Is(err, pb.Failure_LACKS) || time.Now().After(deadline) {
			return nil, wire.Errorf(pb.Failure_LACKS, "store %d has forwarded %d of %d bytes: %v", request.Forwarder, len(data), size, err)
		}
	}
}

func (s *store) pollForwarder(ctx context.Context, address string, ask *pb.ForwardRequest) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	ctx, line := wire.WithLine(ctx)
	var watch sync.WaitGroup
	defer watch.Wait()
	defer cancel()
	watch.Go(func() {
		defer cancel()
		for step, silent := 0, 0; step < maxSteps && silent < silenceSteps && wire.Sleep(ctx, silenceStep) == nil; step++ {
			if !line.MovedWithin(silenceStep) {
				silent++
			}
		}
	})
	_, data, err := wire.Forward.CallBulk(ctx, s.node, address, ask, nil)
	return data, err
}

// forward serves wire.Forward.
func (s *store) forward(ctx context.Context, request *pb.ForwardRequest, _ []byte) (*pb.Empty, []byte, error) {
	id := undigested(idOf(request.Version))
	if err := s.checkVersion(ctx, id); err != nil {
		return nil, nil, err
	}
	p := s.transit.join(id)
	defer s.transit.leave(id, p)
	if data := p.share(ctx); data != nil {
		return &pb.Empty{}, data, nil
	}
	// A store that asks late finds the write over, and the version on the disk.
	if data, err := s.readStaged(ctx, id, request.Extent); data != nil || err != nil {
		return &pb.Empty{}, data, err
	}
	await(ctx, p.arrived, forwardPoll)
	if data := p.share(ctx); data != nil {
		return &pb.Empty{}, data, nil
	}
	return nil, nil, wire.Errorf(pb.Failure_LACKS, "version %+v has not arrived", id)
}

// readStaged returns an extent of a version whose digest is not known, or nil if there is no such version.
func (s *store) readStaged(ctx context.Context, id engine.ID, extent *pb.WriteRequest_Extent) ([]byte, error) {
	last := id
	last.Digest = realm.Digest{High: math.MaxUint64, Low: math.MaxUint64}
	previous := last
	previous.Number--
	held, err := s.engine.List(previous, last, 1)
	if err != nil || len(held) == 0 {
		return nil, err
	}
	_, data, err := s.read(ctx, &pb.ReadRequest{Version: versionOf(held[0].ID), Offset: extent.GetOffset(), Length: extent.GetLength()})
	if err != nil { // LACKS would have the caller ask again.
		return nil, wire.Unavailable("reading version %+v: %v", id, err)
	}
	return data, nil
}

// undigested is the part of a version's name that no store changes.
func undigested(id engine.ID) engine.ID {
	id.Digest = realm.Digest{}
	return id
}

// transit is where a forwarder's writes meet the stores that ask for them. It holds a
// write only while some call does, and owns no bytes. The zero value is ready.
type transit struct {
	mu     sync.Mutex
	writes map[engine.ID]*passing // By undigested name.
}

// passing is one write in transit.
type passing struct {
	calls   int           // transit.mu guards it.
	arrived chan struct{} // Closed when data is first set.

	mu     sync.RWMutex
	data   []byte      // The buffer of the client's call, for as long as that lasts.
	lender wire.Lender // Of that call, or nil.
}

func (t *transit) join(id engine.ID) *passing {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.writes == nil {
		t.writes = map[engine.ID]*passing{}
	}
	if t.writes[id] == nil {
		t.writes[id] = &passing{arrived: make(chan struct{})}
	}
	t.writes[id].calls++
	return t.writes[id]
}

func (t *transit) leave(id engine.ID, p *passing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.calls--; p.calls == 0 && t.writes[id] == p {
		delete(t.writes, id)
	}
}

// offer lets other stores have a write's bytes until withdraw is called. If the write is
// repeated meanwhile, the first offer stands.
func (t *transit) offer(ctx context.Context, id engine.ID, data []byte) (withdraw func()) {
	id = undigested(id)
	p := t.join(id)
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.arrived:
		return func() { t.leave(id, p) }
	default:
	}
	p.data, p.lender = data, wire.LenderOf(ctx)
	close(p.arrived)
	return func() {
		t.mu.Lock()
		delete(t.writes, id) // Later calls must wait for a new offer.
		t.mu.Unlock()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.data, p.lender = nil, nil
	}
}

// share returns the bytes for a call's reply, or nil if they are not on offer. They are on loan or in a buffer
// from the pool, so a slow receiver does not delay the forwarder's answer to the client.
func (p *passing) share(ctx context.Context) []byte {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.data == nil || p.lender != nil && p.lender.LendTo(wire.LenderOf(ctx)) {
		return p.data
	}
	return pooled(p.data)
}
