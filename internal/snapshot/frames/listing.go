package frames

import (
	"fmt"
	"path"
	"slices"
)

// holdingDirs are where rsync keeps files that it has yet to move into the directory above.
var holdingDirs = []string{".~tmp~", ".rsync-partial"}

// listing is one directory at one time, sorted into what a survey tells apart.
type listing struct {
	self      Entry
	entries   []Entry // All of them, by name.
	subdirs   []Entry // Those that are neither hidden nor ignored.
	sequences []sequence
	others    []*member
	open      []string // The hidden and temporary files that are being written.
}

// list reads all the entries of a directory.
func (s *survey) list(tree Tree, dir string, seen *uint64) (*listing, error) {
	l := &listing{}
	for after, more := "", true; more; {
		if err := s.GoOn(s.report.Names); err != nil {
			return nil, err
		}
		page, err := tree.List(dir, after)
		if err != nil {
			return nil, fmt.Errorf("%q: %w", dir, err)
		}
		l.self, l.entries, more = page.Dir, append(l.entries, page.Entries...), page.More
		if *seen += uint64(len(page.Entries)); len(l.entries) > 0 {
			after = l.entries[len(l.entries)-1].Name
		}
	}
	return l, nil
}

// held returns the entries of a directory's holdingDirs.
func (s *survey) held(dir string, l *listing) (entries []Entry, _ error) {
	for _, entry := range l.entries {
		if entry.isDir() && slices.Contains(holdingDirs, entry.Name) {
			inner, err := s.list(s.tree, path.Join(dir, entry.Name), &s.report.Names)
			if err != nil {
				return nil, err
			}
			entries = append(entries, inner.entries...)
		}
	}
	return entries, nil
}

// classify fills in the rest of a listing from its entries. A temporary or held file is no
// frame, but it shows that its sequence has been begun.
func (l *listing) classify(dir string, r rules, held []Entry) {
	var files []*member
	pending, named := held, map[string]bool{}
	add := func(entry Entry, isPending bool) {
		if !named[entry.Name] && !r.ignore.match(path.Join(dir, entry.Name)) {
			files, named[entry.Name] = append(files, newMember(dir, entry, isPending)), true
		}
	}
	for _, entry := range l.entries {
		p, hidden, final := path.Join(dir, entry.Name), entry.Name[0] == '.', finalName(entry.Name)
		switch {
		case entry.isDir() && hidden, r.ignore.match(p):
			continue
		case entry.isDir():
			l.subdirs = append(l.subdirs, entry)
		case final != "":
			pending = append(pending, Entry{Name: final})
		case !hidden:
			add(entry, false)
		}
		if entry.Writing && (hidden || final != "") {
			l.open = append(l.open, p)
		}
	}
	for _, entry := range pending {
		add(entry, true)
	}
	l.sequences, l.others = group(dir, files, r)
}

// sequence returns the one with a path. It has no files if the directory has no such sequence.
func (l *listing) sequence(path string) sequence {
	if i := slices.IndexFunc(l.sequences, func(q sequence) bool { return q.path == path }); i >= 0 {
		return l.sequences[i]
	}
	return sequence{path: path}
}
