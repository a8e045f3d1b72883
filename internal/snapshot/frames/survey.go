package frames

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// readers is how many frames are read at once. Each read mostly waits for a store.
const readers = 32

const unknownFormat = "its format cannot be checked"

// Entry is what a survey needs to know of a name.
type Entry struct {
	Name                string
	Dir, Empty, Writing bool
	Special             bool // It is neither a directory nor a regular file.
}

// Tree is what a survey looks at. Paths start at its top directory, which is ".".
type Tree interface {
	// List returns a page of a directory's names, in order, after the given one.
	List(dir, after string) (entries []Entry, more bool, err error)
	// Declared returns a directory's RangeAttribute, or "" if it has none. For the top
	// directory, it also looks at the ancestors.
	Declared(dir string) (string, error)
	// Target returns where a symbolic link leads, or "" if the path is no link.
	Target(path string) (string, error)
	// Read opens a file for the duration of a call to use. It is called concurrently. If an
	// operator has given up any part of the file for lost, it fails with ErrGivenUp instead.
	Read(path string, use func(file io.ReaderAt, size int64) error) error
}

// Options say how to survey a tree.
type Options struct {
	// Range, if set, replaces every range that the tree declares.
	Range *Range
	// NamesOnly reads no frame, so the survey finds none that is damaged.
	NamesOnly bool
	// GoOn, if set, is told how many names have been seen, before each page and each
	// frame is read. An error from it ends the survey.
	GoOn func(names uint64) error
}

// ErrEnough, from Options.GoOn, ends a survey early with what it has found.
var ErrEnough = errors.New("enough has been looked at")

// ErrGivenUp, from Tree.Read, makes a picture count as damaged. Its check reads too little of it to notice.
var ErrGivenUp = fmt.Errorf("%w: a part of it has been given up for lost", images.ErrDamaged)

var (
	// version matches what comes before the number in comp_v003.nk, which is no frame.
	version = regexp.MustCompile(`(^|[/._-])[vV]$`)
	// picture matches the end of a name that is a frame even if it is the only one.
	picture = regexp.MustCompile(`(?i)\.(exr|sxr|png|jpe?g|dpx|cin|tiff?|tga|hdr|iff|sgi|rla|pic|bmp|jp2|j2c)$`)
	// dottedNumber matches what comes before the version's number in smoke.0001.v003.vdb.
	dottedNumber = regexp.MustCompile(`\.\d+[._-][vV]$`)
)

// member is a name that is no directory.
type member struct {
	frame
	Entry
	damaged bool
}

func (m *member) path() string { return m.before + m.digits + m.after }

// directory is one that waits to be surveyed.
type directory struct {
	path      string
	inherited *Range
}

type survey struct {
	Options
	tree   Tree
	queue  []directory
	report *Report
	// declaring lists the directories below the top that have a range of their own.
	declaring []string
	// framed holds the directories that have a sequence in or below them.
	framed map[string]bool
}

// Survey finds the sequences in a tree, and what they lack. It leaves out hidden
// files, which is what programs make their temporary ones.
func Survey(tree Tree, options Options) (*Report, error) {
	if options.GoOn == nil {
		options.GoOn = func(uint64) error { return nil }
	}
	report := &Report{Sequences: []Sequence{}, NotBegun: []string{}, BadStills: []string{}, Unchecked: []string{}, OtherOpen: []string{}}
	s := survey{Options: options, tree: tree, queue: []directory{{path: "."}}, report: report, framed: map[string]bool{}}
	for ; len(s.queue) > 0 && !report.Partial; s.queue = s.queue[1:] {
		// A directory that is cut off adds no sequence, since half of it would show gaps that are none.
		err := s.visit(s.queue[0])
		report.Partial = errors.Is(err, ErrEnough)
		if err != nil && !report.Partial {
			return nil, err
		}
	}
	for _, dir := range s.declaring {
		if !s.framed[dir] && !report.Partial {
			report.NotBegun = append(report.NotBegun, dir)
		}
	}
	slices.SortFunc(report.Sequences, func(a, b Sequence) int { return cmp.Compare(a.Path, b.Path) })
	report.Verdict = report.judge()
	report.Ready = report.Verdict == Safe
	return report, nil
}

