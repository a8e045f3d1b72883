package frames

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Output is a path in which each run of # is a frame's number, padded to that length. As with printf, a minus counts as a digit.
type Output string

// Path returns that of a frame.
func (o Output) Path(frame int64) string {
	var path []byte
	for rest := string(o); ; {
		i := strings.IndexByte(rest, '#')
		if i < 0 {
			return string(append(path, rest...))
		}
		after := strings.TrimLeft(rest[i:], "#")
		path, rest = fmt.Appendf(append(path, rest[:i]...), "%0*d", len(rest)-i-len(after), frame), after
	}
}

// Has reports whether a path is that of any frame.
func (o Output) Has(path string) bool {
	prefix, _, _ := strings.Cut(string(o), "#")
	rest, found := strings.CutPrefix(path, prefix)
	for end := len(rest) - len(strings.TrimLeft(rest, "-0123456789")); found && end > 0; end-- { // Other digits may follow the number.
		if frame, err := strconv.ParseInt(rest[:end], 10, 64); err == nil && o.Path(frame) == path {
			return true
		}
	}
	return false
}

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
