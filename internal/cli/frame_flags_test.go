package cli

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestTimesForSince(t *testing.T) {
	now := time.Date(2027, 1, 5, 7, 30, 0, 0, time.FixedZone("", 3600))
	evening := time.Date(2027, 1, 4, 17, 0, 0, 0, time.UTC)
	for text, want := range map[string]time.Time{
		"2027-01-04 18:00": evening, " 2027-01-04t18:00:00\r\n": evening, "2027-01-04T17:00:00Z": evening, "2027-01-04 19:00:00.000 +0200": evening,
		"18:00": evening, "13h30m": evening, "@1799082000": evening, "@1799082000.5": evening.Add(time.Second / 2),
		"7:00": now.Add(-30 * time.Minute), "2027-01-05": evening.Add(6 * time.Hour),
		"": {}, "0": {}, "take1": {}, "-2h": {}, "@1m": {}, "2027-13-01": {},
	} {
		if got := parseMoment(text, now); !got.Equal(want) {
			t.Errorf("%q: got %v, want %v", text, got, want)
		}
	}
}

func TestSinceInTheHourThatRepeats(t *testing.T) {
	for name, clock := range map[string]string{"Europe/Berlin": "02:30", "America/New_York": "01:30"} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		_, change := time.Date(2026, 10, 1, 0, 0, 0, 0, zone).ZoneBounds()
		for after, want := range map[time.Duration]time.Duration{10 * time.Minute: -30 * time.Minute, 40 * time.Minute: 30 * time.Minute} {
			if got := parseMoment(clock, change.Add(after).In(zone)); got.Sub(change) != want {
				t.Errorf("%s, %v after the change: %s is %v after it, want %v", name, after, clock, got.Sub(change), want)
			}
		}
	}
}
