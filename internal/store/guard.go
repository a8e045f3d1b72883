package store

import (
	"context"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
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
	permits := func(key *warrant.Key) bool {
		if caller.Role == credential.Cache {
			return key.Permits(reader, version)
		}
		return key.Permits(caller.FirstSerial(), version) || key.Permits(warrant.SharedSerial(caller.Subtrees), version)
	}
	// A meta's disk may be from before a recovery that changed the secret, so its key refuses nobody.
	if early := s.earlyKey.Load(); early != nil && !s.hasJoined() && permits(early) {
		return nil
	}
	if err := s.awaitJoin(ctx); err != nil {
		return err
	}
	if !permits(s.key) {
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
	if request.Base == nil {
		return nil
	}
	if min(request.Keep, realm.ObjectSize) > warrant.PermittedLength(request.Base) { // More than an object is malformed.
		return wire.ErrCutOff
	}
	return s.guardRead(ctx, request.Base, 0)
}

// trimToPermit makes a read's answer look as if the version ended where the caller's permit does. It refuses site caches
// and attestations instead, since those would pass the shorter version on to readers who may see more.
func trimToPermit(ctx context.Context, request *pb.ReadRequest, reply *pb.ReadReply, data []byte) (*pb.ReadReply, []byte, error) {
	caller, length := wire.Caller(ctx), warrant.PermittedLength(request.Version)
	if reply.Length <= length || wire.Trusted(caller) { // A proxy passes its reader's permit on, and keeps the answer for all.
		return reply, data, nil
	}
	if caller.Role == credential.Cache || request.Attest {
		wire.ReturnBuffer(data)
		return nil, nil, wire.ErrCutOff
	}
	if !slices.Equal(wire.Checksums(data), reply.Checksums) { // New checksums must not vouch for damage.
		wire.ReturnBuffer(data)
		return nil, nil, wire.Unavailable("the bytes of version %+v do not match their checksums", idOf(request.Version))
	}
	data = data[:min(uint32(len(data)), length-min(length, request.Offset))]
	reply = proto.CloneOf(reply) // Other readers may share it.
	reply.Length, reply.Checksums = length, wire.Checksums(data)
	return reply, data, nil
}
