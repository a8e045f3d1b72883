package shard

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// punching returns a step that punches holes in a file of so many objects, and then writes some.
func (w *world) punching(path string, count uint64, holes []*pb.Hole, indexes ...uint64) *pb.Step {
	step := w.changing(path, count*realm.ObjectSize, count*realm.ObjectSize, indexes...)
	step.GetChanges().Files[0].Holes = holes
	return step
}

func hole(first, end uint64) *pb.Hole {
	return &pb.Hole{From: first * realm.ObjectSize, To: end * realm.ObjectSize}
}

func (c content) without(holes []*pb.Hole) content {
	left := content{}
	for index, object := range c {
		start := index * realm.ObjectSize
		for _, hole := range holes {
			if start < hole.To {
				object[1] = min(object[1], hole.From-min(hole.From, start))
			}
		}
		if object[1] > 0 {
			left[index] = object
		}
	}
	return left
}

func TestWhatAPunchHasRemovedNeverShowsAgain(t *testing.T) {
	const count = 60
	for seed := range uint64(3) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 2))
		live, kept := content{}, map[*pb.Snapshot]content{}
		w.do(w.changing("/cache", 0, count*realm.ObjectSize))
		ino := w.ino("/cache")
		for range 60 {
			drops := 1 + random.IntN(4)
			w.shards[1].dropsPerCommand = drops
			switch n := random.IntN(10); {
			case n < 5:
				edges := slices.Sorted(slices.Values(random.Perm(count)[:4]))
				holes := []*pb.Hole{hole(uint64(edges[0]), uint64(edges[1])), hole(uint64(edges[2]), uint64(edges[3]))}
				holes[random.IntN(2)].From++
				step := w.punching("/cache", count, holes, slices.DeleteFunc(upTo(count), func(uint64) bool { return random.IntN(3) > 0 })...)
				had := w.records(ino)
				w.do(step)
				if dropped := had - w.records(ino); dropped > drops+len(holes) {
					t.Fatalf("one command dropped %d objects", dropped)
				}
				live = live.without(holes).after(step.GetChanges().Files[0])
			case n < 6:
				snapshot := w.snapshot("/")
				kept[snapshot] = live
				w.shows(w.cloneOf(ino, snapshot), realm.Live, live)
			default:
				w.sweepOnce()
			}
			w.shows(ino, realm.Live, live)
			for snapshot, want := range kept {
				w.shows(ino, realm.Position(snapshot.Sequence), want)
			}
		}
		for w.sweepOnce() {
		}
		if w.records(ino) != len(live) {
			t.Errorf("after the sweep the file has %d records for %d objects", w.records(ino), len(live))
		}
	}
}

func TestHolesThatMakeNoSenseAreRefused(t *testing.T) {
	const count = 100
	w := newWorld(t)
	w.do(w.punching("/cache", count, nil, upTo(count)...))
	var many []*pb.Hole
	for i := range uint64(wire.MaxHoles + 1) {
		many = append(many, hole(i, i+1))
	}
	for name, holes := range map[string][]*pb.Hole{
		"too many": many, "overlapping": {hole(0, 2), hole(1, 3)}, "backwards": {hole(2, 1)},
		"ending inside an object": {{From: 0, To: 1}}, "beyond the file": {hole(0, count+1)},
	} {
		if errno := w.try(w.punching("/cache", count, holes)); errno != syscall.EINVAL {
			t.Errorf("%s: got %v", name, errno)
		}
	}
}

func TestAnUnnamedFileIsReapedUnlessItIsBeingLinked(t *testing.T) {
	w := newWorld(t)
	w.mkdir("/a", "/b")
	unnamed := func() realm.Ino {
		step := &pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: &pb.Place{Dir: uint64(w.ino("/a"))}, Mode: syscall.S_IFREG, Unnamed: true}}}
		return realm.Ino(w.offer(w.next(), step).(*answer).outcomes[0].Inodes[0].Ino)
	}
	linking := func(ino realm.Ino, path string) *pb.Step {
		return &pb.Step{Op: &pb.Step_Link{Link: &pb.Link{Ino: uint64(ino), Place: w.place(path)}}}
	}
	wanted, abandoned := unnamed(), unnamed()
	link := w.begin(linking(wanted, "/b/frame"))
	if !link.prepare() {
		t.Fatal("the link was refused")
	}
	(&gallery{world: w}).reap()
	link.decide(true)
	w.advance()
	(&gallery{world: w}).reap()
	if w.read(wanted).Inode(wanted, realm.Live).GetLinks() != 1 || w.read(abandoned).Inode(abandoned, realm.Live) != nil {
		t.Error("the wrong files are left")
	}
	w.do(w.removing("/b/frame"))
	if errno := w.try(linking(wanted, "/a/again")); errno != syscall.ENOENT {
		t.Errorf("a link to a file that has lost its name got %v", errno)
	}
}
