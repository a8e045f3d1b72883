package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/store/erasure"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A shard has one store make each new stripe. That store stages the pieces as a client stages a
// write. They count for nothing until the shard has sealed the stripe, and only that releases any copy.

// maxEncodings bounds the stripes that a store has in memory to encode them, each up to 40 MiB.
const maxEncodings = 2

func (s *store) measure(ctx context.Context, request *pb.MeasureRequest) (*pb.MeasureReply, error) {
	if err := s.checkAddressee(ctx, request.Store); err != nil {
		return nil, err
	}
	reply := &pb.MeasureReply{}
	for _, version := range request.Versions {
		length, blocks, err := s.engine.Measure(idOf(version))
		if err != nil && !errors.Is(err, engine.ErrAbsent) {
			return nil, err
		}
		size := &pb.MeasureReply_Size{Length: length}
		for _, block := range blocks {
			if size.Share += block.Length / block.Users; block.Users == 1 {
				size.Own += block.Length
			} else if request.Blocks {
				size.Shared = append(size.Shared, &pb.MeasureReply_SharedBlock{Id: block.ID, Length: block.Length, Users: block.Users})
			}
		}
		reply.Sizes = append(reply.Sizes, size)
	}
	return reply, nil
}

func (s *store) encode(ctx context.Context, request *pb.EncodeRequest) (*pb.EncodeReply, error) {
	if err := s.admitStripe(ctx, request); err != nil {
		return nil, err
	}
	if err := s.encodings.take(ctx); err != nil {
		return nil, err
	}
	defer s.encodings.give()
	// While clients write, pieces move one at a time. Thirteen at once would queue ahead
	// of the saves wherever they meet: on this store's link, or on a disk or controller that stores share.
	stripe, atOnce := request.Stripe, placement.WidthOf(request.Stripe).Columns()
	if (request.Busy || s.engine.Busy()) && !request.Urgent {
		atOnce = 1
	}
	versions, err := s.readEntries(ctx, stripe, atOnce)
	if err != nil {
		return nil, err
	}
	pieces, err := erasure.Encode(stripe, versions)
	if err != nil {
		return nil, err
	}
	reply, stored, err := s.stagePieces(ctx, stripe, pieces, atOnce, request.Grows)
	if err != nil {
		return nil, err
	}
	if err := erasure.Prove(stripe, stored); err != nil {
		s.log.Error("a new stripe does not decode, and is not used; check this machine's memory", "error", err)
		return nil, err
	}
	return reply, nil
}

func (s *store) admitStripe(ctx context.Context, request *pb.EncodeRequest) error {
	if err := s.awaitJoin(ctx); err != nil {
		return err
	}
	if err := s.refresh(ctx, request.MapPosition); err != nil {
		return err
	}
	stripe, sets := request.Stripe, s.ledger.currentMap().Sets
	if set := int(stripe.GetSet()); set == 0 || set > len(sets) || sets[set-1].Width() != placement.WidthOf(stripe) ||
		len(stripe.Entries) == 0 || len(stripe.Entries) > int(stripe.DataColumns) {
		return wire.Malformed("stripe %d does not fit set %d", stripe.GetId(), set)
	}
	for _, entry := range stripe.Entries {
		if err := s.checkVersion(ctx, idOf(entry.Version)); err != nil {
			return err
		}
	}
	if s.keeping.Load() && !request.Urgent {
		return wire.Unavailable("nothing is coded until an operator has accepted the recovery, since no copy could go")
	}
	return nil
}

// readEntries completes a stripe's entries, and returns their bytes. It takes out those that
// cannot be read, so that a version which is lost or deleted holds up no other.
func (s *store) readEntries(ctx context.Context, stripe *pb.Stripe, atOnce int) (versions [][]byte, _ error) {
	entries := stripe.Entries
	copies, failures := make([]*fetched, len(entries)), make([]error, len(entries))
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for i, entry := range entries {
		reads.Go(func() error {
			copies[i], failures[i] = s.readEntry(ctx, entry)
			return failures[i]
		})
	}
	failure := reads.Wait()
	stripe.Entries = nil
	for i, c := range copies {
		if failures[i] == nil && c.whole.Length > 0 {
			versions = append(versions, c.whole.Data)
			stripe.Entries = append(stripe.Entries, &pb.Stripe_Entry{
				Version: placement.Plain(entries[i].Version), Record: entries[i].Record,
				Length: c.whole.Length, Checksum: erasure.Checksum(c.whole.Sums), Context: contextOf(c.whole.Context),
			})
		}
	}
	if len(versions) == 0 {
		return nil, wire.Unavailable("no version of stripe %d can be read: %v", stripe.Id, failure)
	}
	return versions, nil
}

