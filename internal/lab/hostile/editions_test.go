package hostile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// edition returns the attacker's own at an inode's shard, which has by then heard of all that came before.
func (a *attacker) edition(snapshot, ino uint64) *pb.EditionReply {
	header := a.header(ino)
	header.Position = a.snapshot(far, fmt.Sprint("now", rand.Uint64())).Sequence
	reply, err := askShard(a, wire.Edition, &pb.EditionRequest{Header: header, Snapshot: snapshot})
	a.ok(err)
	return reply
}

func (a *attacker) question(in *pb.EditionReply, question *pb.Question) *pb.BlobRequest {
	encoded, err := proto.Marshal(question)
	a.ok(err)
	return &pb.BlobRequest{Edition: in.Edition, Question: warrant.EditionKey(in.Key).SealQuestion(encoded)}
}

func listingOf(dir uint64) *pb.Question {
	return &pb.Question{What: &pb.Question_List{List: &pb.ListRequest{Dir: dir, Inodes: true}}}
}

func (a *attacker) readBlob(request *pb.BlobRequest) ([]byte, error) {
	return wire.AwaitBlob(a.ctx, a.router.Node, a.cluster.Store(1).Address, request, wire.LongPoll)
}

// listIn lists a directory that is so small that the pointer has the answer.
func (a *attacker) listIn(in *pb.EditionReply, dir uint64) (*pb.ListReply, error) {
	request, pointer, page := a.question(in, listingOf(dir)), &pb.Pointer{}, &pb.ListReply{}
	sealed, err := a.readBlob(request)
	if err != nil {
		return nil, err
	}
	opened, ok := warrant.EditionKey(in.Key).OpenPointer(in.AttestKey, request, sealed)
	if !ok || bytes.Contains(sealed, []byte("frame")) {
		a.t.Fatalf("the pointer is false, or not sealed: %q", sealed)
	}
	a.ok(proto.Unmarshal(opened, pointer))
	return page, proto.Unmarshal(pointer.Answer, page)
}

func TestAnEditionShowsNothingHidden(t *testing.T) {
	inStudio(t, func(s *studio) {
		defer s.startCache().Close()
		a, wide := s.render(), s.attacker("wide", s.holder(credential.Render))
		own, whole := a.edition(s.all.Sequence, s.ino(shot)), wide.edition(s.all.Sequence, s.ino(shot))
		s.ok(second(a.listIn(own, s.ino(shot))), second(wide.listIn(whole, s.ino(hidden))))
		s.refused("a neighbour", second(a.listIn(own, s.ino(hidden))), syscall.ESTALE)
		s.refused("another's edition, with its key", second(a.listIn(whole, s.ino(hidden))), syscall.EACCES)
		atCache := &pb.ReadCachedRequest{Blob: a.question(whole, listingOf(s.ino(hidden)))}
		s.refused("the same at a cache", second(wire.ReadCached.Call(s.ctx, a.router.Node, "cache", atCache)), syscall.EACCES)

		for name, change := range map[string]func(*pb.Edition){
			"period": func(e *pb.Edition) { e.Period++ },
			"snapshot": func(e *pb.Edition) {
				other := a.edition(s.snapshot("", "other").Sequence, s.ino(shot)).Edition
				e.Snapshot, e.SealedName = other.Snapshot, other.SealedName
			},
		} {
			changed := proto.CloneOf(own)
			change(changed.Edition)
			s.refused("an edition with another "+name, second(a.listIn(changed, s.ino(shot))), syscall.EACCES)
		}
		live := &pb.Question{What: &pb.Question_Stat{Stat: &pb.StatRequest{Header: wide.header(s.ino(secret)), Ino: s.ino(secret)}}}
		s.refused("a question with another's header", second(a.readBlob(a.question(own, live))), syscall.ESTALE)
	})
}

func TestThereIsNoEditionOfASnapshotThatAMoveCouldHide(t *testing.T) {
	inStudio(t, func(s *studio) {
		const layer = shot + "/layer"
		s.ok(s.fs.Mkdir(s.ctx, layer, 0o777), s.fs.WriteFile(s.ctx, layer+"/frame", []byte("pixels")))
		a, ino, taken := s.render(), s.ino(layer), s.snapshot(layer, "v1")
		pinned, release, err := s.owner.Pin(s.ctx, s.ref(layer))
		s.ok(err)
		defer release()
		if a.edition(taken.Sequence, ino).Edition != nil {
			t.Error("there is an edition of a snapshot that can leave the subtrees")
		}
		s.ok(second(a.listIn(a.edition(pinned.Snapshot, ino), ino)), second(a.listIn(a.edition(s.snapshot(shot, "v1").Sequence, ino), ino)))

		s.ok(s.fs.Rename(s.ctx, layer, far+"/layer", 0))
		outside := a.edition(taken.Sequence, ino)
		s.refused("what is outside", second(a.listIn(outside, ino)), syscall.ESTALE)
		s.ok(s.fs.Rename(s.ctx, far+"/layer", layer, 0))
		a.edition(taken.Sequence, ino)
		s.refused("what has come back, under the key from meanwhile", second(a.listIn(outside, ino)), syscall.ESTALE)
	})
}

func TestAnEditionsPermitsAreOnlyForTheSameSubtrees(t *testing.T) {
	inStudio(t, func(s *studio) {
		defer s.startCache().Close()
		a := s.render()
		page, err := a.listIn(a.edition(s.all.Sequence, s.ino(shot)), s.ino(shot))
		s.ok(err)
		version := page.Maps[0].Objects[0].Version
		for reader, want := range map[*attacker]syscall.Errno{
			s.attacker("twin", s.holder(credential.Render, shot)):    0,
			s.attacker("outsider", s.holder(credential.Render, far)): syscall.EACCES,
		} {
			_, atStore := wire.Read.Call(s.ctx, reader.router.Node, a.cluster.Store(1).Address, &pb.ReadRequest{Version: version, Length: 100})
			_, atCache := wire.ReadCached.Call(s.ctx, reader.router.Node, "cache", &pb.ReadCachedRequest{Version: version, Length: 100})
			if want == 0 {
				s.ok(atStore, atCache)
			} else {
				s.refused("at a store", atStore, want)
				s.refused("at a cache", atCache, want)
			}
		}
	})
}
