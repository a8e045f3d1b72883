package device

import "testing"

func TestPollingThatMissesBecomesRare(t *testing.T) {
	var r reader
	polls := 0
	for requests := 0; requests < 2000; requests += 1 + r.paused {
		if polls++; r.poll(func() bool { return false }) {
			t.Fatal("it has found a request")
		}
	}
	if polls < 10 || polls > 30 {
		t.Errorf("it polled for %d of 2,000 requests, want about one in a hundred", polls)
	}
}
