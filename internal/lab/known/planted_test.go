package known

import (
	"io/fs"
	"strings"
	"testing"
)

// A planted bug that no longer applies shows nothing, and its script is seldom run.
// This needs no git, since a copy of the source may have none.
func TestEveryPlantedBugStillApplies(t *testing.T) {
	patches, err := fs.Glob(root, "internal/lab/*/testdata/*.patch")
	if len(patches) == 0 {
		t.Fatal("found no patches:", err)
	}
	for _, patch := range patches {
		for _, diff := range strings.Split(read(t, patch), "\ndiff --git a/")[1:] {
			path, _, _ := strings.Cut(diff, " ")
			source := "\n" + read(t, path)
			for _, hunk := range strings.Split(diff, "\n@@ ")[1:] {
				if lines := expectedBy(hunk); !strings.Contains(source, lines) {
					t.Errorf("%s must be made anew, so that it plants the same bug: %s no longer has%s", patch, path, lines)
				}
			}
		}
	}
}

// expectedBy returns the lines that a hunk keeps or removes, each between newlines.
func expectedBy(hunk string) string {
	lines := []string{""}
	for _, line := range strings.Split(hunk, "\n")[1:] {
		if strings.HasPrefix(line, " ") || strings.HasPrefix(line, "-") {
			lines = append(lines, line[1:])
		}
	}
	return strings.Join(lines, "\n") + "\n"
}
