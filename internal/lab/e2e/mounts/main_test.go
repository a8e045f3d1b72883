// Package mounts tests the file system as programs see it, through two real
// mounts of one cluster. Scenarios that need no more than a shell are scripts
// in testdata. To run one scenario: go test -run Mounts/NAME
package mounts

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/lab/margin"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/handover"
)

func TestMain(m *testing.M) {
	if os.Getenv(writerVariable) != "" {
		runWriter()
		return
	}
	if part, _ := handover.TakePart(); part != nil {
		runBrokenRelease(part)
		return
	}
	labtest.Main(m)
}

// dirs is one new directory, as two clients see it.
type dirs struct{ a, b string }

type scenario struct {
	name string
	run  func(*testing.T, dirs)
}

// slowScenarios mostly wait, so they run beside the scripts.
var slowScenarios = []scenario{
	{"posixtest OpenSymlinkRace", func(t *testing.T, d dirs) { posixtest.OpenSymlinkRace(t, d.a) }},
	{"a listing keeps its place", testListing},
	{"an open file grows", testOpenFileGrows},
	{"an unlinked file stays readable", testUnlinkedButOpen},
}

// playOn runs a scenario as a subtest, in a new directory.
func (s scenario) playOn(t *testing.T, cluster *local.Cluster) {
	t.Run(s.name, func(t *testing.T) {
		d := dirs{filepath.Join(cluster.MountPath(0), s.name), filepath.Join(cluster.MountPath(1), s.name)}
		check(t, os.Mkdir(d.a, 0o755))
		s.run(t, d)
	})
}

// Each script has a core, or it would spend its limit in waiting for one.
//
//runtests:cores 8
func TestMountsRunScripts(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	var waiting sync.WaitGroup
	for _, s := range slowScenarios {
		waiting.Go(func() { s.playOn(t, cluster) })
	}
	var playing errgroup.Group
	playing.SetLimit(min(8, runtime.NumCPU()))
	for _, s := range scripts(t, cluster) {
		playing.Go(func() error { s.playOn(t, cluster); return nil })
	}
	waiting.Wait()
	check(t, playing.Wait())
	wantAllSpaceBack(t, cluster)
}

//runtests:cores 3
func TestMounts(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2})
	// These count calls or descriptors, or race the kernel's timeouts.
	for _, s := range slices.Concat(pathScenarios, fileScenarios, lockScenarios, snapshotScenarios) {
		s.playOn(t, cluster)
	}
	t.Run("a walk that is held up is still checked", func(t *testing.T) { testHeldUpWalk(t, cluster) })
	t.Run("a write that waits holds up no other request", func(t *testing.T) { testWaitingWrite(t, cluster) })
	t.Run("a link whose source is reaped meanwhile returns", func(t *testing.T) { testLinkToReaped(t, cluster) })
	t.Run("a path is checked beside this mount's own rename", func(t *testing.T) { testBesideOwnRename(t, cluster) })
	t.Run("a caller can be killed during an outage", func(t *testing.T) { testKillDuringOutage(t, cluster) })
	wantAllSpaceBack(t, cluster)
}

func wantAllSpaceBack(t *testing.T, cluster *local.Cluster) {
	t.Run("all space comes back", func(t *testing.T) {
		check(t, empty(cluster.MountPath(1)))
		labtest.Eventually(t, time.Minute, func() error {
			report, err := cluster.Status(t.Context())
			if err != nil {
				return err
			}
			left, _ := json.Marshal([]any{report.StoredBytes, report.TrimBacklog, report.Snapshots})
			if string(left) != "[0,0,0]" {
				return fmt.Errorf("stored bytes, backlog and snapshots are %s", left)
			}
			return nil
		})
	})
}

// empty deletes a directory's snapshots and all that is in it.
func empty(dir string) error {
	snapshots, err := os.ReadDir(dir + "/.snap")
	for _, s := range snapshots {
		if !strings.HasPrefix(s.Name(), "_") {
			err = errors.Join(err, syscall.Rmdir(dir+"/.snap/"+s.Name()))
		}
	}
	entries, listErr := os.ReadDir(dir)
	var removing errgroup.Group
	removing.SetLimit(8)
	for _, e := range entries {
		removing.Go(func() (err error) {
			if e.IsDir() {
				err = empty(dir + "/" + e.Name())
			}
			return errors.Join(err, os.Remove(dir+"/"+e.Name()))
		})
	}
	return errors.Join(err, listErr, removing.Wait())
}

//go:embed testdata/prelude.bash
var prelude string

var needs = regexp.MustCompile(`(?m)^# Needs: (.*)$`)

