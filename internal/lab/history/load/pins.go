package load

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// pinScenarios lists those that read under "realmfs pin". Each starts processes, and so needs one to itself.
func pinScenarios() []func(*scenario) {
	return []func(*scenario){pinBesidePublishes, pinDeletedSnapshot}
}

// task is a shell under "realmfs pin". It prints its process id as /proc has it, and waits for the end of its input.
type task struct {
	*scenario
	view  place // The area, as the task sees it.
	began history.Time
	end   func() error
}

// taskError is a run of "realmfs pin" that did not exit with 0, and what it said.
type taskError struct{ words string }

func (e taskError) Error() string { return e.words }

// pin starts a task in which the step's directory is pinned, and "out" is live.
// The task runs the script last. Its end must be called.
func (t step) pin(script string) *task {
	k := &task{scenario: t.scenario, began: t.load.Recorder.Now(), end: func() error { return nil }}
	t.do(func(p place) error {
		dir, err := filepath.Abs(filepath.Join(p.Dir, t.area.path()))
		if err != nil {
			return err
		}
		var words bytes.Buffer
		cmd := exec.Command("/proc/self/exe", "pin", dir+"/"+t.e.Path, "--live", dir+"/out", "--", "sh", "-c", "read pid _ </proc/self/stat; echo $pid; read _; "+script, dir)
		cmd.Args[0], cmd.Dir, cmd.Stderr = "realmfs", "/", &words
		input, inputErr := cmd.StdinPipe()
		output, outputErr := cmd.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, cmd.Start()); err != nil {
			return err
		}
		k.end = sync.OnceValue(func() error {
			if err := errors.Join(input.Close(), cmd.Wait()); err != nil {
				return taskError{fmt.Sprint(err, ": ", &words)}
			}
			return nil
		})
		var pid int
		if _, err := fmt.Fscanln(output, &pid); err != nil {
			return errors.Join(k.end(), io.ErrUnexpectedEOF)
		}
		k.view = place{p.client, fmt.Sprint("/proc/", pid, "/root", dir)}
		return nil
	})
	return k
}

// step prepares a call of the task. Whatever has happened to its mount since it began may explain an error.
func (k *task) step(kind history.Kind, name string) step {
	t := k.scenario.step(kind, name)
	t.client, t.e.Opened = k.view.client, k.began
	return t
}

// read reads all of "lib" as the task sees it, and reports whether that gave no error.
func (k *task) read(promise string, answers ...string) bool {
	t := k.step(history.Review, "lib").want(promise, answers...)
	t.ask(func(place) (string, error) { return k.view.describe("lib/v") })
	return t.e.Err == ""
}

// finish lets the task run to its end.
func (k *task) finish(promise string, answers ...string) {
	k.step(history.Task, ".").want(promise, answers...).do(func(place) error { return k.end() })
}

// describe returns "NAME=CONTENTS" for each file of a directory.
func (p place) describe(dir string) (string, error) {
	names, err := p.readDir(p.at(dir))
	for i := 0; i < len(names) && err == nil; i++ {
		var data string
		data, err = p.read(dir + "/" + names[i])
		names[i] += "=" + data
	}
	return strings.Join(names, " "), err
}

func (s *scenario) makeDirs(names ...string) {
	for _, name := range names {
		s.step(history.Mkdir, name).do(func(p place) error { return p.mkdir(p.at(name)) })
	}
}

// rename gives the step's file another name.
func (t step) rename(to string, flags uint) {
	t.e.To = to
	t.do(func(p place) error {
		return again(func() error { return unix.Renameat2(unix.AT_FDCWD, p.at(t.e.Path), unix.AT_FDCWD, p.at(to), flags) })
	})
}

// publishVersion puts a version in lib/v/f, in one of the ways that a studio does.
func (s *scenario) publishVersion(version string) {
	switch outside := "new" + version; s.random.IntN(4) {
	case 0:
		s.save("lib/v/f", version)
	case 1:
		s.save(outside, version)
		s.change(history.Rename, outside).rename("lib/v/f", 0)
	case 2:
		s.makeDirs(outside)
		s.save(outside+"/f", version)
		s.change(history.Exchange, outside).rename("lib/v", unix.RENAME_EXCHANGE)
	default:
		s.makeDirs(outside, outside+"/v")
		s.save(outside+"/v/f", version)
		s.change(history.Rename, "lib").rename("old"+version, 0)
		s.change(history.Rename, outside).rename("lib", 0)
	}
}

// pinBesidePublishes starts tasks between the changes of a library. Then it rolls the library back, and
// removes it. Half of the tasks read nothing until then, so that their mounts have nothing cached.
func pinBesidePublishes(s *scenario) {
	versions, pinned := map[*task]string{}, pick(s.random, []string{"lib", "lib", "."})
	begin := func(version string) {
		for range 1 + s.random.IntN(2) {
			k := s.step(history.Task, pinned).pin("true")
			if versions[k] = "f=" + version; s.random.IntN(2) == 0 {
				k.read("N1", versions[k])
			}
		}
	}
	s.makeDirs("out", "lib", "lib/v")
	s.save("lib/v/f", "1")
	s.change(history.Link, "alias").do(func(p place) error {
		return again(func() error { return unix.Link(p.at("lib/v/f"), p.at("alias")) })
	})
	s.snapshot("old")
	begin("1")
	s.save("alias", "2") // This changes the library from outside it.
	begin("2")
	for _, version := range []string{"3", "4"} {
		s.publishVersion(version)
		begin(version)
	}
	s.step(history.Rollback, ".").rollBack(nil)
	begin("1")
	s.change(history.Rmdir, "lib").want("N4", "").do(func(p place) error { return p.removeAll(p.at("lib")) })
	rest(s.ctx, about(s.random, time.Second))
	for k, version := range versions {
		k.read("N1", version)
		k.finish("")
		_ = k.end() // After a failed step, nothing is recorded.
	}
}

// pinDeletedSnapshot deletes the named snapshot that a task has pinned.
func pinDeletedSnapshot(s *scenario) {
	s.makeDirs("out", "lib", "lib/v")
	s.save("lib/v/f", "old")
	s.snapshot("s")
	s.save("lib/v/f", "new")
	k := s.step(history.Task, "lib@s").pin("true")
	if s.random.IntN(3) == 0 {
		k.read("N1", "f=old")
	}
	s.step(history.Delete, inSnapshot("s", "")).of("s").call(unix.Rmdir)
	if k.read("N2", "f=old", "ESTALE", "EIO") {
		k.finish("N2", "", history.TaskFailed)
	} else {
		k.finish("N2", history.TaskFailed)
	}
	_ = k.end() // After a failed step, nothing is recorded.
}

// pinAndRender has a task write a frame slowly. It ignores what its close returns, and an EIO from its last write.
func pinAndRender(s *scenario) {
	s.makeDirs("out", "lib")
	k := s.step(history.Task, "lib").on(s.home.mount).pin(`set -e; exec 3>"$0/out/f"; printf half >&3; sleep 1 3>&-
		! LC_ALL=C env printf way 2>&1 >&3 | grep -v Input/output >&2`)
	k.finish("")
	_ = k.end() // After a failed step, nothing is recorded.
	s.snapshot("s")
	s.step(history.Review, inSnapshot("s", "out/f")).want("N3", "halfway").read()
}
