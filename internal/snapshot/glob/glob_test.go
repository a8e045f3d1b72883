package glob

import (
	"os/exec"
	"strings"
	"testing"
)

func TestPatternsPickWhatTheShellPicks(t *testing.T) {
	names := []string{"approved", "test1", "wip", "Wip", "a-b", "a]b", "a!b", "a^b", "a*b", "a b", "a[b", "a:b", ".hidden"}
	for _, pattern := range []string{
		"*", "[!a]*", "[^a]*", "[tw]*", "[!a-t]*", "*[[:digit:]]", "*[![:digit:]]", "[[:upper:]t]*", "a[[:punct:]]b", "a[[:space:]]b",
		"a[]]b", "a[!]]b", "a[-x]b", "a[x-]b", "a[!-]b", "a[x!]b", "a[x^]b", `a\*b`, `a\[b`, `a[\]]b`, "a[[]b", "a]b", "?ip", "[a][!p]*",
	} {
		script := `p=$1; shift; for n; do case $n in $p) echo "$n";; esac; done`
		shell := exec.Command("bash", append([]string{"-c", script, "bash", pattern}, names...)...)
		shell.Env = []string{"LC_ALL=C"}
		want, err := shell.Output()
		if err != nil {
			t.Fatal(err)
		}
		var got strings.Builder
		for _, name := range names {
			if Match(pattern, name) {
				got.WriteString(name + "\n")
			}
		}
		if err := Check(pattern); err != nil || got.String() != string(want) {
			t.Errorf("%s picks %q (%v), and the shell picks %q", pattern, got.String(), err, want)
		}
	}
}

func TestABadPatternPicksNothing(t *testing.T) {
	for _, pattern := range []string{"[", "a[!", "*[a", `a\`, "[[:number:]]", "[![:number:]]", "[[.a.]]", "[![=a=]]", "[[:digit:]"} {
		if Check(pattern) == nil || Match(pattern, "a") || Match(pattern, "[") {
			t.Errorf("%s was accepted", pattern)
		}
	}
}
