package sitecache

import (
	"context"
	"errors"
	"syscall"

	"github.com/realmfs/realmfs/client/internal/stores"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// serve answers within wire.CachePoll. The work that a call begins goes on without it.
func (c *Cache) serve(ctx context.Context, request *pb.ReadCachedRequest, _ []byte) (*pb.ReadCachedReply, []byte, error) {
	if err := c.Ready(); err != nil {
		return nil, nil, err
	}
	if request.Offset >= realm.ObjectSize || request.Length > realm.ObjectSize {
		return nil, nil, wire.Malformed("no object has %d bytes at %d", request.Length, request.Offset)
	}
	ctx, cancel := context.WithTimeout(ctx, wire.CachePoll)
	defer cancel()
	var data, attestation []byte
	var err error
	switch {
	case request.Blob != nil:
		data, err = c.readBlob(ctx, request.Blob)
	case request.Version != nil:
		data, attestation, err = c.answer(ctx, request)
	default:
		_, err = c.guard(ctx, nil)
	}
	switch {
	case err == nil:
		c.served.Add(uint64(len(data)))
		return &pb.ReadCachedReply{Checksums: wire.Checksums(data), Attestation: attestation}, data, nil
	case ctx.Err() != nil:
		return &pb.ReadCachedReply{Pending: true}, nil, nil
	case errors.Is(err, stores.ErrGone):
		return nil, nil, wire.Errorf(pb.Failure_LACKS, "%v", err)
	}
	return nil, nil, err
}

func (c *Cache) answer(ctx context.Context, request *pb.ReadCachedRequest) (data, attestation []byte, err error) {
	reader, err := c.guard(ctx, request.Version)
	if err != nil {
		return nil, nil, err
	}
	wanted := source{version: request.Version, reader: reader, size: int(min(request.Size, realm.ObjectSize))}
	attestationKey := c.attestationKey(request.Version)
	if request.Attested {
		c.begin(wanted, attestationKey) // It crosses the link beside the bytes.
	}
	if request.Warm {
		if err = c.warm(ctx, wanted, c.keyOf(request.Version)); err == nil && request.Attested {
			err = c.warm(ctx, wanted, attestationKey)
		}
		return nil, nil, err
	}
	if data, err = c.read(ctx, wanted, request.Offset, request.Length); err == nil && request.Attested {
		attestation, err = c.get(ctx, wanted, attestationKey)
	}
	// The version may have been fetched with another permit. After a refusal the reader asks the stores.
	if length := warrant.PermittedLength(request.Version); request.Offset+uint32(len(data)) > length || warrant.AttestedLength(attestation) > length {
		return nil, nil, wire.ErrCutOff
	}
	return data, attestation, err
}

// checkKeyName has the era, since a recovery may give a cluster another secret.
type checkKeyName struct{ era, serial uint64 }

// guard checks the caller's permit for a version, and returns the serial number for which that was made. Given
// no version, it only gets the keys for that. The network has already refused a credential that is revoked or has expired.
func (c *Cache) guard(ctx context.Context, version *pb.Version) (reader uint64, _ error) {
	caller := wire.Caller(ctx)
	if wire.Trusted(caller) {
		return 0, nil
	}
	for _, piece := range [...]*checkKey{c.beginCheckKey(caller.FirstSerial()), c.beginCheckKey(warrant.SharedSerial(caller.Subtrees))} {
		key, err := await(ctx, piece)
		if err != nil || version != nil && key.Permits(version) {
			return piece.Key.serial, err
		}
	}
	if version == nil {
		return 0, nil
	}
	c.refused.Add(1)
	return 0, wire.Denied(syscall.EACCES, "no shard has let this credential read the version")
}

type checkKey = cache.Piece[checkKeyName, warrant.CheckKey]

// beginCheckKey starts to fetch a key, unless that has been done.
func (c *Cache) beginCheckKey(serial uint64) *checkKey {
	piece, isNew := c.checkKeys.Claim(checkKeyName{c.era.Load(), serial})
	if isNew {
		c.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(c.ctx, beatLimit)
			defer cancel()
			reply, err := wire.PermitCheck.Ask(ctx, c.router, realm.Timeline, &pb.PermitCheckRequest{Serial: serial})
			c.checkKeys.Fill(piece, reply.GetKey(), len(reply.GetKey()), err)
		})
	}
	return piece
}

func await[K comparable, V any](ctx context.Context, piece *cache.Piece[K, V]) (data V, err error) {
	select {
	case <-piece.Done:
		return piece.Data, piece.Err
	case <-ctx.Done():
		return data, ctx.Err()
	}
}
