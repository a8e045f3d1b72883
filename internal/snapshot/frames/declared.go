package frames

import (
	"slices"
	"strings"
)

// Declared reports whether a path from a shot is left to its takes.
type Declared func(path string) bool

// declared is what a survey leaves to one shot's takes.
type declared struct {
	prefix string // The shot's path and a slash, or "" for the top.
	has    Declared
}

func (r rules) isDeclared(path string) bool {
	return slices.ContainsFunc(r.declared, func(d declared) bool { return d.has(strings.TrimPrefix(path, d.prefix)) })
}

// noteTakes adds to a directory's rules, if it is a shot.
func (s *survey) noteTakes(d *directory) error {
	if s.Takes == nil || d.hidden || !d.now.hasDir(TakesDir) {
		return nil
	}
	has, err := s.Takes(d.path, d.rules.wanted)
	if has != nil {
		d.rules.declared = append(slices.Clip(d.rules.declared), declared{strings.TrimPrefix(d.path+"/", "./"), has})
	}
	return err
}

func (l *listing) hasDir(name string) bool {
	return slices.ContainsFunc(l.entries, func(e Entry) bool { return e.Name == name && e.isDir() })
}
