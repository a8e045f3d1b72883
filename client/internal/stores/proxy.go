package stores

import (
	"context"
	"errors"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Data is hot when many clients read it at once. A client reads hot data through one store,
// its proxy, which keeps copies in memory. Each client picks its proxy at random from all the
// stores, so the load is even, and the price is one connection. If the proxy fails in any
// way, the client asks the groups for a few seconds, and then picks another proxy.

const (
	// coldReads is how many reads in a row must turn out not to be hot before a client leaves its proxy.
	coldReads = 16
	// proxyPatience allows for a new connection, and for the proxy's own fetch.
	proxyPatience = 500 * time.Millisecond
	// minRedirect is the size from which sending a range costs a member more than a new connection does.
	minRedirect = 256 << 10
	// detours is how many stores are tried as proxies after a round in which a whole group was silent.
	detours = 4
	// detourRest follows a detour that has failed. A group that has just died refuses at once, and
	// every reader would otherwise connect to every store before the map tells of the deaths.
	detourRest = 5 * time.Second
)

// errRedirected means that a member has sent no bytes, because the range is hot.
var errRedirected = errors.New("the data is hot, and should be read through a proxy")

// errSilent means that no store of a group has answered in a whole round, though some are up.
var errSilent = errors.New("no store of the group answers this client")

// Read returns up to length bytes of a version, and no fewer than least.
func (p *Pool) Read(ctx context.Context, version *pb.Version, offset, length, least int) ([]byte, error) {
	return p.read(ctx, least, least, func(route pb.ReadRequest_Route) *pb.ReadRequest {
		return &pb.ReadRequest{Version: version, Offset: uint32(offset), Length: uint32(length), Route: route}
	})
}

// ReadFor is for a site cache. It returns a whole version, of about the given size, whose permit is another credential's.
func (p *Pool) ReadFor(ctx context.Context, reader uint64, version *pb.Version, size int) ([]byte, error) {
	return p.read(ctx, size, 0, func(route pb.ReadRequest_Route) *pb.ReadRequest {
		return &pb.ReadRequest{Version: version, Length: realm.ObjectSize, Route: route, Reader: reader}
	})
}

// AttestationFor is like ReadFor, but returns a store's attestation of the version (see package warrant).
func (p *Pool) AttestationFor(ctx context.Context, reader uint64, version *pb.Version) ([]byte, error) {
	return p.read(ctx, 0, 0, func(route pb.ReadRequest_Route) *pb.ReadRequest {
		return &pb.ReadRequest{Version: version, Length: realm.ObjectSize, Route: route, Reader: reader, Attest: true}
	})
}

// LimitReads bounds the bytes of the large reads that are on their way.
func (p *Pool) LimitReads(bytes int) { p.reads.Limit(bytes) }

func (p *Pool) read(ctx context.Context, size, least int, request func(pb.ReadRequest_Route) *pb.ReadRequest) ([]byte, error) {
	transfer, err := p.reads.Begin(ctx, size)
	if err != nil {
		return nil, err
	}
	defer transfer.End()
	ctx = transfer.Follow(ctx)
	data, err := p.readByBestRoute(ctx, transfer, request, least)
	if errors.Is(err, errSilent) {
		if data, ok := p.readByDetour(ctx, request(pb.ReadRequest_PROXY), least); ok {
			return data, nil
		}
	}
	return data, err
}

// readByBestRoute asks the group, or the proxy if the data is hot.
func (p *Pool) readByBestRoute(ctx context.Context, transfer *wire.Transfer, request func(pb.ReadRequest_Route) *pb.ReadRequest, least int) ([]byte, error) {
	v := p.current.Load()
	// Among few stores, any three are much of the cluster already.
	if !v.manyStores() || p.proxyFailedLately() {
		return p.readFromGroup(ctx, transfer, request(pb.ReadRequest_DIRECT), least)
	}
	if !p.expectsHot() {
		route := pb.ReadRequest_DIRECT
		if least >= minRedirect {
			route = pb.ReadRequest_DIRECT_UNLESS_HOT
		}
		data, err := p.readFromGroup(ctx, transfer, request(route), least)
		if !errors.Is(err, errRedirected) {
			return data, err
		}
	}
	data, ok := p.readFromProxy(ctx, v, request(pb.ReadRequest_PROXY), least)
	if ok {
		transfer.Succeeded(transfer.Line)
		return data, nil
	}
	return p.readFromGroup(ctx, transfer, request(pb.ReadRequest_DIRECT), least)
}

// readByDetour has another store fetch a version, since a firewall may let only the servers call its group.
// It goes round all the stores, a few each time, and stays with one that has served it.
func (p *Pool) readByDetour(ctx context.Context, request *pb.ReadRequest, least int) (data []byte, ok bool) {
	v, turn := p.current.Load(), p.detour.Load()
	if failed := p.detourFailed.Load(); len(v.Stores) == 0 || failed != nil && time.Since(*failed) < detourRest {
		return nil, false
	}
	request.MapPosition = uint64(v.Position)
	for end := turn + detours; turn < end && ctx.Err() == nil; turn++ {
		store := v.Stores[(p.scatter(1<<33)>>1+turn)%uint64(len(v.Stores))]
		if !store.Down && !store.Out && !store.Removed {
			asking, cancel := wire.WithSilenceLimit(ctx, p.proxyLimit())
			data, err := p.ask(asking, store, request, least)
			if cancel(); err == nil {
				p.detour.Store(turn)
				return data, true
			}
		}
		p.detour.CompareAndSwap(turn, turn+1)
	}
	now := time.Now()
	p.detourFailed.Store(&now)
	return nil, false
}

func (p *Pool) proxyLimit() time.Duration {
	return proxyPatience + 4*p.typical(&p.readTime) + p.node.FirstCall()
}

// expectsHot also goes by the shards, which see a launch before a client's first read.
func (p *Pool) expectsHot() bool {
	launching := p.launching() > 0
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hotFor > 0 || launching
}

// proxyFailedLately keeps a run of bad proxies from delaying every read.
func (p *Pool) proxyFailedLately() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.proxyFailed) < suspectFor
}

// noteHeat takes a store's word on what was just read.
func (p *Pool) noteHeat(hot bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if hot {
		p.hotFor = coldReads
	} else {
		p.hotFor = max(p.hotFor-1, 0)
	}
}

// readFromProxy returns no error, because what a proxy fails to get says nothing about the version.
func (p *Pool) readFromProxy(ctx context.Context, v *view, request *pb.ReadRequest, least int) (data []byte, ok bool) {
	proxy, choice := p.proxy(v)
	if proxy == nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, max(p.proxyLimit(), p.launching()))
	defer cancel()
	request.MapPosition = uint64(v.Position)
	data, err := p.ask(ctx, proxy, request, least)
	if err != nil && !wire.IsCutOff(err) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.proxyChoice, p.proxyFailed, p.formerProxy = max(p.proxyChoice, choice+1), time.Now(), proxy.Id
	}
	return data, err == nil
}

// proxy returns the first store that is up in this client's own random sequence, from
// its present place in that sequence. It returns nil if it finds none soon.
func (p *Pool) proxy(v *view) (store *pb.Store, choice uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := uint64(len(v.Stores))
	for range count {
		store := v.Stores[p.scatter(1<<32+p.proxyChoice)%count]
		if !store.Down && !store.Out && !store.Removed {
			return store, p.proxyChoice
		}
		p.proxyChoice++
	}
	return nil, 0
}
