// Package known marks a test as expected to fail, by the name of its bug. The
// bug is described in journal/bug-NAME.md, and in the README's known issues.
//
//	func TestAListingIsWhole(t *testing.T) {
//		known.Bug(t, "listing-ends-early", func(t *testing.T) { ... })
//	}
//
// The test is not skipped. It runs in a process of its own, since a bug may
// crash or hang it, and scripts/test lists what became of it. To see the
// failure itself, run it with REALMFS_KNOWN_BUG set to the name.
package known

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// variable names the bug whose test this process runs as if it had no mark.
const variable = "REALMFS_KNOWN_BUG"

// racyVariable, if set, has RacyBug try its tests.
const racyVariable = "REALMFS_RACY_BUGS"

// limit is how long a marked test may take. One that hangs has failed.
var limit = 8 * time.Minute

type outcome string

const (
	shown     outcome = "showed"
	hung      outcome = "showed, as a hang"
	notShown  outcome = "did not show"
	undecided outcome = "could not be set up"
	notTried  outcome = "is left to scripts/test -racy"
)

// Bug runs a test that always fails because of the named bug. If it passes, or
// skips itself, then t fails: a mark must not outlive its bug.
func Bug(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	switch result, output := run(t, name, test); result {
	case notShown:
		t.Errorf("this test passes. If %s is fixed, remove its mark and its known issue:\n%s", name, output)
	case undecided:
		t.Errorf("this test did not get as far as %s:\n%s", name, output)
	}
}

// RacyBug runs a test that shows the named bug only when the timing allows. It
// can never make t fail, and so is tried only by scripts/test -racy, or for the
// bug that REALMFS_KNOWN_BUG names. Prefer a test that forces the race, and Bug.
func RacyBug(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	if os.Getenv(racyVariable) == "" && os.Getenv(variable) != name {
		t.Attr("known-bug", name+" "+string(notTried))
		return
	}
	run(t, name, test)
}

// run starts t again in a child process, where it calls test and has no outcome.
func run(t *testing.T, name string, test func(*testing.T)) (outcome, string) {
	t.Helper()
	if os.Getenv(variable) == name {
		test(t)
		return "", ""
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.run", Only(t.Name()))
	child.Env = append(os.Environ(), variable+"="+name)
	// The whole group is told to end, so that a script can stop its cluster.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	child.Cancel = func() error { return syscall.Kill(-child.Process.Pid, syscall.SIGTERM) }
	child.WaitDelay = 30 * time.Second
	printed, err := child.CombinedOutput()

	result, output := undecided, string(printed)
	var failure *exec.ExitError
	switch {
	case ctx.Err() != nil:
		result = hung
	case errors.As(err, &failure):
		result = shown
	case err != nil && !errors.Is(err, exec.ErrWaitDelay):
		t.Fatal(err)
	case strings.Contains(output, "--- PASS: "+t.Name()+" ") && !strings.Contains(output, "--- SKIP: "):
		result = notShown
	}
	t.Attr("known-bug", name+" "+string(result))
	// The prefix keeps go test from taking the child's lines for its own.
	return result, "| " + strings.ReplaceAll(output, "\n", "\n| ")
}

// Only returns the pattern that selects just the named test.
func Only(test string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
}
