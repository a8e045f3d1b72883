package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// example tells TestExample how to be marked, and what to do.
const example = "KNOWN_EXAMPLE"

// TestExample is what the test below runs. By itself it does nothing.
func TestExample(t *testing.T) {
	mark, action, ok := strings.Cut(os.Getenv(example), " ")
	if !ok {
		return
	}
	if action == "hang" {
		limit = time.Second
	}
	t.Run("a (sub)test", func(t *testing.T) {
		map[string]func(*testing.T, string, func(*testing.T)){"certain": Bug, "racy": RacyBug, "untried": RacyBug}[mark](t, "example", func(t *testing.T) {
			switch action {
			case "fail":
				t.Fatal("wrong")
			case "crash":
				panic("wrong")
			case "hang":
				time.Sleep(time.Hour)
			case "skip":
				t.Skip()
			}
		})
	})
}

func TestOnlyACertainBugThatDoesNotShowFails(t *testing.T) {
	for what, want := range map[string]struct {
		outcome outcome
		fails   bool
	}{
		"certain fail":  {shown, false},
		"certain crash": {shown, false},
		"certain hang":  {hung, false},
		"certain pass":  {notShown, true},
		"certain skip":  {undecided, true},
		"racy fail":     {shown, false},
		"racy pass":     {notShown, false},
		"racy skip":     {undecided, false},
		"untried crash": {notTried, false},
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run", "^TestExample$")
		cmd.Env = append(os.Environ(), example+"="+what, racyVariable+"=")
		if strings.HasPrefix(what, "racy") {
			cmd.Env = append(cmd.Env, racyVariable+"=1")
		}
		output, err := cmd.CombinedOutput()
		if (err != nil) != want.fails || !strings.Contains(string(output), "known-bug example "+string(want.outcome)+"\n") {
			t.Errorf("%s: got %v and\n%s", what, err, output)
		}
	}
}
