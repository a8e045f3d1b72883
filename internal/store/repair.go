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
		if err = s.fetch(ctx, base); !errors.Is(err, engine.ErrAbsent) {
			return err
		}
	}
	return err
}

// fetch copies a version from the group. It fails with engine.ErrAbsent if no
// store gave it.
func (s *store) fetch(ctx context.Context, id engine.ID) error {
	if err := s.fetches.take(ctx); err != nil {
		return err
	}
	defer s.fetches.give()
	c, err := s.download(ctx, id, s.peers(id.Group))
	if err != nil {
		return err
	}
	if err := s.keepCopy(ctx, c); err != nil {
		return err
	}
	s.repaired.Add(1)
	return nil
}

// peers returns the addresses of a group's other stores, the likeliest first.
func (s *store) peers(groupID uint32) []string {
	cluster := s.ledger.currentMap()
	group := cluster.Group(groupID)
	members := slices.Clone(group.GetMembers())
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	var up, down []string
	for _, id := range append(members, group.GetFormer()...) {
		switch peer := cluster.Store(id); {
		case id == s.id || peer == nil:
		case peer.Down:
			down = append(down, peer.Address)
		default:
			up = append(up, peer.Address)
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
func (s *store) download(ctx context.Context, id engine.ID, peers []string) (*fetched, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	answers := make(chan *fetched, len(peers))
	for waiting := 0; waiting > 0 || len(peers) > 0; {
		var hedge <-chan time.Time
		if len(peers) > 0 {
			address := peers[0]
			calls.Go(func() { answers <- s.downloadFrom(ctx, id, address) })
			peers, waiting, hedge = peers[1:], waiting+1, time.After(hedgeAfter)
		}
		select {
		case c := <-answers:
			if waiting--; c != nil {
				return c, nil
			}
		case <-hedge:
		}
	}
	return nil, fmt.Errorf("%w, and got none from its group", engine.ErrAbsent)
}

// downloadFrom returns nil unless the peer gave the whole version, sound.
func (s *store) downloadFrom(ctx context.Context, id engine.ID, address string) *fetched {
	reply, data, err := wire.Read.CallBulk(ctx, s.node, address, &pb.ReadRequest{Version: versionOf(id), Length: realm.ObjectSize}, nil)
	if err != nil || len(data) != int(reply.Length) || len(data) > realm.ObjectSize || !slices.Equal(wire.Checksums(data), reply.Checksums) {
		return nil
	}
	return &fetched{family: idOf(reply.Family), whole: &engine.Write{
		ID: id, Length: reply.Length, Ranges: []engine.Range{{Length: reply.Length}}, Data: data, Sums: reply.Checksums,
		Context: engine.Context{Realm: reply.Context.GetRealm(), Sequence: reply.Context.GetSequence()}, Repair: true,
	}}
}

func (s *store) repairLoop(ctx context.Context) {
	for ctx.Err() == nil {
		ids, wait := s.ledger.dueWanted(time.Hour)
		if len(ids) == 0 {
			await(ctx, s.ledger.repair, wait)
			continue
		}
		got, failed := s.repairSome(ctx, ids)
		s.ledger.putOff(failed)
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
	if !s.ledger.stillWanted(id, s.engine.Sound) {
		return nil
	}
	return s.fetch(ctx, id)
}
