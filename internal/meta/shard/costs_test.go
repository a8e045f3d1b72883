package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// With -v, these tests print figures that docs/performance.md quotes.

func TestAContextIsTwoNumbersHoweverManySnapshotsThereAre(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "a/shot")
	w.write("a/shot/frame")
	w.advance()
	ino, dirs := w.ino("a/shot/frame"), []realm.Ino{w.ino("a"), w.ino("a/shot")}
	m, made := w.shards[ino.Shard()], 0
	for _, count := range []int{1, 2000, 20000} {
		var newest *pb.Snapshot
		news := &pb.Events{}
		for position := m.totals.Position + 1; made < count; made, position = made+1, position+1 {
			newest = &pb.Snapshot{Dir: uint64(dirs[made%2]), Sequence: position}
			news.Events = append(news.Events, &pb.Event{Position: position, What: &pb.Event_Created{Created: newest}})
		}
		w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Advance{Advance: news}})
		got := w.read(ino).ContextOf(w.read(ino).Inode(ino, realm.Live))
		if want := (&pb.Context{Realm: newest.Dir, Sequence: newest.Sequence}); !proto.Equal(got, want) {
			t.Errorf("with %d snapshots the context is {%v}, want {%v}", count, got, want)
		}
		t.Logf("%d snapshots: {%v} takes %d bytes", count, got, proto.Size(got))
	}
}

// trimCost deletes a snapshot and trims to the end, before the next is deleted: that
// is the most that it can cost.
func (w *world) trimCost(snapshot *pb.Snapshot) (visited, freed uint64) {
	w.delete(snapshot)
	for _, m := range w.shards {
		before, untrimmed := m.records.Old()
		for range (untrimmed + trimBudget - 1) / trimBudget {
			w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: trimBudget}})
		}
		if m.records.NeedsTrim() {
			w.Fatalf("trimming visits more than the %d records that were filed under the snapshot", untrimmed)
		}
		after, _ := m.records.Old()
		visited, freed = visited+untrimmed, freed+before-after
	}
	return visited, freed
}

// history snapshots a shot of 20 files, and after each snapshot rewrites some. At the
// end it rewrites all. Another shot has old versions too, and keeps them.
func (w *world) history(snapshots, rewritten int) (made []*pb.Snapshot) {
	const files = 20
	w.mkdir("a", "a/shot", "a/other")
	rewrite := func(dir string, count int, random *rand.Rand) {
		for _, i := range random.Perm(files)[:count] {
			w.write(fmt.Sprint(dir, "/", i))
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	rewrite("a/other", files, random)
	rewrite("a/shot", files, random)
	for range snapshots {
		w.snapshot("a/other")
		made = append(made, w.snapshot("a/shot"))
		rewrite("a/other", 1, random)
		rewrite("a/shot", rewritten, random)
	}
	rewrite("a/shot", files, random)
	return made
}

func TestTrimmingVisitsInProportionToWhatItFrees(t *testing.T) {
	const snapshots = 20
	orders := []struct {
		name    string
		arrange func([]*pb.Snapshot)
		most    func(shared float64) float64 // Visits for each record freed, if so many snapshots hold it.
	}{
		{"oldest first", func([]*pb.Snapshot) {}, func(float64) float64 { return 1 }},
		{"at random", func(s []*pb.Snapshot) {
			rand.New(rand.NewPCG(2, 2)).Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
		}, func(shared float64) float64 { return min(shared, 6) }},
		{"newest first", slices.Reverse[[]*pb.Snapshot], func(shared float64) float64 { return min(shared, 2) }},
	}
	for rewritten, shared := range map[int]float64{20: 1, 2: 10, 0: snapshots} {
		for _, order := range orders {
			w := newWorld(t)
			made := w.history(snapshots, rewritten)
			order.arrange(made)
			var visited, freed uint64
			for _, snapshot := range made {
				v, f := w.trimCost(snapshot)
				visited, freed = visited+v, freed+f
			}
			t.Logf("%d of 20 files rewritten each time, deleted %s: %d records visited, %d freed", rewritten, order.name, visited, freed)
			if freed < 40 || float64(visited) > order.most(shared)*float64(freed) {
				t.Error("that is too many visits, or too few records")
			}
		}
	}
}
