package history

import (
	"cmp"
	"slices"
	"time"
)

// span is a stretch of time, both ends included.
type span struct{ from, to Time }

type spans []span

func (s span) length() time.Duration { return time.Duration(s.to - s.from) }

// merged sorts spans, and joins those that are at most gap apart.
func (s spans) merged(gap time.Duration) spans {
	var out spans
	for _, next := range slices.SortedFunc(slices.Values(s), func(a, b span) int { return cmp.Compare(a.from, b.from) }) {
		if n := len(out) - 1; n >= 0 && next.from <= out[n].to.add(gap) {
			out[n].to = max(out[n].to, next.to)
		} else {
			out = append(out, next)
		}
	}
	return out
}

func (s spans) intersect(other spans) spans {
	var out spans
	for _, a := range s {
		for _, b := range other {
			if both := (span{max(a.from, b.from), min(a.to, b.to)}); both.from <= both.to {
				out = append(out, both)
			}
		}
	}
	return out
}

func (s spans) touches(from, to Time) bool {
	return slices.ContainsFunc(s, func(a span) bool { return a.from <= to && from <= a.to })
}

// longestGap returns the longest part of a stretch that merged spans leave free.
func (s spans) longestGap(from, to Time) time.Duration {
	var longest Time
	for _, covered := range s.intersect(spans{{from, to}}) {
		longest, from = max(longest, covered.from-from), covered.to
	}
	return time.Duration(max(longest, to-from))
}
