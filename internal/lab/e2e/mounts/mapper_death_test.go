package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

func TestAWriterThatDiesWithOnlyAMappingLeavesItsFileUnfinished(t *testing.T) {
	t.Parallel()
	top := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}).MountPath(0)
	var playing sync.WaitGroup
	for steps, unfinished := range map[string]bool{
		"close(); store(); die()":          true,
		"store(); close(); die()":          true,
		"close(); store(); msync(); die()": true,
		"close(); store()":                 false,
		"store(); unmap(); close(); die()": false,
		"close(); worker(15); msync()":     true,
		"store(); worker(9)":               true,
		"store(); worker(0)":               false,
		"close(); worker(9)":               true,
		"worker(9)":                        true,
	} {
		check(t, os.Mkdir(top+"/"+steps, 0o755))
		playing.Go(func() { t.Run(steps, func(t *testing.T) { testEndOfMapper(t, top+"/"+steps, steps, unfinished) }) })
	}
	playing.Wait()
}

func TestAnUntracedWriterThatDiesLeavesItsFileUnfinished(t *testing.T) {
	t.Parallel()
	needRoot(t)
	top := startUntraced(t).MountPath(0)
	for steps, unfinished := range map[string]bool{"store(); die()": true, "store()": false} {
		check(t, os.Mkdir(top+"/"+steps, 0o755))
		testEndOfMapper(t, top+"/"+steps, steps, unfinished)
	}
}

// testEndOfMapper reaps the mapper late before Linux 6.15, which then forgets how it has ended.
func testEndOfMapper(t *testing.T, shot, steps string, unfinished bool) {
	labtest.NeedTool(t, "python3")
	labtest.Shell(t, shot, `python3 -c "
import ctypes, os, re, time
if child := os.fork():
    if [*map(int, re.findall('[0-9]+', os.uname().release)[:2])] < [6, 15]:
        os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
        time.sleep(1)
    os._exit(os.WEXITSTATUS(os.wait()[1]))
f, c = os.open('sim.1.abc', os.O_RDWR | os.O_CREAT), ctypes.CDLL(None)
os.write(f, bytes(100))
c.mmap.restype = ctypes.c_void_p
pages = ctypes.c_void_p(c.mmap(None, 100, 3, 1, f, ctypes.c_long(0)))
close, store, die = lambda: os.close(f), lambda: ctypes.memset(pages, 1, 50), lambda: os.kill(os.getpid(), 9)
worker = lambda signal: os.wait() if os.fork() else (store(), os.kill(os.getpid(), signal), os._exit(0))
msync, unmap = lambda: c.msync(pages, 100, 4), lambda: c.munmap(pages, 100)
`+steps+`"`)
	wantUnfinishedIn(t, shot, unfinished)
	wanted, err := frames.ParseSet("1")
	check(t, err)
	for began := time.Now(); unfinished && time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) { // Word of a close takes a moment.
		report, err := control.Survey(shot, client.Snapshot{}, frames.Options{Range: wanted, Trust: frames.Patterns{"*.abc"}})
		if check(t, err); report.Ready {
			t.Fatal("half a cache is complete")
		}
	}
}

func wantUnfinishedIn(t *testing.T, shot string, unfinished bool) {
	labtest.Eventually(t, 10*time.Second, func() error {
		if files, err := control.Unfinished(shot); err != nil || len(files) > 0 != unfinished {
			return fmt.Errorf("%v are unfinished: %w", files, err)
		}
		return nil
	})
}

// Each file used to take half a second.
func TestAKilledWriterOfManyFilesEndsDuringAnOutage(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "python3")
	cluster, meta := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}), local.Node{Kind: local.Meta}
	writer := exec.Command("python3", "-uc", `
import os, sys
files = [os.open(f"{sys.argv[1]}/{i}.log", os.O_CREAT | os.O_WRONLY) for i in range(60)]
while True:
    for f in files: os.write(f, b"x")
    print()
    input()`, cluster.MountPath(0))
	orders, err := writer.StdinPipe()
	answers, answersErr := writer.StdoutPipe()
	check(t, errors.Join(err, answersErr, writer.Start()))
	_, err = answers.Read(make([]byte, 1))
	check(t, errors.Join(err, cluster.Pause(meta)))
	defer cluster.Resume(meta)
	fmt.Fprintln(orders)
	time.Sleep(500 * time.Millisecond) // If it has not written by then, the test only shows less.
	check(t, writer.Process.Kill())
	within(t, 15*time.Second, "the exit", func() error { _ = writer.Wait(); return nil })
}

func TestAKilledViewerSpoilsNoFrameThatAnotherHasRewritten(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	labtest.NeedTool(t, "python3")
	var scenarios []scenario
	for steps, unfinished := range map[string]bool{
		"pass;; pass": false, "m[0] = 1;; pass": true, "pass;; m[0] = 1": true,
	} {
		before, during, _ := strings.Cut(steps, ";; ")
		scenarios = append(scenarios, scenario{steps, func(t *testing.T, d dirs) {
			write(t, d.a+"/f.1.dat", "old")
			labtest.Shell(t, d.a, `python3 -c "
import mmap, os, signal
view = lambda: mmap.mmap(os.open('f.1.dat', os.O_RDWR), 0)
if not (viewer := os.fork()):
    m = view(); m[0]; `+before+`; signal.raise_signal(signal.SIGSTOP)
    `+during+`; signal.raise_signal(signal.SIGSTOP)
os.waitpid(viewer, os.WUNTRACED)
with view() as m:
    if '`+during+`' != 'pass': os.kill(viewer, signal.SIGCONT); os.waitpid(viewer, os.WUNTRACED)
    m[:] = b'new'
os.kill(viewer, 9); os.wait()"`)
			time.Sleep(time.Second) // Until word of the last close has come, any file is unfinished.
			wantUnfinishedIn(t, d.a, unfinished)
		}})
	}
	playAll(t, scenarios...)
}
