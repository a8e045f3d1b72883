package device

import (
	"testing"
	"time"
)

func TestWhenTheReaderPolls(t *testing.T) {
	now, spare := time.Now(), true
	b := pollBudget{hasSpareProcessor: func() bool { return spare }}
	expect := func(why string, want bool) {
		t.Helper()
		if _, allowed := b.allow(now); allowed != want {
			t.Fatalf("%s: allowed is %v", why, allowed)
		}
	}
	for range maxCredit {
		b.noteRequest()
	}
	expect("after many requests", true)
	now = now.Add(2 * maxStretch)
	expect("after a long stretch without sleep", false)
	b.noteSleep()
	expect("after that sleep", true)

	spare, now = false, now.Add(2*loadEvery)
	b.noteSleep()
	expect("on a busy machine", false)
}

func TestPollsThatFindNothingAreRare(t *testing.T) {
	b, misses := pollBudget{hasSpareProcessor: func() bool { return true }}, 0
	for range 800 {
		b.noteRequest()
		if _, allowed := b.allow(time.Now()); allowed {
			b.noteMiss()
			misses++
		}
		b.noteSleep()
	}
	if misses != 800/missCost {
		t.Errorf("a caller that pauses after each of 800 requests caused %d polls", misses)
	}
}

func TestRunnableThreads(t *testing.T) {
	for text, want := range map[string]int{"0.20 0.18 0.12 3/80 11206\n": 3, "90.00 1.00 1.00 135/4000 7\n": 135, "": -1, "17": -1, "1 x/2": -1} {
		got, ok := runnableThreads([]byte(text))
		if ok != (want >= 0) || ok && got != want {
			t.Errorf("%q gives %d and %v", text, got, ok)
		}
	}
}