func (s *survey) visit(dir directory) error {
	own, ignored, err := s.declared(dir.path)
	if err != nil || ignored && dir.path != "." {
		return err
	}
	if own != nil && dir.path != "." {
		s.declaring = append(s.declaring, dir.path)
	}
	known := cmp.Or(s.Range, own, dir.inherited)
	members, err := s.list(dir.path, known)
	if err != nil {
		return err
	}
	groups, others := group(members, known)
	wanted := cmp.Or(known, extent(groups))
	if err := s.read(slices.Concat(within(groups, *wanted), pictures(others))); err != nil {
		return err
	}
	for _, m := range others {
		if err := s.noteOther(m); err != nil {
			return err
		}
	}
	for _, files := range groups {
		sequence := describe(files, *wanted)
		sequence.RangeKnown, sequence.Checked = known != nil, s.canCheck(files[0])
		if !images.CanCheck(sequence.Path) {
			// Anything else may be a renderer's temporary files, such as beauty.1001.exr.tmp.
			s.report.noteUnchecked(sequence.Path, unknownFormat, picture.MatchString(sequence.Path))
		}
		s.report.Sequences = append(s.report.Sequences, sequence)
	}
	for above := dir.path; len(groups) > 0 && !s.framed[above]; above = path.Dir(above) {
		s.framed[above] = true
	}
	return nil
}

func (s *survey) declared(dir string) (own *Range, ignored bool, _ error) {
	text, err := s.tree.Declared(dir)
	if err != nil {
		return nil, false, fmt.Errorf("%q: %w", dir, err)
	}
	text = strings.TrimSpace(text)
	if text == "" || text == Ignore {
		return nil, text == Ignore, nil
	}
	parsed, err := ParseRange(text)
	if err != nil && s.Range == nil {
		return nil, false, fmt.Errorf("the attribute %s that applies to %q is wrong: %w", RangeAttribute, dir, err)
	}
	return &parsed, false, nil
}

// list returns a directory's files, apart from hidden ones, and queues its subdirectories.
func (s *survey) list(dir string, known *Range) (members []*member, _ error) {
	for after, more := "", true; more; {
		if err := s.GoOn(s.report.Names); err != nil {
			return nil, err
		}
		entries, goesOn, err := s.tree.List(dir, after)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", dir, err)
		}
		for _, entry := range entries {
			p := path.Join(dir, entry.Name)
			switch {
			case entry.Dir:
				s.queue = append(s.queue, directory{p, known})
			case entry.Name[0] != '.':
				members = append(members, &member{frame: splitFrame(p), Entry: entry})
			case entry.Writing:
				s.report.OtherOpen = append(s.report.OtherOpen, p)
			}
			after = entry.Name
		}
		s.report.Names, more = s.report.Names+uint64(len(entries)), goesOn
	}
	return members, nil
}

// isFrame reports whether a numbered file makes a sequence by itself. notes2.txt does only
// if its number is in the known range, and so does the still sh010_poster_v2.png.
func (m *member) isFrame(known *Range) bool {
	if known == nil {
		return picture.MatchString(m.Name)
	}
	versioned := m.frame != split(m.path())
	return known.has(m.number) || picture.MatchString(m.Name) && !versioned
}

// group sorts a directory's files into sequences, and returns the rest.
func group(files []*member, known *Range) (groups [][]*member, others []*member) {
	var members []*member
	for _, m := range files {
		if m.digits == "" {
			others = append(others, m)
		} else {
			members = append(members, m)
		}
	}
	slices.SortFunc(members, func(a, b *member) int {
		return cmp.Or(cmp.Compare(a.before, b.before), cmp.Compare(a.after, b.after), cmp.Compare(a.number, b.number))
	})
	for len(members) > 0 {
		first, n := members[0], 1
		for n < len(members) && members[n].before == first.before && members[n].after == first.after {
			n++
		}
		if n > 1 || first.isFrame(known) {
			groups = append(groups, byPadding(members[:n])...)
		} else {
			others = append(others, first)
		}
		members = members[n:]
	}
	return groups, others
}

// byPadding splits files into those that one pattern names, since a player of a.####.exr
// does not find a.3.exr. Numbers may outgrow their padding, as 9 and 10 do.
func byPadding(files []*member) (groups [][]*member) {
	for len(files) > 0 {
		width := len(files[0].digits)
		var fit, rest []*member
		for _, m := range files {
			if m.digits == fmt.Sprintf("%0*d", width, m.number) {
				fit = append(fit, m)
			} else {
				rest = append(rest, m)
			}
		}
		groups, files = append(groups, fit), rest
	}
	return groups
}

