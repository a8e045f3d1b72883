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

func (l *leader) glance(ctx context.Context, request *pb.GlanceRequest) (*pb.GlanceReply, error) {
	reply := &pb.GlanceReply{}
	for some := range slices.Chunk(request.Inos, trimBudget) { // Commits get their turn in between.
		weight := 0
		l.group.View(func(state pebble.Reader) {
			s := scopeOf(ctx, l.machine.records.Read(state))
			for _, ino := range some {
				file := s.Inode(realm.Ino(ino), realm.Live)
				weight += wire.InodeWeight(file) + s.climbWeight(file)
				if file != nil && s.hasOrWrites(request.Header.Session, file, realm.Live) {
					reply.Files = append(reply.Files, &pb.GlanceReply_File{Ino: ino, Size: file.Size, Uid: file.Uid, Gid: file.Gid})
				}
			}
		})
		if err := wire.Charge(ctx, wire.Cost{Work: time.Duration(weight) * readWork}); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// climbWeight is for the directories that are read to judge whether a live inode, which may be nil, is inside.
func (s scope) climbWeight(inode *pb.Inode) (weight int) {
	if s.all() {
		return 0
	}
	from := inode.GetParents()
	if realm.Ino(inode.GetIno()).IsDir() {
		from = []uint64{inode.GetIno()}
	}
	for dir := range s.Above(realm.Live, from...) {
		if weight += wire.AncestorWeight; slices.Contains(s.Subtrees, dir) {
			break
		}
	}
	return weight
}
