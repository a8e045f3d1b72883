package main

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestMain(m *testing.M) {
	if os.Args[0] == guardName {
		main()
	}
	labtest.Main(m)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheQueueStartsTheSlowestFirstAndNeverExceedsItsCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorded := times{"slow": {9, 1}, "alone": {5, 1}, "busy": {7, 20}, "quiet": {30, 1}}
		one := place{realPhase, parallelGroup, 1}
		jobs := []job{
			{name: "quiet", place: place{realPhase, quietGroup, 2}}, {name: "new", place: one}, {name: "busy", place: one},
			{name: "alone", place: place{realPhase, parallelGroup, allCores}}, {name: "slow", place: one},
			{name: "fault", place: place{faultsPhase, parallelFaultsGroup, 1}},
		}
		recorded.arrange(jobs)
		var mu sync.Mutex
		began, started := time.Now(), map[string]time.Duration{}
		for range runQueue(t.Context(), slices.Values(jobs), 4, func(j job) result {
			mu.Lock()
			started[j.name] = time.Since(began)
			mu.Unlock()
			time.Sleep(time.Duration(recorded[j.name].took) * time.Second)
			return result{}
		}) {
		}
		want := map[string]time.Duration{"slow": 0, "busy": 0, "alone": 9 * time.Second, "new": 14 * time.Second, "quiet": 14 * time.Second,
			"fault": 44 * time.Second}
		if !maps.Equal(started, want) || jobs[1].cores != 3 {
			t.Errorf("they started at %v, the second with %d cores", started, jobs[1].cores)
		}
	})
}

func TestRecordingKeepsTheTimesOfJobsThatDidNotRun(t *testing.T) {
	all, path := times{"other": {7, 1}, "now quick": {9, 9}}, filepath.Join(t.TempDir(), "times")
	all.note(result{job: job{name: "now quick"}, took: time.Second})
	all.note(result{job: job{name: "a new one"}, took: time.Minute, used: time.Second})
	check(t, all.write(path))
	if got, err := readTimes(path); err != nil || len(got) != 2 || got["other"] != (timing{7, 1}) || got["a new one"] != (timing{60, 1}) {
		t.Errorf("got %v, %v", got, err)
	}
	_, err := readTimes(filepath.Base(timesFile))
	check(t, err)
}

// example is a test program's source, with one test for each way to end.
const example = `package example

import ("os"; "testing"; "time")

func TestPasses(t *testing.T)  { t.Run("a subtest", func(*testing.T) { print("no newline") }) }
func TestFails(t *testing.T)   { t.Fatal("the reason") }
func TestSkips(t *testing.T)   { t.Run("a subtest", func(t *testing.T) { t.Skip("the reason") }) }
func TestCrashes(t *testing.T) { go panic("the reason"); time.Sleep(time.Hour) }
func TestExits(t *testing.T)   { os.Exit(0) }
func TestHangs(t *testing.T)   { time.Sleep(time.Hour) }
func TestKnown(t *testing.T)   { t.Attr("known-bug", "some-bug showed") }
`

func TestOnlyPassingTestsPass(t *testing.T) {
	built, p := programs(t.TempDir()), testPackage{path: "./example", dir: t.TempDir()}
	check(t, os.WriteFile(filepath.Join(p.dir, "example_test.go"), []byte(example), 0o644))
	_, err := execute(t.Context(), p.dir, "go", "test", "-c", "-vet=off", "-o", built.test(plain, p), "example_test.go")
	check(t, err)
	for name, want := range map[string]struct{ saying, counts string }{
		"TestPasses":  {"", "2 passed, 0 failed"},
		"TestKnown":   {"known\tsome-bug showed\n", "0 passed, 0 failed"},
		"TestFails":   {"the reason", "0 passed, 1 failed"},
		"TestSkips":   {"the reason", "1 passed, 1 failed"},
		"TestCrashes": {"panic: the reason", "0 passed, 1 failed"},
		"TestExits":   {"os.Exit(0)", "0 passed, 1 failed"},
		"TestHangs":   {".TestHangs(", "0 passed, 1 failed"},
		"TestMissing": {"no test ran", "0 passed, 1 failed"},
	} {
		j := p.job(plain, built, name)
		if name == "TestHangs" {
			j.limit = time.Second
		}
		var out strings.Builder
		r := newReport(&out)
		r.add(j.run(t.Context(), t.TempDir()))
		ok, wantOK := r.finish(), strings.HasSuffix(want.counts, " 0 failed")
		repeats := strings.Contains(out.String(), "scripts/test -mode plain -run '^("+name+")$' ./example\n")
		if ok != wantOK || repeats == ok || !strings.Contains(out.String(), want.saying) || !strings.HasSuffix(out.String(), want.counts+"\n") {
			t.Errorf("%s: got %v and\n%q", name, ok, &out)
		}
	}
}

