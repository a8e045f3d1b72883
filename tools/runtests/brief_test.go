package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// fatalSignal is set in the process of a test that is meant to fail.
const fatalSignal = "RUNTESTS_FATAL_SIGNAL"

// loseAStore fails thirty times after a node's death.
func loseAStore(t *testing.T, signal syscall.Signal) {
	cluster := labtest.Start(t, local.Options{})
	store := cluster.Nodes(local.Store)[0]
	pid, _ := cluster.Process(store)
	check(t, syscall.Kill(pid, signal))
	labtest.Eventually(t, cleanUpLimit, func() error {
		if pid, _ := cluster.Process(store); pid != 0 {
			return errors.New("the store runs")
		}
		return nil
	})
	for i := range 30 {
		t.Run(fmt.Sprint(i), func(t *testing.T) { t.Fatalf("exit status 1\nconsequence %d.", i) })
	}
}

func TestTheSummaryBeginsWithADeadNode(t *testing.T) {
	signals := map[string]syscall.Signal{"SIGABRT: abort": syscall.SIGABRT, "store.0 was dead": syscall.SIGKILL}
	if cause := os.Getenv(fatalSignal); cause != "" {
		loseAStore(t, signals[cause])
		return
	}
	for cause := range signals {
		r := newReport(new(strings.Builder))
		r.add(job{
			args: []string{os.Args[0], "-test.run=^" + t.Name() + "$", "-test.v=test2json"},
			env:  []string{fatalSignal + "=" + cause, "REALMFS_TEST_BINARY=" + labtest.Binary(t)}, isTest: true, limit: 5 * cleanUpLimit,
		}.run(t.Context(), labtest.Dir(t)))
		summary := summarize(r.briefs)
		_, after, _ := strings.Cut(summary, cause)
		if !strings.Contains(after, "consequence 0.") || strings.Count(summary, "consequence") != 1 || len(summary) > summaryBytes/3 {
			t.Errorf("got\n%s", summary)
		}
	}
}

func TestTheSummaryIsShortAndHasCrashesFirst(t *testing.T) {
	var out strings.Builder
	r := newReport(&out)
	for range 1000 {
		r.add(result{job: job{name: "another"}, err: errors.New("failed"), output: strings.Repeat("a complaint\n", 100)})
	}
	r.add(result{job: job{name: "the last"}, err: errors.New("failed"), output: "panic: the cause\n\nmain.f({0xc0, 0x1})\n\t/a/b/c.go:7 +0x1d\n"})
	out.Reset()
	r.finish()
	const want = "FAIL the last (0 s): failed\n    panic: the cause\n    \n    main.f\n    b/c.go:7\n"
	if got := out.String(); !strings.HasPrefix(got, want) || len(got) > summaryBytes+100 {
		t.Errorf("got %d bytes:\n%.500s", len(got), got)
	}
}
