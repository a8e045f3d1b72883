package frames

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Entry is what a survey needs to know of a name.
type Entry struct {
	Name                string
	Dir, Empty, Writing bool
}

// List returns a page of a directory's names, in order, after the given one. The
// top directory is ".".
type List func(dir, after string) (entries []Entry, more bool, err error)

// ErrEnough, from a List, ends a survey early with what it has found.
var ErrEnough = errors.New("enough has been looked at")

// Ranges is a set of frame numbers, as ascending pairs of the first and the last.
type Ranges [][2]uint64

func (r *Ranges) add(first, last uint64) {
	if n := len(*r); n > 0 && (*r)[n-1][1]+1 >= first {
		(*r)[n-1][1] = last
	} else {
		*r = append(*r, [2]uint64{first, last})
	}
}

// String names the first few ranges, and counts the frames in the rest.
func (r Ranges) String() string {
	const shown = 8
	var parts []string
	var rest uint64
	for i, pair := range r {
		switch {
		case i >= shown:
			rest += pair[1] - pair[0] + 1
		case pair[0] == pair[1]:
			parts = append(parts, fmt.Sprint(pair[0]))
		default:
			parts = append(parts, fmt.Sprint(pair[0], "-", pair[1]))
		}
	}
	if rest > 0 {
		return fmt.Sprint(strings.Join(parts, ", "), " and ", rest, " more")
	}
	return strings.Join(parts, ", ")
}

// Sequence is the files of one directory whose names differ only in their last number.
// Nothing tells where it should begin and end, so only gaps within it count as missing.
type Sequence struct {
	Path    string `json:"path"` // Such as render/beauty.####.exr.
	First   uint64 `json:"first"`
	Last    uint64 `json:"last"`
	Frames  int    `json:"frames"`
	Missing Ranges `json:"missing"`
	Empty   Ranges `json:"empty"`
	Open    Ranges `json:"open"` // For writing.
}

// Faults describes what is wrong with a sequence, or is empty.
func (s Sequence) Faults() string {
	var faults []string
	for i, ranges := range []Ranges{s.Missing, s.Empty, s.Open} {
		if len(ranges) > 0 {
			faults = append(faults, [...]string{"missing ", "empty ", "still being written "}[i]+ranges.String())
		}
	}
	return strings.Join(faults, "; ")
}

// Report is what a survey has found.
type Report struct {
	// Ready means that all was looked at, that there are frames, and that no sequence has a fault.
	Ready     bool       `json:"ready"`
	Partial   bool       `json:"partial"`
	Names     uint64     `json:"names"`
	Sequences []Sequence `json:"sequences"`
	// OtherOpen lists what was being written and is no frame, such as a log.
	OtherOpen []string `json:"other_open"`
}

// version matches what comes before the number in comp_v003.nk, which is no frame.
var version = regexp.MustCompile(`(^|[/._-])[vV]$`)

type member struct {
	frame
	Entry
}

// Survey finds the sequences in a tree. It leaves out hidden files, which is what
// programs make their temporary ones.
func Survey(list List) (*Report, error) {
	report := &Report{Sequences: []Sequence{}, OtherOpen: []string{}}
	for queue := []string{"."}; len(queue) > 0; queue = queue[1:] {
		var members []member
		for after, more := "", true; more; {
			entries, goesOn, err := list(queue[0], after)
			if report.Partial = errors.Is(err, ErrEnough); report.Partial {
				return report.sorted(), nil // Half of a directory would show gaps that are none.
			} else if err != nil {
				return nil, err
			}
			for _, entry := range entries {
				p := path.Join(queue[0], entry.Name)
				if entry.Dir {
					queue = append(queue, p)
				} else if f := split(p); f.digits != "" && entry.Name[0] != '.' && !version.MatchString(f.before) {
					members = append(members, member{f, entry})
				} else if entry.Writing {
					report.OtherOpen = append(report.OtherOpen, p)
				}
				after = entry.Name
			}
			report.Names, more = report.Names+uint64(len(entries)), goesOn
		}
		report.Sequences = append(report.Sequences, sequences(members)...)
	}
	report.Ready = len(report.Sequences) > 0 && !slices.ContainsFunc(report.Sequences, func(s Sequence) bool { return s.Faults() != "" })
	return report.sorted(), nil
}

func (r *Report) sorted() *Report {
	slices.SortFunc(r.Sequences, func(a, b Sequence) int { return cmp.Compare(a.Path, b.Path) })
	return r
}

func sequences(members []member) (all []Sequence) {
	slices.SortFunc(members, func(a, b member) int {
		return cmp.Or(cmp.Compare(a.before, b.before), cmp.Compare(a.after, b.after), cmp.Compare(a.number, b.number))
	})
	for i, m := range members {
		if i == 0 || m.before != members[i-1].before || m.after != members[i-1].after {
			all = append(all, Sequence{
				Path: m.before + strings.Repeat("#", len(m.digits)) + m.after, First: m.number, Last: m.number,
				Missing: Ranges{}, Empty: Ranges{}, Open: Ranges{},
			})
		}
		s := &all[len(all)-1]
		if m.number > s.Last+1 {
			s.Missing.add(s.Last+1, m.number-1)
		}
		if m.Empty {
			s.Empty.add(m.number, m.number)
		}
		if m.Writing {
			s.Open.add(m.number, m.number)
		}
		s.Last = m.number
		s.Frames++
	}
	return all
}
