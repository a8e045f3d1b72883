package stores

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// The next replica is asked after minHedge, plus a multiple of the usual time.
	minHedge = 20 * time.Millisecond
	// readLimit ends a round in which requests or replies were lost. Time in line does not count.
	readLimit = 10 * time.Second
	// lastHope is how long silent stores get once a quorum lacks the version. It
	// has most likely been replaced, and the caller should look at the map again.
	// But a slow store may have the only copy, so this doubles while the caller comes back for it.
	lastHope = time.Second
	// maxHopes bounds the versions for which that is remembered.
	maxHopes = 1024
)

// ErrGone means that every store that might have the version says it has not.
var ErrGone = errors.New("no store has a sound copy of the version")

var errDamaged = errors.New("the bytes do not match their length or their checksums")

// Absence tells data that is lost from data that is out of reach for a while.
// The zero value is ready.
type Absence struct{ since time.Time }

// Lasts takes the error of each try, and reports whether to give up.
func (a *Absence) Lasts(err error) bool {
	if !errors.Is(err, ErrGone) {
		a.since = time.Time{}
		return wire.Barred(err)
	}
	if a.since.IsZero() {
		a.since = time.Now()
	}
	return time.Since(a.since) >= wire.GoneAfter
}

// readFromGroup asks each possible holder once, moving on when one fails or is slow.
func (p *Pool) readFromGroup(ctx context.Context, transfer *wire.Transfer, request *pb.ReadRequest, least int) ([]byte, error) {
	v, version := p.current.Load(), request.Version
	sources := p.sources(v, version)
	if len(sources) == 0 {
		p.refresh()
		return nil, fmt.Errorf("group %d is not in the map yet", version.GetGroup())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer transfer.AfterSilence(readLimit, cancel)()
	answers := make(chan answer, len(sources))
	// In a launch all three are busy, and asking them all would triple their work.
	delay := max(minHedge+4*p.typical(&p.readTime), p.launching())
	if p.expectsHot() {
		delay = max(delay, proxyPatience)
	}
	delay += p.node.FirstCall()
	hedge := time.NewTimer(delay)
	defer hedge.Stop()

	failure, hope := ErrGone, time.Duration(0)
	silent := slices.ContainsFunc(sources, func(store uint32) bool { return !v.Store(store).GetDown() })
	var lines []*wire.Line // Of the sources that have been asked.
	askNext := func() {
		if len(lines) < len(sources) {
			store := sources[len(lines)]
			call, line := wire.WithLine(ctx)
			lines = append(lines, line)
			p.calls.Go(func() { answers <- p.readFrom(call, v, store, request, least) })
			hedge.Reset(delay)
		}
	}
	askNext()
	for answered, lacking := 0, 0; answered < len(sources); {
		select {
		case a := <-answers:
			answered++
			silent = silent && wire.Is(a.err, pb.Failure_UNAVAILABLE) && !errors.Is(a.err, wire.ErrOverloaded)
			if a.err == nil {
				transfer.Succeeded(lines[slices.Index(sources, a.store)])
				return a.data, nil
			} else if errors.Is(a.err, errRedirected) {
				return nil, a.err
			} else if !wire.Is(a.err, pb.Failure_LACKS) {
				if failure = a.err; hope > 0 && ctx.Err() != nil && !v.Store(a.store).GetDown() {
					p.hopeLonger(version, 2*hope)
				}
			} else if lacking++; lacking == placement.Quorum {
				hope = p.hopeFor(version)
				defer transfer.AfterSilence(hope, cancel)()
			}
			askNext()
		case <-hedge.C:
			if len(lines) == len(sources) {
				continue
			}
			latest := len(lines) - 1
			if wait := transfer.HedgeIn(lines[latest], delay); wait > 0 {
				hedge.Reset(wait)
			} else {
				p.Hedged.Add(1)
				p.judge(sources[latest], false)
				askNext()
			}
		}
	}
	if p.refresh(); silent {
		return nil, fmt.Errorf("%w: %w", errSilent, failure)
	}
	return nil, failure
}

type versionKey struct{ session, number uint64 }

func (p *Pool) hopeFor(version *pb.Version) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.hopes[versionKey{version.GetSession(), version.GetNumber()}], lastHope+p.node.FirstCall())
}

func (p *Pool) hopeLonger(version *pb.Version, hope time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hopes == nil || len(p.hopes) >= maxHopes {
		p.hopes = map[versionKey]time.Duration{}
	}
	p.hopes[versionKey{version.GetSession(), version.GetNumber()}] = min(hope, readLimit)
}

// readFrom also records how the store has done.
func (p *Pool) readFrom(ctx context.Context, v *view, store uint32, request *pb.ReadRequest, least int) answer {
	var data []byte
	err := p.unlessStrangers(ctx, v.Store(store).GetAddress(), func() (err error) {
		data, err = p.ask(ctx, v.Store(store), request, least)
		return err
	})
	if errors.Is(err, errDamaged) {
		p.judge(store, false)
		return answer{store: store, err: wire.Errorf(pb.Failure_LACKS, "store %d sent damaged bytes", store)}
	}
	if ctx.Err() == nil && !wire.Is(err, pb.Failure_LACKS) {
		p.judge(store, err == nil || errors.Is(err, errRedirected))
	}
	return answer{store: store, data: data, err: err}
}

// ask makes one call, and checks the bytes.
func (p *Pool) ask(ctx context.Context, store *pb.Store, request *pb.ReadRequest, least int) ([]byte, error) {
	started := time.Now()
	request = proto.CloneOf(request) // Other stores are asked the same meanwhile.
	request.Store = store.GetId()
	reply, data, err := wire.Read.CallBulk(ctx, p.node, store.GetAddress(), request, nil)
	if err != nil {
		return nil, err
	}
	p.noteHeat(reply.Hot)
	if reply.Hot && request.Route == pb.ReadRequest_DIRECT_UNLESS_HOT {
		return nil, errRedirected
	}
	want := min(int(request.Length), int(reply.Length)-int(request.Offset))
	if len(data) != want || want < least || !slices.Equal(wire.Checksums(data), reply.Checksums) {
		return nil, errDamaged
	}
	p.observe(&p.readTime, time.Since(started))
	p.FetchedBytes.Add(uint64(len(data)))
	return data, nil
}

// sources lists whom to ask for a version, in order. Clients start at different
// members, so that a hot asset loads all three. Among many stores each keeps to one
// member, so that a group's assets cost it one connection.
func (p *Pool) sources(v *view, version *pb.Version) []uint32 {
	group := v.Group(version.GetGroup())
	members := group.GetMembers()
	p.mu.Lock()
	defer p.mu.Unlock()
	now, start := time.Now(), p.scatter(version.GetNumber())>>1
	if v.manyStores() {
		start = p.scatter(^uint64(group.GetId())) >> 1
	}
	var working, doubtful []uint32
	for i := range uint64(len(members)) {
		if store := members[(start+i)%uint64(len(members))]; p.working(v, store, now) {
			working = append(working, store)
		} else {
			doubtful = append(doubtful, store)
		}
	}
	return slices.Concat(working, doubtful, group.GetFormer())
}
