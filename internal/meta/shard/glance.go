package shard

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// readWork is what a unit of an inode's weight costs if the inode is only read.
const readWork = wire.WeightWork / 4

// climbWork is what a step from a directory to its parent costs, as in a commit.
const climbWork = wire.AncestorWeight * wire.WeightWork

func (l *leader) glance(ctx context.Context, request *pb.GlanceRequest) (*pb.GlanceReply, error) {
	reply := &pb.GlanceReply{}
	return reply, l.eachVisible(ctx, request.Header.Session, request.Inos, func(file *pb.Inode) {
		reply.Files = append(reply.Files, &pb.GlanceReply_File{
			Ino: file.Ino, Size: file.Size, Uid: file.Uid, Gid: file.Gid, Mode: file.Mode, Generation: file.Generation,
		})
	})
}

// eachVisible visits those of a request's inodes that exist, and that the caller may see. A short list can
// take much work, so the caller pays for every inode and directory that is read, before any more are.
func (l *leader) eachVisible(ctx context.Context, session uint64, inos []uint64, visit func(*pb.Inode)) error {
	for some := range slices.Chunk(inos, trimBudget) { // Commits get their turn in between.
		var weight, climbed int
		l.group.View(func(state pebble.Reader) {
			s := scopeOf(ctx, l.machine.records.Read(state).CountingClimbs(&climbed))
			for _, ino := range some {
				inode := s.Inode(realm.Ino(ino), realm.Live)
				if weight += wire.InodeWeight(inode); inode != nil && s.hasOrWrites(session, inode, realm.Live) {
					visit(inode)
				}
			}
		})
		if err := wire.Charge(ctx, wire.Cost{Work: time.Duration(weight)*readWork + time.Duration(climbed)*climbWork}); err != nil {
			return err
		}
	}
	return nil
}
