package send

import (
	"fmt"
	"testing"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Frames 1 and 2 of the copy have been replaced twice, and 3 and 4 once. The originals are of one take.
func TestOnlyASequenceThatIsAllNewLosesItsCopysOwnDifferences(t *testing.T) {
	for allNew, want := range map[bool]string{true: "[2 2 2 2]", false: "[2 2 1 1]"} {
		counts := []uint32{2, 2, 1, 1}
		files := make([]original, len(counts))
		for i, count := range counts {
			files[i] = original{frames.Entry{Name: fmt.Sprint(i + 1)}, frames.Entry{Stat: frames.Stat{Rewrites: count}}, false}
		}
		for _, change := range historiesFor(files, allNew) {
			counts[change.name[0]-'1'] = change.Rewrites + change.Removals
		}
		if fmt.Sprint(counts) != want {
			t.Errorf("all new: %v; the copies get the counts %v, not %v", allNew, counts, want)
		}
	}
}
