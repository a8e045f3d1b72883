package realm

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// history is the whole tree at each position.
type history []map[Ino]Ino

func (h history) Parents(dir Ino, span Span) iter.Seq2[Ino, Span] {
	return func(yield func(Ino, Span) bool) {
		for at := min(span.Died, Position(len(h)-1)); at > span.Born; at-- {
			if parent := h[at][dir]; parent != 0 && !yield(parent, Span{at - 1, at}) {
				return
			}
		}
	}
}

func under(tree map[Ino]Ino, dir, ancestor Ino) bool {
	for dir != 0 && dir != ancestor {
		dir = tree[dir]
	}
	return dir != 0
}

func TestHoldersAreThoseThatHadTheDirectoryBelowThem(t *testing.T) {
	const dirs, positions = 6, 40
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func() Ino { return Ino(1 + random.IntN(dirs)) }
		var table Table
		live := map[Position]Ino{}
		past := history{{2: 1, 3: 1, 4: 2, 5: 4, 6: 3}}
		for at := Position(1); at <= positions; at++ {
			tree := maps.Clone(past[at-1])
			switch dir, parent, victim := pick(), pick(), Position(random.IntN(positions)); {
			case live[victim] != 0:
				table.Remove(victim, live[victim])
				delete(live, victim)
			case random.IntN(2) == 0:
				table.Add(at, dir)
				live[at] = dir
			case !under(tree, parent, dir):
				tree[dir] = parent
			}
			past = append(past, tree)
		}
		dir, span := pick(), Span{Position(random.IntN(positions)), Position(random.IntN(positions + 1))}
		want := []Position{0}
		for at := span.Born + 1; at <= span.Died; at++ {
			if live[at] != 0 && under(past[at], dir, live[at]) {
				want = append(want, at)
			}
		}
		if got := slices.Sorted(slices.Values(table.Holders(past, dir, span))); !slices.Equal(got, want[1:]) {
			t.Fatalf("seed %d: directory %d is held in %v by %v, want %v", seed, dir, span, got, want[1:])
		}
		if got := table.Newest(past, dir, span); got != want[len(want)-1] {
			t.Fatalf("seed %d: the newest holder of directory %d in %v is %d, want the last of %v", seed, dir, span, got, want)
		}
		dirs, newest := []uint64{uint64(pick()), uint64(pick()), uint64(dir), uint64(pick())}, Position(0)
		for _, dir := range dirs {
			newest = max(newest, table.Newest(past, Ino(dir), span))
		}
		if got := table.NewestOfAny(past, dirs, span); got != newest {
			t.Fatalf("seed %d: the newest holder of directories %d in %v is %d, want %d", seed, dirs, span, got, newest)
		}
	}
}

// broom is a chain of directories, numbered from the top, with all higher numbers at its
// bottom. Those came there at the given positions, and were in directory 1 before.
type broom struct {
	bottom Ino
	came   map[Ino]Position
	steps  int
}

func (b *broom) Parents(dir Ino, span Span) iter.Seq2[Ino, Span] {
	return func(yield func(Ino, Span) bool) {
		b.steps++
		since, before := span.Within(Span{b.came[dir], Forever}), span.Within(Span{0, b.came[dir]})
		if dir > 1 && (since.Empty() || yield(min(dir-1, b.bottom), since)) && !before.Empty() {
			yield(1, before)
		}
	}
}

func TestSharedAncestorsAreSearchedOnce(t *testing.T) {
	const depth, links, elsewhere = 100, 100, Ino(1000)
	for name, c := range map[string]struct {
		snapshotOf func(link Ino) Ino
		came       func(i Position) Position
		want       Position
	}{
		"each link has a newer snapshot": {func(link Ino) Ino { return link }, func(Position) Position { return 0 }, 2 * links},
		"each link came later":           {func(Ino) Ino { return elsewhere }, func(i Position) Position { return 2*i + 1 }, 0},
		"each link came earlier":         {func(Ino) Ino { return elsewhere }, func(i Position) Position { return 2*(links-i) - 1 }, 0},
	} {
		var table Table
		var dirs []uint64
		tree := &broom{bottom: depth, came: map[Ino]Position{}}
		for i := range Position(links) {
			link := Ino(depth + 1 + i)
			dirs, tree.came[link] = append(dirs, uint64(link)), c.came(i)
			table.Add(2*i+2, c.snapshotOf(link))
		}
		if newest := table.NewestOfAny(tree, dirs, Span{Died: Forever}); newest != c.want || tree.steps > depth+2*links {
			t.Errorf("%s: the search found snapshot %d in %d steps", name, newest, tree.steps)
		}
	}
}
