package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// When a job starts, thousands of clients read the same versions from the same few stores.
// A store that notices this tells its readers that the data is hot. Each of them then reads
// through one store of its own choice, its proxy, which fetches a version once and serves
// it from memory. A proxy's copy never enters the engine, and counts for nothing but speed.
// journal/hot-data.md has the reasons.

const (
	// proxyBytes is the memory for a proxy's copies. They are dropped after proxyIdle without a read.
	proxyBytes = 128 << 20
	proxyIdle  = time.Minute
	// maxProxyFetches is for one credential. It is apart from maxBaseFetches, so that no write waits behind readers for its base.
	maxProxyFetches = 64
	// A reader can do without a proxy, but not without a rebuild, which also moves ten times as much.
	proxyFetchLimit, stripeFetchLimit = 5 * time.Second, time.Minute
	// fetchWork is what a client pays for making a store look for a version at its peers, of any size.
	fetchWork = time.Millisecond
)

// proxy is the copies that a store keeps for the clients that read through it.
type proxy struct {
	copies  *cache.Cache[proxyKey, *proxyCopy]
	fetches *turns
	reads   atomic.Uint64
}

func newProxy() *proxy {
	return &proxy{copies: cache.New[proxyKey, *proxyCopy](proxyBytes), fetches: newTurns(maxProxyFetches)}
}

// proxyKey has the label, so that one reader's false label cannot mislead another.
type proxyKey struct {
	id, stored engine.ID
}

// proxyCopy is a whole version.
type proxyCopy struct {
	data []byte
	sums []uint32
	// started has a bit for each checksum block in which a read has started.
	started atomic.Uint32
}

// readAsProxy says that a version is lacking only of its stripe, since a group speaks for itself.
func (s *store) readAsProxy(ctx context.Context, request *pb.ReadRequest) (*pb.ReadReply, []byte, error) {
	id, toStripe, limit := idOf(request.Version), request.Route == pb.ReadRequest_STRIPE, proxyFetchLimit
	key := proxyKey{id, idOf(placement.Stored(request.Version))}
	if toStripe {
		limit = stripeFetchLimit
	}
	if toStripe || s.ledger.currentMap().Group(key.stored.Group) == nil {
		if err := s.refresh(ctx, request.MapPosition); err != nil {
			return nil, nil, err
		}
	}
	if s.proxy.copies.Find(key) == nil {
		if err := wire.Charge(ctx, wire.Cost{Memory: realm.ObjectSize, Work: fetchWork}); err != nil {
			return nil, nil, err
		}
	}
	piece, isNew := s.proxy.copies.Claim(key)
	if isNew {
		// The fetch outlives its caller. Otherwise a busy group would never get a copy through, and
		// the readers who give up on their proxies would keep it busy.
		fetching, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
		defer context.AfterFunc(s.running, cancel)()
		data, sums, err := s.fetchForProxy(fetching, request)
		cancel()
		s.proxy.copies.Fill(piece, &proxyCopy{data: data, sums: sums}, cap(data), err)
	}
	select {
	case <-piece.Done:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	if toStripe && errors.Is(piece.Err, errSourceless) && !errors.Is(piece.Err, errPiecesAway) {
		return nil, nil, s.failure(id, piece.Err)
	} else if piece.Err != nil {
		return nil, nil, wire.Unavailable("this proxy has no copy of version %+v: %v", id, piece.Err)
	}
	s.proxy.reads.Add(1)
	reply, data := piece.Data.read(engine.Range{Offset: request.Offset, Length: request.Length})
	return reply, data, nil
}

// fetchForProxy gets a whole version with its checksums. It does not hold its turn to
// wait for a store that is down, since the reader can ask that one itself.
func (s *store) fetchForProxy(ctx context.Context, request *pb.ReadRequest) (data []byte, sums []uint32, err error) {
	give, err := s.proxy.fetches.take(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer give()
	var c *fetched
	if request.Route == pb.ReadRequest_STRIPE {
		c, err = s.readFromStripe(ctx, &s.callerDownloads, request.Version, 0, errSourceless)
	} else {
		c, err = s.readVersion(ctx, &s.callerDownloads, request.Version)
	}
	if err != nil {
		return nil, nil, err
	}
	return c.whole.Data, c.whole.Sums, nil
}

// read calls a range hot if another read has started in the same block. Clients cache
// what they read, so that was another client.
func (c *proxyCopy) read(r engine.Range) (*pb.ReadReply, []byte) {
	const block = wire.ChecksumBlock
	length := uint32(len(c.data))
	from, to := min(r.Offset, length), min(r.Offset+r.Length, length)
	data := pooled(c.data[from:to])
	bit := uint32(1) << (from / block)
	reply := &pb.ReadReply{Length: length, Hot: c.started.Or(bit)&bit != 0}
	if from%block == 0 && (to%block == 0 || to == length) {
		// The original checksums let the client notice damage in this store's memory.
		reply.Checksums = slices.Clone(c.sums[from/block : (to+block-1)/block])
	} else {
		reply.Checksums = wire.Checksums(data)
	}
	return reply, data
}

// proxyLoop gives the memory back when a launch is over.
func (s *store) proxyLoop(ctx context.Context) {
	for seen := uint64(0); wire.Sleep(ctx, proxyIdle) == nil; {
		reads := s.proxy.reads.Load()
		if reads == seen {
			s.proxy.copies.Clear()
		}
		seen = reads
		s.heat.age()
	}
}
