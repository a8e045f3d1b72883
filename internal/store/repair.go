package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// maxFetches bounds the copies in memory, for repair and for bases together.
	maxFetches    = 24
	repairWorkers = 8
	// repairRound is how often repair looks again at what is most endangered.
	repairRound = 2 * time.Second
	// While clients write, each repair worker rests this many times as long as it works:
	// hardly at all if another store of the group is down.
	repairRest, endangeredRest = 11, 1
	// hedgeAfter is how long a peer may be silent before the next is asked too.
	hedgeAfter = 100 * time.Millisecond
	fetchLimit = 3 * time.Second
)

var (
	errUnfetched  = fmt.Errorf("%w, and got none from its group", engine.ErrAbsent)
	errSourceless = fmt.Errorf("%w, nor has any other store of its group that is up", engine.ErrAbsent)
)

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
		if err = s.fetch(ctx, base, true); !errors.Is(err, engine.ErrAbsent) {
			return err
		}
	}
	return err
}

// fetch copies a version from the group, and asks the stores that are down only if it
// is to be thorough. It fails with engine.ErrAbsent if no store gave the version.
func (s *store) fetch(ctx context.Context, id engine.ID, thorough bool) error {
	if err := s.fetches.take(ctx); err != nil {
		return err
	}
	defer s.fetches.give()
	peers := s.peers(id.Group)
	if !thorough {
		peers = slices.DeleteFunc(peers, (*pb.Store).GetDown)
	}
	c, err := s.download(ctx, id, peers)
	if err != nil {
		return err
	}
	if err := s.keepCopy(ctx, c); err != nil {
		return err
	}
	s.repaired.Add(1)
	return nil
}

// peers returns a group's other stores, the likeliest first.
func (s *store) peers(groupID uint32) []*pb.Store {
	cluster := s.ledger.currentMap()
	group := cluster.Group(groupID)
	members := slices.Clone(group.GetMembers())
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	var up, down []*pb.Store
	for _, id := range append(members, group.GetFormer()...) {
		switch peer := cluster.Store(id); {
		case id == s.id || peer == nil:
		case peer.Down:
			down = append(down, peer)
		default:
			up = append(up, peer)
		}
	}
	return append(up, down...)
}

// fetched is a peer's copy of a version.
type fetched struct {
	whole  *engine.Write
	family engine.ID
}

// download asks one peer after another, and does not wait long for a silent one.
func (s *store) download(ctx context.Context, id engine.ID, peers []*pb.Store) (*fetched, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	type answer struct {
		copy    *fetched
		mayHave bool // The peer is up, and did not say that it lacks the version.
	}
	answers, failure := make(chan answer, len(peers)), errSourceless
	for waiting := 0; waiting > 0 || len(peers) > 0; {
		var hedge <-chan time.Time
		if len(peers) > 0 {
			peer := peers[0]
			calls.Go(func() {
				c, err := s.downloadFrom(ctx, id, peer.Address)
				answers <- answer{c, !peer.Down && !wire.Is(err, pb.Failure_LACKS)}
			})
			peers, waiting, hedge = peers[1:], waiting+1, time.After(hedgeAfter)
		}
		select {
		case a := <-answers:
			waiting--
			if a.copy != nil {
				return a.copy, nil
			} else if a.mayHave {
				failure = errUnfetched
			}
		case <-hedge:
		}
	}
	return nil, failure
}

// downloadFrom fails unless the peer gave the whole version, sound.
func (s *store) downloadFrom(ctx context.Context, id engine.ID, address string) (*fetched, error) {
	reply, data, err := wire.Read.CallBulk(ctx, s.node, address, &pb.ReadRequest{Version: versionOf(id), Length: realm.ObjectSize}, nil)
	if err != nil {
		return nil, err
	}
	if len(data) != int(reply.Length) || len(data) > realm.ObjectSize || !slices.Equal(wire.Checksums(data), reply.Checksums) {
		return nil, fmt.Errorf("%s sent damaged bytes", address)
	}
	return &fetched{family: idOf(reply.Family), whole: &engine.Write{
		ID: id, Length: reply.Length, Ranges: []engine.Range{{Length: reply.Length}}, Data: data, Sums: reply.Checksums,
		Context: engine.Context{Realm: reply.Context.GetRealm(), Sequence: reply.Context.GetSequence()}, Repair: true,
	}}, nil
}

func (s *store) repairLoop(ctx context.Context, in lane) {
	for ctx.Err() == nil {
		ids, wait := s.ledger.dueWanted(in, time.Hour)
		if len(ids) == 0 {
			await(ctx, s.ledger.repair[in], wait)
			continue
		}
		got, failed := s.repairSome(ctx, ids)
		// Perhaps nobody has them because they have been released.
		s.judgeAll(ctx, failed, func(verdicts) {})
		if got == 0 {
			_ = wire.Sleep(ctx, fetchAfter)
		}
	}
}

// repairSome works through the versions in order, for one round or until the
// disk is full.
func (s *store) repairSome(ctx context.Context, ids []engine.ID) (got int, failed []engine.ID) {
	end := time.Now().Add(repairRound)
	var mu sync.Mutex
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(repairWorkers, len(ids)) {
		workers.Go(func() {
			var err error
			for ctx.Err() == nil && time.Now().Before(end) && !errors.Is(err, engine.ErrNoSpace) {
				i, start := int(next.Add(1)-1), time.Now()
				if i >= len(ids) {
					return
				}
				err = s.repair(ctx, ids[i])
				mu.Lock()
				if err == nil {
					got++
				} else {
					failed = append(failed, ids[i])
				}
				mu.Unlock()
				if s.engine.Busy() {
					_ = wire.Sleep(ctx, min(time.Duration(s.ledger.rest(ids[i].Group))*time.Since(start), hedgeAfter))
				}
			}
		})
	}
	workers.Wait()
	return got, failed
}

func (s *store) repair(ctx context.Context, id engine.ID) error {
	tries, wanted := s.ledger.stillWanted(id, s.engine.Sound)
	if !wanted {
		return nil
	}
	// A first try does not wait for stores that are down, so that many versions
	// without a source are passed over quickly.
	err := s.fetch(ctx, id, tries > 0)
	s.ledger.tried(id, err)
	return err
}
