package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The README lists open bugs of the serious kinds, in this order. The manual lists the others.
var seriousKinds = []string{"Lost data", "Way in", "Wrong answer"}

const minorKind = "Hang or false error"

// A list in a page that people edit stands between these lines.
const (
	listBegins = "<!-- go run ./tools/buglists writes this list. -->\n"
	listEnds   = "<!-- End of the list. -->\n"
)

func writeLists(all pages, bugs map[string]bug) error {
	const readme, manual = "README.md", "docs/known-issues.md"
	lists := map[string]string{}
	for _, b := range slices.SortedFunc(maps.Values(bugs), byKindAndName) {
		switch {
		case b.dir != openDir:
			lists[b.dir] += fmt.Sprintf("- [%s](%s)\n", b.title, b.file)
		case b.kind == minorKind:
			lists[manual] += fmt.Sprintf("- %s ([more](%s))\n", b.issue, relative(manual, b.path()))
		default:
			lists[readme] += fmt.Sprintf("- **%s.** %s ([more](%s))\n", b.kind, b.issue, relative(readme, b.path()))
		}
	}
	all[fixedDir+"/README.md"] = "# Fixed bugs\n\nA few of these turned out to be no bugs.\n\n" + listBegins + lists[fixedDir] + listEnds
	all[limitDir+"/README.md"] = "# Bugs that are limits\n\n" + listBegins + lists[limitDir] + listEnds
	return errors.Join(replaceList(all, readme, lists[readme]), replaceList(all, manual, lists[manual]))
}

func byKindAndName(a, b bug) int {
	return cmp.Or(slices.Index(seriousKinds, a.kind)-slices.Index(seriousKinds, b.kind), strings.Compare(a.file, b.file))
}

func replaceList(all pages, page, list string) error {
	head, rest, _ := strings.Cut(all[page], listBegins)
	_, tail, found := strings.Cut(rest, listEnds)
	if !found {
		return fmt.Errorf("%s lacks the lines %q and %q around its list", page, listBegins, listEnds)
	}
	all[page] = head + listBegins + cmp.Or(list, "None is known.\n") + listEnds + tail
	return nil
}
