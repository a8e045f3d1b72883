package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The README lists the serious kinds in this order, and folds the other away.
var seriousKinds = []string{"Lost data", "Way in", "Wrong answer"}

const minorKind = "Hang or false error"

// needs says what it takes for a bug to show, the likeliest first.
var needs = []string{"plain use", "a race", "one fault", "", "an unusual program", "several faults", "intent"}

// A list in a page that people edit stands between these lines.
const (
	listBegins = "<!-- go run ./tools/buglists writes this list. -->\n"
	listEnds   = "<!-- End of the list. -->\n"
)

func writeLists(all pages, bugs map[string]bug) error {
	const readme = "README.md"
	byKind, byDir := map[string]string{}, map[string]string{}
	for _, b := range slices.SortedFunc(maps.Values(bugs), openFirst) {
		byDir[b.dir] += fmt.Sprintf("- [%s](%s)\n", b.title, b.file)
		label := "more"
		if b.dir == limitDir {
			label = "a limit"
		}
		byKind[b.kind] += fmt.Sprintf("- %s ([%s](%s))\n", b.issue, label, b.path())
	}
	all[fixedDir+"/README.md"] = "# Fixed bugs\n\nA few of these turned out to be no bugs.\n\n" + listBegins + byDir[fixedDir] + listEnds
	all[limitDir+"/README.md"] = "# Bugs that are limits\n\n" + listBegins + byDir[limitDir] + listEnds
	var list string
	for _, kind := range seriousKinds {
		if byKind[kind] != "" {
			list += fmt.Sprintf("\n**%s**\n\n%s", kind, byKind[kind])
		}
	}
	if byKind[minorKind] != "" {
		list += fmt.Sprintf("\n<details><summary>Hangs and false errors</summary>\n\n%s\n</details>\n", byKind[minorKind])
	}
	return replaceList(all, readme, list)
}

// openFirst also puts what needs only plain use before what needs more.
func openFirst(a, b bug) int {
	return cmp.Or(strings.Compare(a.dir, b.dir), slices.Index(needs, a.needs)-slices.Index(needs, b.needs), strings.Compare(a.file, b.file))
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
