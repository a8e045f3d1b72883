//go:build recordings

package meta

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

var recordings = flag.String("recordings", "", "a directory, named like a release, in which scripts/record-logs has recorded that release's tests")

// A release's own tests make hundreds of megabytes of recordings. This replays them all, and chooses a few for testdata.
func TestAllRecordings(t *testing.T) {
	if *recordings == "" {
		t.Fatal("this needs -recordings: scripts/record-logs runs it")
	}
	files, _ := filepath.Glob(filepath.Join(*recordings, "trace*"))
	empty, traits, commands := emptyDB(t), map[*run]map[string]bool{}, 0
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range parseRuns(filepath.Base(*recordings), data) {
			if err := r.tryReplay(empty); err != nil {
				t.Errorf("%s: %v", filepath.Base(file), err) // As it must, if a test has changed a limit or a record by hand.
				continue
			}
			traits[r], commands = r.traits(), commands+len(r.steps)-1
		}
	}
	t.Logf("%d runs with %d commands agree", len(traits), commands)
	if err := os.WriteFile(filepath.Join(*recordings, "chosen"), choose(traits), 0o600); err != nil {
		t.Fatal(err)
	}
}

// choose takes the run with the most new traits for its size, again and again. A run
// that brings too few is left out, unless one of them is a kind of command.
func choose(traits map[*run]map[string]bool) (chosen []byte) {
	const maxBytesPerTrait = 60 << 10
	cost := func(r *run) float64 { return float64(len(r.encoded)) / float64(len(traits[r])) }
	for len(traits) > 0 {
		best := slices.MinFunc(slices.Collect(maps.Keys(traits)), func(a, b *run) int { return cmp.Compare(cost(a), cost(b)) })
		news := slices.Collect(maps.Keys(traits[best]))
		if cost(best) <= maxBytesPerTrait || slices.ContainsFunc(news, kindOfCommand.MatchString) {
			chosen = append(chosen, best.encoded...)
		}
		for r, others := range traits {
			for _, trait := range news {
				delete(others, trait)
			}
			if len(others) == 0 {
				delete(traits, r)
			}
		}
	}
	return chosen
}

func (r *run) tryReplay(empty *pebble.DB) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	_, err = r.check(empty)
	return err
}
