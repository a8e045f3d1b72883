package frames

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// The reasons for which a name is left out.
const (
	asIgnored   = "ignored"
	asHidden    = "hidden"
	asTemporary = "a temporary file"
	asStill     = "a still"
	asOther     = "no picture or cache"
	asLink      = "a link to something that is accounted for"
	asTrusted   = "trusted without a check"
	asReplaced  = "gone, and a later version is there"
	asExported  = "gone, and taken for a job's exported scenes"
	asScratch   = "empty, and taken for a scratch directory"
)

func (s *survey) leaveOut(path, why string) { s.leftOut[why] = append(s.leftOut[why], path) }

func (s *survey) listLeftOut() {
	for why, paths := range s.leftOut {
		for _, run := range Fold(slices.Compact(slices.Sorted(slices.Values(paths)))) {
			s.report.LeftOut = append(s.report.LeftOut, run.Text+": "+why)
		}
	}
	slices.Sort(s.report.LeftOut)
}

// noteUnvouched is for what Options.Trust can settle.
func (s *survey) noteUnvouched(path string, trusted bool, why string, lasting bool) {
	if trusted {
		s.leaveOut(path, asTrusted)
		return
	}
	s.report.noteUnchecked(path, why, lasting)
	s.report.trustable = true
}

// vouchFor reports whether a check covers all of some files, and notes them under a name if not.
func (s *survey) vouchFor(name string, files []*member) bool {
	rest := slices.DeleteFunc(slices.Clone(files), (*member).isCheckable)
	if len(rest) > 0 {
		trusted := !slices.ContainsFunc(rest, func(m *member) bool { return !s.Trust.match(m.path) })
		// What is of no known kind may be temporary files that finalName does not know.
		s.noteUnvouched(name, trusted, images.ErrUnknownFormat.Error(), rest[0].kind.isRendered())
	}
	return len(rest) == 0
}

// noteSkipped names the entries that are neither frames nor candidates. A hidden directory is still searched for frames.
func (s *survey) noteSkipped(d *directory) {
	s.report.OtherOpen = append(s.report.OtherOpen, d.now.open...)
	alike := map[string]int{}
	for _, entry := range d.now.skipped {
		if entry.why == asTemporary && !entry.Writing {
			shape := digitRun.ReplaceAllStringFunc(entry.Name, func(digits string) string { return strings.Repeat("#", len(digits)) })
			if alike[shape]++; alike[shape] == 2 {
				s.report.noteUnchecked(path.Join(d.path, shape), "it may be a pass, and no temporary files", false)
			}
		}
		if p := path.Join(d.path, entry.Name); entry.isDir() {
			s.leaveOut(p+"/", entry.why)
		} else {
			s.leaveOut(p, entry.why)
		}
	}
	s.searchHidden(d)
}

func (s *survey) searchHidden(d *directory) {
	for _, entry := range d.now.skipped {
		if entry.isDir() && entry.why == asHidden && !slices.Contains(holdingDirs, entry.Name) {
			s.queue = append(s.queue, &directory{path: path.Join(d.path, entry.Name), rules: d.rules, hidden: true})
		}
	}
}

// noteHidden takes a directory in which a copy or a render may be under way. Its frames count for nothing.
func (s *survey) noteHidden(d *directory) {
	joined, _ := join(d.now.others, d.rules.wanted, noFacts())
	for _, q := range slices.Concat(d.now.sequences, joined) {
		if q.kind().isRendered() {
			s.report.noteUnchecked(q.path, "frames in a hidden directory, which may be on their way", false)
		}
	}
	for _, sub := range d.now.subdirs {
		s.queue = append(s.queue, &directory{path: path.Join(d.path, sub.Name), rules: d.rules, hidden: true})
	}
	s.searchHidden(d)
}

// noteOthers finds the faults of the files that are in no sequence of their directory.
func (s *survey) noteOthers(others []*member) error {
	if err := s.read(slices.DeleteFunc(slices.Clone(others), func(m *member) bool { return !m.kind.isRendered() })); err != nil {
		return err
	}
	for _, m := range others {
		if !m.kind.isRendered() && m.Writing {
			s.report.OtherOpen = append(s.report.OtherOpen, m.path)
		}
	}
	return nil
}

// accountForOthers settles what the files are that are in no sequence of their directory, once the whole tree is known.
func (s *survey) accountForOthers() error {
	facts := s.factsOf(func(d *directory) *listing { return d.now })
	var rest []*member
	for _, set := range s.othersByRange(func(d *directory) *listing { return d.now }) {
		sequences, others := join(set.files, set.wanted, facts)
		if err := s.noteSequences(sequences, set.wanted); err != nil {
			return err
		}
		doubts := findDoubts(others, set.wanted, facts)
		for _, name := range slices.Compact(slices.Sorted(maps.Values(doubts))) {
			s.report.noteUnchecked(name, "it may be a pass that lacks frames", false)
		}
		rest = append(rest, slices.DeleteFunc(others, func(m *member) bool { return m.pending })...)
	}
	slices.SortFunc(rest, byPath)
	links := map[string]link{}
	for _, m := range rest {
		if m.isRegular() {
			s.accountForFile(m)
			continue
		}
		target, err := s.tree.Target(m.path)
		switch {
		case err != nil:
			return fmt.Errorf("%q: %w", m.path, err)
		case target != "":
			links[m.path] = link{m, target}
		case m.kind.isRendered():
			s.report.BadStills = append(s.report.BadStills, m.path+": "+isSpecial)
		default:
			s.leaveOut(m.path, asOther)
		}
	}
	s.accountForLinks(links, rest)
	return nil
}

// accountForFile takes a regular file that is no frame.
func (s *survey) accountForFile(m *member) {
	bad := func(why string) { s.report.BadStills = append(s.report.BadStills, m.path+": "+why) }
	switch {
	case !m.kind.isRendered():
		s.leaveOut(m.path, asOther)
	case m.Abandoned:
		bad(isAbandoned)
	case m.Writing:
		bad(isOpen)
	case m.isEmpty():
		bad(isEmpty)
	case m.damaged:
		bad(isDamaged)
	case m.unwritten:
		bad(isUnwritten)
	default:
		if s.vouched = append(s.vouched, m); s.vouchFor(m.path, []*member{m}) {
			s.leaveOut(m.path, asStill)
		}
	}
}
