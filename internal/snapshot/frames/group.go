package frames

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
)

const (
	// maxHandle is how far outside its range the first frame of a render is looked for.
	maxHandle = 100
	// manyPictures is how many that differ in a number are a sequence, however odd that number is.
	manyPictures = 5
)

// member is a name that is no directory.
type member struct {
	Entry
	fileType
	reading // Its digits are empty if the name has no number.
	path    string
	// pending means that only a temporary file is there, which has yet to get this name.
	pending bool
	contents
}

func newMember(dir string, entry Entry, pending bool) *member {
	return &member{Entry: entry, fileType: typeOf(entry.Name), path: path.Join(dir, entry.Name), pending: pending}
}

// sequence is the files that one pattern and padding names, by ascending number.
type sequence struct {
	path  string // Such as render/beauty.####.exr.
	files []*member
}

func (q sequence) kind() kind { return q.files[0].kind }

// within returns the frames that are there, of those in a set.
func (q sequence) within(wanted *Set) []*member {
	return slices.DeleteFunc(slices.Clone(q.files), func(m *member) bool { return m.pending || !wanted.runs.Has(m.number) })
}

// A name only suggests which files form a sequence, so that a report can say what is missing and a
// caller can wait for it. It excuses nothing: what is left over here must still pass findDoubts.

// group sorts a directory's files into sequences, and returns the rest. A lone file whose
// number is not where programs put a frame's, or is its directory's too, waits for join, which knows the whole tree.
func group(dir string, files []*member, wanted *Set) (sequences []sequence, others []*member) {
	inName := func(m *member) []reading { return readings(m.Name, m.fileType) }
	return groupBy(dir, files, wanted, inName, func(alike []*member) bool {
		return areFrames(alike, wanted) && (len(alike) > 1 || alike[0].isConventional() && withoutEchoes(dir+"/", alike[0].reading) == dir+"/")
	})
}

// groupBy takes readings whose patterns start at dir.
func groupBy(dir string, files []*member, wanted *Set, read func(*member) []reading, accept func(alike []*member) bool) (sequences []sequence, others []*member) {
	chooseReadings(files, wanted, read)
	slices.SortFunc(files, func(a, b *member) int {
		return cmp.Or(cmp.Compare(a.before, b.before), cmp.Compare(a.after, b.after), cmp.Compare(a.number, b.number), cmp.Compare(a.path, b.path))
	})
	var numbered [][]*member
	for _, m := range files {
		switch last := len(numbered) - 1; {
		case m.digits == "":
			others = append(others, m)
		case last >= 0 && numbered[last][0].pattern == m.pattern:
			numbered[last] = append(numbered[last], m)
		default:
			numbered = append(numbered, []*member{m})
		}
	}
	for _, alike := range numbered {
		if accept(alike) {
			sequences = append(sequences, byPadding(dir, alike)...)
		} else {
			others = append(others, alike...)
		}
	}
	return sequences, others
}

// tally counts the names of a directory that fit a pattern.
type tally struct{ files, inRange, unsigned int }

// chooseReadings decides which number in each name is its frame's.
func chooseReadings(files []*member, wanted *Set, read func(*member) []reading) {
	all, tallies := make([][]reading, len(files)), map[pattern]tally{}
	for i, m := range files {
		if m.reading = (reading{}); m.kind != aside {
			all[i] = read(m)
		}
		for _, r := range all[i] {
			t := tallies[r.pattern]
			tallies[r.pattern] = tally{t.files + 1, t.inRange + oneIf(wanted != nil && wanted.isNear(r.number, 0)), t.unsigned + oneIf(r.number >= 0)}
		}
	}
	for i, m := range files {
		var best []int
		for _, r := range all[i] {
			t := tallies[r.pattern]
			if r.guess == joined && t.inRange == 0 || r.guess == signed && t.unsigned == 0 {
				continue
			}
			expected := r.final && t.inRange > 0
			if expected && len(r.digits) >= usualDigits {
				r.form = standard
			}
			// The form goes before the counts. Or else frame 1 of light1, light2 and light3 would pass for frames 1 to 3.
			rank := []int{int(r.form), oneIf(expected), t.inRange, t.files, oneIf(r.guess == certain)}
			if slices.Compare(rank, best) >= 0 {
				best, m.reading = rank, r
			}
		}
	}
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// areFrames reports whether files that share a pattern are likely enough to be a sequence that its other frames are worth waiting for.
func areFrames(alike []*member, wanted *Set) bool {
	first, inRange := alike[0], 0
	for _, m := range alike {
		inRange += oneIf(wanted == nil || wanted.isNear(m.number, 0))
	}
	switch {
	case first.kind == picture && len(alike) >= manyPictures:
		return true
	case inRange > 1:
		return true
	case first.form == label:
		return false
	case first.kind == unknown:
		return first.form >= usual && inRange > 0 && wanted != nil
	case inRange > 0:
		return first.kind == picture || first.form >= usual
	}
	// All are outside the range. They may be a pass that has begun with its handles, or has the wrong range.
	padded := len(first.digits) >= usualDigits && first.digits[0] == '0'
	near := len(first.digits) >= usualDigits-1 && wanted.isNear(first.number, maxHandle)
	return first.form >= usual && (len(alike) > 1 || first.isConventional()) && (strings.HasSuffix(first.before, ".") || padded || near)
}

// byPadding splits files into those that one pattern names, since a player of a.####.exr
// does not find a.3.exr. Numbers may outgrow their padding, as 9 and 10 do.
func byPadding(dir string, files []*member) (sequences []sequence) {
	for len(files) > 0 {
		// Programs differ on whether a minus counts as a digit, so a frame without one sets the width.
		model := slices.IndexFunc(files, func(m *member) bool { return m.number >= 0 })
		if model < 0 {
			model = len(files) - 1
		}
		width := len(files[model].digits)
		var fit, rest []*member
		for _, m := range files {
			fits := m.digits == fmt.Sprintf("%0*d", width, m.number) || m.digits == fmt.Sprintf("%.*d", width, m.number)
			if fits && (len(fit) == 0 || fit[len(fit)-1].number < m.number) {
				fit = append(fit, m)
			} else {
				rest = append(rest, m)
			}
		}
		name := fit[0].before + strings.Repeat("#", width) + fit[0].after
		sequences, files = append(sequences, sequence{path.Join(dir, name), fit}), rest
	}
	return sequences
}
