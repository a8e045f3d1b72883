package frames

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

// still is a picture that is in no sequence of its directory.
type still struct {
	*member
	wanted *Set
	past   history // Of its directory.
}

// noteOthers accounts for the files of a directory that are in no sequence.
func (s *survey) noteOthers(l *listing, r rules, past history) error {
	if err := s.read(s.tree, l.others); err != nil {
		return err
	}
	s.report.OtherOpen = append(s.report.OtherOpen, l.open...)
	for _, m := range l.others {
		if err := s.noteOther(m); err != nil {
			return err
		}
		if m.kind == picture && r.wanted != nil && !r.ownRange && !stillWord.MatchString(m.Name) {
			s.stills = append(s.stills, still{m, r.wanted, past})
		}
	}
	if i := slices.IndexFunc(l.others, func(m *member) bool { return areTiles([]*member{m}) }); i >= 0 {
		s.report.Notes = append(s.report.Notes, path.Dir(l.others[i].path)+": numbers from 1001 were taken for UDIM tiles, not frames")
	}
	return nil
}

// noteOther takes a file that may be a still, or a link to a whole pass.
func (s *survey) noteOther(m *member) error {
	bad := func(why string) { s.report.BadStills = append(s.report.BadStills, m.path+": "+why) }
	switch {
	case !m.isRegular():
		target, err := s.tree.Target(m.path)
		if err != nil {
			return fmt.Errorf("%q: %w", m.path, err)
		}
		if target == "" && m.kind.isRendered() {
			bad(isSpecial)
		} else if target != "" && !staysWithin(m.path, target) {
			s.report.noteUnchecked(m.path, "a symbolic link that leads out of the tree", true)
		}
	case !m.kind.isRendered():
		if m.Writing {
			s.report.OtherOpen = append(s.report.OtherOpen, m.path)
		}
	case m.Writing:
		bad(isOpen)
	case m.isEmpty():
		bad(isEmpty)
	case m.damaged:
		bad(isDamaged)
	case m.unwritten:
		bad(isUnwritten)
	case m.kind == picture && !images.CanCheck(m.extension):
		s.report.noteUnchecked(m.path, unknownFormat, true)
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
	// What is hidden is not surveyed, and .snap leads to other times.
	hidden := slices.ContainsFunc(steps, func(step string) bool { return step[0] == '.' })
	return !hidden && !path.IsAbs(target) && fs.ValidPath(path.Join(path.Dir(link), target))
}

// joinStills finds the sequences that have a directory for each frame, as in 1001/beauty.exr.
func (s *survey) joinStills() error {
	type key struct {
		pattern
		wanted *Set
	}
	alike, pasts := map[key][]*member{}, map[*member]history{}
	for _, m := range s.stills {
		pasts[m.member] = m.past
		above, name := path.Split(path.Dir(m.path))
		for _, r := range readings(name, fileType{stemEnd: len(name), suffixAt: len(name)}) {
			if r.final && r.guess == certain && !shotWord.MatchString(r.before) && m.wanted.isNear(r.number, 0) && !s.passes.framed[path.Dir(m.path)] {
				m.reading, m.pattern = r, pattern{above + r.before, "/" + m.Name}
				alike[key{m.pattern, m.wanted}] = append(alike[key{m.pattern, m.wanted}], m.member)
			}
		}
	}
	for k, files := range alike {
		slices.SortFunc(files, func(a, b *member) int { return cmp.Compare(a.number, b.number) })
		for _, q := range byPadding(".", files) {
			if err := s.noteSequence(q, k.wanted, true, joinHistories(q, pasts)); err != nil {
				return err
			}
		}
	}
	return nil
}

// joinHistories returns the history of a sequence with a directory for each frame, as if it had only one.
func joinHistories(q sequence, pasts map[*member]history) (joined history) {
	frames := map[uint64][]*member{} // By their snapshots' sequence numbers.
	for _, m := range q.files {
		for _, then := range pasts[m] {
			i := slices.IndexFunc(then.others, func(was *member) bool { return was.Name == m.Name })
			if i < 0 {
				continue
			}
			at := then.snapshot.Sequence
			if frames[at] == nil {
				joined = append(joined, moment{snapshot: then.snapshot})
			}
			then.others[i].reading = m.reading
			frames[at] = append(frames[at], then.others[i])
		}
	}
	slices.SortFunc(joined, func(a, b moment) int { return cmp.Compare(a.snapshot.Sequence, b.snapshot.Sequence) })
	latest := &listing{}
	for i := range joined {
		if files := frames[joined[i].snapshot.Sequence]; !slices.Equal(files, latest.sequence(q.path).files) {
			latest = &listing{sequences: []sequence{{q.path, files}}}
		}
		joined[i].listing = latest
	}
	return joined
}
