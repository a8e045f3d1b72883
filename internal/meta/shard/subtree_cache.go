package shard

import (
	"crypto/sha256"
	"time"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// All the nodes of a job ask for the same subtrees of one snapshot, with the same credential. So a
// meta node keeps its latest answers, encoded and with their permits.

// keptSubtreeBytes is for all the shards of a node. It holds about 100,000 entries.
const keptSubtreeBytes = 16 << 20

type keptSubtrees = cache.Cache[subtreeKey, *keptSubtree]

// subtreeKey has all that an answer depends on.
type subtreeKey struct {
	shard   realm.Shard
	era     uint64
	minute  int64             // Erasure coding changes where a snapshot's versions lie. An old label costs its readers a detour.
	request [sha256.Size]byte // Without its header, and with the caller's credential.
	// inside says whether the snapshot's directory is now in the caller's subtrees. What the
	// caller may see depends on nothing else in the live tree (see scope.hasDir).
	inside bool
}

// subtreeKey needs a View in which the snapshot exists.
func (m *Machine) subtreeKey(s scope, request *pb.SubtreeRequest) subtreeKey {
	at := realm.Position(request.Snapshot)
	asked := kv.Encode(nil, &pb.SubtreeRequest{Snapshot: request.Snapshot, Inos: request.Inos, Entries: request.Entries, Needed: request.Needed})
	return subtreeKey{
		shard: m.id, era: m.totals.Era, minute: time.Now().Unix() / 60,
		request: sha256.Sum256(kv.Encode(kv.Key(nil).Uint(uint64(len(asked))).Bytes(asked), wire.EncodeHolder(s.Holder))),
		inside:  s.hasDir(realm.Ino(s.Snapshot(at).Dir), at),
	}
}

// findSubtree returns nil if no such answer is kept.
func (s *Service) findSubtree(key subtreeKey) *keptSubtree {
	piece := s.subtrees.Find(key)
	if piece == nil {
		return nil
	}
	<-piece.Done // It is filled as soon as it is claimed.
	return piece.Data
}

func (s *Service) keepSubtree(key subtreeKey, reply *pb.SubtreeReply) *keptSubtree {
	kept := &keptSubtree{encoded: kv.Encode(nil, reply)}
	if piece, isNew := s.subtrees.Claim(key); isNew {
		s.subtrees.Fill(piece, kept, cap(kept.encoded), nil)
	}
	return kept
}

// keptSubtree is the inodes and listings of a reply.
type keptSubtree struct {
	encoded    []byte
	popularity popularity
}

// reply returns a message that is only good for being sent.
func (k *keptSubtree) reply(position uint64) *pb.SubtreeReply {
	reply := &pb.SubtreeReply{Position: position, Crowded: k.popularity.count()}
	reply.ProtoReflect().SetUnknown(k.encoded) // The encoder copies such fields as they are.
	return reply
}
