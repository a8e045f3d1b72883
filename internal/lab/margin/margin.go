// Package margin tells of the waits in tests that come near their limits.
package margin

import (
	"fmt"
	"testing"
	"time"
)

// Key names the attribute of a test that tools/runtests lists as a thin margin.
const Key = "thin-margin"

// Thin describes a wait that has passed 60% of its limit, and so may pass it on a slower machine. It is empty for any other.
func Thin(what string, took, limit time.Duration) string {
	if limit == 0 || took <= limit*6/10 {
		return ""
	}
	return fmt.Sprintf("%s took %v of %v", what, took.Round(time.Millisecond), limit)
}

// Note reports a wait if it came near its limit. That does not fail the test.
func Note(t testing.TB, what string, took, limit time.Duration) {
	if thin := Thin(what, took, limit); thin != "" {
		t.Attr(Key, thin)
	}
}
