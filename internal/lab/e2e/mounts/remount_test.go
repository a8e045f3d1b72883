package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/mount/handover"
)

var remountedMount = local.Node{Kind: local.Mount}

// remount asks again while the mount is too busy, as it may be on a slow machine. A prefix is a command that runs another.
func remount(t *testing.T, dir string, prefix ...string) error {
	args := append(prefix, labtest.Binary(t), "remount", dir)
	for end := time.Now().Add(3 * time.Minute); ; {
		output, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput()
		if err == nil {
			return nil
		} else if !bytes.Contains(output, []byte("try again")) || time.Now().After(end) {
			return fmt.Errorf("%w: %s", err, output)
		}
	}
}

func wantRefusal(t *testing.T, err error, saying string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Fatalf("got %v, want a refusal with %q", err, saying)
	}
}

func sessionsOf(t *testing.T, cluster *local.Cluster) (sessions string) {
	t.Helper()
	network, err := cluster.Network()
	check(t, err)
	defer network.Close()
	clients, err := admin.Clients(t.Context(), network, cluster.MetaAddresses())
	check(t, err)
	for _, c := range clients {
		sessions += fmt.Sprintln(c.Session, c.Name)
	}
	return sessions
}

func TestRemount(t *testing.T) {
	t.Parallel()
	needRoot(t)
	for _, flag := range []string{"--no-read-leases", "--read-leases"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
				if node == remountedMount {
					cmd.Env, cmd.Args = append(cmd.Environ(), client.ReadLeasesVariable+"="), append(cmd.Args, flag)
				}
			}})
			before := sessionsOf(t, cluster)
			for _, s := range []scenario{
				{"descriptors", testRemountKeepsDescriptors}, {"mappings", testRemountKeepsMappings}, {"locks", testRemountKeepsLocks},
				{"tasks", testRemountKeepsTasks}, {"writes", testRemountDividesNoWrite}, {"deaths", testRemountAfterKilledWriters},
			} {
				t.Run(s.name, func(t *testing.T) {
					d := dirs{cluster.MountPath(0) + "/" + s.name, cluster.MountPath(1) + "/" + s.name}
					check(t, os.Mkdir(d.a, 0o755))
					s.run(t, d)
				})
			}
			if after := sessionsOf(t, cluster); after != before {
				t.Errorf("the sessions were\n%sand are\n%s", before, after)
			}
			t.Run("fences", func(t *testing.T) { testRemountBesideFences(t, cluster) })
			pid, _ := cluster.Process(remountedMount)
			wantFile(t, fmt.Sprint("/proc/", pid, "/comm"), fmt.Sprintf("%.15s\n", filepath.Base(labtest.Binary(t))))
		})
	}
}

// Any of a killed process's threads may be the one that closes its files.
func testRemountAfterKilledWriters(t *testing.T, d dirs) {
	labtest.NeedTool(t, "python3")
	labtest.Shell(t, d.a, `for n in 1 2 3 4 5 6; do ! python3 -c "
import os, threading, time
for _ in range(16): threading.Thread(target=time.sleep, args=[99]).start()
os.write(os.open('sim.$n.abc', os.O_RDWR | os.O_CREAT), bytes(65536))
os.kill(os.getpid(), 9)"; done`)
	check(t, remount(t, filepath.Dir(d.a)))
}

