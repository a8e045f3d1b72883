package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/lab/margin"
)

// A report prints each failure when it happens, and again in brief at the end,
// which is all that some CI services show.
type report struct {
	out            io.Writer
	passed, failed int
	known          map[string]bool // What became of each known bug.
	briefs         []brief
	margins        []string // The waits that came near their limits.
	times          string   // How long each part of the run took.
}

func newReport(out io.Writer) *report { return &report{out: out, known: map[string]bool{}} }

// frame begins the lines that package testing itself prints under -test.v=test2json.
const frame = "\x16"

// A tally counts the tests and subtests of one job.
type tally struct {
	passed, failed, skipped int
	known                   map[string]string // By test. Such a test is expected to fail, and so does not count as passed.
	firstFailed             string
	margins                 []string
	printed                 []line // The lines that may explain a failure.
}

func count(output string) tally {
	t := tally{known: map[string]string{}}
	var printing string
	for text := range strings.Lines(output) {
		own, framed, _ := strings.Cut(text, frame)
		if own != "" {
			t.printed = append(t.printed, line{printing, own})
		}
		words := strings.Fields(framed)
		if len(words) < 3 {
			continue
		}
		switch test := words[2]; words[1] {
		case "RUN", "CONT", "NAME":
			printing = test
		case "ATTR":
			if len(words) > 4 && words[3] == "known-bug" {
				t.known[test] = strings.Join(words[4:], " ")
			} else if len(words) > 4 && words[3] == margin.Key {
				t.margins = append(t.margins, strings.Join(words[4:], " "))
			}
		case "PASS:":
			if t.known[test] == "" {
				t.passed++
			}
		case "FAIL:":
			t.failed++
			t.printed = append(t.printed, line{test, framed})
			t.firstFailed = cmp.Or(t.firstFailed, test)
		case "SKIP:":
			t.skipped++
			t.printed = append(t.printed, line{test, framed})
			t.firstFailed = cmp.Or(t.firstFailed, test)
		}
	}
	return t
}

func (r *report) add(job result) {
	t := count(job.output)
	if !job.isTest && job.err == nil {
		t.passed = 1
	}
	r.passed += t.passed
	for _, outcome := range t.known {
		r.known[outcome] = true
	}
	if thin := margin.Thin("the whole job", job.took, job.limit); thin != "" {
		t.margins = append(t.margins, thin)
	}
	for _, thin := range t.margins {
		r.margins = append(r.margins, job.name+": "+thin)
	}
	var why string
	switch {
	case job.err != nil:
		why = job.err.Error()
	case t.failed+t.skipped > 0:
		why = "a skipped test counts as failed"
	case t.passed+len(t.known) == 0:
		why = "no test ran"
	default:
		return
	}
	r.failed += max(1, t.failed+t.skipped)
	title := fmt.Sprintf("FAIL %s (%.0f s): %s\n", job.name, job.took.Seconds(), why)
	var repeat string
	if job.kept != "" {
		repeat = "  its output and files are in " + job.kept + "\n"
	}
	if job.repeat != "" {
		repeat += "  repeat it with: " + job.repeat + "\n"
	}
	fmt.Fprint(r.out, title)
	for _, l := range t.printed {
		fmt.Fprint(r.out, l.text)
	}
	fmt.Fprint(r.out, repeat, "\n")
	b := t.briefly()
	b.text = title + b.text + repeat
	r.briefs = append(r.briefs, b)
}

// finish prints the summary, and reports whether all is well.
func (r *report) finish() bool {
	for _, outcome := range slices.Sorted(maps.Keys(r.known)) {
		fmt.Fprintf(r.out, "known\t%s\n", outcome)
	}
	for _, thin := range r.margins {
		fmt.Fprintf(r.out, "margin\t%s\n", thin)
	}
	fmt.Fprint(r.out, r.times, summarize(r.briefs))
	fmt.Fprintf(r.out, "%d passed, %d failed\n", r.passed, r.failed)
	return r.failed == 0
}
