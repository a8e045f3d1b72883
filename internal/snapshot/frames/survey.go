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

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// Options say how to survey a tree.
type Options struct {
	// Range, if set, replaces every range that the tree declares.
	Range *Set
	// Ignore is left out, besides what the tree declares.
	Ignore Patterns
	// Trust names the files that count as whole once they are closed, though their format cannot be
	// checked, and the directories whose earlier snapshots the caller need not be able to read.
	Trust Patterns
	// Mixed accepts frames that have been written again.
	Mixed bool
	// Since, unless it is zero, is a time after which every frame must have been written. To replace older contents is not to write again.
	Since time.Time
	// SinceSnapshot is the sequence number of the snapshot that was taken at Since, if there is one.
	SinceSnapshot uint64
	// NamesOnly reads no frame and no earlier snapshot, so the survey finds nothing that is damaged, nor all that was written again.
	NamesOnly bool
	// EndsOnly reads no more of a frame than its format calls for, so the survey may miss data that the cluster has lost.
	EndsOnly bool
	// Takes, if set, is told of the top and of each directory that has TakesDir, with its range or nil. The survey leaves out what it returns, if that is not nil.
	Takes func(dir string, wanted *Set) (*Declared, error)
	// Unaccepted, if set, returns those of some files that a take has written, that none has accepted, and that no declaration in reach accounts for.
	Unaccepted func(paths []string) ([]string, error)
	// GoOn, if set, is told how many names have been seen, before each page and each
	// frame is read. An error from it ends the survey.
	GoOn func(names uint64) error
}

// ErrEnough, from Options.GoOn, ends a survey early with what it has found.
var ErrEnough = errors.New("enough has been looked at")

// directory is one that the tree has, or once had.
type directory struct {
	path    string
	ino     uint64
	rules   rules      // Those of its parent, until it is visited.
	earlier []Snapshot // Those that have something at its path.
	grafts  []Snapshot // Those of them whose tree starts at it.
	holders []holder   // Those that may have yet to be grafted.
	hidden  bool       // It or an ancestor has a name that begins with a dot.
	now     *listing   // It is nil for one that has gone.
	past    history    // It is nil until it has been traced.
}

type survey struct {
	Options
	tree    Tree
	queue   []*directory
	visited []*directory // Those of dirs that are there now, by depth.
	report  *Report

	dirs      map[string]*directory // Those that have been listed, other than the hidden ones.
	snapshots map[uint64]Snapshot   // The earlier ones, by sequence.
	denied    map[string]bool       // The directories that the caller may not read in one of them.
	framed    map[string]bool       // The directories that have a sequence in or below them.
	explained map[string]bool       // The directories whose emptiness a pass that has gone accounts for.
	passes    map[string]*pass
	vouched   []*member           // The frames and stills that a verdict of Complete stands for.
	leftOut   map[string][]string // Paths, by the reason.
}

// Survey accounts for every name in a tree: as a frame of a sequence, as something
// that is left out, or else as unchecked. It also finds what the tree has lost.
func Survey(tree Tree, options Options) (*Report, error) {
	if options.GoOn == nil {
		options.GoOn = func(uint64) error { return nil }
	}
	s := survey{
		Options: options, tree: tree, queue: []*directory{{path: ".", rules: rules{ignore: options.Ignore}}}, report: newReport(),
		dirs: map[string]*directory{}, snapshots: map[uint64]Snapshot{}, denied: map[string]bool{}, framed: map[string]bool{},
		explained: map[string]bool{}, passes: map[string]*pass{}, leftOut: map[string][]string{},
	}
	err := s.run()
	if s.report.Partial = errors.Is(err, ErrEnough); err != nil && !s.report.Partial {
		return nil, err
	}
	slices.SortFunc(s.report.Sequences, func(a, b Sequence) int { return cmp.Compare(a.Path, b.Path) })
	s.listLeftOut()
	s.report.conclude(options)
	return s.report, nil
}

