package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// Stores pass on the metadata of tasks' snapshots, as sealed blobs and the pointers to them. Each has a home,
// which is the only store that asks the shard, so the metas send it once however many stores there are.
// The copies are only in memory, and count for nothing but speed. journal/listing-blobs.md has the reasons.

const (
	// blobBytes is the memory for the copies. It holds the listings of about a million files.
	blobBytes = 64 << 20
	// blobIdle is how long the copies stay without a read. The next publish of a tree shares most of them.
	blobIdle = time.Hour
	// blobFetchLimit ends the wait for a shard. The readers then ask it themselves.
	blobFetchLimit = 3 * time.Second
	// homeSilence is how long another store may be late with an answer, and homeRest how long it is then passed over.
	homeSilence, homeRest = 300 * time.Millisecond, 10 * time.Second
	// maxBlobFetches bounds the fetches that are under way for all callers, and maxBlobTurns those that run for one credential.
	maxBlobFetches, maxBlobTurns = 4096, 32
)

type blobs struct {
	copies   *cache.Cache[blobKey, []byte]
	turns    [2]*turns // A fetch from a shard must not wait behind those that wait for other homes.
	terms    wire.EditionTerms
	fetchers sync.WaitGroup
	fetches  atomic.Int64
	reads    atomic.Uint64
	silent   sync.Map // From a store's id to when it last failed as a home.
}

func newBlobs() *blobs {
	return &blobs{copies: cache.New[blobKey, []byte](blobBytes), turns: [2]*turns{newTurns(maxBlobTurns), newTurns(maxBlobTurns)}}
}

// blobKey keeps a home's fetch apart. Two stores that each took the other for the home would wait for each other.
type blobKey struct {
	name   warrant.BlobName
	atHome bool
}

func (s *store) readBlob(ctx context.Context, request *pb.BlobRequest, _ []byte) (*pb.BlobReply, []byte, error) {
	if err := wire.CheckBlobRequest(ctx, request); err != nil {
		return nil, nil, err
	} else if !s.hasJoined() {
		return nil, nil, wire.Unavailable("this store has yet to join the cluster")
	}
	piece, err := s.beginBlob(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, wire.BlobPoll)
	defer cancel()
	if err := s.confirmEdition(ctx, request); err != nil && ctx.Err() == nil {
		return nil, nil, err
	} else if err != nil || !await(ctx, piece.Done, wire.BlobPoll) {
		return &pb.BlobReply{Pending: true}, nil, nil
	}
	s.blobs.reads.Add(1)
	return &pb.BlobReply{}, piece.Data, piece.Err
}

// confirmEdition precedes each pointer for a mount, which needs one for every blob. Other stores and site caches confirm it themselves.
func (s *store) confirmEdition(ctx context.Context, request *pb.BlobRequest) error {
	if caller := wire.Caller(ctx); len(request.Name) > 0 || caller.Role == credential.Cache || request.AtHome && wire.Trusted(caller) {
		return nil
	}
	return s.blobs.terms.Await(ctx, s.router, request.Edition, func(renew func(context.Context)) {
		s.blobs.fetchers.Go(func() { renew(s.running) })
	})
}

// beginBlob returns a copy, which may still be on its way. The fetch outlives its caller.
func (s *store) beginBlob(ctx context.Context, request *pb.BlobRequest) (*cache.Piece[blobKey, []byte], error) {
	b, name := s.blobs, warrant.NameOf(request)
	toldIsHome := request.AtHome && wire.Trusted(wire.Caller(ctx))
	if piece := b.copies.Find(blobKey{name, true}); piece != nil {
		return piece, nil
	} else if piece = b.copies.Find(blobKey{name, false}); piece != nil && !toldIsHome {
		return piece, nil
	}
	if err := wire.Charge(ctx, wire.Cost{Work: fetchWork}); err != nil {
		return nil, err
	}
	var home *pb.Store
	if !toldIsHome {
		home = s.otherHome(name)
	}
	piece, isNew := b.copies.Claim(blobKey{name, home == nil})
	if isNew && b.fetches.Load() >= maxBlobFetches {
		b.copies.Fill(piece, nil, 0, wire.ErrOverloaded)
	} else if isNew {
		b.fetches.Add(1)
		b.fetchers.Go(func() {
			defer b.fetches.Add(-1)
			data, err := s.fetchBlob(context.WithoutCancel(ctx), request, home)
			b.copies.Fill(piece, data, cap(data), err)
		})
	}
	return piece, nil
}

// otherHome returns nil if this store is to ask the shard. Among few stores the reader has chosen the home
// itself, or has found that one silent, which each store would otherwise wait to learn for itself.
func (s *store) otherHome(name warrant.BlobName) *pb.Store {
	stores := s.ledger.currentMap()
	if len(stores.Stores) < placement.ManyStores {
		return nil
	}
	home := stores.Home(name.Number(), func(id uint32) bool {
		failed, found := s.blobs.silent.Load(id)
		return !found || time.Since(failed.(time.Time)) >= homeRest
	})
	if home.GetId() == s.id {
		return nil
	}
	return home
}

// fetchBlob asks the shard if the home is nil, or does not work. What the shard has not given in time is refused,
// so that the readers do not take that for a fault of this store, or of a site cache.
func (s *store) fetchBlob(ctx context.Context, request *pb.BlobRequest, home *pb.Store) (data []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.running, cancel)()
	request = &pb.BlobRequest{Edition: request.Edition, Question: request.Question, Name: request.Name, AtHome: true}
	if home != nil {
		data, err = inBlobTurn(ctx, s.blobs.turns[0], 2*blobFetchLimit, func(ctx context.Context) ([]byte, error) {
			data, err := wire.AwaitBlob(ctx, s.node, home.Address, request, homeSilence+s.node.FirstCall())
			if err != nil && !wire.Is(err, pb.Failure_REFUSED) && ctx.Err() == nil {
				s.blobs.silent.Store(home.Id, time.Now())
			}
			return data, err
		})
		if err == nil || wire.Is(err, pb.Failure_REFUSED) {
			return data, err
		}
	}
	data, err = inBlobTurn(ctx, s.blobs.turns[1], blobFetchLimit, func(ctx context.Context) ([]byte, error) {
		request.Header = s.header(request.Edition.Shard)
		made, err := wire.MakeBlob.Ask(ctx, s.router, realm.Shard(request.Edition.Shard), request)
		return made.GetSealed(), err
	})
	if err != nil && !wire.Is(err, pb.Failure_REFUSED) {
		err = wire.ErrNoBlobNow
	}
	return data, err
}

func inBlobTurn(ctx context.Context, line *turns, limit time.Duration, fetch func(context.Context) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	give, err := line.take(ctx)
	if err != nil {
		return nil, err
	}
	defer give()
	return fetch(ctx)
}

// blobLoop gives the memory back when no task has needed it for long.
func (s *store) blobLoop(ctx context.Context) {
	for seen := uint64(0); wire.Sleep(ctx, blobIdle) == nil; {
		reads := s.blobs.reads.Load()
		if reads == seen {
			s.blobs.copies.Clear()
		}
		seen = reads
	}
}
