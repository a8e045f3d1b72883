package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// sighting is what a path led to.
type sighting struct {
	ino      realm.Ino
	revision uint64
	version  *pb.Version
}

// picture is a snapshot, and the live tree below its directory as it was then.
type picture struct {
	*pb.Snapshot
	seen map[string]sighting
}

// gallery changes a tree at random, and remembers what each snapshot must show.
type gallery struct {
	*world
	random   *rand.Rand
	pictures []picture
}

func (g *gallery) look(path string, ino realm.Ino, seen map[string]sighting) map[string]sighting {
	s := sighting{ino: ino, revision: g.read(ino).Inode(ino, realm.Live).Revision}
	for object := range g.read(ino).Objects(ino, 0, 1, realm.Live) {
		s.version = object.Version
	}
	seen[path] = s
	for entry := range g.read(ino).Entries(ino, nil, realm.Live) {
		g.look(path+"/"+string(entry.Name), realm.Ino(entry.Ino), seen)
	}
	return seen
}

func (g *gallery) pick(seen map[string]sighting, dir bool) string {
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(seen)), func(path string) bool { return seen[path].ino.IsDir() != dir })
	return paths[g.random.IntN(len(paths))]
}

func (g *gallery) change() {
	g.advance()
	live := g.look("", realm.Root, map[string]sighting{})
	dir, file, fresh := g.pick(live, true), g.pick(live, false), fmt.Sprint(g.pick(live, true), "/", g.next())
	switch n := g.random.IntN(20); {
	case n < 8:
		g.pictures = append(g.pictures, picture{g.snapshot(dir), g.look("", g.ino(dir), map[string]sighting{})})
	case n < 12:
		g.write(file)
	case n < 14:
		g.write(fresh)
		g.do(g.removing(file))
	case n < 16:
		g.do(g.renaming(file, fresh))
	case n < 17:
		g.do(&pb.Step{Op: &pb.Step_Link{Link: &pb.Link{Ino: uint64(g.ino(file)), Place: g.place(fresh)}}})
	case n < 18: // The inode changes, and its object does not.
		g.apply(g.shards[g.ino(file).Shard()], &pb.ShardCommand{What: &pb.ShardCommand_Acquire_{
			Acquire: &pb.ShardCommand_Acquire{Session: g.session, Ino: uint64(g.ino(file))},
		}})
	case !strings.HasPrefix(fresh, dir+"/"):
		g.do(g.renaming(dir, fresh))
	}
}

// discard deletes a snapshot, mostly the newest, and now and then leaves it untrimmed.
func (g *gallery) discard() {
	i := len(g.pictures) - 1
	if g.random.IntN(3) == 0 {
		i = g.random.IntN(len(g.pictures))
	}
	if g.random.IntN(4) == 0 {
		g.delete(g.pictures[i].Snapshot)
	} else {
		g.drop(g.pictures[i].Snapshot)
	}
	g.pictures = slices.Delete(g.pictures, i, i+1)
}

// checkDiff wants the inodes below each directory of a snapshot that have been rewritten.
func (g *gallery) checkDiff(p picture, top string) {
	var got, want []realm.Ino
	for path, s := range p.seen {
		if strings.HasPrefix(path+"/", top+"/") && g.read(s.ino).Inode(s.ino, realm.Live).GetRevision() != s.revision {
			want = append(want, s.ino)
		}
	}
	for _, m := range g.shards {
		pairs, _ := m.records.Read(g.db).ChangedInodes(p.seen[top].ino, realm.Position(p.Sequence), realm.Live, 0)
		for _, pair := range pairs {
			got = append(got, realm.Ino(pair.Was.Ino))
		}
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, slices.Compact(want)) {
		g.Fatalf("below %q the inodes that changed since snapshot %d are %v, want %v", top, p.Sequence, got, want)
	}
}

// checkExclusive wants a byte for each version that nothing else shows.
func (g *gallery) checkExclusive(p picture) {
	alone := map[uint64]bool{}
	for _, s := range p.seen {
		alone[s.version.GetNumber()] = true
	}
	for _, other := range append(slices.Clone(g.pictures), picture{seen: g.look("", realm.Root, map[string]sighting{})}) {
		for _, s := range other.seen {
			if other.Snapshot != p.Snapshot {
				delete(alone, s.version.GetNumber())
			}
		}
	}
	var got uint64
	for _, m := range g.shards {
		got += m.records.Read(g.db).Exclusive(&pb.ExclusiveRequest{Snapshots: []uint64{p.Sequence}}, m.keys.orphans, 1<<20).Bytes[0]
	}
	if got != uint64(len(alone)) {
		g.Fatalf("snapshot %d alone holds %d bytes, want %d", p.Sequence, got, len(alone))
	}
}

