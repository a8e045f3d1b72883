package frames

import (
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	// scratchDir matches the name of a directory that jobs fill and empty as they go.
	scratchDir = regexp.MustCompile(`(?i)^_*(te?mp|scratch|staging|incoming|work|logs?|locks?)\d*$`)
	// versionNumber matches the v003 in a path.
	versionNumber = regexp.MustCompile(`(?i)(^|[^a-z])v(\d{1,18})`)
	// exportedScenes are the extensions of what a job writes for its renderer, and may then remove.
	exportedScenes = []string{"ass", "rib", "ifd", "vrscene", "rs"}
)

// findEmptied reports the passes that have no frame to show for themselves. One that was
// complete is missed until there is evidence of where it went, whatever else has happened since.
func (s *survey) findEmptied() error {
	standing := versions{}
	for _, p := range s.passes {
		if p.now != nil {
			standing.add(p.path)
		}
	}
	heirs := s.heirs()
	for _, p := range s.sortedPasses() {
		if p.now != nil {
			continue
		}
		lasting := s.withoutRolledBack(p)
		was, err := s.lastSubstantial(lasting, p.wanted)
		if err != nil {
			return err
		} else if was != nil || len(lasting) < len(p.states) {
			for _, m := range p.states[len(p.states)-1].files {
				markUpwards(s.explained, path.Dir(m.path))
			}
		}
		switch {
		case was == nil, heirs[p] >= max(1, len(was.frames)):
		case standing.hasLater(p.path):
			s.leaveOut(p.path, asReplaced)
		case slices.Contains(exportedScenes, was.files[0].extension):
			s.leaveOut(p.path, asExported)
		case !slices.ContainsFunc(s.report.Emptied, func(line string) bool { return strings.HasPrefix(line, p.path+": ") }):
			s.report.Emptied = append(s.report.Emptied, fmt.Sprintf("%s: has been emptied since snapshot %q", p.path, was.snapshot.Name))
		}
	}
	return nil
}

// lastSubstantial returns the last state that was complete, or had most of its frames in whatever condition. So
// to clear out a pass that had nearly finished makes no shot safe, and to remove a few test frames does no harm.
func (s *survey) lastSubstantial(states []state, wanted *Set) (*state, error) {
	for i := range slices.Backward(states) {
		if wanted != nil && 2*int64(len(states[i].frames)) > wanted.runs.count() {
			return &states[i], nil
		} else if !states[i].files[0].kind.isRendered() { // A few may have been temporary files.
			continue
		}
		if complete, err := s.wasComplete(states[i], wanted); complete || err != nil {
			return &states[i], err
		}
	}
	return nil, nil
}

// heirs has, for each pass that was renamed, how many frames the sequence has that it has become.
func (s *survey) heirs() map[*pass]int {
	frames := map[*pass]int{}
	var handOn func(p *pass, count int)
	handOn = func(p *pass, count int) {
		for _, from := range p.sources {
			if from.renamed && frames[from.pass] < count {
				frames[from.pass] = count
				handOn(from.pass, count)
			}
		}
	}
	for _, p := range s.passes {
		if p.now != nil {
			handOn(p, len(p.now.files))
		}
	}
	return frames
}

// withoutRolledBack returns the states of a pass that has gone, but for those that rollbacks have taken
// back. So a rollback to a snapshot in which it had been emptied already excuses nothing.
func (s *survey) withoutRolledBack(p *pass) []state {
	states := p.states
	for len(states) > 0 {
		target := s.removingRollback(p, states[len(states)-1])
		if target == 0 {
			break
		}
		states = slices.DeleteFunc(slices.Clone(states[:len(states)-1]), func(t state) bool { return t.snapshot.Sequence > target })
	}
	return states
}

// removingRollback returns the snapshot to which a rollback went that removed a state, or 0.
func (s *survey) removingRollback(p *pass, last state) (target uint64) {
	has := func(sequence uint64) bool { return p.at(sequence).files != nil }
	for sequence, later := range s.snapshots {
		if sequence > last.until.Sequence && has(later.RolledBackTo) {
			return 0 // It has been brought back since.
		}
	}
	if to := last.until.RolledBackTo; s.snapshots[to].Tree != nil && !has(to) && s.liesIn(last, last.until.RolledBack) {
		return to
	}
	for _, m := range last.files {
		to := s.restoredWithout(m.path, last.until.Sequence)
		if to == 0 {
			return 0
		}
		target = max(target, to)
	}
	return target
}

