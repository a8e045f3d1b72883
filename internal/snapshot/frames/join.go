package frames

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
)

// facts are what the sequences of a tree prove about the other numbers in it.
type facts struct {
	// framed has the directories with a sequence in or below them, whose numbers are therefore no frames'.
	framed map[string]bool
	// stems has the beginnings of the sequences' names that end in a number, such as a shot's.
	stems map[string]bool
	// leads has what comes before each sequence's frame number, in the name that has it.
	leads map[string]bool
}

func noFacts() *facts { return &facts{map[string]bool{}, map[string]bool{}, map[string]bool{}} }

func (s *survey) factsOf(listingOf func(*directory) *listing) *facts {
	f := noFacts()
	for _, d := range s.dirs {
		if l := listingOf(d); l != nil {
			for _, q := range l.sequences {
				markUpwards(f.framed, d.path)
				f.leads[q.files[0].before] = true
				for _, run := range digitRun.FindAllStringIndex(q.files[0].before, -1) {
					f.stems[q.files[0].before[:run[1]]] = true
				}
			}
		}
	}
	return f
}

// leadOf returns what comes before a number in its own name.
func leadOf(r reading) string { return r.before[strings.LastIndexByte(r.before, '/')+1:] }

// inPath returns the numbers in the whole path of a file that may be its frame's.
func (f *facts) inPath(m *member) (all []reading) {
	for start := 0; start < len(m.path); {
		name, _, isDir := strings.Cut(m.path[start:], "/")
		end, t := start+len(name), m.fileType
		if isDir || m.kind == unknown && t.extension != "" && strings.HasSuffix(strings.ToLower(name), t.extension) {
			t = fileType{stemEnd: len(name), suffixAt: len(name)} // A number may have been appended to an extension.
		}
		for _, r := range readings(name, t) {
			if isDir && shotWord.MatchString(r.before) {
				r.form, r.final = label, false
			}
			if !f.framed[m.path[:end]] && (isDir || r.isConventional() || !f.stems[r.before+r.digits]) {
				before, after := m.path[:start], m.path[end:]
				if r.form >= usual {
					fixed := f.fixedPart(before)
					before, after = fixed+withoutEchoes(before[len(fixed):], r), withoutEchoes(after, r)
				}
				r.pattern = pattern{before + r.before, r.after + after}
				all = append(all, r)
			}
		}
		start = end + 1
	}
	return all
}

// fixedPart returns as many directories at the start of a path as are known to have no frame's number.
func (f *facts) fixedPart(dirs string) string {
	for dirs != "" && !f.framed[strings.TrimSuffix(dirs, "/")] {
		dirs, _ = path.Split(strings.TrimSuffix(dirs, "/"))
	}
	return dirs
}

// withoutEchoes puts a * where some names of a path repeat a frame's number, as in 1001/beauty.1001.exr.
func withoutEchoes(p string, frame reading) string {
	names := strings.Split(p, "/")
	for i, name := range names {
		t := fileType{stemEnd: len(name), suffixAt: len(name)}
		if i == len(names)-1 {
			t = typeOf(name)
		}
		for _, r := range readings(name, t) {
			alike := r.digits == frame.digits || r.digits == name || len(r.digits) >= usualDigits || frameWord.MatchString(r.before)
			if r.number == frame.number && alike && r.form >= usual && !shotWord.MatchString(r.before) {
				names[i] = r.before + "*" + r.after
			}
		}
	}
	return strings.Join(names, "/")
}

// join finds the sequences among files that formed none within their directories, such as
// 1001/beauty.exr. It works on copies, since listings are shared, and adds to the facts.
func join(files []*member, wanted *Set, f *facts) (sequences []sequence, others []*member) {
	copies := make([]*member, len(files))
	for i, m := range files {
		copies[i] = new(*m)
	}
	accept := func(alike []*member) bool { return areFrames(alike, wanted) }
	sequences, _ = groupBy(".", copies, wanted, f.inPath, accept)
	for _, q := range sequences {
		if len(q.files) > 1 {
			markUpwards(f.framed, path.Dir(q.files[0].before+"#"))
			f.leads[leadOf(q.files[0].reading)] = true
		}
	}
	return groupBy(".", copies, wanted, f.inPath, accept)
}

// ranged is files to which one range applies.
type ranged struct {
	wanted *Set
	files  []*member
}

// othersByRange returns the files that are in no sequence of their directory, at one time.
func (s *survey) othersByRange(listingOf func(*directory) *listing) (sets []*ranged) {
	byText := map[string]*ranged{}
	for _, dir := range slices.Sorted(maps.Keys(s.dirs)) {
		d := s.dirs[dir]
		l, text := listingOf(d), ""
		if l == nil {
			continue
		} else if d.rules.wanted != nil {
			text = d.rules.wanted.String()
		}
		if byText[text] == nil {
			byText[text] = &ranged{wanted: d.rules.wanted}
			sets = append(sets, byText[text])
		}
		byText[text].files = append(byText[text].files, l.others...)
	}
	return sets
}

func byPath(a, b *member) int { return cmp.Compare(a.path, b.path) }

// findDoubts returns, with a name for each, those of the files in no sequence that could yet be frames,
// by any number in their paths. Several could if they differ only in that number, and one if that is in the range.
// A number that is a part of a word, as in sh010 or 4k, must do both, or else
// stand where a sequence has its own, or have a frame number's width.
func findDoubts(files []*member, wanted *Set, f *facts) map[*member]string {
	inRange := func(r reading) bool { return wanted == nil || wanted.isNear(r.number, 0) }
	all, tallies := map[*member][]reading{}, map[pattern]tally{}
	for _, m := range files {
		if m.kind == aside {
			continue
		}
		all[m] = slices.DeleteFunc(f.inPath(m), func(r reading) bool { return r.guess != certain })
		for _, r := range all[m] {
			t := tallies[r.pattern]
			tallies[r.pattern] = tally{files: t.files + 1, inRange: t.inRange + oneIf(inRange(r))}
		}
	}
	doubts := map[*member]string{}
	for m, readings := range all {
		for _, r := range readings {
			t, wide := tallies[r.pattern], len(r.digits) >= usualDigits
			doubtful := t.files > 1 || inRange(r) && (m.kind.isRendered() || r.form >= usual)
			if r.form == label {
				likely := f.leads[leadOf(r)] || wide && (!isTagged(r) || wanted != nil && r.number == wanted.bounds()[0])
				doubtful = t.inRange > 1 || inRange(r) && m.kind.isRendered() && likely
			}
			if doubtful && t.files > 1 {
				doubts[m] = r.before + strings.Repeat("#", len(r.digits)) + r.after
			} else if doubtful {
				doubts[m] = cmp.Or(doubts[m], m.path)
			}
		}
	}
	return doubts
}

// isTagged reports whether what stands beside a number says what it counts: shots, versions or pixels.
func isTagged(r reading) bool {
	return shotWord.MatchString(r.before) || versionWord.MatchString(r.before) || widthBy.MatchString(r.before) || byHeight.MatchString(r.after)
}
