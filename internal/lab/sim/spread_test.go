package sim

import (
	"fmt"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
)

// mkdirAll returns the shard of the directory that it has made.
func (s *scene) mkdirAll(format string, args ...any) realm.Shard {
	s.t.Helper()
	path := fmt.Sprintf(format, args...)
	s.must(s.a.MkdirAll(s.ctx, path, 0o755))
	dir, err := s.a.Resolve(s.ctx, path)
	s.must(err)
	return realm.Ino(dir.Ino).Shard()
}

func TestShotsSpreadAtAnyDepthAndEachStaysOnOneShard(t *testing.T) {
	play(t, Options{Shards: 4}, func(s *scene) {
		const sequence = "mnt/prod/studio/shows/heron/sq12"
		shots := map[realm.Shard]int{}
		for shot := range 24 {
			shots[s.mkdirAll("%s/sh%d", sequence, shot)]++
		}
		for shard := range realm.Shard(4) {
			if shots[shard+1] < 4 {
				t.Errorf("the shards have these numbers of shots: %v", shots)
			}
		}
		home := s.mkdirAll("%s/sh23", sequence)
		for i := range 20 {
			if s.mkdirAll("%s/sh23/department%d", sequence, i) != home || s.mkdirAll("%s/sh23/render/beauty/v%d", sequence, i) != home {
				t.Fatalf("directory %d of a shot is not on the shot's shard", i)
			}
		}
	})
}

// Here the first wide directory is far above the shots, so only the tree's size spreads them.
func TestALargeTreeSpreadsWhileItIsLarge(t *testing.T) {
	play(t, Options{Shards: 4}, func(s *scene) {
		for i := range 8 {
			s.mkdirAll("x/other%d", i)
		}
		const old, young = "x/prod/shows/heron/sq12", "x/prod/shows/heron/sq13"
		s.mkdirAll("%s", young)
		for i := range 256 {
			s.mkdirAll("%s/sh0/v%d", old, i)
		}
		spreads := func(sequence string, first int) bool {
			return s.mkdirAll("%s/sh%d", sequence, first) != s.mkdirAll("%s/sh%d", sequence, first+1)
		}
		if !spreads(old, 1) || spreads(young, 1) {
			t.Error("the large sequence, and no other, should spread its shots")
		}
		s.must(s.a.Rename(s.ctx, old+"/sh0", young+"/sh0", 0))
		if spreads(old, 3) || !spreads(young, 3) {
			t.Error("the size has not moved with the directory")
		}
		for i := range 20 {
			s.must(s.a.Rmdir(s.ctx, fmt.Sprintf("%s/sh0/v%d", young, i)))
		}
		if spreads(young, 5) {
			t.Error("removed directories still count")
		}
	})
}

func TestANewSequenceBesideLargeOnesSpreadsFromItsFirstShot(t *testing.T) {
	play(t, Options{Shards: 4}, func(s *scene) {
		const show = "x/prod/studio/shows/heron"
		for i := range 520 {
			s.mkdirAll("%s/sq12/sh%d/v%d", show, i/40, i)
		}
		first, second := s.mkdirAll("%s/sq13/sh1", show), s.mkdirAll("%s/sq13/sh2", show)
		if first == second || s.mkdirAll("%s/sq13/sh1/render", show) != first || s.mkdirAll("%s/sq13/sh1/comp", show) != first {
			t.Error("the new shots should have a shard each")
		}
	})
}

func TestAFewShowsSpreadBelowALongPath(t *testing.T) {
	play(t, Options{Shards: 4}, func(s *scene) {
		shards := map[realm.Shard]bool{}
		for show := range 4 {
			shards[s.mkdirAll("prod/studio/shows/show%d/sq1/sh1", show)] = true
		}
		if len(shards) != 4 {
			t.Errorf("four shows are on the shards %v", shards)
		}
	})
}
