package mounts

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// render reads its first argument, and saves its second by a rename.
const render = `perl -e '($in, $out) = @ARGV; open IN, $in and open OUT, ">$out.tmp" and print OUT <IN> and close OUT and rename "$out.tmp", $out or die $!'`

const taskShards = 4

// There is one meta, so asking any number of shards side by side is one call. Each limit leaves room for a few more,
// which a busy machine causes: the least are 11, 15 and 42.
func TestAWarmTaskMakesFewCalls(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "perl")
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: taskShards, Stores: 3, Mounts: 2, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	for _, depth := range []int{1, 5, 8} {
		shot := strings.Repeat(fmt.Sprint("/", depth), depth-1)
		d := dirs{cluster.MountPath(0) + shot, cluster.MountPath(1) + shot}
		shell(t, d, "", `mkdir -p $A/software $A/render; chmod 777 $A/render; echo pixels >$A/software/scene
			realmfs take begin $A t1 --frames 1-9999 --input $A/software --output 'render/take.####'`)
		for _, task := range []struct {
			name, start string
			calls       int
		}{
			{"root", `realmfs pin --strict $B/software --live $B/render`, 14},
			{"user", `setpriv --reuid 1234 --regid 1234 --clear-groups realmfs pin --strict $B/software --live $B/render`, 18},
			{"take", `realmfs pin --take $B@t1 --frames $frame`, 48},
		} {
			frame := 1000
			awaitCalls(t, cluster, fmt.Sprintf("the %s's task at depth %d", task.name, depth), task.calls, func() {
				frame++
				shell(t, d, "", fmt.Sprintf("frame=%d; %s -- %s $B/software/scene $B/render/%s.$frame", frame, task.start, render, task.name))
			})
			wantFile(t, fmt.Sprint(d.a, "/render/", task.name, ".", frame), "pixels\n")
		}
	}
}

// awaitCalls repeats some work until it costs the second mount no more than so many calls to metas.
// The first runs bring the leases, and on a busy machine a call may be given up and made again.
func awaitCalls(t *testing.T, cluster *local.Cluster, what string, limit int, work func()) {
	labtest.Eventually(t, time.Minute, func() error {
		before := metaCalls(t, cluster)
		work()
		calls, total := map[string]int{}, 0
		for method, count := range metaCalls(t, cluster) {
			if count -= before[method]; count > 0 {
				calls[method] = count
			}
			if method == "renew" { // Once a second each shard is asked by itself, so a slow machine would never get below the limit.
				count = (count + taskShards - 1) / taskShards
			}
			total += count
		}
		t.Logf("%s made %d calls: %v", what, total, calls)
		if total > limit {
			return fmt.Errorf("%s makes %d calls, want %d at most", what, total, limit)
		}
		return nil
	})
}

var callsByMethod = regexp.MustCompile(`(?m)^realmfs_mount_calls_total\{method="(\w+)"\} (\d+)$`)

