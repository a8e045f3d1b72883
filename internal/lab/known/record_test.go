package known

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var root = os.DirFS("../../..")

func read(t *testing.T, name string) string {
	t.Helper()
	data, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// add puts the first group of each match into the set.
func add(set map[string]bool, pattern *regexp.Regexp, text string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		set[match[1]] = true
	}
}

// untested lists the open bugs that no test shows. Their files say why.
var untested = []string{
	"farm-that-starts-with-its-metas-drowns-them",
	"launch-reads-its-files-from-one-group",
	"load-waits-for-an-unreachable-writer",
	"open-waits-for-a-stalled-truncation-after-a-chmod",
	"signal-interrupts-a-tasks-attribute-call",
	"stalled-append-holds-up-other-files",
}

func TestMarksAndJournalNameTheSameBugs(t *testing.T) {
	marked, open := map[string]bool{}, map[string]bool{}
	mark, state := regexp.MustCompile(`known\.(?:Racy)?Bug\(t, "([^"]+)"`), regexp.MustCompile(`\*\*State\*\* (Open|Partly)`)
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		bug, inJournal := strings.CutPrefix(name, "journal/bug-")
		switch {
		case inJournal && state.MatchString(read(t, name)):
			bug = strings.TrimSuffix(bug, ".md")
			open[bug] = !slices.Contains(untested, bug)
		case strings.HasSuffix(name, "_test.go"):
			add(marked, mark, read(t, name))
		case path.Dir(path.Dir(name)) == "internal/lab/e2e/reproducers/testdata" && path.Base(name) == "run":
			marked[path.Base(path.Dir(name))] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	all := maps.Clone(marked)
	maps.Copy(all, open)
	for _, bug := range slices.Sorted(maps.Keys(all)) {
		if marked[bug] != open[bug] {
			t.Errorf("%s: a test is marked: %v; open in the journal, with a test: %v", bug, marked[bug], open[bug])
		}
	}
}