// reap does away with the removed files, as the leaders would.
func (g *gallery) reap() {
	for _, m := range g.shards {
		for key := range kv.Under(g.db, m.keys.orphans) {
			orphan := &pb.ShardCommand_Orphan{Since: key.UintAt(len(m.keys.orphans)), Ino: key.LastUint()}
			g.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Reap_{Reap: &pb.ShardCommand_Reap{Orphans: []*pb.ShardCommand_Orphan{orphan}}}})
		}
	}
}

func (g *gallery) check() {
	g.audit()
	for _, p := range g.pictures {
		for path, s := range p.seen {
			if g.holds(p.Snapshot, path, s.version); s.ino.IsDir() {
				g.checkDiff(p, path)
			}
		}
		g.checkExclusive(p)
	}
}

// R7 and P3, with moved directories, renamed files and hard links.
func TestSnapshotsAndTheirDiffsSurviveDeletionsInAnyOrder(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g := &gallery{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 1))}
			g.mkdir("a", "b", "a/c", "a/c/d", "b/e")
			for _, path := range []string{"a/1", "b/2", "a/c/3", "a/c/d/4", "b/e/5"} {
				g.write(path)
			}
			for _, left := range []int{8, 8, 8, 0} {
				for len(g.pictures) < 16 {
					g.change()
				}
				g.reap()
				for len(g.pictures) > left {
					if g.discard(); len(g.pictures)%4 == 0 {
						g.check()
					}
				}
			}
			g.drop(g.snapshot(""))
			for id, m := range g.shards {
				if old, _ := m.records.Old(); old > 0 {
					t.Errorf("shard %d keeps %d old records for no snapshot", id, old)
				}
			}
		})
	}
}

func TestTrimmingYieldsToClientsUnlessItWouldFallBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pace trimPace
		var commits uint64
		var kept int
		for _, step := range []struct {
			name    string
			wait    time.Duration
			commits uint64
			kept    int
			records int
			rest    int
		}{
			{"a client commits", 0, 1, 0, trimBudget, trimRest},
			{"soon after", tick / 2, 0, 0, trimBudget, trimRest},
			{"all is quiet", tick, 0, 0, trimBudget, 0},
			{"a few overwrites", 0, 2, 4, trimBudget, trimRest},
			{"many overwrites", 0, 50, 100, 100 * trimLead, 0},
			{"a flood", 0, 1, 1 << 20, maxTrim, 0},
			{"only new files again", 0, 1, 0, trimBudget, trimRest},
		} {
			time.Sleep(step.wait)
			commits, kept = commits+step.commits, kept+step.kept
			if records, rest := pace.next(nodeLoad{commits, 1}, kept); records != step.records || rest != step.rest {
				t.Errorf("%s: %d records and a rest of %d, want %d and %d", step.name, records, rest, step.records, step.rest)
			}
		}
		if _, rest := pace.next(nodeLoad{commits + 1, 3}, kept); rest != 3*trimRest {
			t.Errorf("three shards of a node each rest %d times as long as they work", rest)
		}
	})
}

func TestAGreatDeletionHoldsBackNoOtherSnapshotsSpace(t *testing.T) {
	w := newWorld(t)
	w.mkdir("a", "a/great", "a/shot")
	rewrite := func() {
		for i := range 4 * trimBudget {
			w.write(fmt.Sprint("a/great/", i))
		}
	}
	rewrite()
	first := w.write("a/shot/frame")
	earlier := w.snapshot("a/shot")
	second := w.write("a/shot/frame")
	great, later := w.snapshot("a/great"), w.snapshot("a/shot")
	rewrite()
	w.write("a/shot/frame")
	for _, snapshot := range []*pb.Snapshot{great, earlier, later} {
		w.delete(snapshot)
	}
	w.apply(w.shards[w.ino("a/shot/frame").Shard()], &pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: trimBudget}})
	w.judges(first, pb.JudgeReply_RELEASED)
	w.judges(second, pb.JudgeReply_RELEASED)
}
