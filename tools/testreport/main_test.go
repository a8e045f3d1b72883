package main

import (
	"strings"
	"testing"
)

func TestOnlyPassingTestsPass(t *testing.T) {
	const passed = `{"Action":"pass","Package":"p","Test":"A"} {"Action":"output","Package":"p","Test":"B","Output":"why"}`
	for rest, want := range map[string]bool{
		`{"Action":"pass","Package":"p","Test":"B"} {"Action":"skip","Package":"without tests"}`: true,
		`{"Action":"skip","Package":"p","Test":"B"}`:                                             false,
		`{"Action":"fail","Package":"p","Test":"B"}`:                                             false,
		`{"Action":"fail","Package":"p"}`:                                                        false,
	} {
		var out strings.Builder
		if ok := report(strings.NewReader(passed+rest), &out); ok != want || strings.Contains(out.String(), "why") == want {
			t.Errorf("%s: got %v and\n%s", rest, ok, &out)
		}
	}
}

func TestKnownBugsAreListedAndNotCountedAsPassed(t *testing.T) {
	const events = `{"Action":"attr","Package":"p","Test":"A","Key":"known-bug","Value":"some-bug showed"}
		{"Action":"pass","Package":"p","Test":"A"} {"Action":"pass","Package":"p","Test":"B"}`
	var out strings.Builder
	if !report(strings.NewReader(events), &out) || !strings.Contains(out.String(), "known\tsome-bug showed\n") || !strings.Contains(out.String(), "1 passed") {
		t.Error(&out)
	}
}

func TestAFailureIsRepeatedAtTheEnd(t *testing.T) {
	const events = `{"Action":"output","Package":"p","Test":"A","Output":"a_test.go:7: why\n"}
		{"Action":"output","Package":"p","Test":"A","Output":"a server's log\n"} {"Action":"fail","Package":"p","Test":"A"}`
	var out strings.Builder
	if report(strings.NewReader(events), &out); !strings.HasSuffix(out.String(), "a_test.go:7: why\n0 passed, 1 failed, 0 skipped\n") {
		t.Error(&out)
	}
}
