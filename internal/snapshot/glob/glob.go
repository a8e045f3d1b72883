// Package glob gives every pattern that a user types the meaning that a shell does in a UTF-8 locale.
package glob

import (
	"path"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

var classes = map[string]func(rune) bool{
	"[:alnum:]":  func(c rune) bool { return unicode.IsLetter(c) || unicode.IsDigit(c) },
	"[:alpha:]":  unicode.IsLetter,
	"[:blank:]":  func(c rune) bool { return c == '\t' || unicode.Is(unicode.Zs, c) },
	"[:cntrl:]":  unicode.IsControl,
	"[:digit:]":  func(c rune) bool { return '0' <= c && c <= '9' },
	"[:graph:]":  func(c rune) bool { return unicode.IsGraphic(c) && !unicode.IsSpace(c) },
	"[:lower:]":  unicode.IsLower,
	"[:print:]":  unicode.IsGraphic,
	"[:punct:]":  func(c rune) bool { return unicode.IsPunct(c) || unicode.IsSymbol(c) },
	"[:space:]":  unicode.IsSpace,
	"[:upper:]":  unicode.IsUpper,
	"[:xdigit:]": func(c rune) bool { return unicode.Is(unicode.ASCII_Hex_Digit, c) },
}

// element matches a named class, a collating symbol or an equivalence class.
var element = regexp.MustCompile(`^\[(:.*?:|\..*?\.|=.*?=)\]`)

// Check returns path.ErrBadPattern for an unclosed bracket, a class that is not known, or a backslash at the end.
func Check(pattern string) error {
	for pattern != "" {
		var sound bool
		if _, pattern, sound = matchOne(pattern, 0); !sound {
			return path.ErrBadPattern
		}
	}
	return nil
}

// Match reports whether a pattern picks a name. No wildcard matches a slash, but one does match a leading dot.
// A pattern that Check refuses picks nothing.
func Match(pattern, name string) bool {
	var afterStar, unstarred string // The rests of both, if the latest star takes no more.
	for pattern != "" || name != "" {
		if strings.HasPrefix(pattern, "*") {
			pattern, afterStar, unstarred = pattern[1:], pattern[1:], name
			continue
		}
		if pattern != "" && name != "" {
			c, restOfName := first(name)
			if matches, rest, sound := matchOne(pattern, c); matches && sound {
				pattern, name = rest, restOfName
				continue
			}
		}
		if unstarred == "" || unstarred[0] == '/' {
			return false
		}
		_, unstarred = first(unstarred)
		pattern, name = afterStar, unstarred
	}
	return true
}

// first takes a character off a text. A byte that is not UTF-8 is a negative one, so that it equals only itself.
func first(text string) (c rune, rest string) {
	c, size := utf8.DecodeRuneInString(text)
	if c == utf8.RuneError && size == 1 {
		c = -rune(text[0])
	}
	return c, text[size:]
}

// literal takes a character off a pattern, with its backslash if it has one.
func literal(pattern string) (c rune, rest string, sound bool) {
	pattern = strings.TrimPrefix(pattern, `\`)
	c, rest = first(pattern)
	return c, rest, pattern != ""
}

// matchOne takes the first part off a pattern, and holds a character against it.
func matchOne(pattern string, c rune) (matches bool, rest string, sound bool) {
	switch pattern[0] {
	case '?':
		return c != '/', pattern[1:], true
	case '[':
		negated := strings.HasPrefix(pattern, "[!") || strings.HasPrefix(pattern, "[^")
		if rest = pattern[1:]; negated {
			rest = pattern[2:]
		}
		matches, rest, sound = isMember(rest, c)
		return matches != negated && c != '/', rest, sound
	}
	own, rest, sound := literal(pattern)
	return own == c, rest, sound
}

// isMember takes the members of a bracket off a pattern, with the closing one. That may also be the first member.
func isMember(pattern string, c rune) (is bool, rest string, sound bool) {
	for rest = pattern; rest == pattern || !strings.HasPrefix(rest, "]"); {
		if strings.HasPrefix(rest, "[") && element.MatchString(rest) {
			name := element.FindString(rest)
			if classes[name] == nil {
				return false, "", false
			}
			is, rest = is || classes[name](c), rest[len(name):]
			continue
		}
		var low, high rune
		low, rest, sound = literal(rest)
		if high = low; strings.HasPrefix(rest, "-") && !strings.HasPrefix(rest, "-]") {
			high, rest, sound = literal(rest[1:])
		}
		if is = is || low <= c && c <= high; !sound {
			return false, "", false
		}
	}
	return is, rest[1:], true
}
