package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A line is one that a job printed, with the test or subtest that printed it.
type line struct{ test, text string }

// A brief says in a few lines why a job failed.
type brief struct {
	text    string
	crashed bool // A process panicked or raced, which explains more than other failures do.
}

var (
	crashStart = regexp.MustCompile(`^\s*(panic: |fatal error: |WARNING: DATA RACE|SIG[A-Z]+: )`)
	// labtest.Adopt says this of a node that has left no stack.
	deathStart   = regexp.MustCompile(`^\s*\w+\.go:\d+: \S+ was dead when the test ended`)
	messageStart = regexp.MustCompile(`^\s*\w+\.go:\d+: `)
	// The stacks' arguments, offsets and directories take room and say little.
	clutter = regexp.MustCompile(`\([0-9a-fx{}?,. ]*\)$| \+0x.*|^\S*/(\S+/)`)
)

// briefly returns the first crash, or else what dead nodes logged last. Then follows
// what the first test to fail said last, since later failures are often its consequences.
func (t tally) briefly() brief {
	var text strings.Builder
	crash := slices.IndexFunc(t.printed, func(l line) bool { return crashStart.MatchString(l.text) })
	if crash >= 0 {
		stack := message(t.printed[crash:])
		for _, l := range slices.Concat(t.printed[max(0, crash-1):crash], stack[:min(len(stack), 24)]) {
			fmt.Fprintf(&text, "    %.300s\n", clutter.ReplaceAllString(strings.TrimSpace(l.text), "$1"))
		}
	} else {
		text.WriteString(lastMessages(t.printed, 2, deathStart.MatchString))
	}
	own := slices.DeleteFunc(slices.Clone(t.printed), func(l line) bool { return l.test != t.firstFailed })
	said := lastMessages(own, 3, func(text string) bool { return strings.Contains(text, "_test.go:") })
	if said == "" && crash < 0 {
		said = indent(t.printed[max(0, len(t.printed)-6):])
	}
	if t.failed > 1 {
		fmt.Fprintf(&text, "  the first of %d failures is %s\n", t.failed, t.firstFailed)
	}
	return brief{text.String() + said, crash >= 0}
}

// message returns the first line, and those that continue it.
func message(lines []line) []line {
	end := 1
	for end < len(lines) && !messageStart.MatchString(lines[end].text) && !strings.HasPrefix(lines[end].text, "--- ") {
		end++
	}
	return lines[:end]
}

// lastMessages returns the first line and the last four of each of the last messages whose first line is wanted.
func lastMessages(lines []line, most int, wanted func(string) bool) (text string) {
	for i := len(lines) - 1; i >= 0 && most > 0; i-- {
		if wanted(lines[i].text) {
			whole := message(lines[i:])
			text = indent(whole[:1]) + indent(whole[max(1, len(whole)-4):]) + text
			most--
		}
	}
	return text
}

func indent(lines []line) string {
	var text strings.Builder
	for _, l := range lines {
		fmt.Fprintf(&text, "    %.300s\n", strings.TrimSpace(l.text))
	}
	return text.String()
}

// summaryBytes is what all briefs together may take. Some CI services show only the last 13 KB of a run's output.
const summaryBytes = 10_000

// summarize puts the crashes first. Of briefs that do not fit, it keeps the first lines, and then only their number.
func summarize(briefs []brief) string {
	var ordered []string
	for _, crashed := range []bool{true, false} {
		for _, b := range briefs {
			if b.crashed == crashed {
				ordered = append(ordered, b.text)
			}
		}
	}
	var all strings.Builder
	for i, text := range ordered {
		if all.Len()+len(text) > summaryBytes*4/5 {
			title, _, _ := strings.Cut(text, "\n")
			text = title + "\n"
		}
		if all.Len()+len(text) > summaryBytes {
			fmt.Fprintf(&all, "and %d more\n", len(ordered)-i)
			break
		}
		all.WriteString(text)
	}
	return all.String()
}