func testRemountKeepsDescriptors(t *testing.T, d dirs) {
	check(t, os.Mkdir(d.a+"/shot", 0o755))
	const names = 100 // They take several requests to list.
	for i := range names {
		check(t, syscall.Mknod(fmt.Sprintf("%s/shot/%0200d", d.a, i), syscall.S_IFREG|0o644, 0))
	}
	write(t, d.a+"/removed", "still here")
	frame, removed, listing := open(t, d.a+"/frame", os.O_RDWR|os.O_CREATE), open(t, d.a+"/removed", os.O_RDONLY), beginListing(t, d.a+"/shot")
	check(t, os.Remove(d.b+"/removed"))
	writeAt(t, frame, 0, "before")

	check(t, remount(t, d.a))
	writeAt(t, frame, 6, " and after")
	check(t, frame.Close())
	wantFile(t, d.b+"/frame", "before and after")
	wantAt(t, removed, 0, "still here")
	if rest, err := listing.Readdirnames(0); err != nil || len(rest) != names-1 {
		t.Errorf("the rest of the listing has %d names, %v", len(rest), err)
	}
	check(t, errors.Join(os.Mkdir(d.b+"/final", 0o755), os.Rename(d.b+"/shot", d.b+"/final/shot")))
	write(t, from(listing, "/../note"), "beside the shot")
	wantFile(t, d.b+"/final/note", "beside the shot")
}

// The write-back must spare the other mount's bytes, which takes the page's original.
func testRemountKeepsMappings(t *testing.T, d dirs) {
	write(t, d.a+"/cache", "------")
	memory := mapShared(t, open(t, d.a+"/cache", os.O_RDWR), 6)
	memory[0] = 'a'
	check(t, remount(t, d.a))
	memory[1] = 'b'
	other := open(t, d.b+"/cache", os.O_WRONLY)
	writeAt(t, other, 4, "yz")
	check(t, other.Close())
	check(t, os.Mkdir(d.a+"/done", 0o755)) // This must follow the stores, with no msync.
	wantFile(t, d.b+"/cache", "ab--yz")
}

func testRemountKeepsLocks(t *testing.T, d dirs) {
	const flags = os.O_RDWR | os.O_CREATE
	held, rival := open(t, d.a+"/held", flags), open(t, d.b+"/held", flags)
	awaited, blocker := open(t, d.a+"/awaited", flags), open(t, d.b+"/awaited", flags)
	check(t, errors.Join(lockRange(held, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 10), takeFlock(int(blocker.Fd()), false)))
	granted := make(chan error, 1)
	go func() { granted <- repeatIfInterrupted(func() error { return takeFlock(int(awaited.Fd()), true) }) }()

	check(t, remount(t, d.a))
	wantErrno(t, lockRange(rival, unix.F_OFD_SETLK, unix.F_WRLCK, 5, 1), syscall.EAGAIN)
	check(t, lockRange(held, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 10))
	check(t, lockRange(rival, unix.F_OFD_SETLK, unix.F_WRLCK, 5, 1))
	if len(granted) > 0 {
		t.Fatalf("the wait for a lock that another mount holds ends with %v", <-granted)
	}
	check(t, unix.Flock(int(blocker.Fd()), unix.LOCK_UN))
	within(t, time.Minute, "the wait for a free lock", func() error { return <-granted })
}

func testRemountKeepsTasks(t *testing.T, d dirs) {
	check(t, os.MkdirAll(d.a+"/shot/out", 0o755))
	write(t, d.a+"/shot/scene", "v1")
	write(t, d.a+"/shot/texture", "unread so far")
	task := startPinned(t, d.a+"/shot", "--live", d.a+"/shot/out")
	task.do("cd "+d.a+"/shot; exec 3>out/frame; printf half >&3", "")
	write(t, d.b+"/shot/scene", "v2")
	check(t, os.MkdirAll(d.a+"/show/render", 0o755))
	robbed := startPinned(t, "--live", d.a+"/show", "--live", d.a+"/show/render")
	robbed.do("cd "+d.a+"/show; rmdir render; mkdir render; echo >render/frame; printf done", "done")
	check(t, remount(t, d.a))
	check(t, os.Rename(d.b+"/show/render", d.b+"/show/old"))
	robbed.finish(125, "was moved")
	task.do("cat scene >&3; exec 3>&-; printf '%s ' *", "out scene texture ")
	next := startPinned(t, d.a+"/shot")
	next.do("cat "+d.a+"/shot/scene", "v2")
	next.finish(0, "")
	check(t, remount(t, d.a)) // This empties the caches. The later pin would have replaced one that counted as unused.
	task.do("cat texture", "unread so far")
	task.finish(0, "")
	wantFile(t, d.b+"/shot/out/frame", "halfv1")
}

