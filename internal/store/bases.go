package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A write may name a base that the store lacks, and a hostile client one that nobody has. So the store
// first asks who has the base, and only then takes a turn to copy it. The questions have a line for each
// peer, so that a silent peer holds up only those that are for it. None of this is shared with repair.

// One credential may have so many bases on their way, and so many questions at each peer.
const maxBaseFetches, maxQuestions = 24, 24

// obtainBase gets a base that a write needs. It waits a little first, and again
// if nobody has it, since it may be on its way in another call.
func (s *store) obtainBase(ctx context.Context, base engine.ID, mapPosition uint64) (err error) {
	for try, wait := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 300 * time.Millisecond} {
		if sound, err := s.awaitVersion(ctx, base, wait); sound || err != nil {
			return err
		}
		if try > 0 {
			_ = s.refresh(ctx, mapPosition) // The old map may do.
		}
		if err = s.fetchBase(ctx, base); !errors.Is(err, engine.ErrAbsent) {
			return err
		}
	}
	return err
}

// fetchBase also asks the stores that are down.
func (s *store) fetchBase(ctx context.Context, base engine.ID) error {
	if err := wire.Charge(ctx, wire.Cost{Work: fetchWork}); err != nil {
		return err
	}
	peers := s.peers(base.Group)
	holder, length, err := s.locate(ctx, base, peers)
	if err != nil {
		// The copy of a coded base is only staged. It goes again in a moment, but the new version keeps its blocks.
		if err = s.copyFromStripe(ctx, &s.callerDownloads, base, 0, err); err == nil {
			s.decoded.add(base)
		}
		return err
	}
	if err := wire.Charge(ctx, wire.Cost{Bulk: int(length)}); err != nil {
		return err
	}
	give, err := s.baseFetches.take(ctx)
	if err != nil {
		return err
	}
	defer give()
	others := slices.DeleteFunc(peers, func(peer *pb.Store) bool { return peer == holder })
	return s.copyFrom(ctx, &s.callerDownloads, base, slices.Insert(others, 0, holder), 0)
}

// locate returns the first peer to say that it has a copy, which may be damaged.
func (s *store) locate(ctx context.Context, id engine.ID, peers []*pb.Store) (holder *pb.Store, length uint32, err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		peer   *pb.Store
		length uint32
		err    error
	}
	answers, failure := make(chan answer, len(peers)), errSourceless
	for _, peer := range peers {
		calls.Go(func() {
			length, err := s.askLength(ctx, id, peer)
			answers <- answer{peer, length, err}
		})
	}
	for range peers {
		if a := <-answers; a.err == nil {
			return a.peer, a.length, nil
		} else if !a.peer.Down {
			failure = graver(failure, a.err)
		}
	}
	return nil, 0, failure
}

func (s *store) askLength(ctx context.Context, id engine.ID, peer *pb.Store) (uint32, error) {
	s.mu.Lock()
	if s.questions[peer.Id] == nil {
		s.questions[peer.Id] = newTurns(maxQuestions)
	}
	line := s.questions[peer.Id]
	s.mu.Unlock()
	give, err := line.take(ctx)
	if err != nil {
		return 0, err
	}
	defer give()
	reply, _, err := s.readPeer(ctx, id, engine.Range{}, peer, 0)
	return reply.GetLength(), err
}

// maxDecoded bounds decodedBases. A copy that is forgotten only goes through the trash.
const maxDecoded = 1 << 16

// decodedBases lists the copies that were made from stripes for patches. None is anybody's only save, so they need no trash.
type decodedBases struct {
	mu  sync.Mutex
	ids map[engine.ID]bool
}

func (d *decodedBases) add(id engine.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ids == nil || len(d.ids) == maxDecoded {
		d.ids = map[engine.ID]bool{}
	}
	d.ids[id] = true
}

// take reports whether a copy was on the list.
func (d *decodedBases) take(id engine.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer delete(d.ids, id)
	return d.ids[id]
}
