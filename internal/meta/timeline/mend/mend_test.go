package mend

import (
	"context"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// The shard is sound, and makes up each page when it is asked, so only the job's memory grows.
func TestARecoverysMemoryDoesNotGrowWithTheTree(t *testing.T) {
	const few, many, room = 10_000, 50_000, 2 << 20
	small, large := heldByAJob(t, few), heldByAJob(t, many)
	if large-small > room {
		t.Errorf("a recovery held %d bytes for %d directories, and %d for %d: %d more for each", small, few, large, many, (large-small)/(many-few))
	}
}

// heldByAJob returns the most memory that was in use as a listing of the shard ended.
func heldByAJob(t *testing.T, dirs uint64) (most int) {
	synctest.Test(t, func(t *testing.T) {
		before := liveBytes()
		router := serveSurveys(t, 1, func(request *pb.SurveyRequest) *pb.SurveyReply {
			page := soundPage(request, dirs)
			if len(page.Resume) == 0 {
				most = max(most, liveBytes()-before)
			}
			return page
		})
		job := &Job{
			Router:    router,
			Timeline:  soundTimeline(dirs),
			Standings: []*pb.ShardStanding{{}},
			Commit:    func(_ context.Context, batch *pb.Mend) error { return fmt.Errorf("a sound tree is changed: %v", batch) },
		}
		if err := job.Run(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
	return most
}

// serveSurveys returns the way to some shards that answer nothing else.
func serveSurveys(t *testing.T, shards int, survey func(*pb.SurveyRequest) *pb.SurveyReply) *wire.Router {
	network := simnet.New(1)
	t.Cleanup(network.Close)
	meta := wire.NewNode(network.Node("meta"))
	wire.Survey.Handle(meta, func(_ context.Context, request *pb.SurveyRequest) (*pb.SurveyReply, error) {
		return survey(request), nil
	})
	stop, err := meta.Listen("meta")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	cluster, _ := roster.Found([]string{"meta"}, shards, 0)
	return wire.NewRouter(wire.NewNode(network.Node("leader")), []string{"meta"}, cluster)
}

func soundTimeline(dirs uint64) Timeline {
	record := func(i uint64) *pb.TimelineDir {
		link := soundLink(i)
		return &pb.TimelineDir{Parent: link.Parent, Name: link.Name, Shards: []uint32{1}}
	}
	return Timeline{
		Era: dirs + 10,
		Dirs: func(yield func(uint64, *pb.TimelineDir) bool) {
			for i := uint64(0); i < dirs && yield(soundLink(i).Dir, record(i)); {
				i++
			}
		},
		Dir: func(ino uint64) *pb.TimelineDir {
			if ino == root {
				return &pb.TimelineDir{Shards: []uint32{1}}
			}
			first, second := soundLink(0).Dir, soundLink(1).Dir
			return record((ino - first) / (second - first))
		},
	}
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
