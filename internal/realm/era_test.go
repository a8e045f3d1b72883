package realm

import (
	"testing"
	"time"
)

func TestAnEraBeginsAboveAllThatWasUsedWhateverTheClockSays(t *testing.T) {
	now := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	first := NextEra(now, 1000)
	if again := NextEra(now.Add(time.Second), 1000); again < first+100_000 {
		t.Errorf("a second after era %d, the same disks give %d", first, again)
	}
	for _, year := range []int{1970, 2026, 2200, 2500} {
		if era := NextEra(now.AddDate(year-2027, 0, 0), first); era < first+eraMargin || DirIno(1, Position(era)).IsCopy() {
			t.Errorf("with the clock in %d, era %d follows %d", year, era, first)
		}
	}
}

func TestTwoErasFromTheSameDisksDifferThoughTheClockIsWrong(t *testing.T) {
	const used = 1 << 48
	now := time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)
	if first, again := NextEra(now, used), NextEra(now.Add(time.Minute), used); max(first, again)-min(first, again) < 100_000 {
		t.Errorf("a minute after era %d, the same disks give %d", first, again)
	}
}
