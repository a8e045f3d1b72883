package frames

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/glob"
)

// A directory declares its rules in extended attributes. Each applies to all below it
// that has no such attribute of its own.
const (
	// RangeAttribute has the frames that each sequence must have, as ParseSet reads them, or Ignore.
	RangeAttribute = realm.FrameRangeXattr
	// IgnoreAttribute has Patterns, one to a line.
	IgnoreAttribute = realm.FrameIgnoreXattr
	// MaxAttribute is the most bytes that either may have.
	MaxAttribute = 4096

	// Ignore, in place of a range, leaves a directory out of the surveys of its ancestors.
	Ignore = "ignore"
	// inherit is what a user types to remove a directory's own range.
	inherit = "inherit"
)

// ParseDeclaration turns what a user has typed into the value of RangeAttribute, or into "" if that is to be removed.
func ParseDeclaration(text string) (string, error) {
	switch text = strings.ToLower(strings.TrimSpace(text)); text {
	case inherit:
		return "", nil
	case Ignore:
		return Ignore, nil
	}
	wanted, err := ParseSet(text)
	if err != nil {
		return "", err
	} else if len(wanted.String()) > MaxAttribute {
		return "", fmt.Errorf("that is longer than %d bytes", MaxAttribute)
	}
	return wanted.String(), nil
}

// Patterns name the files and directories to leave out, as a shell would. A pattern is
// matched against as many names at the end of a path as it has itself.
type Patterns []string

// ParsePatterns reads one pattern from each line that is not blank.
func ParsePatterns(text string) (patterns Patterns, _ error) {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		pattern := path.Clean(line)
		if glob.Check(pattern) != nil || path.IsAbs(pattern) {
			return nil, fmt.Errorf("%q is not a pattern such as '*.jpg' or 'render/fog.*'", line)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

// digitMark matches a #, and what hides one: an escape or a bracket.
var digitMark = regexp.MustCompile(`#|\\.|\[[!^]?\]?(?:\[:\w+:\]|\\.|[^\]])*\]`)

// match also takes # for a digit, so that a sequence can be named as a report shows it.
func (p Patterns) match(file string) bool {
	return slices.ContainsFunc(p, func(pattern string) bool {
		names := strings.Split(file, "/")
		end := strings.Join(names[max(0, len(names)-1-strings.Count(pattern, "/")):], "/")
		return glob.Match(digitMark.ReplaceAllStringFunc(pattern, func(part string) string {
			if part == "#" {
				return `[\-0-9#]`
			}
			return part
		}), end)
	})
}

// rules are what applies to one directory.
type rules struct {
	wanted   *Set // It is nil if the range is unknown.
	ignore   Patterns
	declared []Declared
	isPast   bool // They are applied to an earlier snapshot.
	// ownRange and leftOut say what a directory below the top has in its own RangeAttribute.
	ownRange, leftOut bool
}

// rulesOf returns a directory's rules, given those of its parent.
func (s *survey) rulesOf(tree Tree, dir string, above rules) (rules, error) {
	r := rules{wanted: cmp.Or(s.Range, above.wanted), ignore: above.ignore, declared: above.declared}
	err := readAttribute(tree, dir, RangeAttribute, func(text string) (err error) {
		ignored := strings.EqualFold(text, Ignore)
		r.leftOut, r.ownRange = ignored && dir != ".", !ignored && dir != "."
		if !ignored && s.Range == nil {
			r.wanted, err = ParseSet(text)
		}
		return err
	})
	if err != nil || r.leftOut {
		return r, err
	}
	err = readAttribute(tree, dir, IgnoreAttribute, func(text string) error {
		own, err := ParsePatterns(text)
		r.ignore = slices.Concat(own, s.Ignore)
		return err
	})
	return r, err
}

// readAttribute calls parse if the directory has the attribute.
func readAttribute(tree Tree, dir, name string, parse func(string) error) error {
	text, err := tree.Attribute(dir, name)
	if err != nil {
		return fmt.Errorf("%q: %w", dir, err)
	}
	if len(text) > MaxAttribute {
		err = fmt.Errorf("it is longer than %d bytes", MaxAttribute)
	} else if text = strings.TrimSpace(text); text != "" {
		err = parse(text)
	}
	if err != nil {
		return fmt.Errorf("the attribute %s that applies to %q is wrong: %w", name, dir, err)
	}
	return nil
}
