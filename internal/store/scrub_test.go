package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAScrubOfABusySpinningDiskEndsInTime(t *testing.T) {
	for total, want := range map[int64]time.Duration{20e12: scrubAim, 40e12: scrubAim, 1e12: 80 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const sample = 1000 // Only one part in so many is played.
			pace, start := newScrubPace(total), time.Now()
			for range total / sample / pace.step() {
				time.Sleep(10*time.Millisecond + time.Duration(pace.step())*time.Second/150e6)
				if err := pace.rest(t.Context(), pace.step(), true); err != nil {
					t.Fatal(err)
				}
			}
			if took := sample * time.Since(start); (took - want).Abs() > want/20 {
				t.Errorf("%d bytes would take %v; want about %v", total, took, want)
			}
		})
	}
}
