package frames

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
)

var (
	// scratchDir matches the path of a directory that jobs fill and empty as they go.
	scratchDir = regexp.MustCompile(`(?i)(^|[^a-z])(te?mp|scratch|staging|incoming|work|logs?|locks?)([^a-z]|$)`)
	// versionNumber matches the v003 in a path.
	versionNumber = regexp.MustCompile(`(?i)(^|[^a-z])v\d+`)
	// exportedScenes are the extensions of what a job writes for its renderer, and may then remove.
	exportedScenes = []string{"ass", "rib", "ifd", "vrscene", "rs"}
)

// passes finds the passes that have no frame to show for themselves: those that have not been
// begun, and those that have been emptied. It can tell only once the whole tree has been seen.
type passes struct {
	declaring []string        // The directories below the top that have a range of their own.
	framed    map[string]bool // The directories that have a sequence in or below them.
	present   versions        // Of the sequences.
	inodes    map[uint64]bool // Those of all the files.
	former    map[string]formerPass
	vacated   []string // The directories that are empty, and have not always been.
}

// formerPass is a sequence that was complete in an earlier snapshot.
type formerPass struct {
	snapshot string
	ino      uint64 // Of one frame. It shows whether the sequence has only been renamed.
}

func newPasses() passes {
	return passes{framed: map[string]bool{}, present: versions{}, inodes: map[uint64]bool{}, former: map[string]formerPass{}}
}

func withoutVersions(p string) string { return versionNumber.ReplaceAllString(p, "${1}v") }

// versions has the latest of the paths that differ only in their versions.
type versions map[string]string

func (v versions) add(p string) {
	if !v.reach(p) {
		v[withoutVersions(p)] = p
	}
}

// reach reports whether a path has been added, or a later version of it.
func (v versions) reach(p string) bool {
	latest := v[withoutVersions(p)]
	return cmp.Or(cmp.Compare(len(latest), len(p)), cmp.Compare(latest, p)) >= 0
}

// isScratch looks only at the part of a path that has no frames, since a whole shot may lie under work.
func (p *passes) isScratch(dir string) bool {
	return dir != "." && !p.framed[dir] && (scratchDir.MatchString(path.Base(dir)) || p.isScratch(path.Dir(dir)))
}

func (p *passes) noteSequence(q sequence) {
	p.present.add(q.path)
	for above := path.Dir(q.path); !p.framed[above]; above = path.Dir(above) {
		p.framed[above] = true
	}
}

// notePasses records what a directory has, and what it once had.
func (s *survey) notePasses(dir string, r rules, now *listing, past history) error {
	for _, entry := range now.entries {
		s.passes.inodes[entry.Ino] = true
	}
	if r.ownRange {
		s.passes.declaring = append(s.passes.declaring, dir)
	} else if len(now.entries) == 0 && now.self.Mtime > now.self.Atime { // Reading moves no atime, so that is when it was made.
		s.passes.vacated = append(s.passes.vacated, dir)
	}
	// A rollback restores a directory's mtime. What it has removed is not missed.
	if i := slices.IndexFunc(past, func(m moment) bool { return m.self.Mtime == now.self.Mtime }); i >= 0 {
		past = past[:i]
	}
	return s.noteFormer(dir, r, now, past)
}

// noteFormer records the sequences that a directory had, also in the subdirectories that it has lost.
func (s *survey) noteFormer(dir string, r rules, now *listing, past history) error {
	lost := map[string]bool{}
	for i, m := range past {
		if i > 0 && m.listing == past[i-1].listing && m.precedesRollback() == past[i-1].precedesRollback() {
			continue
		}
		for _, q := range m.sequences {
			lacks := func(then moment) bool { return then.sequence(q.path).files == nil }
			lasting := q.kind().isRendered() && !slices.Contains(exportedScenes, q.files[0].extension)
			if m.precedesRollback() && (past[0].snapshot.Sequence > s.oldest || slices.ContainsFunc(past[:i], lacks)) {
				delete(s.passes.former, q.path) // The rollback may have gone to a snapshot without it.
			} else if lasting && r.wanted != nil && (take{frames: q.within(r.wanted)}).seemsComplete(r.wanted) {
				s.passes.former[q.path] = formerPass{m.snapshot.Name, q.within(r.wanted)[0].Ino}
			}
		}
		for _, sub := range m.subdirs {
			if !now.hasSubdir(sub.Name) {
				lost[sub.Name] = true
			}
		}
	}
	for name := range lost {
		if err := s.noteLost(path.Join(dir, name), r, past.having(name)); err != nil {
			return err
		}
	}
	return nil
}

// noteLost goes by the rules that a directory had in the last snapshot that holds it.
func (s *survey) noteLost(dir string, above rules, earlier []Snapshot) error {
	last := earlier[len(earlier)-1]
	r, err := s.rulesOf(last, dir, above)
	if err != nil || r.leftOut {
		return s.excuse(last, err)
	}
	past, err := s.historyOf(dir, r, earlier)
	if err != nil {
		return err
	}
	return s.noteFormer(dir, r, &listing{}, past)
}

func (p *passes) notBegun() []string {
	return append([]string{}, slices.DeleteFunc(p.declaring, func(dir string) bool { return p.framed[dir] })...)
}

// emptied has a line for each pass that is gone, and has neither been renamed nor given way to another version.
func (p *passes) emptied() []string {
	lines, explained := []string{}, map[string]bool{}
	for _, q := range slices.Sorted(maps.Keys(p.former)) {
		explained[path.Dir(q)] = true
		if was := p.former[q]; !p.present.reach(q) && !p.inodes[was.ino] && !p.isScratch(path.Dir(q)) {
			lines = append(lines, fmt.Sprintf("%s: has been emptied since snapshot %q", q, was.snapshot))
		}
	}
	framed := versions{}
	for dir := range p.framed {
		framed.add(dir)
	}
	for _, dir := range p.vacated {
		if !explained[dir] && p.framed[path.Dir(dir)] && !framed.reach(dir) && !p.isScratch(dir) {
			lines = append(lines, dir+": has been emptied")
		}
	}
	return lines
}
