package main

import (
	"path"
	"path/filepath"
	"regexp"
)

var (
	// link matches the path in a relative Markdown link, and the character after it.
	link = regexp.MustCompile(`\]\(([\w./-]+)([#)])`)
	// mention matches a bug's path from the project's root, as comments give it.
	mention = regexp.MustCompile(`journal/(?:\w+/)?bug-[\w-]+\.md`)
)

// moveBugs returns the pages with each bug's file in its place, and all links mended.
func moveBugs(before pages, bugs map[string]bug) pages {
	place := func(name string) string {
		if b, known := bugs[path.Base(name)]; known && isBug(name) {
			return b.path()
		}
		return name
	}
	after := pages{}
	for name, text := range before {
		if path.Ext(name) == ".go" {
			after[name] = mention.ReplaceAllStringFunc(text, place)
			continue
		}
		after[place(name)] = link.ReplaceAllStringFunc(text, func(match string) string {
			parts := link.FindStringSubmatch(match)
			target := path.Join(path.Dir(name), parts[1])
			if place(name) == name && place(target) == target {
				return match
			}
			return "](" + relative(place(name), place(target)) + parts[2]
		})
	}
	return after
}

// relative returns how a link on one page names another.
func relative(page, target string) string {
	name, _ := filepath.Rel(path.Dir(page), target) // Both are below the root, so it cannot fail.
	return name
}
