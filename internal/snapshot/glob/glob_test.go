package glob

import (
	"os/exec"
	"strings"
	"testing"
)

func TestPatternsPickWhatTheShellPicks(t *testing.T) {
	names := []string{"approved", "test1", "wip", "Wip", "a-b", "a]b", "a!b", "a^b", "a*b", "a b", "a[b", "a:b", ".hidden", "take済", "validé", "é", ""}
	for _, pattern := range []string{
		"*", "[!a]*", "[^a]*", "[tw]*", "[!a-t]*", "*[[:digit:]]", "*[![:digit:]]", "[[:upper:]t]*", "a[[:punct:]]b", "a[[:space:]]b",
		"a[]]b", "a[!]]b", "a[-x]b", "a[x-]b", "a[!-]b", "a[x!]b", "a[x^]b", `a\*b`, `a\[b`, `a[\]]b`, "a[[]b", "a]b", "?ip", "[a][!p]*",
		"*[!済]", "*[![:alpha:]]", "*??", "?", "*[é-済]", "*p*e*", "**t?", "w*p*", "[z-a]*",
	} {
		script := `p=$1; shift; for n; do case $n in $p) echo "$n";; esac; done`
		shell := exec.Command("bash", append([]string{"-c", script, "bash", pattern}, names...)...)
		shell.Env = []string{"LC_ALL=C.UTF-8"}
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

func TestNoWildcardCrossesASlashOrConfusesBytes(t *testing.T) {
	for _, c := range [][2]string{{"*", "a/b"}, {"a?b", "a/b"}, {"a[!x]b", "a/b"}, {"*/b", "a/x/b"}, {"caf\xe9", "caf\xe8"}} {
		if Match(c[0], c[1]) {
			t.Errorf("%q picks %q", c[0], c[1])
		}
	}
	if !Match("*/*b", "a/bb") || !Match("*\xe9", "caf\xe9") {
		t.Error("a name is not picked")
	}
}

func TestABadPatternPicksNothing(t *testing.T) {
	for _, pattern := range []string{"[", "a[!", "*[a", `a\`, "[[:number:]]", "[![:number:]]", "[[.a.]]", "[![=a=]]", "[[:digit:]"} {
		if Check(pattern) == nil || Match(pattern, "a") || Match(pattern, "[") {
			t.Errorf("%s was accepted", pattern)
		}
	}
}
