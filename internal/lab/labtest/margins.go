package labtest

import (
	"fmt"
	"testing"
	"time"
)

// MarginKey names the attribute of a test that tools/runtests lists as a thin margin.
const MarginKey = "thin-margin"

// Margin describes a wait that has passed 60% of its limit, and so may pass it on a slower machine. It is empty for any other.
func Margin(what string, took, limit time.Duration) string {
	if limit == 0 || took <= limit*6/10 {
		return ""
	}
	return fmt.Sprintf("%s took %v of %v", what, took.Round(time.Millisecond), limit)
}

// NoteWait reports a wait if it came near its limit. That does not fail the test.
func NoteWait(t testing.TB, what string, took, limit time.Duration) {
	if thin := Margin(what, took, limit); thin != "" {
		t.Attr(MarginKey, thin)
	}
}
