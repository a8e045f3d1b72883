package frames

import (
	"regexp"
	"strconv"
	"strings"
)

const (
	// usualDigits is the padding that nearly all programs give to a frame number.
	usualDigits = 4
	maxDigits   = 18
)

// pattern is a name around its frame number.
type pattern struct{ before, after string }

// form says how much a number looks like a frame's, by its place in the name alone.
type form int

const (
	label    form = iota // A part of a word: sh010_thumbnail.png, wood_4k.png.
	possible             // out5.png, a_5_left.png.
	usual                // a.5.png, a_5.png, a_005_left.png, a0005.png.
	standard             // Padded, and between dots: a.0005.png, a.0005.left.png.
)

// reading is one way to find a frame number in a name.
type reading struct {
	pattern
	digits string // With their sign.
	number int64
	form   form
	// final means that it is where programs put a frame number by default: last, and padded or after a dot.
	final bool
	// guess is set for a reading that counts only if the directory's other names bear it out.
	guess guess
}

// isConventional reports whether the number stands where programs put a frame's.
func (r reading) isConventional() bool { return r.final || r.form == standard }

type guess int

const (
	certain guess = iota
	joined        // The frame number is the end of a longer number, as in sh0101001.png.
	signed        // The hyphen after a word is a minus, as in Blender's smoke-0001.png.
)

var (
	digitRun = regexp.MustCompile(`\d+`)
	// These match what comes before a number.
	versionWord = regexp.MustCompile(`(?i)(^|[^a-z])(v|ver|version)$`)
	shotWord    = regexp.MustCompile(`(?i)(^|[^a-z])(sh|shot|sq|seq|sc|ep)[_-]?$`)
	frameWord   = regexp.MustCompile(`(?i)frame[._-]?$`)
	widthBy     = regexp.MustCompile(`\dx$`)
	// This matches what comes after one.
	byHeight = regexp.MustCompile(`^x\d`)
)

// decimal takes at most maxDigits after an optional sign, which always fit.
func decimal(digits string) int64 {
	number, _ := strconv.ParseInt(digits, 10, 64)
	return number
}

const separators = "._- "

func endsInSeparator(text string) bool {
	return text == "" || strings.IndexByte(separators, text[len(text)-1]) >= 0
}

func startsWithSeparator(text string) bool {
	return text == "" || strings.IndexByte(separators, text[0]) >= 0
}

// readings returns the numbers in a name that may be its frame's, from left to right.
func readings(name string, t fileType) (all []reading) {
	for _, run := range digitRun.FindAllStringIndex(name, -1) {
		from, to := run[0], run[1]
		if inExtension := from > t.stemEnd && from < t.suffixAt; !inExtension && to-from <= maxDigits {
			all = append(all, readingsOf(name, from, to, to == len(name) || to == t.stemEnd && t.suffixAt == len(name))...)
		}
	}
	return all
}

// readingsOf returns the readings of one run of digits. It is last if only the extension follows.
func readingsOf(name string, from, to int, last bool) (all []reading) {
	before, width := name[:from], to-from
	add := func(start int, f form, g guess) {
		all = append(all, reading{
			pattern: pattern{name[:start], name[to:]}, digits: name[start:to], number: decimal(name[start:to]), form: f, guess: g,
			final: last && f >= usual && (width >= usualDigits || strings.HasSuffix(name[:start], ".")),
		})
	}
	if versionWord.MatchString(before) {
		if width > usualDigits { // Blender appends the frame number to any name.
			add(to-usualDigits, usual, certain)
		} else if width == usualDigits {
			add(from, label, certain)
		}
		return all
	}
	f := formOf(before, width, name[to:], last)
	word, hyphen := strings.CutSuffix(before, "-")
	hyphen = hyphen && decimal(name[from:to]) != 0
	if hyphen && endsInSeparator(word) {
		add(from-1, f, certain)
		return all
	}
	add(from, f, certain)
	if hyphen {
		add(from-1, f, signed)
	}
	if width > usualDigits && !strings.HasSuffix(before, ".") && decimal(name[from:to-usualDigits]) != 0 && (name[from] == '0' || !endsInSeparator(before)) {
		add(to-usualDigits, f, joined)
	}
	return all
}

func formOf(before string, width int, after string, last bool) form {
	apart := endsInSeparator(before)
	dotted := strings.HasSuffix(strings.TrimSuffix(before, "-"), ".") && (after == "" || after[0] == '.')
	switch {
	case !last && shotWord.MatchString(before), width <= usualDigits && widthBy.MatchString(before), !startsWithSeparator(after):
		return label
	case dotted && width >= usualDigits:
		return standard
	case width >= usualDigits, dotted, strings.HasSuffix(strings.ToLower(before), "frame"), apart && (last || width == usualDigits-1):
		return usual
	case apart || last:
		return possible
	}
	return label
}