func scripts(t *testing.T, cluster *local.Cluster) (all []scenario) {
	paths, err := filepath.Glob("testdata/*.sh")
	check(t, err)
	for _, path := range paths {
		if labtest.Race() && strings.Contains(read(t, path), "\n# Too slow for the race detector") {
			continue
		}
		all = append(all, scenario{strings.TrimSuffix(filepath.Base(path), ".sh"), func(t *testing.T, d dirs) {
			script := read(t, path)
			if line := needs.FindStringSubmatch(script); line != nil {
				for need := range strings.FieldsSeq(line[1]) {
					if need != "root" {
						labtest.NeedTool(t, need)
					} else if os.Geteuid() != 0 {
						labtest.Skip(t, "only root can act as several users")
					}
				}
			}
			shell(t, d, strings.Join(cluster.MetaAddresses(), ","), script)
		}})
	}
	return all
}

func shell(t *testing.T, d dirs, metas, script string) {
	t.Helper()
	shellWithin(t, 3*time.Minute, d, metas, script)
}

func shellWithin(t *testing.T, limit time.Duration, d dirs, metas, script string) {
	t.Helper()
	labtest.NeedTool(t, "setpriv")
	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	scratch := labtest.Dir(t)
	examples, err := filepath.Abs("../../../../docs/examples")
	check(t, err)
	// The pipe waits for all that the script leaves behind. One of our own would also wait
	// for other scenarios, whose children inherit it, and may be slow to close a mount's files.
	cmd := exec.CommandContext(ctx, "bash", "-o", "pipefail", "-c", `setpriv --pdeathsig KILL bash -c "$0" 2>&1 | cat`, "eval \"$PRELUDE\"; "+script)
	cmd.Env = []string{
		"A=" + d.a, "B=" + d.b, "T=" + scratch, "METAS=" + metas, "EXAMPLES=" + examples,
		"HOME=" + scratch, "PRELUDE=" + prelude, "LC_ALL=C", "GORACE=" + os.Getenv("GORACE"),
		"PATH=" + filepath.Dir(labtest.Binary(t)) + ":" + os.Getenv("PATH"),
	}
	output, err := os.CreateTemp(t.TempDir(), "")
	check(t, err)
	defer output.Close()
	cmd.Dir, cmd.Stdout, cmd.Stderr = scratch, output, output
	if err := cmd.Run(); err != nil {
		t.Fatalf("%v\n%s", err, read(t, output.Name()))
	}
	margin.Note(t, "the script of "+t.Name(), time.Since(began), limit)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErrno(t *testing.T, err error, want syscall.Errno) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func write(t *testing.T, path, text string) {
	t.Helper()
	check(t, os.WriteFile(path, []byte(text), 0o644))
}

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	check(t, err)
	return string(data)
}

func wantFile(t *testing.T, path, want string) {
	t.Helper()
	if got := read(t, path); got != want {
		t.Fatalf("%s has %d bytes %.40q, want %d bytes %.40q", path, len(got), got, len(want), want)
	}
}

func wantMissing(t *testing.T, path string) {
	t.Helper()
	if data, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("%s should be missing, but gave %.40q, %v", path, data, err)
	}
}

func open(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	check(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func writeAt(t *testing.T, file *os.File, offset int64, text string) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	check(t, err)
}

func wantAt(t *testing.T, file *os.File, offset int64, want string) {
	t.Helper()
	got := make([]byte, len(want))
	if n, err := file.ReadAt(got, offset); err != nil || !bytes.Equal(got, []byte(want)) {
		t.Fatalf("at %d of %s: %d bytes %.40q, %v; want %.40q", offset, file.Name(), n, got, err, want)
	}
}

func random(size int) string {
	data := make([]byte, size)
	rand.Read(data)
	return string(data)
}

// together runs the tasks at once, and reports their errors.
func together(t *testing.T, tasks ...func() error) {
	t.Helper()
	errs := make([]error, len(tasks))
	var running sync.WaitGroup
	for i, task := range tasks {
		running.Go(func() { errs[i] = task() })
	}
	running.Wait()
	check(t, errors.Join(errs...))
}

// repeat returns a task that takes steps, numbered from 1, for a while.
func repeat(lasting time.Duration, step func(int) error) func() error {
	return func() error {
		for i, end := 1, time.Now().Add(lasting); time.Now().Before(end); i++ {
			if err := step(i); err != nil {
				return fmt.Errorf("step %d: %w", i, err)
			}
		}
		return nil
	}
}

// Under pipefail, a command fails with SIGPIPE if it still writes when its reader has left.
func TestNoScriptLeavesAPipeEarly(t *testing.T) {
	early := regexp.MustCompile(`[^|]\|\s*(grep +-\w*[qm]|head\b).*`)
	paths, err := filepath.Glob("testdata/*sh")
	check(t, err)
	for _, path := range paths {
		for _, pipe := range early.FindAllString(read(t, path), -1) {
			t.Errorf("%s has a reader that may stop before the end: %s", path, pipe)
		}
	}
}

// beside runs a task, and meanwhile repeats each of some steps.
func beside(t *testing.T, task func() error, steps ...func() error) {
	t.Helper()
	var over atomic.Bool
	tasks := []func() error{func() error {
		defer over.Store(true)
		return task()
	}}
	for _, step := range steps {
		tasks = append(tasks, func() (err error) {
			for err == nil && !over.Load() {
				err = step()
			}
			return err
		})
	}
	together(t, tasks...)
}
