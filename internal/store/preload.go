package store

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A client may preload an object: it sends the first bytes, in parts, while its program is still
// writing. Each part is forwarded as a large write is, but it stays in memory, and only for as
// long as the client's call lasts. So the client's budget pays for it, and nothing is left behind.
// The write that follows names the parts, and is checked like any other once it is put together.

// preloadLimit is how long a store keeps a part. It covers the 3 s for which a client may keep
// a write to itself, and the 5 s that it gives the last member of a group.
const preloadLimit = 10 * time.Second

// preload serves wire.Preload.
func (s *store) preload(ctx context.Context, request *pb.WriteRequest, data []byte) (*pb.Empty, []byte, error) {
	id := idOf(request.Version)
	if err := s.checkVersion(ctx, id); err != nil {
		return nil, nil, err
	}
	if len(data) > realm.ObjectSize {
		return nil, nil, wire.Malformed("a part has at most %d bytes, not %d", realm.ObjectSize, len(data))
	}
	if len(data) == 0 {
		forwarded, err := s.askForwarder(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		defer wire.ReturnBuffer(forwarded)
		data = forwarded
	} else if err := s.admitWrite(ctx, request); err != nil {
		return nil, nil, err
	}
	defer s.transit.offer(id, data)()
	await(ctx, nil, preloadLimit)
	return &pb.Empty{}, nil, nil
}

// assemble puts together the bytes of a write that was preloaded, in a buffer from the pool.
func (s *store) assemble(ctx context.Context, request *pb.WriteRequest, rest []byte) ([]byte, error) {
	if err := checkPreloaded(request, len(rest)); err != nil {
		return nil, err
	}
	if err := s.admitWrite(ctx, request); err != nil {
		return nil, err
	}
	size := int(request.Extents[0].Length)
	if err := wire.Charge(ctx, wire.Cost{Memory: size}); err != nil {
		return nil, err
	}
	data, filled, paid := wire.TakeBuffer(size), 0, len(rest)
	for _, number := range request.Preloaded.Parts {
		id := undigested(idOf(request.Version))
		id.Number = number
		copied, again, err := s.readPart(ctx, id, data[filled:])
		if err != nil {
			wire.ReturnBuffer(data)
			return nil, err
		}
		if !again {
			paid += copied
		}
		filled += copied
	}
	clear(data[filled:]) // The buffer has other clients' bytes.
	for _, extent := range request.Preloaded.Rest {
		rest = rest[copy(data[extent.Offset:][:extent.Length], rest):]
	}
	// Bytes that were sent have been paid for once. Without this, small calls could keep the disk busy.
	return data, wire.Charge(ctx, wire.Cost{Bulk: max(size-paid, 0)})
}

func checkPreloaded(request *pb.WriteRequest, bulk int) error {
	extents := request.Extents
	if len(extents) != 1 || extents[0].Offset != 0 || extents[0].Length > realm.ObjectSize || len(request.Preloaded.Parts) > wire.MaxParts {
		return wire.Malformed("a preloaded write has one extent of at most %d bytes at 0, and at most %d parts", realm.ObjectSize, wire.MaxParts)
	}
	var total uint64
	for _, extent := range request.Preloaded.Rest {
		if uint64(extent.Offset)+uint64(extent.Length) > uint64(extents[0].Length) {
			return wire.Malformed("the extent of %d bytes at %d is past the end", extent.Length, extent.Offset)
		}
		total += uint64(extent.Length)
	}
	if total != uint64(bulk) {
		return wire.Malformed("extents of %d bytes came with %d bytes", total, bulk)
	}
	return nil
}

// readPart waits for a part, and copies as much of it as fits. It also reports whether the part was read before.
func (s *store) readPart(ctx context.Context, id engine.ID, to []byte) (copied int, again bool, err error) {
	p := s.transit.join(id)
	defer s.transit.leave(id, p)
	await(ctx, p.arrived, preloadLimit)
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.data == nil {
		return 0, false, wire.Errorf(pb.Failure_LACKS, "part %+v is not here", id)
	}
	return copy(to, p.data), p.used.Swap(true), nil
}
