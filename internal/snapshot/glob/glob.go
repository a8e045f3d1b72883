// Package glob gives the shell's meaning to every pattern that a user types.
package glob

import (
	"path"
	"regexp"
	"strings"
)

// classes has the members of each named class in the C locale, as path.Match takes them.
var classes = map[string]string{
	"[:alnum:]": "0-9A-Za-z", "[:alpha:]": "A-Za-z", "[:blank:]": " \t", "[:cntrl:]": "\x00-\x1f\x7f",
	"[:digit:]": "0-9", "[:graph:]": "!-~", "[:lower:]": "a-z", "[:print:]": " -~",
	"[:punct:]": "!-/:-@[-`{-~", "[:space:]": " \t-\r", "[:upper:]": "A-Z", "[:xdigit:]": "0-9A-Fa-f",
}

// element matches a named class, a collating symbol or an equivalence class.
var element = regexp.MustCompile(`^\[(:.*?:|\..*?\.|=.*?=)\]`)

// Check returns path.ErrBadPattern for an unclosed bracket, a class that is not known, or a backslash at the end.
func Check(pattern string) error {
	plain, known := translate(pattern)
	if !known {
		return path.ErrBadPattern
	}
	_, err := path.Match(plain, "")
	return err
}

// Match reports whether a pattern picks a name. No wildcard matches a slash, but one does match a leading dot.
// A pattern that Check refuses picks nothing.
func Match(pattern, name string) bool {
	plain, known := translate(pattern)
	matches, _ := path.Match(plain, name)
	return known && matches
}

// translate rewrites the brackets, which path.Match reads differently.
func translate(pattern string) (_ string, known bool) {
	var plain strings.Builder
	members := -1 // Where those of the open bracket begin.
	for i := 0; i < len(pattern); {
		rest := pattern[i:]
		taken, meaning := rest[:1], rest[:1]
		switch {
		case rest[0] == '\\':
			taken = rest[:min(2, len(rest))]
			meaning = taken
		case members < 0 && (strings.HasPrefix(rest, "[!") || strings.HasPrefix(rest, "[^")):
			taken, meaning, members = rest[:2], "[^", i+2
		case members < 0 && rest[0] == '[':
			members = i + 1
		case members < 0:
		case element.MatchString(rest):
			taken = element.FindString(rest)
			if meaning = classes[taken]; meaning == "" {
				return "", false
			}
		case i == members && (rest[0] == ']' || rest[0] == '-'), strings.HasPrefix(rest, "-]"):
			meaning = `\` + taken
		case rest[0] == ']':
			members = -1
		}
		plain.WriteString(meaning)
		i += len(taken)
	}
	return plain.String(), true
}
