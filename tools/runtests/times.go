package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// timesFile has a line for each slow job: its seconds on the clock, its seconds
// of processor time, and its name.
const timesFile = "tools/runtests/times.txt"

// slow is the least time that is worth a line.
const slow = 3 * time.Second

type timing struct{ took, used int }

type times map[string]timing

func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	all := times{}
	for line := range strings.Lines(string(text)) {
		numbers, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		var t timing
		if _, err := fmt.Sscan(numbers, &t.took, &t.used); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		all[name] = t
	}
	return all, nil
}

// arrange puts the slowest of each group first, so that none starts late and runs on alone.
// A test of real processes also gets as many cores as it kept busy, if it has fewer.
func (all times) arrange(jobs []job) {
	for i, j := range jobs {
		if t := all[j.name]; j.phase == realPhase && t.took > 0 {
			jobs[i].cores = max(j.cores, (t.used+t.took/2)/t.took)
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(all[b.name].took, all[a.name].took))
	})
}

func (all times) note(r result) {
	delete(all, r.name)
	if r.took >= slow {
		all[r.name] = timing{int(r.took.Seconds()), int(r.used.Seconds())}
	}
}

func (all times) write(path string) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintf(&text, "%4d %4d\t%s\n", all[name].took, all[name].used, name)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
