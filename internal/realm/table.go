package realm

import (
	"container/heap"
	"iter"
	"slices"
)

// Span is the stretch of the timeline in which one state of a record was
// current. It was written when its shard had applied Born, and replaced when the
// shard had applied Died, so snapshot S saw it if Born < S <= Died.
type Span struct{ Born, Died Position }

// Forever is when a record that is still current dies.
const Forever = ^Position(0)

// Empty reports whether no snapshot can fall in the span.
func (s Span) Empty() bool { return s.Born >= s.Died }

// Within returns the part of s that lies in other.
func (s Span) Within(other Span) Span {
	return Span{max(s.Born, other.Born), min(s.Died, other.Died)}
}

// Tree is the directory tree with its history.
type Tree interface {
	// Parents yields a directory's parents, newest first, each with the part of
	// the span for which it was the parent. It may leave out a part in which no
	// live snapshot holds the directory.
	Parents(dir Ino, span Span) iter.Seq2[Ino, Span]
}

// Table lists the live snapshots. A snapshot holds what was under its directory
// in the tree as it stood then, so membership is worked out and never stored:
// making a realm or moving a directory touches nothing below it (R5, R7).
// The zero value is an empty table.
type Table struct {
	all   []Position // Ascending, as are the lists in byDir.
	byDir map[Ino][]Position
}

// Add records a snapshot. Only a recovery adds one that is not the newest.
func (t *Table) Add(sequence Position, dir Ino) {
	if t.byDir == nil {
		t.byDir = map[Ino][]Position{}
	}
	t.all = with(t.all, sequence)
	t.byDir[dir] = with(t.byDir[dir], sequence)
}

func with(ascending []Position, sequence Position) []Position {
	i, _ := slices.BinarySearch(ascending, sequence)
	return slices.Insert(ascending, i, sequence)
}

// Remove forgets a snapshot.
func (t *Table) Remove(sequence Position, dir Ino) {
	t.all = without(t.all, sequence)
	if t.byDir[dir] = without(t.byDir[dir], sequence); len(t.byDir[dir]) == 0 {
		delete(t.byDir, dir)
	}
}

// Clone returns a copy that shares nothing with the table.
func (t *Table) Clone() Table {
	clone := Table{slices.Clone(t.all), make(map[Ino][]Position, len(t.byDir))}
	for dir, sequences := range t.byDir {
		clone.byDir[dir] = slices.Clone(sequences)
	}
	return clone
}

// Any reports whether some live snapshot, of any directory, falls in the span.
func (t *Table) Any(span Span) bool { return len(during(t.all, span)) > 0 }

// stretch is a directory during a span.
type stretch struct {
	dir  Ino
	span Span
}

// lastParent returns the newest of a directory's parents in a span. If there is none, its
// dir is 0 and its span is empty.
func lastParent(tree Tree, of stretch) stretch {
	for parent, part := range tree.Parents(of.dir, of.span) {
		return stretch{parent, part}
	}
	return stretch{}
}

// Own returns the newest live snapshot in the span that is of the directory itself, or 0.
func (t *Table) Own(dir Ino, span Span) Position {
	if own := during(t.byDir[dir], span); len(own) > 0 {
		return own[len(own)-1]
	}
	return 0
}

// Newest returns the newest live snapshot in the span that holds the directory,
// or 0. It costs one search for each ancestor, however many snapshots there are.
func (t *Table) Newest(tree Tree, dir Ino, span Span) Position {
	return t.NewestOfAny(tree, []uint64{uint64(dir)}, span)
}

// NewestOfAny is Newest for a file that has links in several directories.
//
// The search goes back in time, and each snapshot that it finds narrows the rest to newer
// ones. In that order, what it has searched of a directory is always one span, so it climbs
// from a shared ancestor only with what is new. That is seldom: the tree keeps a former parent
// only for a snapshot that holds it, and the search ends when it has gone back to that one.
func (t *Table) NewestOfAny(tree Tree, dirs []uint64, span Span) (newest Position) {
	if !t.Any(span) {
		return 0
	}
	pending := make(frontier, 0, len(dirs)+4)
	add := func(dir Ino, span Span, resumed bool) {
		// Spans that have the same snapshots in them become equal.
		if live := during(t.all, span); len(live) > 0 {
			pending.add(lead{stretch{dir, Span{live[0] - 1, live[len(live)-1]}}, resumed})
		}
	}
	for _, dir := range dirs {
		add(Ino(dir), span, false)
	}
	var covered map[Ino]Position // How far back. One link alone never leads to the same stretch twice.
	if len(dirs) > 1 {
		covered = map[Ino]Position{}
	}
	for len(pending) > 0 && pending[0].span.Died > newest {
		next := pending.take()
		next.span.Born = max(next.span.Born, newest)
		if covered != nil && !next.resumed {
			if back, seen := covered[next.dir]; seen && back < next.span.Died {
				add(next.dir, Span{next.span.Born, back}, false)
				continue
			}
			covered[next.dir] = next.span.Born
		}
		if own := t.Own(next.dir, next.span); own != 0 {
			newest, next.span.Born = own, own
		}
		if !next.span.Empty() {
			parent := lastParent(tree, next.stretch)
			add(parent.dir, parent.span, false)
			add(next.dir, Span{next.span.Born, parent.span.Born}, true)
		}
	}
	return newest
}

