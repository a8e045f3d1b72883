package store

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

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
	// proxyFetchLimit is also how long a fetch can delay the store's shutdown.
	proxyFetchLimit = 5 * time.Second
	// fetchWork is what a client pays for making a store look for a version at its peers, of any size.
	fetchWork = time.Millisecond
)

// proxy is the copies that a store keeps for the clients that read through it.
type proxy struct {
	copies  *cache.Cache[engine.ID, *proxyCopy]
	fetches *turns
	reads   atomic.Uint64
}

func newProxy() *proxy {
	return &proxy{copies: cache.New[engine.ID, *proxyCopy](proxyBytes), fetches: newTurns(maxProxyFetches)}
}

// proxyCopy is a whole version.
type proxyCopy struct {
	data []byte
	sums []uint32
	// started has a bit for each checksum block in which a read has started.
	started atomic.Uint32
}

// readAsProxy never answers that it lacks the version, since that is for the group to say.
func (s *store) readAsProxy(ctx context.Context, id engine.ID, r engine.Range, mapPosition uint64) (*pb.ReadReply, []byte, error) {
	if s.ledger.currentMap().Group(id.Group) == nil {
		if err := s.refresh(ctx, mapPosition); err != nil {
			return nil, nil, err
		}
	}
	if s.proxy.copies.Find(id) == nil {
		if err := wire.Charge(ctx, wire.Cost{Memory: realm.ObjectSize, Work: fetchWork}); err != nil {
			return nil, nil, err
		}
	}
	piece, isNew := s.proxy.copies.Claim(id)
	if isNew {
		// The fetch outlives its caller. Otherwise a busy group would never get a copy through, and
		// the readers who give up on their proxies would keep it busy.
		fetching, cancel := context.WithTimeout(context.WithoutCancel(ctx), proxyFetchLimit)
		data, sums, err := s.fetchForProxy(fetching, id)
		cancel()
		s.proxy.copies.Fill(piece, &proxyCopy{data: data, sums: sums}, cap(data), err)
	}
	select {
	case <-piece.Done:
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	if piece.Err != nil {
		return nil, nil, wire.Unavailable("this proxy has no copy of version %+v: %v", id, piece.Err)
	}
	s.proxy.reads.Add(1)
	reply, data := piece.Data.read(r)
	return reply, data, nil
}

// fetchForProxy gets a whole version with its checksums, from this store's own disk if it is there.
func (s *store) fetchForProxy(ctx context.Context, id engine.ID) (data []byte, sums []uint32, err error) {
	give, err := s.proxy.fetches.take(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer give()
	own, err := s.engine.Read(id, engine.Range{Length: realm.ObjectSize})
	if err == nil {
		return own.Data, own.Sums, nil
	}
	s.noteDamage(id, err)
	// It does not hold its turn to wait for a store that is down. The reader can ask that one itself.
	theirs, _, err := s.download(ctx, &s.callerDownloads, id, slices.DeleteFunc(s.peers(id.Group), (*pb.Store).GetDown), 0)
	if err != nil {
		return nil, nil, err
	}
	return theirs.whole.Data, theirs.whole.Sums, nil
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
