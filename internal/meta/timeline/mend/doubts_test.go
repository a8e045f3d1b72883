package mend

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	testShards = 3
	testEra    = 1000
)

// groups has the records of a timeline and its shards.
type groups struct {
	random    *rand.Rand
	dirs      []uint64
	entries   []*pb.Part_EntryEdit
	inodes    []*pb.Inode
	trees     [testShards + 1]map[uint64]*pb.TimelineDir // The first is the timeline's.
	snapshots []*pb.Snapshot
}

func pick[T any](g *groups, from []T) T { return from[g.random.IntN(len(from))] }

func soundGroups(seed uint64) *groups {
	g := &groups{random: rand.New(rand.NewPCG(seed, 0)), dirs: []uint64{root}}
	for i := range g.trees {
		g.trees[i] = map[uint64]*pb.TimelineDir{}
	}
	g.trees[0][root] = &pb.TimelineDir{Shards: []uint32{1, 2, 3}}
	for i := range uint64(80) {
		shard, parent, name := realm.Shard(1+g.random.IntN(testShards)), pick(g, g.dirs), fmt.Append(nil, g.random.Uint32())
		inode := &pb.Inode{Ino: uint64(realm.FileIno(shard, i+2)), Mode: syscall.S_IFREG, Name: name, Parents: []uint64{parent}}
		if i%2 == 0 {
			if i == 0 && seed%4 == 0 {
				name = fmt.Append(nil, FoundPrefix, testEra)
			}
			inode.Ino, inode.Mode, inode.Name = uint64(realm.DirIno(shard, realm.Position(i+2))), syscall.S_IFDIR, name
			g.dirs = append(g.dirs, inode.Ino)
			for _, tree := range g.trees {
				tree[inode.Ino] = &pb.TimelineDir{Parent: parent, Name: name, Shards: []uint32{1, 2, 3}}
			}
			g.snapshots = append(g.snapshots, &pb.Snapshot{Dir: inode.Ino, Sequence: i + 2, Name: name})
		} else if i%3 == 0 {
			inode.Parents = append(inode.Parents, pick(g, []uint64{0, parent, pick(g, g.dirs)}))
		}
		for k, dir := range inode.Parents {
			if dir != 0 {
				g.name(dir, append(bytes.Repeat([]byte("+"), k), name...), inode)
			}
		}
		g.inodes = append(g.inodes, inode)
	}
	return g
}

func (g *groups) name(dir uint64, name []byte, inode *pb.Inode) {
	g.entries = append(g.entries, &pb.Part_EntryEdit{Dir: dir, Entry: &pb.Entry{Name: name, Ino: inode.Ino, Type: inode.Mode}})
}

// damage changes one record, or takes away all that tell of one directory but the names in it.
func (g *groups) damage() {
	inode, entry, dir, tree := pick(g, g.inodes), pick(g, g.entries), pick(g, g.dirs[1:]), pick(g, g.trees[:])
	switch g.random.IntN(10) {
	case 0:
		g.inodes = slices.DeleteFunc(g.inodes, func(other *pb.Inode) bool { return other == inode })
	case 1:
		g.entries = slices.DeleteFunc(g.entries, func(other *pb.Part_EntryEdit) bool { return other == entry })
	case 2:
		g.name(dir, fmt.Append(nil, g.random.Uint32()), inode)
	case 3:
		entry.Dir = dir
	case 4:
		entry.Entry.Name = fmt.Append(nil, g.random.Uint32())
	case 5:
		inode.Parents = pick(g, [][]uint64{nil, {dir}, append(inode.Parents, dir)})
	case 6:
		delete(tree, dir)
	case 7:
		tree[dir] = &pb.TimelineDir{Parent: pick(g, []uint64{0, root})}
	case 8:
		if record := g.trees[0][dir]; record != nil {
			record.Shards = nil
		}
	case 9:
		g.inodes = slices.DeleteFunc(g.inodes, func(other *pb.Inode) bool { return other.Ino == dir })
		g.entries = slices.DeleteFunc(g.entries, func(other *pb.Part_EntryEdit) bool { return other.Entry.Ino == dir })
		for _, tree := range g.trees {
			delete(tree, dir)
		}
	}
}

func (g *groups) survey(request *pb.SurveyRequest) *pb.SurveyReply {
	shard, page := realm.Shard(request.Header.Shard), &pb.SurveyReply{}
	switch request.Kind {
	case pb.SurveyRequest_ENTRIES:
		page.Entries = slices.DeleteFunc(slices.Clone(g.entries), func(e *pb.Part_EntryEdit) bool { return realm.Ino(e.Dir).Shard() != shard })
		slices.SortFunc(page.Entries, func(a, b *pb.Part_EntryEdit) int {
			return cmp.Or(cmp.Compare(a.Dir, b.Dir), bytes.Compare(a.Entry.Name, b.Entry.Name))
		})
	case pb.SurveyRequest_INODES:
		all := append([]*pb.Inode{{Ino: root, Mode: syscall.S_IFDIR}}, g.inodes...)
		page.Inodes = slices.DeleteFunc(all, func(inode *pb.Inode) bool { return realm.Ino(inode.Ino).Shard() != shard })
	case pb.SurveyRequest_TREE:
		for ino, dir := range g.trees[shard] {
			page.Tree = append(page.Tree, &pb.Decision_Move{Dir: ino, Parent: dir.Parent, Name: dir.Name})
		}
	case pb.SurveyRequest_SNAPSHOTS:
		page.Snapshots = g.snapshots
	}
	return page
}

func TestAJobThatLeavesOutSoundBranchesMendsTheSame(t *testing.T) {
	everything := newTally()
	for i := range everything.cells {
		everything.cells[i] = 1
	}
	synctest.Test(t, func(t *testing.T) {
		var g *groups
		router := serveSurveys(t, testShards, func(request *pb.SurveyRequest) *pb.SurveyReply { return g.survey(request) })
		for seed := range uint64(200) {
			g = soundGroups(seed)
			for range seed % 12 {
				g.damage()
			}
			var batches []*pb.Mend
			job := &Job{
				Router: router, Standings: slices.Repeat([]*pb.ShardStanding{{}}, testShards),
				Timeline: Timeline{
					Era: testEra, Snapshots: g.snapshots,
					Dirs: maps.All(g.trees[0]), Dir: func(ino uint64) *pb.TimelineDir { return g.trees[0][ino] },
				},
				Commit: func(_ context.Context, batch *pb.Mend) error { batches = append(batches, batch); return nil },
			}
			if err := job.mend(t.Context(), everything); err != nil {
				t.Fatal(err)
			}
			want := batches
			batches = nil
			if err := job.Run(t.Context()); err != nil {
				t.Fatal(err)
			}
			if !slices.EqualFunc(batches, want, func(a, b *pb.Mend) bool { return proto.Equal(a, b) }) {
				t.Fatalf("seed %d: the job commits\n%v\nand with the whole tree in hand\n%v", seed, batches, want)
			}
		}
	})
}
