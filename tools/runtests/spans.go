package main

import (
	"fmt"
	"strings"
	"time"
)

// spans says when each phase ran, and what it cost.
type spans struct {
	began   time.Time
	byPhase map[string]span
}

type span struct {
	from, to, used time.Duration
	longest        result
}

func newSpans() spans { return spans{time.Now(), map[string]span{}} }

// add takes note of a job that has just ended.
func (all spans) add(r result) {
	now := time.Since(all.began)
	s, known := all.byPhase[r.phase]
	if !known {
		s.from = now
	}
	s.from, s.to, s.used = min(s.from, now-r.took), now, s.used+r.used
	if r.took > s.longest.took {
		s.longest = r
	}
	all.byPhase[r.phase] = s
}

func (all spans) String() string {
	var text strings.Builder
	for _, phase := range phases {
		if s, known := all.byPhase[phase]; known {
			fmt.Fprintf(&text, "== %s took %.0f s, from second %.0f, and %.0f s of processor time; its longest job took %.0f s: %s\n",
				phase, (s.to - s.from).Seconds(), s.from.Seconds(), s.used.Seconds(), s.longest.took.Seconds(), s.longest.name)
		}
	}
	fmt.Fprintf(&text, "== all took %.0f s\n", time.Since(all.began).Seconds())
	return text.String()
}
