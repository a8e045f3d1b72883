package latency

import (
	"testing"
	"time"
)

func TestPercentilesAreWithinABucketAndAge(t *testing.T) {
	var report []byte
	for i := range 1000 {
		report = append(report, Encode(time.Duration(i+1)*time.Millisecond))
	}
	var history History
	now := time.Unix(1e9, 0)
	history.Add(now, report)
	all := history.Summary(now.Add(window)).All
	for got, want := range map[int64]float64{all.P50Nanoseconds: 500e6, all.P99Nanoseconds: 990e6} {
		if ratio := float64(got) / want; ratio < 1 || ratio > 1.091 || all.Saves != 1000 {
			t.Errorf("got %v, want %v", all, want)
		}
	}
	if all := history.Summary(now.Add((windows + 1) * window)).All; all.Saves != 0 {
		t.Errorf("long after, it still has %v", all)
	}
}
