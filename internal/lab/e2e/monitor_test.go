package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func get(address, path string) (string, error) {
	response, err := (&http.Client{Timeout: patience}).Get("http://" + address + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s%s: %s: %s", address, path, response.Status, body)
	}
	return string(body), err
}

// awaitMetrics waits until the nodes in the targets file that answer have, between
// them, a line that starts with each of the given texts.
func awaitMetrics(t *testing.T, cluster *local.Cluster, wanted ...string) {
	t.Helper()
	data, err := os.ReadFile(cluster.TargetsPath())
	check(t, err)
	var groups []struct{ Targets []string }
	check(t, json.Unmarshal(data, &groups))
	labtest.Eventually(t, patience, func() error {
		var all strings.Builder
		for _, group := range groups {
			text, _ := get(group.Targets[0], "/metrics")
			all.WriteString(text)
		}
		for _, start := range wanted {
			if !regexp.MustCompile("(?m)^" + regexp.QuoteMeta(start) + `[ {\n]`).MatchString(all.String()) {
				return fmt.Errorf("no node reports %s", start)
			}
		}
		return nil
	})
}

// addMirrorTarget starts a mirror that has no snapshot to send, and adds it to the targets file.
func addMirrorTarget(t *testing.T, cluster *local.Cluster) (stop func()) {
	t.Helper()
	check(t, os.Mkdir(cluster.MountPath(0)+"/idle", 0o755))
	mirror, log := background(t, "mirror", cluster.MountPath(0)+"/idle", cluster.MountPath(0)+"/copy", "--http", "127.0.0.1:0")
	awaitText(t, log, "the source has no snapshot")
	text, err := os.ReadFile(log)
	check(t, err)
	targets, err := os.ReadFile(cluster.TargetsPath())
	check(t, err)
	first := fmt.Appendf(nil, `[{"targets": [%q]},`, regexp.MustCompile(`http://([\d.:]+)`).FindSubmatch(text)[1])
	check(t, os.WriteFile(cluster.TargetsPath(), bytes.Replace(targets, []byte("["), first, 1), 0o644))
	return func() {
		check(t, mirror.Process.Signal(syscall.SIGTERM))
		check(t, mirror.Wait())
	}
}

// scripts/check-monitoring does the same with a real Prometheus, and takes minutes.
func TestMetricsAndHealth(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 1, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Args = append(cmd.Args, "--log-format", "json")
	}})
	saveShot(t, cluster.MountPath(0), "shot")
	for _, node := range cluster.Nodes() {
		for _, path := range []string{"/healthz", "/readyz", "/debug/pprof/heap"} {
			labtest.Eventually(t, patience, func() error { _, err := get(cluster.HTTPAddress(node), path); return err })
		}
		log, err := os.ReadFile(cluster.LogPath(node))
		check(t, err)
		for line := range strings.Lines(string(log)) {
			if !json.Valid([]byte(line)) && strings.HasSuffix(line, "\n") {
				t.Errorf("%s logged %q", node, line)
			}
		}
	}
	down := `realmfs_cluster_store_down{address="` + cluster.Address(store0) + `"}`
	wanted := []string{"realmfs_cluster_snapshots 1", "realmfs_cluster_clients 1", "realmfs_cluster_recent_saves 2", down + " 0"}
	wanted = append(wanted, `realmfs_mount_calls_total{method="commit"}`, `realmfs_served_calls_total{method="commit"}`, `realmfs_served_calls_total{method="write"}`)
	for _, path := range []string{"../../../deploy/prometheus/alerts.yml", "../../../deploy/grafana/dashboard.json"} {
		text, err := os.ReadFile(path)
		check(t, err)
		wanted = append(wanted, regexp.MustCompile(`\b(realmfs|process)_\w+`).FindAllString(string(text), -1)...)
	}
	stopMirror := addMirrorTarget(t, cluster)
	awaitMetrics(t, cluster, wanted...)
	stopMirror()

	check(t, cluster.Kill(store0))
	awaitMetrics(t, cluster, down+" 1")

	// Without a meta node, a store that starts is alive but of no use.
	check(t, cluster.Stop(mount0))
	check(t, cluster.Kill(meta0))
	check(t, cluster.Start(store0))
	awaitMetrics(t, cluster, "realmfs_ready 0")
	if _, err := get(cluster.HTTPAddress(store0), "/healthz"); err != nil {
		t.Error(err)
	}
	if _, err := get(cluster.HTTPAddress(store0), "/readyz"); err == nil || !strings.Contains(err.Error(), "503") {
		t.Errorf("/readyz: %v", err)
	}
}

func TestEveryAlertHasAdvice(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	check(t, err)
	guide, err := os.ReadFile("../../../docs/monitoring.md")
	check(t, err)
	for _, alert := range regexp.MustCompile(`Realmfs\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(string(guide), "| `"+alert+"` |") {
			t.Errorf("docs/monitoring.md does not say what to do about %s", alert)
		}
	}
}
