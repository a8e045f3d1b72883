package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/meta/replica"
)

func up(t *testing.T, dir string, flags ...string) *local.Cluster {
	t.Helper()
	succeeds(t, append([]string{"up", "--detach", "--dir", dir}, flags...)...)
	cluster, err := local.Open(dir)
	check(t, err)
	return cluster
}

func newDir(t *testing.T) string {
	labtest.NeedFUSE(t)
	labtest.Binary(t)
	// The space must survive the kernel's table of mounts.
	dir := filepath.Join(labtest.Dir(t), "a cluster")
	labtest.Adopt(t, dir)
	return dir
}

func wantAllGone(t *testing.T, dir string, processes map[local.Node]int) {
	t.Helper()
	for node, pid := range processes {
		if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.Contains(string(args), dir) {
			t.Errorf("%s is still running", node)
		}
	}
	if table, _ := os.ReadFile("/proc/self/mounts"); strings.Contains(string(table), filepath.Dir(dir)) {
		t.Errorf("something is still mounted:\n%s", table)
	}
}

// shotBytes is what a shot takes: two frames in three copies.
const shotBytes = 3 * 2 * frameSize

// awaitHealthyShot allows more than one shot's bytes only while something awaits its trim.
func awaitHealthyShot(t *testing.T, dir string) admin.Report {
	t.Helper()
	report := awaitHealth(t, "--dir", dir)
	if *report.Snapshots != 1 || report.StoredBytes < shotBytes || report.StoredBytes > shotBytes && report.TrimBacklog == 0 {
		t.Fatalf("one snapshot and two frames, but status says %d, %d bytes and a backlog of %d", *report.Snapshots, report.StoredBytes, report.TrimBacklog)
	}
	return report
}

func awaitTrimmedShot(t *testing.T, dir string) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		if stored := awaitHealthyShot(t, dir).StoredBytes; stored != shotBytes {
			return fmt.Errorf("%d bytes are stored, not %d", stored, shotBytes)
		}
		return nil
	})
}

func TestUpStatusDownAndUpAgain(t *testing.T) {
	dir := newDir(t)
	began := time.Now()
	cluster := up(t, dir)
	if took := time.Since(began); took > 10*time.Second && !labtest.Race() {
		t.Errorf("up took %v", took)
	}
	for _, name := range strings.Fields("meta.0 meta.1 meta.2 store.0 store.5 mount.0 mount.1") {
		text, err := os.ReadFile(filepath.Join(dir, "run", name+".pid"))
		check(t, err)
		pid, ended := strings.CutSuffix(string(text), "\n")
		if args, _ := os.ReadFile("/proc/" + pid + "/cmdline"); !ended || !strings.Contains(string(args), "realmfs") {
			t.Errorf("%s has the pid %q and the command line %q", name, text, args)
		}
		_, err = os.Stat(filepath.Join(dir, "log", name+".log"))
		check(t, err)
	}
	shot := saveShot(t, dir+"/mnt/0", "shot")
	shot.verify(t, dir+"/mnt/1")
	awaitHealthyShot(t, dir)
	if text := succeeds(t, "status", "--dir", dir); !strings.HasPrefix(text, "Healthy") {
		t.Errorf("status says:\n%s", text)
	}

	console := local.Node{Kind: local.Console}
	consolePid, _ := cluster.Process(console)
	url, err := os.ReadFile(dir + "/run/console.url")
	check(t, err)
	if text := succeeds(t, "up", "--detach", "--dir", dir); consolePid == 0 || !strings.Contains(text, " "+string(url)) {
		t.Errorf("the console is process %d at %s, and up says:\n%s", consolePid, url, text)
	}

	before := pids(cluster)
	if up(t, dir, "--stores", "9"); !maps.Equal(before, pids(cluster)) {
		t.Errorf("up on a running cluster changed %v to %v", before, pids(cluster))
	}

	for _, node := range []local.Node{meta0, store0, mount0} {
		check(t, cluster.Pause(node))
	}
	succeeds(t, "down", "--dir", dir)
	before[console] = consolePid
	wantAllGone(t, dir, before)
	fails(t, "realmfs up", "status", "--dir", dir)
	succeeds(t, "down", "--dir", dir)

	shot.verify(t, up(t, dir).MountPaths()...)
	_, token, _ := strings.Cut(string(url), "#") // Another test may have taken the port meanwhile.
	awaitText(t, dir+"/run/console.url", token)
	awaitTrimmedShot(t, dir)
}

