package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/client"
)

// With so few names, directories often take each other's paths, and files return to theirs.
func TestADiffLeadsFromTheOldTreeToTheNew(t *testing.T) {
	t.Parallel()
	supervise(t, func(s supervised) {
		for round := range uint64(50) {
			random, top := rand.New(rand.NewPCG(round, 0)), fmt.Sprint("x", round)
			s.write(top+"/s/a/f", "1", top+"/s/a/a/f", "2", top+"/s/b/f", "3", top+"/s/b/a/f", "4")
			s.shuffle(random, top, 20)
			first, was := s.snapshot(top, "first"), s.contents(top, ".")
			s.shuffle(random, top, 60)
			second, is := s.snapshot(top, "second"), s.contents(top, ".")
			for _, name := range []string{"", "s"} {
				changes, err := s.boss.Diff(s.ctx, client.Place{Dir: s.dir(top).Dir, Name: name}, first.Sequence, 0, client.DiffOptions{})
				s.must(err)
				if err := replay(changes, was, is); err != nil {
					t.Fatalf("round %d, name %q: %v in %v", round, name, err, changes)
				}
				changes, err = s.boss.Diff(s.ctx, client.Place{Dir: s.dir(top).Dir, Name: name}, second.Sequence, first.Sequence, client.DiffOptions{})
				s.must(err)
				if err := replay(changes, is, was); err != nil {
					t.Fatalf("round %d, name %q, backwards: %v in %v", round, name, err, changes)
				}
			}
		}
	})
}

// shuffle tries changes below top/s at random. Many are refused.
func (s supervised) shuffle(random *rand.Rand, top string, tries int) {
	dir := func() string { return top + "/s/" + pick(random, "a", "b", "c", "a/a", "b/a", "c/a") }
	for range tries {
		switch one, other := dir(), dir(); random.IntN(10) {
		case 0, 1, 2:
			_ = s.a.Rename(s.ctx, one, other, 0)
		case 3, 4:
			_ = s.a.Rename(s.ctx, one+"/f", other+"/f", 0)
		case 5:
			_ = s.a.Mkdir(s.ctx, one, 0o755)
		case 6:
			_ = s.a.Rmdir(s.ctx, one)
		case 7:
			_ = s.a.Link(s.ctx, one+"/f", other+"/f")
		case 8:
			_ = s.a.Unlink(s.ctx, one+"/f")
		default:
			_ = s.a.WriteFile(s.ctx, one+"/f", fmt.Append(nil, random.Uint64()))
		}
	}
}

// contents has the bytes of each path below top/dir, and "/" for a directory.
func (s supervised) contents(top, dir string) map[string]string {
	entries, err := s.a.ReadDir(s.ctx, path.Join(top, dir))
	s.must(err)
	all := map[string]string{}
	for _, e := range entries {
		if at := path.Join(dir, e.Name); e.Name == "f" {
			data, err := s.a.ReadFile(s.ctx, path.Join(top, at))
			s.must(err)
			all[at] = string(data)
		} else {
			all[at] = "/"
			maps.Copy(all, s.contents(top, at))
		}
	}
	return all
}

// replay reads a diff as a person would: what has no line has stayed in its directory, as it was.
func replay(changes []client.Change, was, is map[string]string) error {
	said := map[client.ChangeKind]map[string]bool{client.Added: {}, client.Changed: {}, client.Removed: {}, client.Renamed: {}}
	sources, left := map[string]string{".": "."}, maps.Clone(was)
	for _, change := range changes {
		switch said[change.Kind][change.Path] = true; change.Kind {
		case client.Removed:
			delete(left, change.Path)
		case client.Renamed:
			sources[change.Path] = change.From
		case client.Added, client.Changed:
		}
	}
	for _, at := range slices.Sorted(maps.Keys(is)) {
		if said[client.Added][at] {
			continue
		}
		if dir := sources[path.Dir(at)]; dir != "" && !said[client.Renamed][at] {
			sources[at] = path.Join(dir, path.Base(at))
		}
		old, found := left[sources[at]]
		if !found || old != is[at] && !said[client.Changed][at] {
			return fmt.Errorf("%s is not explained", at)
		}
		delete(left, sources[at])
	}
	if len(left) > 0 {
		return fmt.Errorf("nothing says what became of %v", left)
	}
	return nil
}
