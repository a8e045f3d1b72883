package copies

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

const repository = "../../../.."

// runbook runs the commands of docs/mirror.md, with a test's paths in place of the document's.
type runbook struct {
	*testing.T
	sites
	paths *strings.Replacer
}

func newRunbook(t *testing.T, farm, standby string) runbook {
	labtest.NeedTool(t, "jq")
	scripts, err := filepath.Abs(repository + "/deploy/restic")
	s := sites{farm + "/shows", standby + "/shows", labtest.Dir(t)}
	check(t, err, os.Mkdir(s.first, 0o755))
	return runbook{t, s, strings.NewReplacer("/farm/", farm+"/", "/standby/", standby+"/", "/etc/realmfs", s.disk,
		"/usr/bin/realmfs", labtest.Binary(t), "/usr/share/realmfs", scripts, ":7500", "127.0.0.1:0 --every 100ms", "%i", "shows")}
}

// find returns the group of a pattern in a file of the repository.
func (r runbook) find(file, pattern string) string {
	text, err := os.ReadFile(repository + "/" + file)
	check(r.T, err)
	return r.paths.Replace(regexp.MustCompile(pattern).FindStringSubmatch(string(text))[1])
}

// run runs a section's commands. There is no systemd here, so the test calls startUnit where they start the unit.
func (r runbook) run(prelude, heading string) {
	r.Helper()
	script := []string{prelude, "systemctl() { [[ $3 == realmfs-mirror@shows ]]; }"}
	for line := range strings.SplitSeq(r.find("docs/mirror.md", `(?s)# `+heading+`\n(.*?)(?:\n#|$)`), "\n") {
		if command, ok := strings.CutPrefix(line, "    "); ok {
			script = append(script, command)
		}
	}
	shell(r.T, r.disk, strings.Join(script, "\n"))
}

// startUnit runs the shipped unit's command with its configuration.
func (r runbook) startUnit() (url string, kill func()) {
	const unit = "deploy/systemd/realmfs-mirror@.service"
	script := "source " + r.find(unit, `EnvironmentFile=(.*)`) + "; exec " + r.find(unit, `ExecStart=(.*)`)
	return startServer(r.T, exec.CommandContext(r.Context(), "bash", "-euc", script), `url=(\S+)`)
}

// startServer returns the group of a pattern, once the server has logged it. The server ends with the test, if not before.
func startServer(t *testing.T, cmd *exec.Cmd, pattern string) (found string, kill func()) {
	log, err := cmd.StderrPipe()
	check(t, err, cmd.Start())
	var logging sync.WaitGroup
	kill = sync.OnceFunc(func() { _ = cmd.Process.Kill(); logging.Wait(); _ = cmd.Wait() })
	t.Cleanup(kill)
	for lines := bufio.NewReader(io.TeeReader(log, t.Output())); ; {
		line, err := lines.ReadString('\n')
		check(t, err)
		if match := regexp.MustCompile(pattern).FindStringSubmatch(line); match != nil {
			logging.Go(func() { _, _ = io.Copy(io.Discard, lines) })
			return match[1], kill
		}
	}
}

func awaitMetric(t *testing.T, url, name string, wanted func(float64) bool) {
	t.Helper()
	labtest.Eventually(t, 2*time.Minute, func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/metrics", nil)
		check(t, err)
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		defer reply.Body.Close()
		page, err := io.ReadAll(reply.Body)
		check(t, err)
		_, rest, _ := strings.Cut(string(page), "\nrealmfs_mirror_"+name+" ")
		text, _, _ := strings.Cut(rest, "\n")
		if value, err := strconv.ParseFloat(text, 64); err != nil || !wanted(value) {
			return fmt.Errorf("%s is %q", name, text)
		}
		return nil
	})
}

func (r runbook) awaitCopy(name string) {
	r.Helper()
	labtest.Eventually(r.T, 2*time.Minute, func() error { _, err := os.Stat(r.second + "/.snap/" + name); return err })
	r.wantEqualSnapshots(r.T, name)
}

func TestFailingOverAndBackByTheRunbook(t *testing.T) {
	t.Parallel()
	home := startSite(t)
	r := newRunbook(t, home.MountPath(0), startSite(t).MountPath(0))
	r.run("", "Setting it up")
	url, kill := r.startUnit()
	shell(t, r.first, `head -c 3M /dev/urandom >plate; echo take 1 >frame; mkdir .snap/monday`)
	r.awaitCopy("monday")
	awaitMetric(t, url, "sent_bytes_total", func(bytes float64) bool { return bytes >= 3*mib })
	awaitMetric(t, url, "newest_snapshot_timestamp_seconds", func(seconds float64) bool { return seconds > 0 })
	awaitMetric(t, url, "lag_seconds", func(lag float64) bool { return lag < 2 })
	plate, err := os.Stat(r.first + "/plate")
	check(t, err, home.Kill(local.Node{Kind: local.Meta}))
	awaitMetric(t, url, "lag_seconds", func(lag float64) bool { return lag > 2 })

	kill()
	r.run("", "Failing over")
	// What a first run has taken back does not return with a second.
	const again = `realmfs snapshot schedule remove . standby; `
	shell(t, r.second, again+`echo half >frame`)
	r.run("", "Failing over")
	shell(t, r.second, again)
	r.run("", "Failing over")
	shell(t, r.second, `[[ $(cat frame) == 'take 1' ]]; echo take 2 >frame`)
	check(t, home.Up(t.Context()))
	shell(t, r.first, `mkdir unsent`)

	r.run("", "Failing back")
	r.startUnit()
	shell(t, r.first, `[[ $(cat frame) == 'take 2' && ! -e unsent ]]; ls .snap/before-mirror-*/unsent; echo take 3 >frame; mkdir .snap/friday`)
	r.awaitCopy("friday")
	if now, err := os.Stat(r.first + "/plate"); err != nil || !os.SameFile(plate, now) {
		t.Errorf("failing back has replaced a file that had not changed: %v", err)
	}
	shell(t, r.first, `rmdir .snap/monday`) // No hold is left on it.
}