// liesIn reports whether a state is known to have lain in the directory with an inode.
func (s *survey) liesIn(t state, ino uint64) bool {
	for dir := path.Dir(t.files[0].path); ; dir = path.Dir(dir) {
		below := dir == "." || strings.HasPrefix(t.files[len(t.files)-1].path, dir+"/")
		then := s.dirs[dir].past.at(t.until.Sequence)
		// An ancestor outside the tree is known by its snapshots.
		lay := below && (then != nil && then.self.Ino == ino || slices.ContainsFunc(s.dirs[dir].grafts, func(above Snapshot) bool { return above.Dir == ino }))
		if lay || dir == "." {
			return lay
		}
	}
}

// restoredWithout looks, after a snapshot, for a directory on the way to a file that lacks the next name and is just as
// it was before that snapshot. A rollback restores the mtime. It returns the sequence of that earlier time, or 0.
func (s *survey) restoredWithout(file string, sequence uint64) uint64 {
	for ; file != "."; file = path.Dir(file) {
		d := s.dirs[path.Dir(file)]
		if then := d.past.at(sequence); then == nil || !then.has(path.Base(file)) {
			return 0 // It was grafted below this directory.
		}
		before := map[int64]moment{}
		for _, m := range append(slices.Clip(d.past), moment{snapshot: present, listing: d.now}) {
			if m.listing == nil || !m.self.isDir() || m.has(path.Base(file)) {
				continue
			}
			if then, found := before[m.self.Mtime]; m.snapshot.Sequence < sequence {
				before[m.self.Mtime] = m
			} else if found && slices.EqualFunc(m.entries, then.entries, func(a, b Entry) bool { return a.Name == b.Name }) {
				return then.snapshot.Sequence
			}
		}
	}
	return 0
}

// findEmptyDirs needs no snapshot. It reports a directory that declares a range and has no frames,
// and one that once had names, if no file is left on the way from there to a directory with frames.
func (s *survey) findEmptyDirs() {
	framed, filled := versions{}, map[string]bool{}
	for dir := range s.framed {
		framed.add(dir)
	}
	for _, d := range s.dirs {
		if d.now != nil && len(d.now.entries) > len(d.now.subdirs) {
			markUpwards(filled, d.path)
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(s.dirs)) {
		d := s.dirs[dir]
		switch {
		case d.now == nil || s.framed[dir]:
		case d.rules.ownRange:
			s.report.NotBegun = append(s.report.NotBegun, dir)
		case len(d.now.entries) > 0 || d.now.self.Mtime <= d.now.self.Atime || s.explained[dir]: // Reading moves no atime, so that is when it was made.
		default:
			above, scratch := dir, false
			for ; above != "." && !filled[above]; above = path.Dir(above) {
				scratch = scratch || scratchDir.MatchString(path.Base(above))
			}
			switch {
			case !s.framed[above]:
			case framed.hasLater(dir):
				s.leaveOut(dir+"/", asReplaced)
			case scratch:
				s.leaveOut(dir+"/", asScratch)
			default:
				s.report.Emptied = append(s.report.Emptied, dir+": has been emptied")
			}
		}
	}
}

// versions has the version numbers of paths, by what else is in them.
type versions map[string][][]int64

func versionsIn(p string) (rest string, numbers []int64) {
	for _, match := range versionNumber.FindAllStringSubmatch(p, -1) {
		numbers = append(numbers, decimal(match[2]))
	}
	return versionNumber.ReplaceAllString(p, "${1}v\x00"), numbers
}

func (v versions) add(p string) {
	rest, numbers := versionsIn(p)
	v[rest] = append(v[rest], numbers)
}

// hasLater reports whether a path has been added that differs only in versions, of which none is lower.
func (v versions) hasLater(p string) bool {
	rest, own := versionsIn(p)
	return slices.ContainsFunc(v[rest], func(other []int64) bool {
		return slices.EqualFunc(other, own, func(a, b int64) bool { return a >= b })
	})
}
