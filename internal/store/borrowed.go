package store

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Before level 3, a rebuild of the index could give a version another's blob, which its patches then inherit. Such bytes
// pass their checksums, and only the other copies tell. So a store compares each version that borrows bytes with those, once.

const (
	// comparedFile holds the pb.Version up to which that is done, and then its checksum.
	comparedFile = stampFile + ".compared"
	// compareAgainAfter is the rest after a pass that has left some version in doubt.
	compareAgainAfter = time.Hour
)

func (s *store) compareLoop(ctx context.Context, dir *directory) {
	done := &pb.Version{}
	_ = dir.readMessage(comparedFile, done) // Without it, all is compared again.
	note := func(id engine.ID) {
		done = versionOf(id)
		_ = dir.writeMessage(comparedFile, done)
	}
	for rest := firstScrubAfter; wire.Sleep(ctx, rest) == nil; rest = compareAgainAfter {
		if s.compareBorrowers(ctx, idOf(done), note) {
			return
		}
	}
}

// compareBorrowers makes one pass, and notes how far it has left no doubt.
func (s *store) compareBorrowers(ctx context.Context, after engine.ID, note func(engine.ID)) (settled bool) {
	pace, last := newScrubPace(s.engine.Stats().DiskBytes), engine.LastOf(math.MaxUint32)
	for settled = true; after != last; {
		page, err := s.engine.List(after, last, wire.MaxVersionsPerPage)
		if err != nil || pace.rest(ctx, 0, s.engine.Busy()) != nil {
			return false
		}
		after = last
		for _, held := range page {
			if after = held.ID; held.Damaged || !s.engine.Borrows(held.ID) {
				continue
			}
			length, compared := s.compareCopies(ctx, held.ID)
			if settled = settled && compared; pace.rest(ctx, length, s.engine.Busy()) != nil {
				return false
			}
		}
		if settled {
			note(after)
		}
	}
	return settled
}

// compareCopies has a version repaired if the other stores agree on other bytes.
func (s *store) compareCopies(ctx context.Context, id engine.ID) (length int64, settled bool) {
	if s.keeping.Load() || s.ledger.role(id.Group) != member {
		return 0, false
	}
	own, data, err := s.readOwn(id, engine.Range{Length: realm.ObjectSize})
	if err != nil {
		return 0, false
	}
	wire.ReturnBuffer(data)
	agreed := s.agreedChecksums(ctx, id, own.Checksums)
	if agreed != nil && !slices.Equal(agreed, own.Checksums) {
		s.damaged.Add(1)
		s.log.Error("a copy has sound checksums, but not the bytes of the others, and is replaced", "version", id)
		err = s.drop([]engine.ID{id})
		s.ledger.want([]engine.ID{id}, 0)
	}
	return int64(own.Length), agreed != nil && err == nil
}

// agreedChecksums returns those that two copies have, or that a piece's stripe gives, or nil.
func (s *store) agreedChecksums(ctx context.Context, id engine.ID, own []uint32) []uint32 {
	if placement.IsColumn(id.Group) {
		c, err := s.readFromStripe(ctx, &s.repairDownloads, versionOf(id), 0, errSourceless)
		if err != nil {
			return nil
		}
		return c.whole.Sums
	}
	seen := [][]uint32{own}
	for _, peer := range s.peers(id.Group) {
		reply, _, err := s.readPeer(ctx, id, engine.Range{Length: realm.ObjectSize}, peer, 0)
		if err != nil {
			continue
		}
		if slices.ContainsFunc(seen, func(other []uint32) bool { return slices.Equal(other, reply.Checksums) }) {
			return reply.Checksums
		}
		seen = append(seen, reply.Checksums)
	}
	return nil
}
