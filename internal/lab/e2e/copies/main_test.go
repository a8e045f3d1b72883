// Package copies tests the commands that copy or remove whole trees, on local directories and real mounts.
package copies

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

const mib = 1 << 20

func TestMain(m *testing.M) { labtest.Main(m) }

func check(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func eventually(t *testing.T, holds func() bool, format string, args ...any) {
	t.Helper()
	labtest.Eventually(t, time.Minute, func() error {
		if !holds() {
			return fmt.Errorf(format, args...)
		}
		return nil
	})
}

// report is what sync --json prints.
type report struct {
	Checked, Copied, Renamed, Removed, Bytes, Failed int
	NotKept                                          int `json:"not_kept"`
	Since, Snapshot                                  string

	stderr string
	err    error
}

func command(t *testing.T, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), labtest.Binary(t), append([]string{"sync", "--json"}, args...)...)
}

func outcome(cmd *exec.Cmd) (r report) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	_ = json.Unmarshal(output, &r) // A refusal prints none.
	r.stderr, r.err = stderr.String(), err
	return r
}

// syncEqual syncs two trees, and checks that they are equal then.
func syncEqual(t *testing.T, source, destination string, flags ...string) report {
	t.Helper()
	r := outcome(command(t, append(flags, source, destination)...))
	if r.err != nil {
		t.Fatalf("%v\n%s", r.err, r.stderr)
	}
	labtest.WantEqualTrees(t, source, destination)
	return r
}

func refused(t *testing.T, want string, args ...string) {
	t.Helper()
	if r := outcome(command(t, args...)); r.err == nil || !strings.Contains(r.stderr, want) {
		t.Errorf("sync %q gave %v and %q, want a failure with %q", args, r.err, r.stderr, want)
	}
}