// readEntry holds a version that comes from an earlier stripe against that stripe's checksum,
// so that the writer's checksums still decide after any number of moves.
func (s *store) readEntry(ctx context.Context, entry *pb.Stripe_Entry) (*fetched, error) {
	c, err := s.readVersion(ctx, &s.codingDownloads, entry.Version)
	if err == nil && entry.Version.Stripe != 0 && erasure.Checksum(c.whole.Sums) != entry.Checksum {
		return s.readFromStripe(ctx, &s.codingDownloads, entry.Version, 0, erasure.ErrMismatch)
	}
	return c, err
}

// stagePieces puts each piece in its column. It also returns, by slot, what a read of each piece then gives.
func (s *store) stagePieces(ctx context.Context, stripe *pb.Stripe, pieces [][]byte, atOnce int, grows bool) (_ *pb.EncodeReply, stored [][]byte, _ error) {
	cluster, reply := s.ledger.currentMap(), &pb.EncodeReply{Stripe: stripe}
	stored, busy := make([][]byte, len(pieces)), make([]bool, len(pieces))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	for slot, piece := range placement.Pieces(stripe) {
		member := cluster.Store(cluster.Group(piece.Group).Members[0])
		holder := &pb.Staged_Holder{Store: member.Id}
		reply.Holders = append(reply.Holders, holder)
		calls.Go(func() error {
			request := &pb.PutCopyRequest{Version: piece, Context: contextAt(stripe, slot), Checksums: wire.Checksums(pieces[slot]), Optional: true, Grows: grows}
			put, err := s.sendCopy(ctx, member, request, pieces[slot])
			if err == nil {
				holder.Incarnation, busy[slot] = put.Incarnation, put.Busy
				_, stored[slot], err = s.readPeer(ctx, idOf(piece), engine.Range{Length: realm.ObjectSize}, member, 0)
			}
			// Should the store restart in between, the seal does not count the piece.
			if name := placement.Description(stripe, slot); name != nil && err == nil {
				description := placement.Describe(stripe)
				_, err = s.sendCopy(ctx, member, &pb.PutCopyRequest{Version: name, Checksums: wire.Checksums(description), Optional: true}, description)
			}
			if err != nil {
				return wire.Unavailable("staging a piece at store %d: %v", member.Id, err)
			}
			return nil
		})
	}
	err := calls.Wait()
	reply.Busy = slices.Contains(busy, true)
	return reply, stored, err
}

// contextAt returns nil for parity.
func contextAt(stripe *pb.Stripe, slot int) *pb.Context {
	if slot < len(stripe.Entries) {
		return stripe.Entries[slot].Context
	}
	return nil
}

func (s *store) sendCopy(ctx context.Context, to *pb.Store, request *pb.PutCopyRequest, data []byte) (*pb.PutCopyReply, error) {
	ctx, cancel := wire.WithSilenceLimit(ctx, askLimit)
	defer cancel()
	request.Store = to.Id
	reply, _, err := wire.PutCopy.CallBulk(ctx, s.node, to.Address, request, [][]byte{data})
	return reply, err
}

// putCopy stages the copy, so it goes again unless its shard names it.
func (s *store) putCopy(ctx context.Context, request *pb.PutCopyRequest, data []byte) (*pb.PutCopyReply, []byte, error) {
	id := idOf(request.Version)
	if err := s.checkAddressee(ctx, request.Store); err != nil {
		return nil, nil, err
	}
	switch err := s.checkVersion(ctx, id); {
	case err != nil:
		return nil, nil, err
	case len(data) == 0 || len(data) > realm.ObjectSize:
		return nil, nil, wire.Malformed("no version has %d bytes", len(data))
	case !slices.Equal(wire.Checksums(data), request.Checksums):
		return nil, nil, wire.Unavailable("the bytes of version %+v do not match their checksums", id)
	case request.Optional && !s.engine.CanSpareRoom(), request.Grows && !s.engine.CanGiveRoom():
		return nil, nil, s.failure(id, fmt.Errorf("%w, or too nearly so for coding", engine.ErrNoSpace))
	}
	if err := s.stage(newFetched(id, &pb.ReadReply{Length: uint32(len(data)), Context: request.Context}, data, request.Checksums).whole); err != nil {
		return nil, nil, s.failure(id, err)
	}
	return &pb.PutCopyReply{Incarnation: s.incarnation, Busy: s.engine.Busy()}, nil, nil
}
