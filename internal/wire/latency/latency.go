// Package latency is how clients tell the timeline's leader what their saves took:
// one byte for each, which names a bucket that is 9% wider than the one before.
// Nothing is stored, so a new leader starts without history.
package latency

import (
	"math"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	shortest  = 50 * time.Microsecond
	perOctave = 8

	window  = 2 * time.Second
	windows = 90

	// MaxPerReport bounds what a client keeps between two heartbeats.
	MaxPerReport = 16 << 10
)

// Encode returns the bucket of a duration.
func Encode(d time.Duration) byte {
	return byte(min(math.MaxUint8, math.Ceil(perOctave*math.Log2(float64(max(d, shortest))/float64(shortest)))))
}

type histogram [math.MaxUint8 + 1]uint32

// summary gives each percentile as the top of its bucket, so it errs on the slow side.
func (h *histogram) summary(end int64) *pb.SaveTimes_Window {
	w := &pb.SaveTimes_Window{End: end}
	for _, count := range h {
		w.Saves += uint64(count)
	}
	var below uint64
	for bucket, count := range h {
		top := int64(float64(shortest) * math.Exp2(float64(bucket)/perOctave))
		if 100*below < 50*w.Saves {
			w.P50Nanoseconds = top
		}
		if 100*below < 99*w.Saves {
			w.P99Nanoseconds = top
		}
		below += uint64(count)
	}
	return w
}

// History holds the last three minutes. The zero value is empty.
type History struct {
	Since int64 // When it began to take reports, in nanoseconds since 1970.

	ring [windows]struct {
		number int64
		counts histogram
	}
}

// Add takes in a client's report.
func (h *History) Add(now time.Time, report []byte) {
	number := now.UnixNano() / int64(window)
	slot := &h.ring[uint64(number)%windows]
	if slot.number != number {
		slot.number, slot.counts = number, histogram{}
	}
	for _, bucket := range report[:min(len(report), MaxPerReport)] {
		slot.counts[bucket]++
	}
}

// Summary describes the windows that are complete.
func (h *History) Summary(now time.Time) *pb.SaveTimes {
	times, current := &pb.SaveTimes{Since: h.Since}, now.UnixNano()/int64(window)
	var all histogram
	for number := current - windows + 1; number < current; number++ {
		counts := &histogram{}
		if slot := &h.ring[uint64(number)%windows]; slot.number == number {
			counts = &slot.counts
		}
		for bucket, count := range counts {
			all[bucket] += count
		}
		times.Windows = append(times.Windows, counts.summary((number+1)*int64(window)))
	}
	times.All = all.summary(current * int64(window))
	return times
}
