// Testreport reads the output of go test -json. It prints a line for each
// package and each known bug, and the output of the tests that did not pass.
// Unlike go test, it fails if a test was skipped.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

type event struct {
	Action, Package, Test, Output string
	Key, Value                    string // Of an attribute.
	Elapsed                       float64
}

func main() {
	if !report(os.Stdin, os.Stdout) {
		os.Exit(1)
	}
}

func report(in io.Reader, out io.Writer) (ok bool) {
	output := map[string]map[string][]string{} // By package, then by unfinished test.
	// What a crash prints is put down to the test that ended last, even if it passed.
	latest := map[string][]string{}
	var failures []string // They are repeated in brief at the end, which is all that some CI services show.
	counts, known := map[string]int{}, map[string]bool{}
	for events := json.NewDecoder(in); ; {
		var e event
		if err := events.Decode(&e); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			fmt.Fprintln(out, err)
			return false
		}
		if output[e.Package] == nil {
			output[e.Package] = map[string][]string{}
		}
		tests := output[e.Package]
		switch ended := e.Action == "pass" || e.Action == "fail" || e.Action == "skip"; {
		case e.Action == "build-output":
			fmt.Fprint(out, e.Output)
		case e.Action == "attr" && e.Key == "known-bug":
			// Its test is expected to fail, and so does not count as passed.
			known[e.Package+"."+e.Test] = true
			fmt.Fprintf(out, "known\t%s\n", e.Value)
		case e.Action == "pass" && known[e.Package+"."+e.Test]:
			delete(tests, e.Test)
		case e.Action == "output":
			tests[e.Test] = append(tests[e.Test], e.Output)
		case ended && e.Test != "":
			if counts[e.Action]++; e.Action != "pass" {
				fmt.Fprint(out, strings.Join(tests[e.Test], ""))
				failures = append(failures, brief(e, tests[e.Test]))
			}
			latest[e.Package] = tests[e.Test]
			delete(tests, e.Test)
		case e.Action == "pass":
			fmt.Fprintf(out, "ok  \t%s\t%.3fs\n", e.Package, e.Elapsed)
		case e.Action == "fail":
			// A panic or a timeout leaves tests that never ended.
			counts["fail"]++
			for _, lines := range tests {
				fmt.Fprint(out, strings.Join(lines, ""))
			}
			if len(tests) > 1 {
				fmt.Fprint(out, strings.Join(latest[e.Package], ""))
			}
		}
	}
	if len(known) > 0 {
		fmt.Fprintf(out, "%d tests of known bugs are expected to fail\n", len(known))
	}
	fmt.Fprint(out, strings.Join(failures, ""))
	fmt.Fprintf(out, "%d passed, %d failed, %d skipped\n", counts["pass"], counts["fail"], counts["skip"])
	return counts["pass"]+len(known) > 0 && counts["fail"]+counts["skip"] == 0
}

// brief returns the last lines that a test's own file logged, which usually say why it failed.
func brief(ended event, output []string) string {
	own := slices.DeleteFunc(slices.Clone(output), func(line string) bool { return !strings.Contains(line, "_test.go:") })
	var text strings.Builder
	fmt.Fprintf(&text, "--- %s: %s (%.2fs)\n", strings.ToUpper(ended.Action), ended.Test, ended.Elapsed)
	for _, line := range own[max(0, len(own)-3):] {
		fmt.Fprintf(&text, "    %.400s\n", strings.TrimSpace(line))
	}
	return text.String()
}
