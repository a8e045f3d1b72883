package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestTheAlertsFireWhenTheyShould(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "promtool")
	for _, args := range [][]string{{"check", "config", "prometheus.yml"}, {"test", "rules", "alerts_test.yml"}} {
		cmd := exec.CommandContext(t.Context(), "promtool", args...)
		cmd.Dir = "../../../deploy/prometheus"
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, said)
		}
	}
}

// With nofail alone, systemd starts a render manager's worker without waiting for the mount.
func TestTheManualsLinesOfFstabComeBeforeTheWorkers(t *testing.T) {
	t.Parallel()
	pages, err := filepath.Glob("../../../docs/*.md")
	check(t, err)
	var lines [][]byte
	for _, page := range append(pages, "../../cli/fstab.go") {
		text, err := os.ReadFile(page)
		check(t, err)
		lines = append(lines, regexp.MustCompile(`realmfs +\S*nofail\S*`).FindAll(text, -1)...)
	}
	if len(lines) == 0 {
		t.Error("the manual has no line of fstab")
	}
	for _, line := range lines {
		if !regexp.MustCompile(`,x-systemd\.before=remote-fs\.target\b`).Match(line) {
			t.Errorf("%s is not ordered before remote-fs.target", line)
		}
	}
}

// For the type fuse.realmfs, mount(8) runs the program under its own name.
func TestFstabMayGiveTheTypeThatTheTableOfMountsShows(t *testing.T) {
	t.Parallel()
	m := newHelperMount(t)
	m.helper = labtest.Binary(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3})
	if said, err := m.mount(t, cluster.MetaAddresses()[0], "dev,suid"); err != nil || m.process() == 0 {
		t.Fatalf("%v: %s", err, said)
	}
	check(t, os.Mkdir(m.dir+"/show", 0o755))
}
