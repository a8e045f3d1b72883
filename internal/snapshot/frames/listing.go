package frames

import (
	"cmp"
	"fmt"
	"path"
	"slices"
)

// holdingDirs are where rsync keeps files that it has yet to move into the directory above.
var holdingDirs = []string{".~tmp~", ".rsync-partial"}

// listing is one directory at one time, sorted into what a survey tells apart.
type listing struct {
	self        Entry
	entries     []Entry // All of them, by name.
	subdirs     []Entry // Those that are neither hidden nor ignored.
	sequences   []sequence
	others      []*member
	skipped     []skipped // Each entry that is none of those three.
	open        []string  // The hidden and temporary files that are being written.
	hasDeclared bool      // Some entries are left to takes. They are in none of the lists.
}

// skipped is an entry that is left out, and why.
type skipped struct {
	Entry
	why string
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
		if p := path.Join(dir, entry.Name); !named[entry.Name] && !r.ignore.match(p) && !r.isDeclared(p, entry) && !r.isBeyond(p) {
			files, named[entry.Name] = append(files, newMember(dir, entry, isPending)), true
		}
	}
	for _, entry := range l.entries {
		p, hidden, final := path.Join(dir, entry.Name), entry.Name[0] == '.', finalName(entry.Name)
		switch {
		case r.ignore.match(p):
			l.skipped = append(l.skipped, skipped{entry, asIgnored})
			continue
		case !entry.isDir() && r.isDeclared(p, entry), final != "" && r.isDeclared(path.Join(dir, final), entry):
			l.hasDeclared = true
			continue
		case !entry.isDir() && r.isBeyond(p):
			l.skipped = append(l.skipped, skipped{entry, asBeyond})
		case entry.isDir() && !hidden:
			l.subdirs = append(l.subdirs, entry)
		case final != "" && !entry.isDir():
			pending, l.skipped = append(pending, Entry{Name: final}), append(l.skipped, skipped{entry, asTemporary})
		case hidden:
			l.skipped = append(l.skipped, skipped{entry, asHidden})
		default:
			add(entry, false)
		}
		if entry.Writing && (hidden || final != "") {
			l.open = append(l.open, p)
		}
	}
	for _, entry := range pending {
		add(entry, true)
	}
	l.sequences, l.others = group(dir, files, r.wanted)
}

// has reports whether the directory has an entry of that name.
func (l *listing) has(name string) bool {
	_, found := slices.BinarySearchFunc(l.entries, name, func(e Entry, name string) int { return cmp.Compare(e.Name, name) })
	return found
}
