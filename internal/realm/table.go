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

// Newest returns the newest live snapshot in the span that holds the directory,
// or 0. It costs one search for each ancestor, however many snapshots there are.
func (t *Table) Newest(tree Tree, dir Ino, span Span) Position {
	var newest Position
	if own := during(t.byDir[dir], span); len(own) > 0 {
		newest = own[len(own)-1]
		span.Born = newest
	}
	if !t.Any(span) {
		return newest
	}
	for parent, part := range tree.Parents(dir, span) {
		if inherited := t.Newest(tree, parent, part); inherited != 0 {
			return inherited
		}
	}
	return newest
}

// Eldest returns the oldest live snapshot in the span of the directory, or of an
// ancestor that it has been under from then until the span's end. It may be 0.
func (t *Table) Eldest(tree Tree, dir Ino, span Span) (eldest Position) {
	if own := during(t.byDir[dir], span); len(own) > 0 {
		eldest = own[0]
	}
	for parent, part := range tree.Parents(dir, span) {
		if part.Died == span.Died {
			eldest = Older(eldest, t.Eldest(tree, parent, part))
		}
		break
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
	if !t.Any(span) {
		return
	}
	visit(dir, span)
	for parent, part := range tree.Parents(dir, span) {
		t.Ancestors(tree, parent, part, visit)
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
