package frames

import (
	"fmt"
	"strings"
	"testing"
)

// listOf lists names two at a time. They end in / for a directory, ! if empty, and + if open.
func listOf(tree map[string]string, pages int) List {
	return func(dir, after string) (entries []Entry, more bool, err error) {
		if pages--; pages < 0 {
			return nil, false, ErrEnough
		}
		for word := range strings.FieldsSeq(tree[dir]) {
			has := func(mark string) bool { return strings.Contains(word, mark) }
			if name := strings.TrimRight(word, "/!+"); name > after {
				entries = append(entries, Entry{name, has("/"), has("!"), has("+")})
			}
		}
		return entries[:min(2, len(entries))], len(entries) > 2, nil
	}
}

func TestSurvey(t *testing.T) {
	tree := map[string]string{
		".":    ".a.1.tmp! a.10.exr a.7.exr! a.8.exr!+ a.9.jpg comp_v1.nk comp_v3.nk log+ sq10/",
		"sq10": "0999.dpx 1000.dpx 999999999999999999.dpx",
	}
	for pages, want := range map[int]string{
		99: "false [log] | a.#.exr 7-10 3 missing 9; empty 7-8; still being written 8 | a.#.jpg 9-9 1  | " +
			"sq10/####.dpx 999-999999999999999999 3 missing 1001-999999999999999998",
		2: "true []", // It has seen a.10 and a.7, but must not say that a.8 is missing.
	} {
		report, err := Survey(listOf(tree, pages))
		if err != nil {
			t.Fatal(err)
		}
		got := fmt.Sprint(report.Partial, report.OtherOpen)
		for _, s := range report.Sequences {
			got += fmt.Sprintf(" | %s %d-%d %d %s", s.Path, s.First, s.Last, s.Frames, s.Faults())
		}
		if got != want || report.Ready {
			t.Errorf("with %d pages, ready is %v:\n got %s\nwant %s", pages, report.Ready, got, want)
		}
	}
}

func TestATreeWithoutFramesIsNotReady(t *testing.T) {
	report, err := Survey(func(string, string) ([]Entry, bool, error) { return []Entry{{Name: "notes.txt"}}, false, nil })
	if err != nil || report.Ready {
		t.Fatalf("got %+v, %v", report, err)
	}
}
