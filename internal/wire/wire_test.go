package wire

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// canned is a network on which every call gets the same reply.
type canned Reply

func (c canned) Call(context.Context, string, Request) (Reply, error) { return Reply(c), nil }
func (canned) Send(string, Request)                                   {}

func (canned) Listen(string, Handler) (func(), error) { return func() {}, nil }

func TestACallFromAnotherClusterIsRefused(t *testing.T) {
	node := NewNode(nil)
	node.SetCluster(1)
	Hello.Handle(node, func(context.Context, *pb.Empty) (*pb.Cluster, error) { return &pb.Cluster{}, nil })
	for cluster, refused := range []bool{false, false, true} {
		reply := node.Serve(WithCaller(t.Context(), credential.Anyone()), Request{Method: Hello.ID, Cluster: uint64(cluster)})
		if reply.Failed != refused || refused && !Is(decodeFailure(reply.Message), pb.Failure_WRONG_CLUSTER) {
			t.Errorf("a caller of cluster %d got %+v", cluster, reply)
		}
	}
}

// Any bytes either reach the handler or are refused for good, and whatever the
// handler is given is safe to route.
func FuzzRequest(f *testing.F) {
	seed, _ := proto.Marshal(&pb.CommitRequest{Steps: []*pb.Step{
		{}, {Op: &pb.Step_Changes{Changes: &pb.Changes{Files: []*pb.FileChange{{Ino: 3}}}}}, {Op: &pb.Step_Rename{}},
	}})
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	node := NewNode(nil)
	Commit.Handle(node, func(_ context.Context, request *pb.CommitRequest) (*pb.CommitReply, error) {
		for _, step := range request.Steps {
			Home(step)
		}
		return &pb.CommitReply{}, nil
	})
	f.Fuzz(func(t *testing.T, message []byte) {
		reply := node.Serve(WithCaller(t.Context(), credential.Anyone()), Request{Method: Commit.ID, Message: message})
		if reply.Failed && !Is(decodeFailure(reply.Message), pb.Failure_MALFORMED) {
			t.Errorf("got %v", decodeFailure(reply.Message))
		}
	})
}

// Any bytes give the caller a reply or an *Error, and a failure is never a success.
func FuzzReply(f *testing.F) {
	f.Add(Failed(NotLeader("meta:1")).Message, true)
	f.Add([]byte{}, true)
	f.Add([]byte{8, 1, 18, 200}, false)
	f.Fuzz(func(t *testing.T, message []byte, isFailure bool) {
		reply, err := Lookup.Call(t.Context(), NewNode(canned{Failed: isFailure, Message: message}), "", &pb.LookupRequest{})
		if _, typed := errors.AsType[*Error](err); typed == (reply != nil) || isFailure && err == nil {
			t.Errorf("got %v and %v", reply, err)
		}
	})
}

func TestAnUnknownMethodIsNotMalformed(t *testing.T) {
	if err := decodeFailure(NewNode(nil).Serve(t.Context(), Request{Method: Commit.ID}).Message); !Is(err, pb.Failure_UNKNOWN_METHOD) {
		t.Errorf("got %v", err)
	}
}
