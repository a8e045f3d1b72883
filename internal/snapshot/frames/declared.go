package frames

import (
	"slices"
	"strings"
)

// asBeyond is why a survey leaves out a frame that is named like a take's.
const asBeyond = "outside the range, and in no take"

// Declared is what a survey leaves to one shot's takes. Paths start at the shot.
type Declared struct {
	// Has reports whether the takes answer for a file, which may be one of an earlier snapshot.
	Has func(path string, mtime int64) bool
	// Outputs are the sequences that they write in. Those may have other frames too.
	Outputs []Output

	prefix string // The shot's path and a slash, or "" for the top.
}

func (r rules) isDeclared(path string, entry Entry) bool {
	return slices.ContainsFunc(r.declared, func(d Declared) bool { return d.Has(strings.TrimPrefix(path, d.prefix), entry.Mtime) })
}

// isBeyond reports whether an undeclared file is in a take's sequence, and no frame to judge: it is outside the range, or in the past.
func (r rules) isBeyond(path string) bool {
	for _, d := range r.declared {
		for _, o := range d.Outputs {
			if frame, found := o.Frame(strings.TrimPrefix(path, d.prefix)); found && (r.isPast || r.wanted != nil && !r.wanted.runs.Has(frame)) {
				return true
			}
		}
	}
	return false
}

// noteTakes adds to a directory's rules, if it is a shot or the top.
func (s *survey) noteTakes(d *directory) error {
	if s.Takes == nil || d.hidden || d.path != "." && !d.now.hasDir(TakesDir) {
		return nil
	}
	declared, err := s.Takes(d.path, d.rules.wanted)
	if declared != nil {
		declared.prefix = strings.TrimPrefix(d.path+"/", "./")
		d.rules.declared = append(slices.Clip(d.rules.declared), *declared)
	}
	return err
}

// noteUnaccepted keeps what a failed task has left from being complete where its take is out of sight, as in a copy of its directory alone.
func (s *survey) noteUnaccepted() error {
	if s.Unaccepted == nil || s.NamesOnly || len(s.report.Faults()) > 0 {
		return nil
	}
	var paths []string
	for _, m := range s.vouched {
		if !m.pending && !s.Trust.match(m.path) {
			paths = append(paths, m.path)
		}
	}
	slices.Sort(paths)
	found, err := s.Unaccepted(slices.Compact(paths))
	for _, run := range Fold(found) {
		s.noteUnvouched(run.Text, false, "no task has accepted it, and the take that has written it is not declared here", true)
	}
	return err
}

func (l *listing) hasDir(name string) bool {
	return slices.ContainsFunc(l.entries, func(e Entry) bool { return e.Name == name && e.isDir() })
}
