package copies

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/process/users"
	"github.com/realmfs/realmfs/internal/snapshot/mirror"
)

// open returns a mirror in this process, with the holds of --name=test. It logs each step, and so calls after.
func (s sites) open(t *testing.T, after func(step string)) *mirror.Mirror {
	log := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.MessageKey {
			after(a.Value.String())
		}
		return a
	}}))
	m, err := mirror.Open(mirror.Config{
		Source: s.first, Destination: s.second, Holder: users.OfMirror("test"), Workers: 4, Log: log, Progress: mirror.NewProgress(),
	})
	check(t, err)
	return m
}

// crash ends a mirror's goroutine after the step that is picked, and reports whether one was.
func (s sites) crash(t *testing.T, picks func(step string) bool) (crashed bool) {
	m := s.open(t, func(step string) {
		if crashed = picks(step); crashed {
			runtime.Goexit()
		}
	})
	var running sync.WaitGroup
	var err error
	running.Go(func() { err = m.CatchUp(t.Context()) })
	running.Wait()
	m.Close()
	check(t, err)
	// A child that another test has just forked has the descriptors too, and so the locks.
	labtest.Shell(t, s.second, `flock -w 60 . flock -w 60 .snap true`)
	return crashed
}

func testCrashAtEachStep(t *testing.T, top sites) {
	check(t, os.Mkdir(top.second, 0o755))
	crashes := 0
	for at, crashed := 1, true; crashed; at++ {
		s := sites{first: fmt.Sprint(top.first, "/", at), second: fmt.Sprint(top.second, "/", at)}
		check(t, os.Mkdir(s.first, 0o755))
		for _, change := range []string{`mkdir shot; echo 1 >shot/frame; mkdir .snap/a`, `mv shot moved; echo 2 >moved/frame; mkdir .snap/b`} {
			shell(t, s.first, change)
			steps := 0
			if crashed = s.crash(t, func(string) bool { steps++; return steps == at }); crashed {
				crashes++
			}
			s.mirror(t, "--name=test")
			s.wantMirrored(t)
		}
	}
	if crashes != 5+7 {
		t.Errorf("it crashed %d times; a first snapshot takes five steps, and a later one two more releases", crashes)
	}
}

func TestAMirrorThatIsKilledWhileItCopiesEndsEqual(t *testing.T) {
	t.Parallel()
	killWhileCopying(t, 0, 6)
}

// killWhileCopying makes random changes and rollbacks. In each round it kills the mirror or one of its mounts, twice.
func killWhileCopying(t *testing.T, seed uint64, rounds int) {
	here, there := startSite(t), startSite(t)
	s := sites{first: here.MountPath(0) + "/top", second: there.MountPath(0) + "/top"}
	a := artist{t, rand.New(rand.NewPCG(seed, 2)), s.first, here.MountPath(0) + "/outside"}
	check(t, os.Mkdir(a.top, 0o755), os.Mkdir(a.outside, 0o755))
	interrupted := 0
	for round := range rounds {
		if round%4 == 3 {
			shell(t, s.first, fmt.Sprint("realmfs snapshot rollback . ", a.random.IntN(round), " --yes"))
		}
		for range 10 + a.random.IntN(30) {
			a.change()
		}
		s.snapshot(t, fmt.Sprint(round))
		for range 2 {
			if s.killAfter(t, there.MountPath(0), 1+a.random.Uint64N(12), []*local.Cluster{nil, here, there}[round%3]) {
				interrupted++
			}
		}
		s.mirror(t)
	}
	s.wantMirrored(t)
	if t.Log(interrupted, "runs were interrupted"); interrupted == 0 {
		t.Error("every kill came too late")
	}
}

// killAfter runs a mirror until a mount has made so many changes. It then kills the victim's mount, or the mirror if that is nil.
func (s sites) killAfter(t *testing.T, mount string, changes uint64, victim *local.Cluster) (interrupted bool) {
	made := func() uint64 {
		counters, err := control.Counters(mount)
		check(t, err)
		return counters.Steps
	}
	limit, cmd, ended := made()+changes, s.mirrorCommand(t, "--once", "--workers=2"), make(chan error, 1)
	check(t, cmd.Start())
	go func() { ended <- cmd.Wait() }()
	for made() < limit {
		select {
		case err := <-ended:
			check(t, err)
			return false
		case <-time.After(time.Millisecond):
		}
	}
	if victim == nil {
		_ = cmd.Process.Kill() // It may just have ended.
		return <-ended != nil
	}
	check(t, victim.Kill(local.Node{Kind: local.Mount}))
	interrupted = <-ended != nil
	check(t, victim.Up(t.Context()))
	return interrupted
}
