// Package spans has ranges of a file's bytes, and sets of them.
package spans

import (
	"math"
	"os"
	"slices"
	"sort"
)

// Span is the bytes of a file from Start up to, but not including, End.
type Span struct{ Start, End uint64 }

// PageSize is the size of the kernel's pages.
var PageSize = uint64(os.Getpagesize())

// WholeFile has every byte that a file can have.
var WholeFile = Span{0, math.MaxInt64}

// Of returns the span from start to end.
func Of(start, end uint64) Span { return Span{start, end} }

// At returns the span that data takes at an offset.
func At(offset uint64, data []byte) Span { return Span{offset, offset + uint64(len(data))} }

// IsEmpty reports whether the span has no bytes.
func (s Span) IsEmpty() bool { return s.End <= s.Start }

// WholePages widens a span to the pages that it touches.
func (s Span) WholePages() Span {
	return Span{s.Start / PageSize * PageSize, (s.End + PageSize - 1) / PageSize * PageSize}
}

// ByPages yields the parts of a span that lie in one page each.
func (s Span) ByPages(yield func(Span) bool) {
	for s.Start < s.End {
		part := Span{s.Start, min(s.End, (s.Start/PageSize+1)*PageSize)}
		if s.Start = part.End; !yield(part) {
			return
		}
	}
}

// Set is a set of bytes. Its elements are in order, and neither overlap nor touch.
type Set []Span

// touching returns the indexes, from and to, of the elements that overlap or touch s.
func (all Set) touching(s Span) (from, to int) {
	from = sort.Search(len(all), func(i int) bool { return all[i].End >= s.Start })
	to = sort.Search(len(all), func(i int) bool { return all[i].Start > s.End })
	return from, to
}

// Add puts the bytes of s into the set.
func (all *Set) Add(s Span) {
	from, to := all.touching(s)
	if from < to {
		s = Span{min(s.Start, (*all)[from].Start), max(s.End, (*all)[to-1].End)}
	}
	*all = slices.Replace(*all, from, to, s)
}

// Remove takes the bytes of s out of the set.
func (all *Set) Remove(s Span) {
	from, to := all.touching(s)
	if from == to {
		return
	}
	rests := []Span{{(*all)[from].Start, s.Start}, {s.End, (*all)[to-1].End}}
	*all = slices.Replace(*all, from, to, slices.DeleteFunc(rests, Span.IsEmpty)...)
}

// Gaps returns the parts of s that are not in the set.
func (all Set) Gaps(s Span) []Span {
	var gaps []Span
	from, to := all.touching(s)
	for _, taken := range all[from:to] {
		gaps = append(gaps, Span{s.Start, taken.Start})
		s.Start = taken.End
	}
	return slices.DeleteFunc(append(gaps, s), Span.IsEmpty)
}
