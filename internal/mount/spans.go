package mount

import (
	"slices"
	"sort"
)

// span is the bytes of a file from start up to, but not including, end.
type span struct{ start, end uint64 }

// spans is a set of bytes. Its elements are in order, and neither overlap nor touch.
type spans []span

// touching returns the indexes, from and to, of the elements that overlap or touch s.
func (all spans) touching(s span) (from, to int) {
	from = sort.Search(len(all), func(i int) bool { return all[i].end >= s.start })
	to = sort.Search(len(all), func(i int) bool { return all[i].start > s.end })
	return from, to
}

func (all *spans) add(s span) {
	from, to := all.touching(s)
	if from < to {
		s = span{min(s.start, (*all)[from].start), max(s.end, (*all)[to-1].end)}
	}
	*all = slices.Replace(*all, from, to, s)
}

func (all *spans) remove(s span) {
	from, to := all.touching(s)
	if from == to {
		return
	}
	rests := []span{{(*all)[from].start, s.start}, {s.end, (*all)[to-1].end}}
	*all = slices.Replace(*all, from, to, slices.DeleteFunc(rests, span.isEmpty)...)
}

// gaps returns the parts of s that are not in the set.
func (all spans) gaps(s span) []span {
	var gaps []span
	from, to := all.touching(s)
	for _, taken := range all[from:to] {
		gaps = append(gaps, span{s.start, taken.start})
		s.start = taken.end
	}
	return slices.DeleteFunc(append(gaps, s), span.isEmpty)
}

func (s span) isEmpty() bool { return s.end <= s.start }