// lead is a stretch that a search has still to look at.
type lead struct {
	stretch
	resumed bool // It is the rest of one that was begun, from before the directory last moved.
}

// frontier is a heap. The lead that ends last comes first, and of those that end together the longest.
type frontier []lead

func (f *frontier) add(l lead) {
	*f = append(*f, l)
	heap.Fix(f, len(*f)-1)
}

func (f *frontier) take() lead {
	first := (*f)[0]
	heap.Pop(f)
	return first
}

func (f *frontier) Len() int      { return len(*f) }
func (f *frontier) Swap(i, j int) { (*f)[i], (*f)[j] = (*f)[j], (*f)[i] }
func (f *frontier) Push(l any)    { *f = append(*f, l.(lead)) }

// Pop returns nothing, which spares each step an allocation.
func (f *frontier) Pop() any {
	*f = (*f)[:len(*f)-1]
	return nil
}

func (f *frontier) Less(i, j int) bool {
	a, b := (*f)[i].span, (*f)[j].span
	return a.Died > b.Died || a.Died == b.Died && a.Born < b.Born
}

// Eldest returns the oldest live snapshot in the span of the directory, or of an
// ancestor that it has been under from then until the span's end. It may be 0.
func (t *Table) Eldest(tree Tree, dir Ino, span Span) (eldest Position) {
	for next := (stretch{dir, span}); next.dir != 0 && next.span.Died == span.Died; next = lastParent(tree, next) {
		if own := during(t.byDir[next.dir], next.span); len(own) > 0 {
			eldest = Older(eldest, own[0])
		}
	}
	return eldest
}

// Older returns the older of two snapshots, where 0 stands for none.
func Older(a, b Position) Position {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Holders returns all live snapshots in the span that hold the directory, in no
// particular order.
func (t *Table) Holders(tree Tree, dir Ino, span Span) (holders []Position) {
	t.Ancestors(tree, dir, span, func(ancestor Ino, part Span) {
		holders = append(holders, during(t.byDir[ancestor], part)...)
	})
	return holders
}

// Earliest returns the first so many of Holders, in order. With own set it leaves out
// the snapshots of ancestors.
func (t *Table) Earliest(tree Tree, dir Ino, span Span, own bool, limit int) (holders []Position) {
	t.Ancestors(tree, dir, span, func(ancestor Ino, part Span) {
		if some := during(t.byDir[ancestor], part); ancestor == dir || !own {
			holders = append(holders, some[:min(len(some), limit)]...)
		}
	})
	slices.Sort(holders)
	return holders[:min(len(holders), limit)]
}

// Ancestors visits a directory and those that it has been under, each with the part
// of the span for which that was so. It may leave out a part that has no live snapshot.
func (t *Table) Ancestors(tree Tree, dir Ino, span Span, visit func(Ino, Span)) {
	for pending := []stretch{{dir, span}}; len(pending) > 0; {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if !t.Any(next.span) {
			continue
		}
		visit(next.dir, next.span)
		for parent, part := range tree.Parents(next.dir, next.span) {
			pending = append(pending, stretch{parent, part})
		}
	}
}

func during(sequences []Position, span Span) []Position {
	if span.Empty() {
		return nil
	}
	return sequences[upTo(sequences, span.Born):upTo(sequences, span.Died)]
}

// upTo counts the sequences that are no later than a position.
func upTo(sequences []Position, position Position) int {
	i, found := slices.BinarySearch(sequences, position)
	if found {
		i++
	}
	return i
}

func without(sequences []Position, sequence Position) []Position {
	if i, found := slices.BinarySearch(sequences, sequence); found {
		return slices.Delete(sequences, i, i+1)
	}
	return sequences
}
