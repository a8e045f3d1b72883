package store

import (
	"context"
	"errors"
	"fmt"
	"math"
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
	repairRound   = 512
	// While clients write, each repair worker rests this many times as long as it works.
	repairRest = 3
	// hedgeAfter is how long a peer may be silent before the next is asked too.
	hedgeAfter = 100 * time.Millisecond
	fetchLimit = 3 * time.Second

	// The scrub's pace in bytes a second. A version counts for at least scrubSeek.
	scrubIdle = 32 << 20
	scrubBusy = 4 << 20
	scrubSeek = 16 << 10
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
	w, err := s.download(ctx, id, s.peers(id.Group))
	if err != nil {
		return err
	}
	if err := s.stage(w); err != nil {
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

// download asks one peer after another, and does not wait long for a silent one.
func (s *store) download(ctx context.Context, id engine.ID, peers []string) (*engine.Write, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	answers := make(chan *engine.Write, len(peers))
	for waiting := 0; waiting > 0 || len(peers) > 0; {
		var hedge <-chan time.Time
		if len(peers) > 0 {
			address := peers[0]
			calls.Go(func() { answers <- s.downloadFrom(ctx, id, address) })
			peers, waiting, hedge = peers[1:], waiting+1, time.After(hedgeAfter)
		}
		select {
		case w := <-answers:
			if waiting--; w != nil {
				return w, nil
			}
		case <-hedge:
		}
	}
	return nil, fmt.Errorf("%w, and got none from its group", engine.ErrAbsent)
}

// downloadFrom returns nil unless the peer gave the whole version, sound.
func (s *store) downloadFrom(ctx context.Context, id engine.ID, address string) *engine.Write {
	reply, data, err := wire.Read.CallBulk(ctx, s.node, address, &pb.ReadRequest{Version: versionOf(id), Length: realm.ObjectSize}, nil)
	if err != nil || len(data) != int(reply.Length) || len(data) > realm.ObjectSize || !slices.Equal(wire.Checksums(data), reply.Checksums) {
		return nil
	}
	return &engine.Write{
		ID: id, Length: reply.Length, Ranges: []engine.Range{{Length: reply.Length}}, Data: data, Sums: reply.Checksums,
		Context: engine.Context{Realm: reply.Context.GetRealm(), Sequence: reply.Context.GetSequence()}, Repair: true,
	}
}

func (s *store) repairLoop(ctx context.Context) {
	for ctx.Err() == nil {
		ids, wait := s.ledger.nextWanted(repairRound, time.Hour)
		if len(ids) == 0 {
			await(ctx, s.ledger.repair, wait)
			continue
		}
		failed := s.repairAll(ctx, ids)
		// Perhaps nobody has them because they have been released.
		s.judgeAll(ctx, failed, func(verdicts) {})
		if len(failed) == len(ids) {
			_ = wire.Sleep(ctx, fetchAfter)
		}
	}
}

// repairAll returns the versions that it did not get. It gives up on the rest
// once the disk is full, or when dead peers have taken too much of its time.
func (s *store) repairAll(ctx context.Context, ids []engine.ID) (failed []engine.ID) {
	done := make([]bool, len(ids))
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(repairWorkers, len(ids)) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(ids)) && ctx.Err() == nil; i = next.Add(1) - 1 {
				start := time.Now()
				sound, err := s.engine.Sound(ids[i])
				if sound {
					s.ledger.got(ids[i], s.engine.Sound)
				} else if err == nil {
					err = s.fetch(ctx, ids[i])
				}
				if done[i] = err == nil; errors.Is(err, engine.ErrNoSpace) || err != nil && time.Since(start) >= fetchLimit {
					return
				}
				if s.engine.Busy() {
					_ = wire.Sleep(ctx, min(repairRest*time.Since(start), hedgeAfter))
				}
			}
		})
	}
	workers.Wait()
	for i, id := range ids {
		if !done[i] {
			failed = append(failed, id)
		}
	}
	return failed
}

// scrubLoop reads everything again and again, to find rot while other copies are
// sound. The rest between passes grows faster than the pass, so that a small
// store is read every minute, and a full disk about once a week.
func (s *store) scrubLoop(ctx context.Context) {
	for rest := 5 * time.Second; wire.Sleep(ctx, rest) == nil; {
		start := time.Now()
		if err := s.scrub(ctx); err != nil && ctx.Err() == nil {
			s.log.Warn("could not scrub", "error", err)
		}
		minutes := time.Since(start).Minutes()
		rest = 20*time.Second + time.Duration(min(minutes*minutes, 6*24*60)*float64(time.Minute))
	}
}

func (s *store) scrub(ctx context.Context) error {
	var owed time.Duration
	for after := (engine.ID{}); ; {
		page, err := s.engine.List(after, engine.LastOf(math.MaxUint32), 256)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, held := range page {
			if held.Damaged {
				continue
			}
			size, err := s.engine.Verify(held.ID)
			if err != nil && !s.noteDamage(held.ID, err) && !errors.Is(err, engine.ErrAbsent) {
				s.log.Warn("could not scrub", "version", held.ID, "error", err)
			}
			pace := time.Duration(scrubIdle)
			if s.engine.Busy() {
				pace = scrubBusy
			}
			if owed += time.Duration(max(size, scrubSeek)) * time.Second / pace; owed >= 20*time.Millisecond {
				if err := wire.Sleep(ctx, owed); err != nil {
					return err
				}
				owed = 0
			}
		}
		after = page[len(page)-1].ID
	}
}
