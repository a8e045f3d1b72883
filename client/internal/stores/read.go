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

// round is one try at each source of a version.
type round struct {
	*Pool
	view    *view
	request *pb.ReadRequest
	least   int
	sources []source
	lines   []*wire.Line // Of the sources that have been asked.
	answers chan readAnswer
	delay   time.Duration // How long a source may be silent before the next holder is asked.
	hedge   *time.Timer
}

type readAnswer struct {
	source
	line *wire.Line
	data []byte
	err  error
}

// patience returns how long the latest source may be silent.
func (r *round) patience() time.Duration {
	if next := len(r.lines); next < len(r.sources) && r.sources[next].decodes {
		return max(r.delay, stripeHedge+r.node.FirstCall())
	}
	return r.delay
}

func (r *round) askNext(ctx context.Context) {
	if len(r.lines) == len(r.sources) {
		return
	}
	call, line := wire.WithLine(ctx)
	a := readAnswer{source: r.sources[len(r.lines)], line: line}
	r.lines = append(r.lines, line)
	r.calls.Go(func() {
		a.data, a.err = r.readFrom(call, a.source)
		r.answers <- a
	})
	r.hedge.Reset(r.patience())
}

// hedgeIfSilent asks the next source, unless the latest is only in line.
func (r *round) hedgeIfSilent(ctx context.Context, transfer *wire.Transfer) {
	if len(r.lines) == len(r.sources) {
		return
	}
	latest := len(r.lines) - 1
	wait := transfer.BehindOthers(r.lines[latest], r.patience())
	if wait == 0 {
		wait = transfer.HedgeIn(r.lines[latest], r.patience())
	}
	if wait > 0 {
		r.hedge.Reset(wait)
		return
	}
	if r.Hedged.Add(1); !r.sources[latest].decodes { // A decoder waits for others.
		r.judge(r.sources[latest].store, false)
	}
	r.askNext(ctx)
}

// readFromGroup asks each possible source once, moving on when one fails or is slow.
func (p *Pool) readFromGroup(ctx context.Context, transfer *wire.Transfer, request *pb.ReadRequest, least int) ([]byte, error) {
	v, version := p.current.Load(), request.Version
	sources := p.sources(v, version)
	if len(sources) == 0 {
		p.refresh()
		return nil, fmt.Errorf("group %d is not in the map yet", placement.Stored(version).GetGroup())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer transfer.AfterSilence(readLimit, cancel)()
	r := &round{Pool: p, view: v, request: request, least: least, sources: sources, answers: make(chan readAnswer, len(sources))}
	// In a launch all three are busy, and asking them all would triple their work.
	if r.delay = max(minHedge+4*p.typical(&p.readTime), p.launching()); p.expectsHot() {
		r.delay = max(r.delay, proxyPatience)
	}
	r.delay += p.node.FirstCall()
	r.hedge = time.NewTimer(r.delay)
	defer r.hedge.Stop()

	failure, hope := ErrGone, time.Duration(0)
	silent := slices.ContainsFunc(sources, func(s source) bool { return !v.Store(s.store).GetDown() })
	r.askNext(ctx)
	for answered, lacking := 0, 0; answered < len(sources); {
		select {
		case a := <-r.answers:
			if answered++; !a.decodes {
				silent = silent && wire.Is(a.err, pb.Failure_UNAVAILABLE) && !errors.Is(a.err, wire.ErrOverloaded)
			}
			switch {
			case a.err == nil:
				if transfer.Succeeded(a.line); a.decodes && lacking > 0 {
					p.mislabelledLike(version).Store(version)
				}
				return a.data, nil
			case errors.Is(a.err, errRedirected), wire.IsCutOff(a.err):
				return nil, a.err
			case !wire.Is(a.err, pb.Failure_LACKS):
				if failure = a.err; hope > 0 && ctx.Err() != nil && !v.Store(a.store).GetDown() {
					p.hopeLonger(version, 2*hope)
				}
			case !a.decodes:
				if lacking++; lacking == placement.Quorum {
					hope = p.hopeFor(version)
					defer transfer.AfterSilence(hope, cancel)()
				}
			}
			r.askNext(ctx)
		case <-r.hedge.C:
			r.hedgeIfSilent(ctx, transfer)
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
func (r *round) readFrom(ctx context.Context, from source) (data []byte, err error) {
	store, request := r.view.Store(from.store), r.request
	if from.decodes {
		request = proto.CloneOf(request)
		request.Route, request.MapPosition = pb.ReadRequest_STRIPE, uint64(r.view.Position)
	}
	err = r.unlessStrangers(ctx, store.GetAddress(), func() (err error) {
		data, err = r.ask(ctx, store, request, r.least)
		return err
	})
	if errors.Is(err, errDamaged) {
		r.judge(from.store, false)
		// Another store may have taken its address, and must not make it seem to lack the version.
		if status, _ := wire.StoreStatus.Call(ctx, r.node, store.GetAddress(), &pb.Empty{}); status.GetId() != from.store {
			return nil, wire.Unavailable("damaged bytes came from the address of store %d, which does not answer there", from.store)
		}
		return nil, wire.Errorf(pb.Failure_LACKS, "store %d sent damaged bytes", from.store)
	}
	// The failure of a decoder is mostly that of other stores, and must not turn writes away from it.
	if ctx.Err() == nil && !wire.Is(err, pb.Failure_LACKS) && !from.decodes {
		r.judge(from.store, err == nil || errors.Is(err, errRedirected) || wire.IsCutOff(err))
	}
	return data, err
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
