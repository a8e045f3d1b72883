package metacache

import (
	"testing"
	"time"
	"unsafe"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// later returns what time.Now would, once each of the two clocks has moved by its own amount.
// Package time offers no way to make such a reading, so this reaches into one.
func later(t *testing.T, from time.Time, monotonic, wall time.Duration) time.Time {
	t.Helper()
	type reading struct {
		_         uint64
		monotonic time.Duration
	}
	to := from.Add(wall)
	(*reading)(unsafe.Pointer(&to)).monotonic += monotonic - wall
	if to.Sub(from) != monotonic || to.Round(0).Sub(from.Round(0)) != wall {
		t.Fatal("time.Time is no longer laid out as this test expects")
	}
	return to
}

func TestWhichTermsCountForACallWhenTheClocksDisagree(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		monotonic, wall time.Duration // From the start of the call to that of the term.
		counts          bool
	}{
		"a later term":                              {ms, ms, true},
		"a later term, with the clock set back":     {ms, -time.Hour, true},
		"a later term, with the clock set forward":  {ms, time.Hour, true},
		"a running term":                            {-ms, -ms, true},
		"an ended term":                             {-time.Minute, -time.Minute, false},
		"an ended term, with the clock set back":    {-time.Minute, time.Hour, false},
		"a term from before a suspension":           {-ms, -time.Hour, false},
		"a term from the very tick of a suspension": {0, -time.Hour, false},
	} {
		c, call := New(1<<20, time.Second), time.Now()
		news := &pb.Leases{Term: 1, Serial: 1}
		c.Hear(shard, news)
		c.Accept(shard, Request{Tick: 1, At: later(t, call, test.monotonic, test.wall)}, news)
		if counts := c.RanSince(shard, call); counts != test.counts {
			t.Errorf("for %s, counts is %v", name, counts)
		}
	}
}
