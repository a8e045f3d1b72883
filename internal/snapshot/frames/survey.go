// Package frames knows how the files of an image sequence are named, and finds what a
// sequence lacks. It does no I/O of its own, and keeps no state. docs/safe-to-review.md
// states its rules for users.
package frames

import (
	"cmp"
	"errors"
	"math"
	"path"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

const unknownFormat = "its format cannot be checked"

// Options say how to survey a tree.
type Options struct {
	// Range, if set, replaces every range that the tree declares.
	Range *Set
	// Ignore is left out, besides what the tree declares.
	Ignore Patterns
	// Mixed accepts a sequence that has been rewritten in part.
	Mixed bool
	// Since, unless it is zero, is a time after which every frame must have been written.
	Since time.Time
	// SinceSnapshot is the sequence number of the snapshot that was taken at Since, if there is one.
	SinceSnapshot uint64
	// NamesOnly reads no frame and no earlier snapshot, so the survey finds nothing that is damaged or mixed.
	NamesOnly bool
	// GoOn, if set, is told how many names have been seen, before each page and each
	// frame is read. An error from it ends the survey.
	GoOn func(names uint64) error
}

// ErrEnough, from Options.GoOn, ends a survey early with what it has found.
var ErrEnough = errors.New("enough has been looked at")

// directory is one that waits to be surveyed.
type directory struct {
	path    string
	above   rules
	earlier []Snapshot // Those that have it.
}

type survey struct {
	Options
	tree   Tree
	queue  []directory
	report *Report
	passes passes
	stills []still
	oldest uint64 // The sequence number of the oldest snapshot that holds the tree.
}

// Survey finds the sequences in a tree, and what they lack.
func Survey(tree Tree, options Options) (_ *Report, err error) {
	if options.GoOn == nil {
		options.GoOn = func(uint64) error { return nil }
	}
	top := directory{path: ".", above: rules{ignore: options.Ignore}}
	if !options.NamesOnly {
		if top.earlier, err = tree.Earlier(); err != nil {
			return nil, err
		}
	}
	report := newReport()
	s := survey{Options: options, tree: tree, queue: []directory{top}, report: report, passes: newPasses()}
	if len(top.earlier) > 0 {
		s.oldest = top.earlier[0].Sequence
	}
	for ; len(s.queue) > 0 && !report.Partial; s.queue = s.queue[1:] {
		// A directory that is cut off adds no sequence, since half of it would show gaps that are none.
		err := s.visit(s.queue[0])
		report.Partial = errors.Is(err, ErrEnough)
		if err != nil && !report.Partial {
			return nil, err
		}
	}
	if !report.Partial {
		if err := s.joinStills(); err != nil {
			return nil, err
		}
		report.NotBegun, report.Emptied = s.passes.notBegun(), s.passes.emptied()
	}
	slices.SortFunc(report.Sequences, func(a, b Sequence) int { return cmp.Compare(a.Path, b.Path) })
	report.conclude(options)
	return report, nil
}

func (s *survey) visit(dir directory) error {
	r, err := s.rulesOf(s.tree, dir.path, dir.above)
	if err != nil || r.leftOut {
		return err
	}
	now, err := s.list(s.tree, dir.path, &s.report.Names)
	if err != nil {
		return err
	}
	held, err := s.held(dir.path, now)
	if err != nil {
		return err
	}
	now.classify(dir.path, r, held)
	past, err := s.historyOf(dir.path, r, dir.earlier)
	if err != nil {
		return err
	}
	for _, sub := range now.subdirs {
		s.queue = append(s.queue, directory{path.Join(dir.path, sub.Name), r, past.having(sub.Name)})
	}
	if err := s.notePasses(dir.path, r, now, past); err != nil {
		return err
	}
	if err := s.noteOthers(now, r, past); err != nil {
		return err
	}
	return s.noteSequences(now.sequences, r.wanted, past)
}

// noteSequences reads and reports the sequences of one directory. Without a range, they are held against each other.
func (s *survey) noteSequences(sequences []sequence, known *Set, past history) error {
	wanted := cmp.Or(known, extent(sequences))
	var frames []*member
	for _, q := range sequences {
		frames = append(frames, q.within(wanted)...)
	}
	if err := s.read(s.tree, frames); err != nil {
		return err
	}
	for _, q := range sequences {
		if err := s.noteSequence(q, wanted, known != nil, past); err != nil {
			return err
		}
	}
	return nil
}

// noteSequence takes a sequence whose frames have been read.
func (s *survey) noteSequence(q sequence, wanted *Set, known bool, past history) (err error) {
	described, checkable := describe(q, wanted), images.CanCheck(q.files[0].extension)
	described.RangeKnown, described.Checked = known, checkable && !s.NamesOnly
	described.Old = s.oldFrames(q, wanted, past)
	if !s.NamesOnly {
		if described.Rewritten, err = s.rewrittenFrames(q, wanted, past); err != nil {
			return err
		}
	}
	if !checkable && q.kind() != cache {
		// What is no picture may be temporary files of a kind that finalName does not know.
		s.report.noteUnchecked(q.path, unknownFormat, q.kind() == picture)
	}
	s.report.Sequences = append(s.report.Sequences, described)
	s.passes.noteSequence(q)
	return nil
}

// extent returns the smallest range that holds all the sequences.
func extent(sequences []sequence) *Set {
	all := Range{math.MaxInt64, math.MinInt64}
	for _, q := range sequences {
		all = Range{min(all[0], q.files[0].number), max(all[1], q.files[len(q.files)-1].number)}
	}
	return &Set{Ranges{all}, all.String()}
}

// describe holds a sequence to a range.
func describe(q sequence, wanted *Set) Sequence {
	frames := q.within(wanted)
	var present []int64
	inodes := make(map[int64]uint64, len(frames))
	for _, m := range frames {
		present, inodes[m.number] = append(present, m.number), m.Ino
	}
	shape := usualShape(frames)
	return Sequence{
		Path: q.path, Range: wanted.String(), Wanted: wanted.runs, First: wanted.bounds()[0], Last: wanted.bounds()[1],
		Frames:    len(frames),
		Outside:   int(numbers(q.files, func(m *member) bool { return !m.pending }).count()) - len(frames),
		Missing:   wanted.runs.without(present),
		Empty:     numbers(frames, (*member).isEmpty),
		Open:      numbers(frames, func(m *member) bool { return m.Writing }),
		Damaged:   numbers(frames, func(m *member) bool { return m.damaged }),
		Unwritten: numbers(frames, func(m *member) bool { return m.unwritten }),
		Odd:       numbers(frames, func(m *member) bool { return m.differsFrom(shape) }),
		Links:     numbers(frames, func(m *member) bool { return !m.isRegular() }),
		Old:       Ranges{},
		Rewritten: Ranges{},
		Inodes:    inodes,
	}
}

// numbers returns those of the frames to which something applies.
func numbers(frames []*member, applies func(*member) bool) Ranges {
	found := Ranges{}
	for _, m := range frames {
		if applies(m) {
			found.add(m.number, m.number)
		}
	}
	return found
}
