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

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// repairWorkers bounds the copies that each lane has in memory. They stand in no line with callers.
	repairWorkers = 8
	// repairRound is how often repair looks again at what is most endangered.
	repairRound = 2 * time.Second
	// While clients write, each repair worker rests this many times as long as it works:
	// hardly at all if another store of the group is down.
	repairRest, endangeredRest = 11, 1
	// hedgeAfter is how long a peer may be silent before the next is asked too.
	hedgeAfter = 100 * time.Millisecond
	// fetchLimit is how long a peer may be silent. One that answers a ping every pingEvery gets twice
	// as long for each try that it was too slow for: it may have the only copy, on an ailing disk.
	fetchLimit   = 3 * time.Second
	pingEvery    = time.Second
	maxDoublings = 8
)

var (
	errUnfetched  = fmt.Errorf("%w, and got none from its group", engine.ErrAbsent)
	errSlow       = fmt.Errorf("%w in time", errUnfetched)
	errSourceless = fmt.Errorf("%w, nor has any other store of its group that is up", engine.ErrAbsent)
)

// effort is how hard a fetch tries.
type effort struct {
	thorough bool // It also asks the stores that are down.
	slow     int  // How many earlier tries have ended with errSlow.
	// description is set for the contents of a stripe that its shard has forgotten.
	description engine.ID
}

// fetch repairs a version from the group, or else from its stripe. It fails with engine.ErrAbsent if no store gave the version.
func (s *store) fetch(ctx context.Context, id engine.ID, try effort) error {
	peers := s.peers(id.Group)
	if !try.thorough {
		peers = slices.DeleteFunc(peers, (*pb.Store).GetDown)
	}
	err := s.copyFrom(ctx, &s.repairDownloads, id, peers, try.slow)
	switch {
	case err == nil:
		return nil
	case try.description != engine.ID{} && errors.Is(err, engine.ErrAbsent):
		err = s.copyDescribed(ctx, id, try)
	case s.isOfLostShard(id):
	case placement.IsColumn(id.Group) || try.thorough:
		// A copy that its whole group lacks has mostly been released, which the shard says after the first try.
		err = s.copyFromStripe(ctx, &s.repairDownloads, id, try.slow, err)
	}
	if err == nil {
		s.repaired.Add(1)
	}
	return err
}

