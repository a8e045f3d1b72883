package warrant

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestADigestCoversAllThatDecidesTheContents(t *testing.T) {
	secret, data := NewSecret(), []byte("abcd")
	write := &pb.WriteRequest{
		Version: &pb.Version{Number: 2}, Base: &pb.Version{Number: 1}, Keep: 8, Length: 8, Context: &pb.Context{},
		Extents: []*pb.WriteRequest_Extent{{Length: 2}, {Offset: 4, Length: 2}},
	}
	digest := NewKey(secret).Digest(write, data)
	if NewKey(secret).Digest(write, data) != digest || NewKey(NewSecret()).Digest(write, data) == digest {
		t.Error("a digest must be the same at every store of a cluster, and at no other")
	}
	for what, change := range map[string]func(*pb.WriteRequest, []byte){
		"bytes":       func(_ *pb.WriteRequest, data []byte) { data[3]++ },
		"number":      func(w *pb.WriteRequest, _ []byte) { w.Version.Number++ },
		"base's twin": func(w *pb.WriteRequest, _ []byte) { w.Base.DigestLow++ },
		"keep":        func(w *pb.WriteRequest, _ []byte) { w.Keep-- },
		"length":      func(w *pb.WriteRequest, _ []byte) { w.Length++ },
		"offset":      func(w *pb.WriteRequest, _ []byte) { w.Extents[1].Offset++ },
		"split":       func(w *pb.WriteRequest, _ []byte) { w.Extents[0].Length, w.Extents[1].Length = 1, 3 },
		"context":     func(w *pb.WriteRequest, _ []byte) { w.Context.Sequence++ },
	} {
		other, otherData := proto.CloneOf(write), []byte(string(data))
		if change(other, otherData); NewKey(secret).Digest(other, otherData) == digest {
			t.Errorf("the digest ignores the %s", what)
		}
	}
}

func BenchmarkDigest(b *testing.B) {
	key, data := NewKey(NewSecret()), make([]byte, realm.ObjectSize)
	b.SetBytes(realm.ObjectSize)
	for b.Loop() {
		key.Digest(&pb.WriteRequest{}, data)
	}
}

func BenchmarkReceipt(b *testing.B) {
	key, object := NewKey(NewSecret()), &pb.Object{}
	for b.Loop() {
		key.Receipt(1, 1, object)
	}
}
