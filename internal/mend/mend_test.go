package mend

import (
	"context"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// The shard is sound, and makes up each page when it is asked, so only the job's memory grows.
func TestARecoverysMemoryDoesNotGrowWithTheTree(t *testing.T) {
	known.Bug(t, "recovery-holds-every-directory", func(t *testing.T) {
		const few, many, room = 10_000, 50_000, 2 << 20
		small, large := heldByAJob(t, few), heldByAJob(t, many)
		if large-small > room {
			t.Errorf("a recovery held %d bytes for %d directories, and %d for %d: %d more for each", small, few, large, many, (large-small)/(many-few))
		}
	})
}

// heldByAJob returns the most memory that was in use as a listing of the shard ended.
func heldByAJob(t *testing.T, dirs uint64) (most int) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		defer network.Close()
		before, shard := liveBytes(), wire.NewNode(network.Node("meta"))
		wire.Survey.Handle(shard, func(_ context.Context, request *pb.SurveyRequest) (*pb.SurveyReply, error) {
			page := soundPage(request, dirs)
			if len(page.Resume) == 0 {
				most = max(most, liveBytes()-before)
			}
			return page, nil
		})
		stop, err := shard.Listen("meta")
		if err != nil {
			t.Skip(err)
		}
		defer stop()
		cluster, _ := roster.Found([]string{"meta"}, 1, 0)
		job := &Job{
			Router:    wire.NewRouter(wire.NewNode(network.Node("leader")), []string{"meta"}, cluster),
			Timeline:  Timeline{Era: dirs + 10, Dirs: map[uint64]*pb.TimelineDir{}},
			Standings: []*pb.ShardStanding{{}},
			Commit:    func(_ context.Context, batch *pb.Mend) error { return fmt.Errorf("a sound tree is changed: %v", batch) },
		}
		for i := range dirs {
			link := soundLink(i)
			job.Timeline.Dirs[link.Dir] = &pb.TimelineDir{Parent: link.Parent, Name: link.Name, Shards: []uint32{1}}
		}
		if err := job.Run(t.Context()); err != nil {
			t.Skip(err) // A failure would pass for the bug.
		}
	})
	return most
}

// soundLink returns the place of one directory in a tree that has ten in each.
func soundLink(i uint64) *pb.Decision_Move {
	number := func(i uint64) uint64 { return uint64(realm.DirIno(1, realm.Position(i+2))) }
	link := &pb.Decision_Move{Dir: number(i), Parent: root, Name: fmt.Appendf(nil, "shot%06d", i)}
	if i >= 10 {
		link.Parent = number(i/10 - 1)
	}
	return link
}

func soundPage(request *pb.SurveyRequest, dirs uint64) *pb.SurveyReply {
	page, first := &pb.SurveyReply{}, uint64(0)
	if len(request.Resume) > 0 {
		first = kv.Key(request.Resume).UintAt(0)
	}
	end := min(first+1000, dirs)
	for i := first; i < end; i++ {
		switch link := soundLink(i); request.Kind {
		case pb.SurveyRequest_ENTRIES:
			page.Entries = append(page.Entries, &pb.Part_EntryEdit{Dir: link.Parent, Entry: &pb.Entry{Name: link.Name, Ino: link.Dir, Type: syscall.S_IFDIR}})
		case pb.SurveyRequest_INODES:
			page.Inodes = append(page.Inodes, &pb.Inode{Ino: link.Dir, Mode: syscall.S_IFDIR, Name: link.Name, Parents: []uint64{link.Parent}})
		case pb.SurveyRequest_TREE:
			page.Tree = append(page.Tree, link)
		}
	}
	if end < dirs {
		page.Resume = kv.Key(nil).Uint(end)
	}
	return page
}

func liveBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