func TestEverythingSurvivesKillingEveryProcess(t *testing.T) {
	t.Parallel()
	dir := newDir(t)
	cluster := up(t, dir, "--stores", "3")
	shot := saveShot(t, cluster.MountPath(0), "shot")
	for _, pid := range pids(cluster) {
		check(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	// A pid that has since gone to another process must not pass for the node.
	check(t, os.WriteFile(dir+"/run/store.1.pid", []byte(strconv.Itoa(os.Getpid())+"\n"), 0o644))

	up(t, dir)
	shot.verify(t, cluster.MountPaths()...)
	saveShot(t, cluster.MountPath(1), "next").verify(t, cluster.MountPath(0))
	awaitHealth(t, "--dir", dir)
}

func TestUpStartsWhatIsMissingWhileOthersArePaused(t *testing.T) {
	t.Parallel()
	dir := newDir(t)
	cluster := up(t, dir, "--stores", "3")
	shot := saveShot(t, cluster.MountPath(0), "shot")
	awaitHealthyShot(t, dir)

	check(t, cluster.Kill(store0))
	if report := status(t, "--dir", dir); report.Healthy || report.TrimBacklog == 0 || !strings.Contains(fmt.Sprint(report.Problems), "store.0") {
		t.Errorf("a store has just died, and status says %+v", report)
	}
	check(t, os.RemoveAll(cluster.DataDir(store0)))
	paused := []local.Node{meta0, {Kind: local.Mount, Index: 1}}
	for _, node := range paused {
		check(t, cluster.Pause(node))
	}
	before := pids(cluster)
	up(t, dir)
	for node, pid := range pids(cluster) {
		if pid == 0 || node != store0 && pid != before[node] {
			t.Errorf("%s was process %d and is %d", node, before[node], pid)
		}
	}
	shot.verify(t, cluster.MountPath(0))
	if status(t, "--dir", dir).Healthy {
		t.Error("healthy with a paused meta")
	}

	for _, node := range paused {
		check(t, cluster.Resume(node))
	}
	for _, store := range awaitHealthyShot(t, dir).Stores {
		if store.StoredBytes < 2*frameSize {
			t.Errorf("healthy with %d of %d bytes on %s", store.StoredBytes, 2*frameSize, store.Name)
		}
	}
	succeeds(t, "fsck", "--dir", dir) // Surplus bytes hide no missing copy from this.
	awaitTrimmedShot(t, dir)
}

func TestStatusSaysWhatAGroupWithoutALeaderAwaits(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Stores: 3, Shards: 1})
	for _, node := range cluster.Nodes(local.Meta) {
		check(t, cluster.Kill(node))
	}
	check(t, cluster.Start(meta0))
	labtest.Eventually(t, patience, func() error {
		text, _, code := run(t, "status", "--dir", cluster.Dir)
		if code != 0 || !strings.Contains(text, "no leader") || !strings.Contains(text, cluster.MetaAddresses()[1]) {
			return fmt.Errorf("status exited with %d:\n%s", code, text)
		}
		return nil
	})
	if report := status(t, "--dir", cluster.Dir); report.Healthy || report.Snapshots != nil || report.TrimBacklog == 0 {
		t.Errorf("nothing is known, and status says %+v", report)
	}
}

func TestCtrlCStopsTheCluster(t *testing.T) {
	t.Parallel()
	dir := newDir(t)
	cmd, output := background(t, "up", "--dir", dir, "--metas", "1", "--stores", "3", "--mounts", "1")
	awaitText(t, output, "Ctrl-C")
	cluster, err := local.Open(dir)
	check(t, err)
	before := pids(cluster)

	// What it says to try must work as printed.
	text, err := os.ReadFile(output)
	check(t, err)
	script := strings.Split(strings.Split(string(text), "Try this:\n")[1], "\n\n")[0]
	if result, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil || !strings.HasPrefix(string(result), "first\n") {
		t.Errorf("%s\n%v:\n%s", script, err, result)
	}

	check(t, syscall.Kill(-cmd.Process.Pid, syscall.SIGINT))
	awaitText(t, output, "is down")
	check(t, cmd.Wait())
	wantAllGone(t, dir, before)
}

func TestNodesStartByHand(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	// The layout is here only to reserve ports. Each node gets its own address.
	ports, err := local.Prepare(local.Options{Dir: labtest.Dir(t), Stores: 3})
	check(t, err)
	var addresses []string
	for i, node := range ports.Nodes() {
		addresses = append(addresses, strings.Replace(ports.Address(node), "127.0.0.1", fmt.Sprint("127.0.0.", 2+i), 1))
	}
	metas := addresses[:3]
	start := func(kind, address string, metas ...string) {
		background(t, kind, "--data", filepath.Join(ports.Dir, address, "new"), "--listen", address[strings.Index(address, ":"):],
			"--advertise", address, "--insecure", "--metas", strings.Join(metas, ","))
	}
	// Stores come first, and each knows of only one meta.
	for i, address := range addresses[3:] {
		start("store", address, metas[i])
	}
	for _, address := range metas {
		start("meta", address, metas...)
	}
	check(t, replica.RequestFounding(vfs.Default, filepath.Join(ports.Dir, metas[0], "new")))
	mount := labtest.Dir(t)
	background(t, "mount", mount, "--metas", metas[2])
	awaitText(t, "/proc/self/mounts", mount)
	saveShot(t, mount, "shot").verify(t, mount)
	if report := awaitHealth(t, "--metas", metas[1]); len(report.Metas) != 3 || len(report.Stores) != 3 {
		t.Errorf("status found %d metas and %d stores", len(report.Metas), len(report.Stores))
	}
}
