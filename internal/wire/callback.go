package wire

import (
	"context"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ServeCallBack has a node answer CallBack. It tries more than once, since a connection may be left from the store's last run.
func ServeCallBack(node *Node) {
	CallBack.Handle(node, func(ctx context.Context, request *pb.CallBackRequest) (*pb.CallBackReply, error) {
		ctx, cancel := context.WithTimeout(ctx, KnockFor)
		defer cancel()
		for backoff := (Backoff{}); ; {
			_, err := Knock.Call(ctx, node, request.Address, request)
			if err == nil {
				return &pb.CallBackReply{}, nil
			}
			if !Passing(err) || backoff.Wait(ctx) != nil {
				return &pb.CallBackReply{Failure: err.Error()}, nil
			}
		}
	})
}
