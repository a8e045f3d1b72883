package timeline

import (
	"context"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (l *leader) permitCheck(_ context.Context, request *pb.PermitCheckRequest) (*pb.PermitCheckReply, error) {
	return &pb.PermitCheckReply{Key: l.key.CheckKey(request.Serial)}, nil
}
