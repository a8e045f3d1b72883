package main

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// The directories of the bugs' files, by their state.
const (
	openDir  = "journal"
	fixedDir = "journal/fixed"
	limitDir = "journal/limits"
)

// A bug is what the head of its file says:
//
//	# TITLE
//	**State** Open. | Partly fixed. | A limit. | Fixed.
//	**Known issue** KIND, by NEEDS: A sentence or two for users.
//
// An open bug has the last line, and so has a limit of a serious kind. NEEDS may be left out, with its "by".
type bug struct {
	file  string // its name, without a directory
	dir   string // where it belongs
	title string
	kind  string
	needs string
	issue string
}

var (
	titleLine = regexp.MustCompile(`^# (.+)`)
	stateLine = regexp.MustCompile(`(?m)^\*\*State\*\* (Open|Partly|A limit|Fixed|No bug|Not found)`)
	issueLine = regexp.MustCompile(`(?m)^\*\*Known issue\*\* ([^:]+): (.+)`)
)

func (b bug) path() string { return path.Join(b.dir, b.file) }

func isBug(name string) bool {
	return strings.HasPrefix(name, openDir+"/") && strings.HasPrefix(path.Base(name), "bug-")
}

// findBugs returns the bugs by the names of their files.
func findBugs(all pages) (map[string]bug, error) {
	bugs := map[string]bug{}
	var faults []error
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if !isBug(name) {
			continue
		}
		b, err := parseBug(path.Base(name), all[name])
		if _, taken := bugs[b.file]; taken {
			err = errors.New("another bug has the same name")
		}
		if err != nil {
			faults = append(faults, fmt.Errorf("%s: %w", name, err))
		}
		bugs[b.file] = b
	}
	return bugs, errors.Join(faults...)
}

func parseBug(file, text string) (bug, error) {
	b := bug{file: file, dir: fixedDir}
	title, state, issue := titleLine.FindStringSubmatch(text), stateLine.FindStringSubmatch(text), issueLine.FindStringSubmatch(text)
	if title == nil || state == nil {
		return b, errors.New("it needs a title, and a line such as '**State** Open.', 'A limit.' or 'Fixed.'")
	}
	b.title = title[1]
	switch state[1] {
	case "Open", "Partly":
		b.dir = openDir
	case "A limit":
		b.dir = limitDir
	}
	if b.dir != limitDir && (issue != nil) != (b.dir == openDir) {
		return b, errors.New("an open bug, and no fixed one, has a line '**Known issue** KIND: SENTENCE'")
	}
	if issue == nil {
		return b, nil
	}
	b.kind, b.needs, _ = strings.Cut(issue[1], ", by ")
	if b.issue = issue[2]; !slices.Contains(needs, b.needs) {
		return b, fmt.Errorf("it needs %q, which is none of %q", b.needs, needs)
	}
	if b.kind != minorKind && !slices.Contains(seriousKinds, b.kind) {
		return b, fmt.Errorf("its kind %q is neither %q nor one of %q", b.kind, minorKind, seriousKinds)
	}
	return b, nil
}
