package load

import (
	"context"
	"fmt"
	"os/exec"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// commandScenarios lists those that run "realmfs mirror" and "realmfs snapshot purge". They need a process to themselves.
func commandScenarios() []func(*scenario) { return []func(*scenario){mirrorWithKills, purgeShot} }

// realmfs runs this program, and kills it when ctx ends. An argument may name a directory in history.CommandsDir.
func (t step) realmfs(ctx context.Context, p place, args ...string) error {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Args[0] = "realmfs"
	for i, arg := range cmd.Args {
		if path.Dir(arg) == history.CommandsDir {
			cmd.Args[i] = filepath.Join(p.Dir, t.area.path(arg))
		}
	}
	if words, err := cmd.CombinedOutput(); err != nil {
		return taskError{fmt.Sprintf("%v: %s", err, words)}
	}
	return nil
}

// run lets a command run to its end.
func (t step) run(args ...string) {
	t.do(func(p place) error { return t.realmfs(context.WithoutCancel(t.ctx), p, args...) })
}

func (s *scenario) snapshotOf(dir, name string) {
	s.step(history.Snapshot, dir).of(name).do(func(p place) error { return p.mkdir(p.at(path.Join(dir, snapDir, name))) })
}

// mirrorWithKills has a mirror killed at random while it sends some snapshots. Then the source loses
// one of them, and somebody writes at the destination. Both directories are in the one cluster.
func mirrorWithKills(s *scenario) {
	const from, to = history.CommandsDir + "/from", history.CommandsDir + "/to"
	args := []string{"mirror", from, to, "--once"}
	mirror := func() step { return s.step(history.Mirror, to).on(s.home.mount).mayWait() }
	s.makeDirs(history.CommandsDir, from)
	s.save(from+"/a", "first")
	var states []string
	for i, change := range []func(){
		func() { s.save(from+"/b", "other") },
		func() { s.save(from+"/a", "again") },
		func() {
			s.change(history.Rename, from+"/a").rename(from+"/b", pick(s.random, []uint{0, unix.RENAME_EXCHANGE}))
		},
	} {
		change()
		s.snapshotOf(from, fmt.Sprint(i))
		states = append(states, s.step(history.Peek, from).describe())
		lifetime := about(s.random, 5*pace)
		killed := mirror()
		killed.want("", "", history.TaskFailed).do(func(p place) error {
			ctx, kill := context.WithTimeout(s.ctx, lifetime)
			defer kill()
			return killed.realmfs(ctx, p, args...)
		})
	}
	mirror().want("M1", "").run(args...)
	s.step(history.Delete, from+"/.snap/0").of("0").call(unix.Rmdir)
	mirror().want("M2", "").run(args...)
	for i, promise := range []string{"M2", "M1", "M1"} {
		s.step(history.Review, fmt.Sprint(to, "/.snap/", i)).want(promise, states[i]).describe()
	}
	s.save(to+"/b", "local")
	s.snapshotOf(from, "late")
	mirror().want("M3", history.TaskFailed).run(args...)
	s.step(history.Peek, to+"/b").want("M3", "local").read()
}

// purgeShot purges a tree with snapshots, first while one of them is held.
func purgeShot(s *scenario) {
	const shot, take = history.CommandsDir + "/shot", history.CommandsDir + "/shot/take"
	purge := func(answer string) {
		s.change(history.Rmdir, shot).want("D3", answer).run("snapshot", "purge", shot, "--yes")
	}
	s.makeDirs(history.CommandsDir, shot, take)
	s.save(take+"/f", "old")
	s.snapshotOf(take, "take")
	s.snapshotOf(shot, "shot")
	s.snapshot("above")
	// The judge's rules for a Hold and a Release are about reels.
	s.step(history.Chmod, take).call(func(dir string) error { return s.load.Keeper.Hold(dir, "take") })
	purge(history.TaskFailed)
	for _, name := range []string{take + "/f", take + "/.snap/take/f", shot + "/.snap/shot/take/f"} {
		s.step(history.Peek, name).want("D3", "old").read()
	}
	s.step(history.Chmod, take).call(func(dir string) error { return s.load.Keeper.Release(dir, "take") })
	purge("")
	s.step(history.Peek, history.CommandsDir).want("D3", "").describe()
	s.step(history.Review, inSnapshot("above", take+"/f")).want("D3", "old").read()
}
