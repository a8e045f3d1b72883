package frames

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	// RangeAttribute is the extended attribute in which a directory declares the frames
	// that each sequence in it and below it must have, as FIRST-LAST.
	RangeAttribute = "user.realmfs.frames"
	// Ignore, in place of a range, leaves a directory out of the surveys of its ancestors.
	Ignore = "ignore"
)

// Range is the first and the last of a run of frames.
type Range [2]uint64

// ParseRange reads FIRST-LAST, or the number of a single frame.
func ParseRange(text string) (Range, error) {
	from, to, isPair := strings.Cut(text, "-")
	if !isPair {
		to = from
	}
	first, badFirst := strconv.ParseUint(from, 10, 63)
	last, badLast := strconv.ParseUint(to, 10, 63)
	if badFirst != nil || badLast != nil || first > last {
		return Range{}, fmt.Errorf("%q is not a frame range such as 1001-1096", text)
	}
	return Range{first, last}, nil
}

func (r Range) String() string {
	if r[0] == r[1] {
		return fmt.Sprint(r[0])
	}
	return fmt.Sprint(r[0], "-", r[1])
}

func (r Range) has(number uint64) bool { return r[0] <= number && number <= r[1] }

// Ranges is a set of frame numbers, in ascending order.
type Ranges []Range

func (r *Ranges) add(first, last uint64) {
	if n := len(*r); n > 0 && (*r)[n-1][1]+1 >= first {
		(*r)[n-1][1] = last
	} else {
		*r = append(*r, Range{first, last})
	}
}

// String names the first few ranges, and counts the frames in the rest.
func (r Ranges) String() string {
	const shown = 8
	var parts []string
	var rest uint64
	for i, run := range r {
		if i < shown {
			parts = append(parts, run.String())
		} else {
			rest += run[1] - run[0] + 1
		}
	}
	if rest > 0 {
		return fmt.Sprint(strings.Join(parts, ", "), " and ", rest, " more")
	}
	return strings.Join(parts, ", ")
}
