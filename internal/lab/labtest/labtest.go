// Package labtest gives tests a cluster of real processes with real mounts. A
// package that uses it needs
//
//	func TestMain(m *testing.M) { labtest.Main(m) }
package labtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/margin"
	"github.com/realmfs/realmfs/internal/local"
)

// binDir holds the program for as long as Main runs.
var binDir string

// leasesVariable gives every mount and client read leases, unless it is set already. If it is
// set and empty, they have their default, which is none. scripts/test runs the tests both ways.
// So a test that needs leases must ask for them, as with local.Options.ReadLeases.
const leasesVariable = "REALMFS_READ_LEASES"

// Main runs a package's tests, and then removes the program that they shared.
func Main(m *testing.M) {
	var err error
	if binDir, err = os.MkdirTemp("", "realmfs-bin"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(binDir)
	// Under the race detector, every command would otherwise sleep a second at exit.
	_ = os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	if _, chosen := os.LookupEnv(leasesVariable); !chosen {
		_ = os.Setenv(leasesVariable, "1")
	}
	m.Run()
}

var (
	build     = sync.OnceValue(func() error { return buildAs("realmfs", "") })
	buildNext = sync.OnceValue(func() error { return buildAs("realmfs-next", "nextlevel") })
)

func buildAs(name, tags string) error {
	args := []string{"build", "-buildvcs=false", "-ldflags=-w", "-tags=" + tags, "-o", filepath.Join(binDir, name)}
	if Race() {
		args = append(args, "-race")
	}
	if output, err := exec.Command("go", append(args, "github.com/realmfs/realmfs/cmd/realmfs")...).CombinedOutput(); err != nil {
		return fmt.Errorf("building realmfs: %w\n%s", err, output)
	}
	return os.Chmod(binDir, 0o755) // Some tests run it as another user.
}

// Race reports whether the race detector is on. If so, it is on in the nodes too.
func Race() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Binary returns the path of the realmfs program, built once from this tree.
// REALMFS_TEST_BINARY names one to use instead, where building is not possible.
func Binary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("REALMFS_TEST_BINARY"); path != "" {
		return path
	}
	if binDir == "" {
		t.Fatal("this package's TestMain must call labtest.Main")
	}
	if err := build(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(binDir, "realmfs")
}

// NextBinary returns the path of a made-up next release, which has the next format level.
// REALMFS_TEST_NEXT_BINARY names one that is built already.
func NextBinary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("REALMFS_TEST_NEXT_BINARY"); path != "" {
		return path
	}
	if err := buildNext(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(binDir, "realmfs-next")
}

// Skip skips a test that this machine cannot run. In CI that is a failure.
func Skip(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("CI skips nothing: "+format, args...)
	}
	t.Skipf(format, args...)
}

// NeedFUSE skips the test if this user cannot mount.
func NeedFUSE(t testing.TB) {
	t.Helper()
	if err := local.CheckFUSE(); err != nil {
		Skip(t, "%v", err)
	}
}

// NeedTool skips the test unless the program is installed.
func NeedTool(t testing.TB, name string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		Skip(t, "this test needs %s, which is not installed", name)
	}
}

// Start runs a cluster until the test ends. Dir and Binary may be left out.
func Start(t testing.TB, options local.Options) *local.Cluster {
	t.Helper()
	if options.Mounts > 0 {
		NeedFUSE(t)
	}
	if options.Dir == "" {
		options.Dir = Dir(t)
	}
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	cluster, err := local.Prepare(options)
	if err != nil {
		t.Fatal(err)
	}
	Adopt(t, cluster.Dir)
	if err := cluster.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	return cluster
}

// Dir returns a new directory through which, unlike t.TempDir, other users can
// reach a mount. If the test fails in CI, it stays, and tools/runtests keeps it.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "realmfs-test")
	if err == nil {
		t.Cleanup(func() {
			if !t.Failed() || os.Getenv("CI") != "true" {
				_ = os.RemoveAll(dir)
			}
		})
		err = os.Chmod(dir, 0o755)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

var crash = regexp.MustCompile(`(?ms)^(panic: |fatal error: |WARNING: DATA RACE|SIG[A-Z]+: ).{0,1000}.{0,1000}.{0,1000}`)

// Adopt stops whatever cluster is in dir when the test ends, and fails the test
// if a node crashed or raced. The logs are shown if the test has failed. The summary of
// tools/runtests looks for the words about a dead node.
func Adopt(t testing.TB, dir string) {
	t.Cleanup(func() {
		cluster, err := local.Open(dir)
		if err != nil {
			return // The test never got as far as starting one.
		}
		for _, node := range cluster.Nodes() {
			if pid, _ := cluster.Process(node); pid == 0 && t.Failed() {
				t.Logf("%s was dead when the test ended, perhaps on purpose:\n%s", node, cluster.LogTail(node, 4))
			}
		}
		if err := cluster.Down(); err != nil {
			t.Error(err)
		}
		for _, node := range cluster.Nodes() {
			log, _ := os.ReadFile(cluster.LogPath(node))
			if found := crash.Find(log); found != nil {
				t.Errorf("the log of %s has:\n%s", node, found)
			}
		}
		if t.Failed() {
			for _, node := range cluster.Nodes() {
				t.Logf("the end of the log of %s:\n%s", node, cluster.LogTail(node, 8))
			}
		}
	})
}

// Eventually waits until check returns nil, and fails with its last error if
// that takes longer than limit.
func Eventually(t testing.TB, limit time.Duration, check func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			_, file, line, _ := runtime.Caller(1)
			margin.Note(t, fmt.Sprintf("the wait at %s:%d", filepath.Base(file), line), time.Since(began), limit)
			return
		}
		if time.Since(began) > limit {
			t.Fatalf("after %v: %v", limit, err)
		}
	}
}
