package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// maxSkew is well above how old an answer can be by the time that it is noted.
const maxSkew = time.Minute

// clock is how far a server's is ahead of this machine's.
type clock struct {
	server string
	ahead  time.Duration
}

// noteClock takes seconds since 1970, or 0 from a server that is silent or of an earlier release.
func (s *survey) noteClock(server string, seconds int64) {
	if seconds != 0 {
		s.clocks = append(s.clocks, clock{server, time.Until(time.Unix(seconds, 0))})
	}
}

// explainClocks holds each server's against their median, so this machine's may be wrong.
func (s *survey) explainClocks() {
	slices.SortStableFunc(s.clocks, func(a, b clock) int { return cmp.Compare(a.ahead, b.ahead) })
	var wrong []string
	for _, c := range s.clocks {
		if skew := c.ahead - s.clocks[len(s.clocks)/2].ahead; skew.Abs() > maxSkew {
			wrong = append(wrong, fmt.Sprintf("%s (%+.0f min)", c.server, skew.Minutes()))
		}
	}
	if len(wrong) > 0 {
		s.Ill(Trouble{
			What:     "the clocks of some servers differ from the others': " + Abridge(wrong),
			Response: "schedules, maintenances and expiries go by the clock of whichever meta leads",
			Advice:   "set them, as with NTP",
		})
	}
}
