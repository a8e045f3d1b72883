package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOnlyAFailedJobsFilesAreKept(t *testing.T) {
	scratch, kept := t.TempDir(), evidence{dir: t.TempDir()}
	run := func(ending string) string {
		j := job{args: []string{"bash", "-c", `echo logged >"$TMPDIR/log"; echo printed; ` + ending}, repeat: "the command", limit: time.Minute}
		return kept.take(j.run(t.Context(), scratch), true)
	}
	if dir := run("true"); dir != "" {
		t.Errorf("a job that passed left %s", dir)
	}
	dir := run("false")
	for name, want := range map[string]string{"files/log": "logged\n", "output": "the command\nprinted\n"} {
		if got, err := os.ReadFile(filepath.Join(dir, name)); !strings.HasPrefix(string(got), want) {
			t.Errorf("%s has %q: %v", name, got, err)
		}
	}
	if left, err := os.ReadDir(scratch); len(left) > 0 || err != nil {
		t.Errorf("these stay in the scratch directory: %v, %v", left, err)
	}
}

func TestWaitsNearTheirLimitsAreListed(t *testing.T) {
	var out strings.Builder
	r, passed := newReport(&out), frame+"--- PASS: TestX (1s)\n"
	r.add(result{job: job{name: "quick", limit: 10 * time.Second}, took: 6 * time.Second, output: passed})
	r.add(result{job: job{name: "slow", limit: 10 * time.Second}, took: 7 * time.Second, output: passed})
	r.add(result{job: job{name: "waits"}, output: frame + "=== ATTR  TestX thin-margin a wait took 4s of 5s\n" + passed})
	const want = "margin\tslow: the whole job took 7s of 10s\nmargin\twaits: a wait took 4s of 5s\n"
	if !r.finish() || !strings.HasPrefix(out.String(), want) {
		t.Errorf("got %q", &out)
	}
}

func TestAPackageHasChangedWithItsSourceOrItsData(t *testing.T) {
	p := testPackage{path: "./a/b"}
	for file, want := range map[string]bool{"a/b/x.go": true, "a/b/testdata/c/x.sh": true, "a/b/c/x.go": false, "a/x.go": false, "a/b/x.md": false} {
		if p.hasAny([]string{file}) != want {
			t.Errorf("%s: want %v", file, want)
		}
	}
}

func TestEverySimulatedTestHasASeededJob(t *testing.T) {
	p := testPackage{path: "./a", simulatedClock: true}
	j := p.jobs(seeds, "/built", []string{"TestX"})[0].seeded(7)
	if !p.applies(seeds) || !slices.Contains(j.env, "REALMFS_SEED=7") || j.repeat != "scripts/test -mode seeds -seed 7 -run '^(TestX)$' ./a" {
		t.Errorf("got %+v", j)
	}
}
