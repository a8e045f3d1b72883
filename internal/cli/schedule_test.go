package cli

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAScheduleWarnsOfTheLinksThatItWillNotFollow(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(os.MkdirAll("archive/heron/sq10", 0o755), os.Mkdir("shows", 0o755), os.Symlink("../archive/heron", "shows/heron")); err != nil {
		t.Fatal(err)
	}
	for pattern, want := range map[string]int{"archive/*/sq[!9]*": 0, "archive/*/sq9*": 1, "*/*/sq*": 1, "shows/*/sq*": 2} {
		var said strings.Builder
		var cmd cobra.Command
		cmd.SetErr(&said)
		if warnOfPattern(&cmd, pattern); strings.Count(said.String(), "Warning:") != want {
			t.Errorf("%s: want %d warnings, got %q", pattern, want, &said)
		}
	}
}
