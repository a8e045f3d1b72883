package cli

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

func TestWaitingEndsOnlyForUncheckedFilesThatStay(t *testing.T) {
	var seen uncheckedFiles
	now := time.Now()
	for i, look := range []struct {
		verdict frames.Verdict
		file    string
		lasts   bool
	}{
		{frames.Unchecked, "a.#.tmp", false},
		{frames.Unchecked, "b.#.tmp", false},
		{frames.Unfinished, "b.#.tmp", false},
		{frames.Unchecked, "b.#.tmp", false},
		{frames.Unchecked, "b.#.tmp", true},
	} {
		now = now.Add(temporaryFor)
		if got := seen.lasts(&frames.Report{Verdict: look.verdict, Unchecked: []string{look.file}}, now); got != look.lasts {
			t.Errorf("look %d: got %v", i, got)
		}
	}
}
