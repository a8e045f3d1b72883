package shard

import (
	"context"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// unchanged is a read of the live tree, since a deposed leader would miss a change.
func (l *leader) unchanged(ctx context.Context, request *pb.UnchangedRequest) (*pb.UnchangedReply, error) {
	reply := &pb.UnchangedReply{}
	_, err := l.read(ctx, 0, func(r records.Reader) error {
		reply.Sequence = uint64(r.Unchanged(realm.Ino(request.Dir)))
		return nil
	})
	return reply, err
}