func (s *survey) run() error {
	// A directory that is cut off adds no sequence, since half of it would show gaps that are none.
	for ; len(s.queue) > 0; s.queue = s.queue[1:] {
		if err := s.visit(s.queue[0]); err != nil {
			return err
		}
	}
	if err := s.accountForOthers(); err != nil {
		return err
	}
	if err := s.compareWithThePast(); err != nil {
		return err
	}
	if err := s.noteUnaccepted(); err != nil {
		return err
	}
	if s.NamesOnly || s.EndsOnly || s.report.judge(s.Mixed) != Complete {
		return nil
	}
	return s.readThrough(s.vouched)
}

func (s *survey) visit(d *directory) (err error) {
	if d.rules, err = s.rulesOf(s.tree, d.path, d.rules); err != nil {
		return err
	} else if d.rules.leftOut {
		s.leaveOut(d.path+"/", asIgnored)
		return nil
	}
	if d.now, err = s.list(s.tree, d.path, &s.report.Names); err != nil {
		return err
	}
	if d.now.has(realm.CopyMarker) {
		s.report.HalfCopied = append(s.report.HalfCopied, d.path)
	}
	if err := s.noteTakes(d); err != nil {
		return err
	}
	held, err := s.held(d.path, d.now)
	if err != nil {
		return err
	}
	if d.now.classify(d.path, d.rules, held); d.hidden {
		s.noteHidden(d)
		return nil
	}
	s.dirs[d.path], s.visited = d, append(s.visited, d)
	for _, sub := range d.now.subdirs {
		s.queue = append(s.queue, &directory{path: path.Join(d.path, sub.Name), ino: sub.Ino, rules: d.rules})
	}
	if d.now.hasDeclared {
		markUpwards(s.framed, d.path)
	}
	s.noteSkipped(d)
	if err := s.noteOthers(d.now.others); err != nil {
		return err
	}
	return s.noteSequences(d.now.sequences, d.rules.wanted)
}

// noteSequences reads and reports some sequences. Without a range, they are held against each other.
func (s *survey) noteSequences(sequences []sequence, known *Set) error {
	wanted := cmp.Or(known, extent(sequences))
	var frames []*member
	for _, q := range sequences {
		frames = append(frames, q.within(wanted)...)
	}
	if err := s.read(frames); err != nil {
		return err
	}
	s.vouched = append(s.vouched, frames...)
	for _, q := range sequences {
		described := describe(q, wanted)
		judged := q.within(wanted)
		if len(judged) == 0 {
			judged = q.files
		}
		described.RangeKnown, described.Pictures = known != nil, images.CanCheck(q.files[0].extension)
		described.Checked = s.vouchFor(q.path, judged) && !s.NamesOnly
		s.passes[q.path] = &pass{path: q.path, wanted: wanted, now: &state{frames: q.within(wanted), files: q.files}, reported: len(s.report.Sequences)}
		s.report.Sequences = append(s.report.Sequences, described)
		for _, m := range q.files {
			markUpwards(s.framed, path.Dir(m.path))
		}
	}
	return nil
}

// markUpwards adds a directory and its ancestors to a set.
func markUpwards(set map[string]bool, dir string) {
	for ; !set[dir]; dir = path.Dir(dir) {
		set[dir] = true
	}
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
		Abandoned: numbers(frames, func(m *member) bool { return m.Abandoned }),
		Damaged:   numbers(frames, func(m *member) bool { return m.damaged }),
		Unwritten: numbers(frames, func(m *member) bool { return m.unwritten }),
		Odd:       numbers(frames, func(m *member) bool { return m.differsFrom(shape) }),
		Links:     numbers(frames, func(m *member) bool { return !m.isRegular() }),
		Old:       Ranges{},
		Rewritten: Ranges{},
		Inodes:    inodes,
		rendered:  q.kind().isRendered(),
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
