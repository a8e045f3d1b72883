package store

import (
	"context"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// A store knows nothing of files or subtrees. It goes by the proofs that come with
// a request (see package warrant), and gets the key for them when it joins.

// fetchEarlyKey asks the metas one by one for as long as the store cannot join, since reads need no timeline.
func (s *store) fetchEarlyKey(ctx context.Context) {
	for !await(ctx, s.joined, time.Second) && ctx.Err() == nil {
		for _, meta := range s.router.Cluster().Metas {
			attempt, cancel := context.WithTimeout(ctx, wire.LongPoll)
			reply, _ := wire.Secret.Call(attempt, s.node, meta, &pb.Empty{})
			if cancel(); len(reply.GetSecret()) > 0 {
				s.earlyKey.Store(warrant.NewKey(reply.Secret))
				return
			}
		}
	}
}

// guardRead checks the caller's permit. A site cache shows that of the reader for whom it fetches.
func (s *store) guardRead(ctx context.Context, version *pb.Version, reader uint64) error {
	caller := wire.Caller(ctx)
	if wire.Trusted(caller) {
		return nil
	}
	if caller.Role != credential.Cache {
		reader = caller.FirstSerial()
	}
	// A meta's disk may be from before a recovery that changed the secret, so its key refuses nobody.
	if early := s.earlyKey.Load(); early != nil && !s.hasJoined() && early.Permits(reader, version) {
		return nil
	}
	if err := s.awaitJoin(ctx); err != nil {
		return err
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