// A remount must wait for a write() that has stalled halfway. The other mount sees whatever is committed.
func testRemountDividesNoWrite(t *testing.T, d dirs) {
	source, play := stallingWrite(t)
	file, remounted := open(t, d.a+"/frame", os.O_WRONLY|os.O_CREATE), make(chan error, 1)
	play(func() error {
		_, err := file.Write(source)
		return err
	}, func() error {
		go func() { remounted <- remount(t, d.a) }()
		time.Sleep(time.Second) // The remount gets its chance to go wrong.
		if size := len(read(t, d.b+"/frame")); size > 0 || len(remounted) > 0 {
			return fmt.Errorf("the remount has not waited, and %d bytes are committed", size)
		}
		return nil
	})
	check(t, errors.Join(<-remounted, file.Close()))
	wantFile(t, d.b+"/frame", string(source))
}

func testRemountBesideFences(t *testing.T, cluster *local.Cluster) {
	dir := cluster.MountPath(0) + "/fences"
	check(t, os.Mkdir(dir, 0o755))
	task, locked := startIn(t, dir), open(t, dir+"/locked", os.O_RDONLY|os.O_CREATE)
	task.do("exec 3>frame", "")
	check(t, takeFlock(int(locked.Fd()), false))
	check(t, remount(t, dir))
	fenceAll(t, cluster)
	wantRefusal(t, remount(t, dir), "refuses changes after a loss")
	_ = locked.Close() // It reports the loss.
	labtest.Eventually(t, time.Minute, func() error { return remount(t, dir) })
	write(t, dir+"/next", "")
	task.do("touch done || printf refused", "refused")
	task.finish(125, "lost writes or locks")
}

// defectVariable names a file that says how this program is to fail, when a mount is handed to it.
const defectVariable = "REALMFS_TEST_DEFECT"

func runBrokenRelease(part *handover.Part) {
	defect, _ := os.ReadFile(os.Getenv(defectVariable))
	switch {
	case string(defect) == "killed":
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
	case string(defect) == "without saying that it is ready":
	case string(defect) == "an early failure":
		fmt.Fprintln(os.Stderr, "an early failure")
		os.Exit(1)
	case part.Role == handover.Rehearsing:
		_ = handover.Ready()
	default:
		panic(part.GiveBack(errors.New(string(defect))))
	}
}

func TestAFailedRemountLeavesTheOldProgramServing(t *testing.T) {
	t.Parallel()
	needRoot(t)
	defectFile := t.TempDir() + "/defect"
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: func(_ local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), defectVariable+"="+defectFile)
	}})
	dir, before := cluster.MountPath(0), sessionsOf(t, cluster)
	frame, want := open(t, dir+"/frame", os.O_WRONLY|os.O_CREATE), ""
	for _, defect := range []string{"killed", "without saying that it is ready", "an early failure", "a failure after the exec"} {
		write(t, defectFile, defect)
		writeAt(t, frame, int64(len(want)), defect)
		want += defect
		var err error
		for tries := 0; tries < 10 && (tries == 0 || err != nil && strings.Contains(err.Error(), "try again")); tries++ {
			_, err = control.Remount(dir)
		}
		wantRefusal(t, err, defect)
	}
	for _, prefix := range []string{"setpriv --reuid 1000", "setpriv --bounding-set -sys_admin", "unshare --map-root-user"} {
		labtest.NeedTool(t, strings.Fields(prefix)[0])
		wantRefusal(t, remount(t, dir, strings.Fields(prefix)...), "only root or the mount's own user")
	}
	wantRefusal(t, remount(t, t.TempDir()), "not a directory in a realmfs mount")
	check(t, errors.Join(remount(t, dir), frame.Close()))
	if wantFile(t, dir+"/frame", want); sessionsOf(t, cluster) != before {
		t.Error("the mount has a new session")
	}
}
