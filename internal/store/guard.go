package store

import (
	"context"
	"syscall"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A store knows nothing of files or subtrees. It goes by the proofs that come with
// a request (see package warrant), and gets the key for them when it joins.

// guardRead checks the caller's permit. A site cache shows that of the reader for whom it fetches.
func (s *store) guardRead(ctx context.Context, version *pb.Version, reader uint64) error {
	caller := wire.Caller(ctx)
	if wire.Trusted(caller) {
		return nil
	}
	if err := s.awaitJoin(ctx); err != nil {
		return err
	}
	if caller.Role != credential.Cache {
		reader = caller.FirstSerial()
	}
	if !s.key.Permits(reader, version) {
		return wire.Denied(syscall.EACCES, "no shard has let this credential read the version")
	}
	return nil
}

func (s *store) guardSession(ctx context.Context, session uint64, pass []byte) error {
	caller := wire.Caller(ctx)
	if err := s.awaitJoin(ctx); err != nil || wire.Trusted(caller) {
		return err
	}
	if !s.key.Owns(caller.FirstSerial(), session, pass) {
		return wire.ErrNotYours
	}
	return nil
}

func (s *store) guardWrite(ctx context.Context, request *pb.WriteRequest) error {
	if err := s.guardSession(ctx, request.Version.GetSession(), request.Version.GetPermit()); err != nil {
		return err
	}
	if request.Base != nil {
		return s.guardRead(ctx, request.Base, 0)
	}
	return nil
}