// copyFrom gets a version from some peers, whole or from their damaged copies, and keeps it.
func (s *store) copyFrom(ctx context.Context, flow *wire.Flow, id engine.ID, peers []*pb.Store, slow int) error {
	c, lacking, err := s.download(ctx, flow, id, peers, slow)
	if err != nil && len(lacking) > 0 {
		c, err = s.salvage(ctx, id, lacking, slow, err)
	}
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

func newFetched(id engine.ID, about *pb.ReadReply, data []byte, sums []uint32) *fetched {
	return &fetched{family: idOf(about.Family), whole: &engine.Write{
		ID: id, Length: about.Length, Ranges: []engine.Range{{Length: about.Length}}, Data: data, Sums: sums,
		Context: engine.Context{Realm: about.Context.GetRealm(), Sequence: about.Context.GetSequence()}, Repair: true,
	}}
}

// download asks one peer after another for a whole version, and does not wait long for
// a silent one. If it fails, it also returns the peers which said that they have no sound copy.
func (s *store) download(ctx context.Context, flow *wire.Flow, id engine.ID, peers []*pb.Store, slow int) (_ *fetched, lacking []*pb.Store, _ error) {
	transfer, err := flow.Begin(ctx, realm.ObjectSize)
	if err != nil {
		return nil, nil, err
	}
	defer transfer.End()
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(transfer.Follow(ctx))
	defer cancel()
	type answer struct {
		peer  *pb.Store
		line  *wire.Line
		reply *pb.ReadReply
		data  []byte
		err   error
	}
	answers, failure := make(chan answer, len(peers)), errSourceless
	var latest *wire.Line
	for waiting, wait := 0, time.Duration(0); waiting > 0 || len(peers) > 0; {
		if len(peers) > 0 && wait == 0 {
			call, line := wire.WithLine(ctx)
			a := answer{peer: peers[0], line: line}
			calls.Go(func() {
				a.reply, a.data, a.err = s.readPeer(call, id, engine.Range{Length: realm.ObjectSize}, a.peer, slow)
				answers <- a
			})
			peers, waiting, wait, latest = peers[1:], waiting+1, hedgeAfter, line
		}
		var hedge <-chan time.Time
		if len(peers) > 0 {
			hedge = time.After(wait)
		}
		select {
		case a := <-answers:
			waiting, wait = waiting-1, 0
			switch {
			case a.err == nil:
				transfer.Succeeded(a.line)
				return newFetched(id, a.reply, a.data, a.reply.Checksums), nil, nil
			case wire.Is(a.err, pb.Failure_LACKS):
				lacking = append(lacking, a.peer)
			case !a.peer.Down:
				failure = graver(failure, a.err)
			}
		case <-hedge:
			wait = transfer.HedgeIn(latest, hedgeAfter)
		}
	}
	return nil, lacking, failure
}

// readPeer fails unless the peer gave all that its copy has of the range, sound.
func (s *store) readPeer(ctx context.Context, id engine.ID, r engine.Range, peer *pb.Store, slow int) (*pb.ReadReply, []byte, error) {
	limit := fetchLimit
	if !peer.Down {
		limit <<= min(slow, maxDoublings)
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, stop := wire.WithSilenceLimit(ctx, limit)
	defer stop()
	var alive atomic.Bool
	watcher.Go(func() {
		defer cancel()
		s.pingUntilSilent(ctx, peer.Address, &alive)
	})
	request := &pb.ReadRequest{Store: peer.Id, Version: versionOf(id), Offset: r.Offset, Length: r.Length}
	reply, data, err := wire.Read.CallBulk(call, s.node, peer.Address, request, nil)
	switch {
	case err != nil && errors.Is(context.Cause(call), context.DeadlineExceeded) && alive.Load():
		return nil, nil, errSlow
	case err != nil:
		return nil, nil, err
	case reply.Length > realm.ObjectSize || len(data) != min(int(r.Length), int(reply.Length)-int(r.Offset)) || !slices.Equal(wire.Checksums(data), reply.Checksums):
		return nil, nil, fmt.Errorf("%s sent damaged bytes", peer.Address)
	}
	return reply, data, nil
}

// pingUntilSilent returns when a store has been silent for fetchLimit, or the context ends.
func (s *store) pingUntilSilent(ctx context.Context, address string, answered *atomic.Bool) {
	for heard := time.Now(); wire.Sleep(ctx, pingEvery) == nil && time.Since(heard) < fetchLimit; {
		call, cancel := wire.WithSilenceLimit(ctx, fetchLimit-time.Since(heard))
		if _, err := wire.Ping.Call(call, s.node, address, &pb.Empty{}); err == nil {
			heard = time.Now()
			answered.Store(true)
		}
		cancel()
	}
}

func (s *store) repairLoop(ctx context.Context, in lane) {
	for ctx.Err() == nil {
		ids, wait := s.ledger.dueWanted(in, time.Hour)
		if len(ids) == 0 {
			await(ctx, s.ledger.repair[in], wait)
			continue
		}
		s.restore(ids)
		got, failed := s.repairSome(ctx, ids)
		// Perhaps nobody has them because they have been released, or were never committed.
		s.judgeAll(ctx, failed, func(v verdicts) { s.ledger.doubt(v.staged) })
		_ = s.engine.NoteLacking(s.ledger.sourceless(failed)) // An error has stopped the engine.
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
	try, wanted := s.ledger.stillWanted(id, s.engine.Sound)
	if !wanted {
		return nil
	}
	err := s.fetch(ctx, id, try)
	s.ledger.tried(id, err)
	return err
}
