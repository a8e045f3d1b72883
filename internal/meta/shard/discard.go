package shard

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// discard applies one command's worth, and then leaves the log to the clients for as
// long as that took.
func (l *leader) discard(ctx context.Context, request *pb.DiscardRequest) (*pb.DiscardReply, error) {
	start := time.Now()
	reply, err := propose[pb.DiscardReply](ctx, l, &pb.ShardCommand{What: &pb.ShardCommand_Discard{Discard: request}})
	if err != nil {
		return nil, err
	}
	return reply, wire.Sleep(ctx, time.Since(start))
}

// discard turns some copies of an aborted restore into orphans, which are then reaped
// like any others. No snapshot holds them, and only other copies name them. A shard that
// does not know the restore was added after it began, and has none.
func (u *update) discard(request *pb.DiscardRequest) *pb.DiscardReply {
	if !u.restores[request.Restore].GetAborted() {
		return &pb.DiscardReply{}
	}
	first, end := realm.Copies(request.Restore)
	first, budget := max(first, realm.Ino(request.From.GetIno())), trimBudget
	if !request.From.GetInodes() {
		for dir, entry := range u.EntriesFrom(first, request.From.GetName(), end) {
			if budget == 0 || u.spent() {
				return &pb.DiscardReply{Next: &pb.Bookmark{Ino: uint64(dir), Name: entry.Name}}
			}
			budget--
			u.SetEntry(dir, &pb.Entry{Name: entry.Name})
		}
		return &pb.DiscardReply{Next: &pb.Bookmark{Inodes: true}}
	}
	for inode := range u.InodesFrom(first, end) {
		if budget == 0 || u.spent() {
			return &pb.DiscardReply{Next: &pb.Bookmark{Inodes: true, Ino: inode.Ino}}
		}
		budget--
		if inode.Links > 0 {
			inode = u.Edit(realm.Ino(inode.Ino))
			inode.Parents, inode.Links, inode.Voided = nil, 0, uint64(realm.Forever)
			u.noteOrphan(inode)
			u.putInode(inode)
		}
	}
	return &pb.DiscardReply{}
}
