package frames

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxRuns bounds the runs of a Set. With a step, each frame is a run.
const maxRuns = 100_000

// Range is the first and the last of a run of frames.
type Range [2]int64

func (r Range) String() string {
	if r[0] == r[1] {
		return fmt.Sprint(r[0])
	}
	return fmt.Sprint(r[0], "-", r[1])
}

// Ranges is a set of frame numbers, in ascending order.
type Ranges []Range

// add takes a run that begins no earlier than the last one.
func (r *Ranges) add(first, last int64) {
	if n := len(*r); n > 0 && ((*r)[n-1][1] >= first || (*r)[n-1][1]+1 == first) {
		(*r)[n-1][1] = max((*r)[n-1][1], last)
	} else {
		*r = append(*r, Range{first, last})
	}
}

// Has reports whether a frame is in one of the runs.
func (r Ranges) Has(number int64) bool {
	i, _ := slices.BinarySearchFunc(r, number, func(run Range, n int64) int { return cmp.Compare(run[1], n) })
	return i < len(r) && r[i][0] <= number
}

func (r Ranges) count() (frames int64) {
	for _, run := range r {
		frames += run[1] - run[0] + 1
	}
	return frames
}

// numbers lists every frame.
func (r Ranges) numbers() (all []int64) {
	for _, run := range r {
		for n := run[0]; n <= run[1]; n++ {
			all = append(all, n)
		}
	}
	return all
}

func (r Ranges) union(other Ranges) Ranges {
	both := Ranges{}
	for _, run := range slices.SortedFunc(slices.Values(slices.Concat(r, other)), func(a, b Range) int { return cmp.Compare(a[0], b[0]) }) {
		both.add(run[0], run[1])
	}
	return both
}

// without takes numbers that are all in r, in ascending order.
func (r Ranges) without(numbers []int64) Ranges {
	rest := Ranges{}
	for _, run := range r {
		next := run[0]
		for ; len(numbers) > 0 && numbers[0] <= run[1]; numbers = numbers[1:] {
			if numbers[0] > next {
				rest.add(next, numbers[0]-1)
			}
			next = numbers[0] + 1
		}
		if next <= run[1] {
			rest.add(next, run[1])
		}
	}
	return rest
}

// String names the first few ranges, and counts the frames in the rest.
func (r Ranges) String() string {
	const shown = 8
	var parts []string
	for _, run := range r[:min(shown, len(r))] {
		parts = append(parts, run.String())
	}
	if len(r) > shown {
		return fmt.Sprint(strings.Join(parts, ", "), " and ", r[shown:].count(), " more")
	}
	return strings.Join(parts, ", ")
}

// Set is the frames that a sequence must have. It is never empty.
type Set struct {
	runs Ranges
	text string
}

// String gives the set as it was written, in the usual spelling.
func (s *Set) String() string { return s.text }

func (s *Set) bounds() Range { return Range{s.runs[0][0], s.runs[len(s.runs)-1][1]} }

// isNear reports whether a number is within the set's bounds, or at most so far beyond them.
func (s *Set) isNear(number, distance int64) bool {
	return s.bounds()[0]-distance <= number && number <= s.bounds()[1]+distance
}

// setItem matches a frame, or a first and a last one with an optional step, and what separates it from the next.
var setItem = regexp.MustCompile(`(?i)^(-?\d+)(?:\s*([-–:])\s*(-?\d+)(?:\s*(x|/|:|by|step|every)\s*(\d+))?)?(?:[\s,;]+|$)`)

// ParseSet reads frames as render farms write them, such as 1001-1096, 1001-1099x2 or -5--1,7,10-12.
func ParseSet(text string) (*Set, error) {
	malformed := fmt.Errorf("%q is not a frame range such as 1001-1096, 1001-1099x2 or 1,5,10-20", text)
	var runs Ranges
	var items []string
	for rest := strings.TrimSpace(text); rest != "" || len(items) == 0; {
		match := setItem.FindStringSubmatch(rest)
		if match == nil {
			return nil, malformed
		}
		rest = rest[len(match[0]):]
		first, badFirst := strconv.ParseInt(match[1], 10, 64)
		last, badLast := strconv.ParseInt(cmp.Or(match[3], match[1]), 10, 64)
		step, badStep := strconv.ParseUint(cmp.Or(match[5], "1"), 10, 63)
		run, length := Range{first, last}, uint64(last-first)
		switch {
		case cmp.Or(badFirst, badLast, badStep) != nil || first > last || step == 0:
			return nil, malformed
		case match[4] == ":" && match[2] != ":":
			return nil, fmt.Errorf("farms differ on what the colon in %q means: write %vx%d for a step, or %v for every frame", text, run, step, run)
		case step == 1:
			runs, items = append(runs, run), append(items, run.String())
		case uint64(len(runs))+length/step >= maxRuns:
			return nil, fmt.Errorf("%q has too many frames: with a step there may be %d at most", text, maxRuns)
		default:
			for i := range length/step + 1 {
				number := first + int64(i*step)
				runs = append(runs, Range{number, number})
			}
			items = append(items, fmt.Sprintf("%vx%d", run, step))
		}
	}
	slices.SortFunc(runs, func(a, b Range) int { return cmp.Compare(a[0], b[0]) })
	set := &Set{text: strings.Join(items, ",")}
	for _, run := range runs {
		set.runs.add(run[0], run[1])
	}
	return set, nil
}