func TestAJobLeavesNoProcessMountOrFile(t *testing.T) {
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can mount")
	}
	labtest.NeedFUSE(t)
	// Nobody serves the FUSE mount, and the orphan waits for it. The other mount shows files that must survive.
	const litter = `set -e; cd "$TMPDIR"; mkdir 'never served' bound; mount --bind "$0" bound
		exec 3<>/dev/fuse; mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 test 'never served'
		(setsid stat 'never served/file' & echo $! >"$0/new"); mv "$0/new" "$0/pid"; `
	for ending, hangs := range map[string]bool{"exit": false, `trap "" TERM; sleep 1h`: true} {
		scratch, kept := t.TempDir(), t.TempDir()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		results := make(chan result, 1)
		go func() {
			results <- job{args: []string{"bash", "-c", litter + ending, kept}, limit: time.Minute}.run(ctx, scratch)
		}()
		labtest.Eventually(t, time.Minute, func() error { _, err := os.Stat(kept + "/pid"); return err })
		if hangs {
			stop()
		}
		r := <-results
		if (r.err != nil) != hangs {
			t.Errorf("%s: got %v and\n%s", ending, r.err, r.output)
		}
		new(evidence).take(r, false)
		text, err := os.ReadFile(kept + "/pid")
		check(t, err)
		pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
		check(t, err)
		files, _ := os.ReadDir(scratch)
		if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) || len(mountsIn(scratch)) > 0 || len(files) > 0 {
			t.Errorf("%s: signalling the orphan gives %v; the mounts are %q; the files are %v", ending, err, mountsIn(scratch), files)
		}
	}
}

func TestAJobIsEndedAtItsLimit(t *testing.T) {
	r := job{args: []string{"sleep", "1h"}, limit: time.Second}.run(t.Context(), t.TempDir())
	if r.err == nil || r.err.Error() != "still running after 1s" {
		t.Errorf("got %v", r.err)
	}
}

func TestTestsArePlacedByTheirSource(t *testing.T) {
	t.Chdir("../..")
	packages, err := listPackages(t.Context(), []string{simPackage, faultsPackage, "./internal/lab/e2e/mounts", "./internal/lab/labtest"})
	check(t, err)
	named := func(suffix string) testPackage {
		return packages[slices.IndexFunc(packages, func(p testPackage) bool { return strings.HasSuffix(p.path, suffix) })]
	}
	sim, faults, mounts := named("/sim"), named("/faults"), named("/mounts")
	mounts.read("func TestInTurn(t *testing.T) {\n}\n")
	mounts.read("//go:build heavy\n\nfunc TestHeavy(t *testing.T) {\n}\n")
	for _, want := range []struct {
		p                testPackage
		mode, test       string
		phase            string
		cores            int
		environmentEntry string
	}{
		{sim, race, "TestFaults", simulatedPhase, 1, "GOMAXPROCS=1"},
		{mounts, noLeases, "TestMounts", realPhase, 3, "REALMFS_READ_LEASES="},
		{mounts, race, "TestInTurn", realPhase, 2, "REALMFS_TEST_BINARY=/built/race/bin/realmfs"},
		{mounts, plain, "TestHeavy", realPhase, 8, "REALMFS_TEST_BINARY=/built/plain/bin/realmfs"},
		{faults, plain, "TestNobodyWaitsForASilentClient", faultsPhase, 8, "REALMFS_TEST_BINARY=/built/plain/bin/realmfs"},
		{faults, plain, "TestPromisesHoldUnderFaults", faultsPhase, allCores, "REALMFS_TEST_NEXT_BINARY=/built/plain/bin/realmfs-next"},
	} {
		jobs := want.p.jobs(want.mode, "/built", []string{want.test})
		if len(jobs) != 1 || jobs[0].phase != want.phase || jobs[0].cores != want.cores || !slices.Contains(jobs[0].env, want.environmentEntry) {
			t.Errorf("%s got %+v", want.test, jobs)
		}
	}
}

func TestPackagesOfOneNameAreBuiltApart(t *testing.T) {
	batches := withDistinctNames([]testPackage{{path: "./a/x"}, {path: "./b/x"}, {path: "./y"}})
	if len(batches) != 2 || len(batches[0]) != 2 || len(batches[1]) != 1 || batches[1][0].path != "./b/x" {
		t.Errorf("got %v", batches)
	}
}