// metaCalls leaves out the calls to stores, and those that an idle mount makes too. Asking through the mount would itself cost some.
func metaCalls(t *testing.T, cluster *local.Cluster) map[string]int {
	response, err := http.Get("http://" + cluster.HTTPAddress(secondMount) + "/metrics")
	check(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	check(t, err)
	calls := map[string]int{}
	for _, line := range callsByMethod.FindAllStringSubmatch(string(metrics), -1) {
		if !slices.Contains([]string{"write", "read", "read_blob", "heartbeat", "attend", "leader", "glance"}, line[1]) {
			calls[line[1]], err = strconv.Atoi(line[2])
			check(t, err)
		}
	}
	if len(calls) == 0 {
		t.Fatalf("the mount's metrics have no calls:\n%s", metrics)
	}
	return calls
}

func TestOnlyRootsLaunchKeepsItsWalk(t *testing.T) {
	t.Parallel()
	needRoot(t)
	d := withoutLeases(t)
	check(t, os.MkdirAll(d.a+"/shot/render", 0o755))
	// showsChange reports whether a thread that has begun a launch, and done one more thing, is shown another mount's change.
	showsChange := func(uid int, then func(dir *os.File) error) (shows bool) {
		check(t, os.Chmod(d.a+"/shot/render", 0o755))
		var err error
		var stat unix.Stat_t
		inBriefThread(func() {
			err = errors.Join(unix.Setfsuid(uid), unix.Stat(d.b+"/shot/render", &stat))
			dir, failure := os.Open(d.b + "/shot/render")
			if err = errors.Join(err, failure); err != nil {
				return
			}
			defer dir.Close()
			err = errors.Join(control.BeginLaunch(dir), then(dir))
			inBriefThread(func() { err = errors.Join(err, os.Chmod(d.a+"/shot/render", 0o700)) })
			err = errors.Join(err, unix.Stat(d.b+"/shot/render", &stat))
		})
		check(t, err)
		return stat.Mode&0o777 == 0o700
	}
	goOn := func(*os.File) error { return nil }
	eventually := func(shows bool, then func(*os.File) error) {
		labtest.Eventually(t, time.Minute, func() error {
			if showsChange(0, then) != shows {
				return fmt.Errorf("the change is shown: %v", !shows)
			}
			return nil
		})
	}
	eventually(false, goOn)
	eventually(true, (*os.File).Close) // The kernel tells of a close a little later.
	for range 10 {
		if !showsChange(1234, goOn) {
			t.Fatal("a user has kept an old mode")
		} else if !showsChange(0, control.EndLaunch) {
			t.Fatal("a launch that has ended has kept an old mode")
		}
	}
}

// A task's pins and its announcement are sent side by side, so either may arrive first.
func TestARollbackBetweenATasksPinAndItsAnnouncementFailsIt(t *testing.T) {
	t.Parallel()
	d := withoutLeases(t)
	shell(t, d, "", `mkdir -p $A/shot/{assets,render}; mkdir $A/shot/.snap/approved; echo new >$A/shot/assets/scene`)
	assets := open(t, d.b+"/shot/assets", os.O_RDONLY)
	var live unix.Stat_t
	check(t, unix.Stat(d.b+"/shot/render", &live))
	task, err := control.BeginTask(assets, []uint64{live.Ino}, control.TaskOptions{AnnouncesLater: true, Take: client.TakeTask{Take: 1}})
	check(t, err)
	_, err = task.Pin(assets, 0)
	check(t, err)
	shell(t, d, "", `realmfs snapshot rollback $A/shot approved --yes`)
	check(t, task.Announce())
	if verdict, err := task.End(); err != nil || !strings.Contains(verdict.Failure, "a rollback has covered") {
		t.Errorf("the task has ended with %+v, %v", verdict, err)
	}
}

// The way is checked once for a call, and the next call has the same arguments.
func TestATasksNextCallNoticesAReplacementAnywhereOnItsWay(t *testing.T) {
	t.Parallel()
	shell(t, withoutLeases(t), "", `
		mkdir $A/software; mkfifo $T/saved $T/replaced
		for replaced in 1 1/2 1/2/3 1/2/3/4; do
			mkdir -p $A/1/2/3/4
			realmfs pin $B/software --live $B/1/2/3/4 -- bash -c '
				for i in 1 2 3; do echo pixels >$B/1/2/3/4/frame; done
				echo >$T/saved; read <$T/replaced
				echo later >$B/1/2/3/4/frame; true' 2>$T/said &
			read <$T/saved
			mv $A/$replaced $A/old; mkdir -p $A/1/2/3/4
			echo >$T/replaced
			status=0; wait $! || status=$?
			[ $status = 125 ]
			grep 'Stale file handle' $T/said
			[ "$(find $A -name frame -exec cat {} +)" = pixels ]
			rm -r $A/old $A/1
		done`)
}

// The task waits at its second directory's mount. Meanwhile a release appears in the first one's, and then a link leads there.
func TestALaunchFollowsALinkToWhatIsNewerThanItsWalk(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 3, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), client.ReadLeasesVariable+"=false")
	}})
	d, link, third := dirs{cluster.MountPath(0), cluster.MountPath(1)}, t.TempDir()+"/current", local.Node{Kind: local.Mount, Index: 2}
	shell(t, d, "", `mkdir -p $A/software $A/other`)
	for version := 1; version <= 5; version++ {
		release := fmt.Sprint("/v", version)
		shell(t, d, "", fmt.Sprintf(`mkdir $A%s; for i in 1 2 3; do stat $B/software $B%[1]s; done`, release))
		check(t, cluster.Pause(third))
		var said strings.Builder
		cmd := exec.Command(labtest.Binary(t), "pin", d.b+"/software", cluster.MountPath(2)+"/other", link, "--", "cat", link+"/tool")
		cmd.Dir, cmd.Stdout, cmd.Stderr = "/", &said, &said
		check(t, cmd.Start())
		labtest.Eventually(t, time.Minute, func() error { // Its first open has returned.
			open, _ := filepath.Glob(fmt.Sprint("/proc/", cmd.Process.Pid, "/fd/*"))
			if !slices.ContainsFunc(open, func(fd string) bool { path, _ := os.Readlink(fd); return path == d.b+"/software" }) {
				return errors.New("the launch has not begun")
			}
			return nil
		})
		shell(t, d, "", fmt.Sprintf(`mv $A%s $A/retired%d; mkdir $A%[1]s; echo new >$A%[1]s/tool; ln -sfn $B%[1]s %[3]s`, release, version, link))
		if err := errors.Join(cluster.Resume(third), cmd.Wait()); err != nil || said.String() != "new\n" {
			t.Fatalf("the task has said %q, %v", &said, err)
		}
	}
}
