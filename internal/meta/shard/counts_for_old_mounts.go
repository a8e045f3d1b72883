package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A mount of level 3 reads a name's history only from the counts of that level, which level 4 does
// not keep (displaced.go). So for as long as such mounts are admitted, the answers have counts too.

// addCounts completes a reply before it is sent. The machine may still use the inodes and the outcomes in it.
func (l *leader) addCounts(reply any) {
	if roster.MountFloor(l.router.Cluster()) >= level.Four {
		return
	}
	var pages []*pb.ListReply
	switch reply := reply.(type) {
	case *pb.LookupReply:
		reply.Inode, reply.Dir, pages = withCounts(reply.Inode), withCounts(reply.Dir), reply.Listings
	case *pb.StatReply:
		reply.Inode, pages = withCounts(reply.Inode), reply.Listings
	case *pb.ListReply:
		pages = append(pages, reply)
	case *pb.SubtreeReply:
		pages = append(slices.Clip(reply.Listings), reply.Asked)
	case *pb.AcquireReply:
		reply.Inode = withCounts(reply.Inode)
	case *pb.CommitReply:
		reply.Outcomes = slices.Clone(reply.Outcomes)
		for i, outcome := range reply.Outcomes {
			if slices.ContainsFunc(outcome.Inodes, needsCounts) {
				reply.Outcomes[i] = proto.CloneOf(outcome)
				reply.Outcomes[i].Inodes = allWithCounts(outcome.Inodes)
			}
		}
	}
	for _, page := range pages {
		if page != nil && (needsCounts(page.Dir) || slices.ContainsFunc(page.Inodes, needsCounts)) {
			page.Dir, page.Inodes = withCounts(page.Dir), allWithCounts(page.Inodes)
		}
	}
}

func needsCounts(inode *pb.Inode) bool { return inode.GetDisplaced() != 0 || inode.GetReused() != 0 }

func withCounts(inode *pb.Inode) *pb.Inode {
	if needsCounts(inode) {
		inode = proto.CloneOf(inode)
		wire.HistoryOf(inode).FillCounts(inode)
	}
	return inode
}

func allWithCounts(inodes []*pb.Inode) (all []*pb.Inode) {
	for _, inode := range inodes {
		all = append(all, withCounts(inode))
	}
	return all
}
