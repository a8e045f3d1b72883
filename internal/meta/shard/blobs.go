package shard

import (
	"bytes"
	"context"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// All the nodes of a job ask the same questions about one snapshot. So each gets from the shard only the key of an
// edition, and the shard answers each question once, to a store, which passes it on. The answer is that of the
// ordinary read. Nothing of this is stored or logged. journal/listing-blobs.md has the reasons.

const (
	// keptBlobBytes is for all the shards of a node. A blob is asked for just after its pointer, or not at all.
	keptBlobBytes = 16 << 20
	// maxInlineAnswer is the longest answer that goes in its pointer.
	maxInlineAnswer = 2 << 10
	// maxBlobMakers is how many questions are answered at once for one set of subtrees. No budget bounds a store's calls.
	maxBlobMakers = 4
	editionPeriod = 10 * time.Minute
)

type keptBlobs = cache.Cache[warrant.BlobName, []byte]

// editions is a leader's state for them.
type editions struct {
	makers     turns[struct{}]
	popularity [16]popularity // By snapshot.
}

func (l *leader) edition(ctx context.Context, request *pb.EditionRequest) (_ *pb.EditionReply, err error) {
	reply := &pb.EditionReply{}
	if reply.Edition, reply.Position, err = l.presentEdition(ctx, request.Snapshot); reply.Edition == nil {
		return reply, err
	}
	reply.Edition.Period = uint64(time.Now().UnixNano() / int64(editionPeriod))
	key := l.key().EditionKey(reply.Edition)
	reply.Key, reply.AttestKey = key[:], l.key().AttestKey()
	reply.Crowded = l.editions.popularity[request.Snapshot%uint64(len(l.editions.popularity))].count()
	return reply, nil
}

// presentEdition returns the caller's, without its period. There is none while answers may still change, as in a
// recovery, nor of a snapshot that can end without a deletion.
func (l *leader) presentEdition(ctx context.Context, snapshot uint64) (edition *pb.Edition, position uint64, err error) {
	if snapshot == 0 {
		return nil, 0, wire.Malformed("the live tree has no editions")
	}
	key := l.key()
	position, err = l.read(ctx, snapshot, func(r records.Reader) error {
		m, s, taken := l.machine, scopeOf(ctx, r), r.Snapshot(realm.Position(snapshot))
		if m.mending.Load() || taken.RemainsSince != 0 || taken.Reserves || taken.Hidden.GetDraft() || s.mayLose(taken) {
			return nil
		}
		edition = &pb.Edition{Shard: uint32(m.id), Snapshot: snapshot, Era: m.totals.Era, Reign: m.totals.Reign, Subtrees: wire.SortedSubtrees(s.Holder)}
		if taken.Hidden == nil {
			edition.SealedName = key.SealName(taken)
		}
		return nil
	})
	return edition, position, err
}

// mayLose reports whether the caller sees a snapshot only because its directory is in the caller's subtrees now (see hasDir).
// A move would end that at once, and no key can be taken back.
func (s scope) mayLose(snapshot *pb.Snapshot) bool {
	keeps := s.all() || s.hasAny(snapshot.Hidden.GetWithin()) || s.hasAny([]uint64{snapshot.Dir})
	return !keeps && s.hasDir(realm.Ino(snapshot.Dir), realm.Position(snapshot.Sequence))
}

func (l *leader) makeBlob(ctx context.Context, request *pb.BlobRequest) (*pb.MadeBlob, error) {
	if err := wire.CheckBlobRequest(ctx, request); err != nil {
		return nil, err
	}
	if kept := l.blobs.Find(warrant.NameOf(request)); kept != nil {
		<-kept.Done // It is filled as soon as it is claimed.
		return &pb.MadeBlob{Sealed: kept.Data}, nil
	}
	answer, err := l.answerInEdition(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(request.Name) == 0 && len(answer) <= maxInlineAnswer {
		return &pb.MadeBlob{Sealed: l.key().SealPointer(request, kv.Encode(nil, &pb.Pointer{Answer: answer}))}, nil
	}
	packed := wire.PackAnswer(answer)
	key := warrant.KeyOfBlob(packed)
	name, blob := key.Name(), key.Seal(packed)
	if piece, isNew := l.blobs.Claim(name); isNew {
		l.blobs.Fill(piece, blob, cap(blob), nil)
	}
	if len(request.Name) == 0 {
		return &pb.MadeBlob{Sealed: l.key().SealPointer(request, kv.Encode(nil, &pb.Pointer{BlobKey: key[:]}))}, nil
	} else if !bytes.Equal(request.Name, name[:]) { // A version has been given another label, for one.
		return nil, wire.Denied(syscall.ENOENT, "the question no longer leads to that blob")
	}
	return &pb.MadeBlob{Sealed: blob}, nil
}

// answerInEdition returns the encoded reply that a reader of the edition would get itself.
func (l *leader) answerInEdition(ctx context.Context, request *pb.BlobRequest) ([]byte, error) {
	edition := request.Edition
	encoded, ok := l.key().EditionKey(edition).OpenQuestion(request.Question)
	if !ok {
		return nil, wire.Denied(syscall.EACCES, "the question is not under the edition's key")
	}
	question, err := wire.DecodeQuestion(ctx, encoded)
	if err != nil {
		return nil, err
	}
	reader := wire.DecodeHolder(&pb.Holder{Role: uint32(credential.Render), ReadOnly: true, Subtrees: edition.Subtrees})
	reader.Serial = warrant.SharedSerial(reader.Subtrees)
	ctx = wire.WithCaller(ctx, reader)
	leave, err := l.editions.makers.enter(ctx, struct{}{})
	if err != nil {
		return nil, err
	}
	defer leave()
	if err := l.checkEdition(ctx, edition); err != nil {
		return nil, err
	}
	reply, err := l.answerQuestion(ctx, edition.Snapshot, question)
	if err == nil {
		err = l.checkEdition(ctx, edition) // It may have ended during the read.
	}
	if err != nil {
		return nil, err
	}
	return proto.Marshal(reply)
}

// checkEdition accepts any period, so that no clock decides.
func (l *leader) checkEdition(ctx context.Context, edition *pb.Edition) error {
	present, _, err := l.presentEdition(ctx, edition.Snapshot)
	if present != nil {
		present.Period = edition.Period
	}
	if err == nil && !proto.Equal(present, edition) {
		return wire.Denied(syscall.ESTALE, "the edition has been replaced")
	}
	return err
}

// answerQuestion leaves out of the reply whatever differs between two snapshots with the same contents.
func (l *leader) answerQuestion(ctx context.Context, snapshot uint64, question *pb.Question) (proto.Message, error) {
	header := &pb.Header{}
	switch what := question.What.(type) {
	case *pb.Question_Lookup:
		what.Lookup.Header, what.Lookup.Snapshot = header, snapshot
		l.prefetch(what.Lookup)
		reply, err := l.lookup(ctx, what.Lookup)
		return &pb.LookupReply{Entry: reply.GetEntry(), Inode: reply.GetInode(), Objects: reply.GetObjects(), Mapped: reply.GetMapped()}, err
	case *pb.Question_Stat:
		what.Stat.Header, what.Stat.Snapshot = header, snapshot
		l.prefetch(what.Stat)
		reply, err := l.stat(ctx, what.Stat)
		return &pb.StatReply{Inode: reply.GetInode(), Objects: reply.GetObjects(), NextObject: reply.GetNextObject()}, err
	case *pb.Question_List:
		what.List.Header, what.List.Snapshot = header, snapshot
		l.prefetch(what.List)
		reply, err := l.list(ctx, what.List)
		if err == nil {
			reply.Position = 0
		}
		return reply, err
	case *pb.Question_Subtree:
		what.Subtree.Header, what.Subtree.Snapshot = header, snapshot
		reply, err := l.subtree(ctx, what.Subtree)
		if err == nil {
			reply.Position, reply.Crowded = 0, false
		}
		return reply, err
	}
	return nil, wire.Malformed("the question asks nothing")
}