// extent returns the smallest range that holds all the sequences.
func extent(groups [][]*member) *Range {
	all := Range{math.MaxUint64, 0}
	for _, files := range groups {
		all = Range{min(all[0], files[0].number), max(all[1], files[len(files)-1].number)}
	}
	return &all
}

// within returns the frames that are in a range.
func within(groups [][]*member, wanted Range) []*member {
	return slices.DeleteFunc(slices.Concat(groups...), func(m *member) bool { return !wanted.has(m.number) })
}

func pictures(files []*member) []*member {
	return slices.DeleteFunc(slices.Clone(files), func(m *member) bool { return !picture.MatchString(m.Name) })
}

func (s *survey) canCheck(m *member) bool { return !s.NamesOnly && images.CanCheck(m.Name) }

// read marks the files that are damaged, among those that have no other fault.
func (s *survey) read(files []*member) error {
	var reading errgroup.Group
	reading.SetLimit(readers)
	for _, m := range files {
		if !s.canCheck(m) || m.Empty || m.Writing || m.Special {
			continue
		}
		if err := s.GoOn(s.report.Names); err != nil {
			return cmp.Or(reading.Wait(), err)
		}
		reading.Go(func() error { return s.check(m) })
	}
	return reading.Wait()
}

// noteOther accounts for a file that is in no sequence. It may be a still, or a link to a whole pass.
func (s *survey) noteOther(m *member) error {
	bad := func(why string) { s.report.BadStills = append(s.report.BadStills, m.path()+": "+why) }
	switch isPicture := picture.MatchString(m.Name); {
	case m.Special:
		target, err := s.tree.Target(m.path())
		if err != nil {
			return fmt.Errorf("%q: %w", m.path(), err)
		}
		if target != "" && !staysWithin(m.path(), target) {
			s.report.noteUnchecked(m.path(), "a symbolic link that leads out of the tree", true)
		}
	case !isPicture:
		if m.Writing {
			s.report.OtherOpen = append(s.report.OtherOpen, m.path())
		}
	case m.Writing:
		bad("still being written")
	case m.Empty:
		bad("empty")
	case m.damaged:
		bad("cut short or damaged")
	case !images.CanCheck(m.Name):
		s.report.noteUnchecked(m.path(), unknownFormat, true)
	}
	return nil
}

// staysWithin reports whether a link surely leads to something in the tree, which is
// then surveyed under its own name. A .. after a name may follow another link, to anywhere.
func staysWithin(link, target string) bool {
	steps := slices.DeleteFunc(strings.Split(target, "/"), func(step string) bool { return step == "" || step == "." })
	for len(steps) > 0 && steps[0] == ".." {
		steps = steps[1:]
	}
	// Hidden links are not surveyed, and .snap leads to other times.
	hidden := slices.ContainsFunc(steps, func(step string) bool { return step[0] == '.' })
	return !hidden && !path.IsAbs(target) && fs.ValidPath(path.Join(path.Dir(link), target))
}

func (s *survey) check(m *member) error {
	err := s.tree.Read(m.path(), images.Check)
	m.damaged = errors.Is(err, images.ErrDamaged)
	if err != nil && !m.damaged {
		return fmt.Errorf("%q: %w", m.path(), err)
	}
	return nil
}

// describe holds a sequence's files, which are in order, to a range.
func describe(files []*member, wanted Range) Sequence {
	s := Sequence{
		Path: files[0].before + strings.Repeat("#", len(files[0].digits)) + files[0].after, First: wanted[0], Last: wanted[1],
		Missing: Ranges{}, Empty: Ranges{}, Open: Ranges{}, Damaged: Ranges{}, Links: Ranges{},
	}
	next := s.First
	for _, m := range files {
		if !wanted.has(m.number) {
			s.Outside++
			continue
		}
		if m.number > next {
			s.Missing.add(next, m.number-1)
		}
		note := func(faulty *Ranges, applies bool) {
			if applies {
				faulty.add(m.number, m.number)
			}
		}
		note(&s.Empty, m.Empty)
		note(&s.Open, m.Writing)
		note(&s.Damaged, m.damaged)
		note(&s.Links, m.Special)
		next = m.number + 1
		s.Frames++
	}
	if next <= s.Last {
		s.Missing.add(next, s.Last)
	}
	return s
}
