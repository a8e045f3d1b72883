package realm

import (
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

// Add records a snapshot, which must be newer than all others.
func (t *Table) Add(sequence Position, dir Ino) {
	if t.byDir == nil {
		t.byDir = map[Ino][]Position{}
	}
	t.all = append(t.all, sequence)
	t.byDir[dir] = append(t.byDir[dir], sequence)
}

// Remove forgets a snapshot.
func (t *Table) Remove(sequence Position, dir Ino) {
	t.all = without(t.all, sequence)
	if t.byDir[dir] = without(t.byDir[dir], sequence); len(t.byDir[dir]) == 0 {
		delete(t.byDir, dir)
	}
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

// Newest returns the newest live snapshot in the span that holds the directory,
// or 0. It costs one search for each ancestor, however many snapshots there are.
func (t *Table) Newest(tree Tree, dir Ino, span Span) Position {
	return t.newest(tree, stretch{dir, span}, nil)
}

// NewestOfAny is Newest for a file that has links in several directories. It searches
// the ancestors that they share only once.
func (t *Table) NewestOfAny(tree Tree, dirs []uint64, span Span) (newest Position) {
	var searched map[stretch]bool
	if len(dirs) > 1 {
		searched = map[stretch]bool{}
	}
	for _, dir := range dirs {
		if holder := t.newest(tree, stretch{Ino(dir), span}, searched); holder != 0 {
			newest, span.Born = holder, holder
		}
	}
	return newest
}

// newest climbs along the latest parents, and comes back for the earlier ones. Each
// snapshot that it finds narrows the rest of the search to newer ones. If searched is
// not nil, it notes there what it has searched, and skips what it finds there.
func (t *Table) newest(tree Tree, start stretch, searched map[stretch]bool) (newest Position) {
	pending := append(make([]stretch, 0, 16), start)
	for len(pending) > 0 {
		next := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		next.span.Born = max(next.span.Born, newest)
		live := during(t.all, next.span)
		if len(live) == 0 {
			continue
		}
		// Spans that have the same snapshots in them become equal.
		next.span = Span{live[0] - 1, live[len(live)-1]}
		if searched[next] {
			continue
		} else if searched != nil {
			searched[next] = true
		}
		if own := during(t.byDir[next.dir], next.span); len(own) > 0 {
			newest = own[len(own)-1]
			next.span.Born = newest
		}
		if next.span.Empty() {
			continue
		}
		parent := lastParent(tree, next)
		if earlier := (Span{next.span.Born, parent.span.Born}); !earlier.Empty() {
			pending = append(pending, stretch{next.dir, earlier})
		}
		pending = append(pending, parent)
	}
	return newest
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
