package store

import (
	"cmp"
	"context"
	"errors"
	"math/bits"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// source reads a range of one store's copy. It fails with Failure_LACKS if the copy is
// absent, or damaged in that range.
type source func(engine.Range) (*pb.ReadReply, []byte, error)

// salvage puts a version together from copies that are each damaged, the store's own among
// them. If some byte is sound in none, it returns the failure to get a whole copy, or a graver one.
func (s *store) salvage(ctx context.Context, id engine.ID, peers []*pb.Store, slow int, failure error) (*fetched, error) {
	copies, about, failure := s.copiesOf(ctx, id, peers, slow, failure)
	if len(copies) < 2 {
		return nil, failure
	}
	data := make([]byte, about.Length)
	if err := gather(copies, data, 0); err != nil {
		return nil, graver(failure, err)
	}
	s.log.Info("put a version together from damaged copies", "version", id, "copies", len(copies))
	return newFetched(id, about, data, wire.Checksums(data)), nil
}

// copiesOf finds the copies of a version, sound or damaged, here and at some peers. It also returns a failure, or a graver one.
func (s *store) copiesOf(ctx context.Context, id engine.ID, peers []*pb.Store, slow int, failure error) (copies []source, about *pb.ReadReply, _ error) {
	sources := []source{func(r engine.Range) (*pb.ReadReply, []byte, error) { return s.readOwn(id, r) }}
	for _, peer := range peers {
		sources = append(sources, func(r engine.Range) (*pb.ReadReply, []byte, error) { return s.readPeer(ctx, id, r, peer, slow) })
	}
	// A read of no bytes tells a damaged copy from none.
	for _, read := range sources {
		if reply, _, err := read(engine.Range{}); err == nil {
			copies, about = append(copies, read), reply
		} else {
			failure = graver(failure, err)
		}
	}
	return copies, about, failure
}

// gather fills a buffer from the first copy that is sound there, or else in two parts.
// It cannot go by blocks, since those of a patched version lie differently at each store.
func gather(copies []source, into []byte, offset uint32) error {
	var failure error
	for _, read := range copies {
		_, data, err := read(engine.Range{Offset: offset, Length: uint32(len(into))})
		if err == nil && len(data) == len(into) {
			copy(into, data)
			return nil
		} else if err != nil && !wire.Is(err, pb.Failure_LACKS) {
			failure = err
		}
	}
	if failure != nil || len(into) <= 1 {
		return cmp.Or(failure, wire.Errorf(pb.Failure_LACKS, "no copy is sound at byte %d", offset))
	}
	half := uint32(1) << (bits.Len(uint(len(into)-1)) - 1)
	if err := gather(copies, into[:half], offset); err != nil {
		return err
	}
	return gather(copies, into[half:], offset+half)
}

// graver returns how a fetch has failed, given one more answer from a store that is up.
func graver(failure, answer error) error {
	switch {
	case errors.Is(failure, errSlow), errors.Is(answer, errSlow):
		return errSlow
	case wire.Is(answer, pb.Failure_LACKS), errors.Is(answer, errSourceless):
		return failure
	}
	return errUnfetched
}
