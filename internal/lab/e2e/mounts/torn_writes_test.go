package mounts

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// It runs alone, since a program that another test starts would wait to close its copy of a file whose write has stalled.
func TestNoTruncationTearsAWrite(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	playOn(t, cluster,
		scenario{"an open", func(t *testing.T, d dirs) { testTruncatingOpen(t, d.a, d.a, os.O_WRONLY) }},
		scenario{"beside a cached write", func(t *testing.T, d dirs) { testTruncatingOpen(t, d.a, d.a, os.O_RDWR|os.O_SYNC) }},
		scenario{"on another mount", func(t *testing.T, d dirs) { testTruncatingOpen(t, d.a, d.b, os.O_WRONLY) }},
		scenario{"by path while the write waits for a lease", func(t *testing.T, d dirs) {
			for _, name := range []string{"/1", "/2", "/3"} { // Either call may be the first to use the lease.
				testTruncationOfAStandIn(t, dirs{d.a + name, d.b + name}, cluster)
			}
		}},
	)
}

// giveAChance starts a call that should wait, and returns what awaits its end. If the call is slow to begin, the test only shows less.
func giveAChance(call func() error) (await func() error) {
	var err error
	done := make(chan struct{})
	go func() { defer close(done); err = call() }()
	select {
	case <-done:
	case <-time.After(500 * time.Millisecond):
	}
	return func() error { <-done; return err }
}

func wantNoneOrAll(t *testing.T, path string, source []byte) {
	t.Helper()
	if got := read(t, path); got != "" && got != string(source) {
		t.Errorf("the file has %d bytes, with %d of the write's first half", len(got), strings.Count(got, "x"))
	}
}

func testTruncatingOpen(t *testing.T, writers, openers string, flags int) {
	source, play := stallingWrite(t)
	file := open(t, writers+"/frame", os.O_CREATE|flags)
	var await func() error
	play(func() error { _, err := file.Write(source); return err }, func() error {
		await = giveAChance(func() error { return os.WriteFile(openers+"/frame", nil, 0o644) })
		return nil
	})
	check(t, errors.Join(await(), file.Close()))
	wantNoneOrAll(t, openers+"/frame", source)
}

// While a write waits, a lookup gives another node of its file, and the kernel locks that for the truncation.
func testTruncationOfAStandIn(t *testing.T, d dirs, cluster *local.Cluster) {
	source, play := stallingWrite(t)
	check(t, os.Mkdir(d.a, 0o755))
	file := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	writeAt(t, open(t, d.b+"/log", os.O_WRONLY), 0, "b")
	check(t, cluster.Pause(secondMount))
	var await func() error
	play(func() error {
		written := giveAChance(func() error { _, err := file.Write(source); return err })
		await = giveAChance(func() error { return syscall.Truncate(d.a+"/log", 0) })
		return errors.Join(cluster.Resume(secondMount), written())
	}, func() error { time.Sleep(200 * time.Millisecond); return nil })
	check(t, errors.Join(await(), file.Close()))
	wantNoneOrAll(t, d.b+"/log", source)
}
