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

// untested lists the known issues that no test shows. Their files say why.
var untested = []string{
	"check-read-beside-overwrite-gives-zeros",
	"check-read-beside-truncate-gives-zeros",
	"close-is-heard-late",
	"crew-put-back-with-its-memory",
	"du-misses-a-removed-directorys-pin",
	"farm-that-starts-with-its-metas-drowns-them",
	"first-releases-torn-rollback-is-unnoticed",
	"fix-killed-viewer-spoils-a-neighbours-frame",
	"forced-recovery-loses-the-missing-metas-changes",
	"forgotten-vacancy-hides-half-a-take",
	"gateways-share-no-locks",
	"hidden-hypervisor-gets-leases",
	"kernel-pages-lag",
	"late-write-is-overwritten-by-a-rollback",
	"launch-reads-its-files-from-one-group",
	"load-waits-for-an-unreachable-writer",
	"mount-asynchronous-read-ends-early",
	"mount-death-leaves-a-call-in-doubt",
	"mount-unmount-leaves-closed-file-unfinished",
	"new-mount-joins-another-cluster",
	"older-comp-beside-a-cancelled-layer-is-refused",
	"open-waits-for-a-stalled-truncation-after-a-chmod",
	"preempted-resize-shows-zeros",
	"racing-renames-stall-calls",
	"raft-old-disks-make-stores-delete",
	"refused-write-loses-the-stores-it-covers",
	"removed-acl-shows-in-a-container",
	"render-node-gives-any-owner",
	"revocation-and-permits-last-too-long",
	"rollback-with-an-unknown-outcome",
	"secret-cannot-be-changed",
	"signal-interrupts-a-tasks-attribute-call",
	"single-calls-stall-on-busy-cores",
	"slow-mapper-loses-its-stores",
	"stalled-append-holds-up-other-files",
	"three-steps-in-place-work-twice",
	"two-stores-lost-before-the-third-copy",
	"write-back-saves-part-of-a-waiting-write",
}

func TestMarksAndJournalNameTheSameBugs(t *testing.T) {
	marked, open := map[string]bool{}, map[string]bool{}
	mark, state := regexp.MustCompile(`known\.(?:Racy)?Bug\(t, "([^"]+)"`), regexp.MustCompile(`(?m)^\*\*Known issue\*\*`)
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		bug, inJournal := strings.CutPrefix(strings.Replace(name, "journal/limits/", "journal/", 1), "journal/bug-")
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
			t.Errorf("%s: a test is marked: %v; a known issue in the journal, with a test: %v", bug, marked[bug], open[bug])
		}
	}
}
