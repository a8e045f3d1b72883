package cli

import (
	"fmt"
	"strings"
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
		if got, err := parseMoment(text, now); !got.Equal(want) || (err != nil) != want.IsZero() {
			t.Errorf("%q: got %v, want %v", text, got, want)
		}
	}
}

func TestATimeOfDayThatIsAboutToComeIsRefused(t *testing.T) {
	at := func(day, hour, minute int) time.Time { return time.Date(2027, 1, day, hour, minute, 0, 0, time.UTC) }
	for _, test := range []struct {
		now  time.Time
		text string
		want time.Time // Zero if it is refused.
	}{
		{at(5, 12, 10), "12:15", time.Time{}},
		{at(5, 12, 10), "12:10:01", time.Time{}},
		{at(5, 12, 10), "20:00", time.Time{}},
		{at(5, 12, 10), "13:15 +01:00", time.Time{}},
		{at(5, 23, 58), "00:03", time.Time{}},
		{at(5, 12, 10), "12:10", at(5, 12, 10)},
		{at(5, 0, 3), "23:58", at(4, 23, 58)},
		{at(5, 23, 0), "07:30+09:00", at(5, 22, 30)},
		{at(5, 1, 0), "16:30-08:00", at(5, 0, 30)},
		{at(5, 12, 10), "2027-01-05 12:15:00 +00:00", at(5, 12, 15)},
	} {
		got, err := parseMoment(test.text, test.now)
		if !got.Equal(test.want) || test.want.IsZero() && !strings.Contains(fmt.Sprint(err), "may be past or still to come") {
			t.Errorf("%q at %v: got %v, %v", test.text, test.now, got, err)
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
			if got, _ := parseMoment(clock, change.Add(after).In(zone)); got.Sub(change) != want {
				t.Errorf("%s, %v after the change: %s is %v after it, want %v", name, after, clock, got.Sub(change), want)
			}
		}
	}
}
