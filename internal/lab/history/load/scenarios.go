package load

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/png"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// scenarios lists the fixed series of calls. Each names the promises of docs/promises.md that it tests.
func scenarios() []func(*scenario) {
	all := []func(*scenario){
		repeatRollback, rollBackAsShown, renderTwoTakes, keepCtime,
		syncOnWrite, keepAttributes, hideSnapDir, diffSnapshots, readRemoved, restoreMtime, reachLimits,
	}
	if possibleWays()[history.ViaUser] {
		all = append(all, closeDirectory, refuseStranger, clearSetuid)
	}
	return all
}

// mappedScenarios lists those that use a mapping, and so need a process to themselves.
func mappedScenarios() []func(*scenario) { return []func(*scenario){flushUnconfirmed, rollBackMapped} }

// overwrite writes "new" over a file's three bytes, and calls then before anything confirms that.
func (p place) overwrite(name string, mapped bool, then func() bool) error {
	return p.withFile(p.at(name), unix.O_RDWR, func(fd int) error {
		after := func(err error) error {
			if err == nil {
				then()
			}
			return err
		}
		if !mapped {
			return after(writeAtStart(fd, "new"))
		}
		return withMapping(fd, len("new"), func(memory []byte) error { return after(useMapping(func() { copy(memory, "new") })) })
	})
}

// flushUnconfirmed asks for a snapshot with a flush while a write is unconfirmed.
func flushUnconfirmed(s *scenario) {
	const wait = 20 * time.Second
	mapped, promise := false, "S4"
	if s.random.IntN(3) > 0 {
		mapped, promise = true, "S49"
	}
	s.save("f", "old")
	writer, since := s.change(history.Save, "f"), s.load.Recorder.Now()
	writer.holding(func(p place, meanwhile func() bool) (string, error) { return "", p.overwrite("f", mapped, meanwhile) }, func() {
		flush := s.step(history.Snapshot, ".").of("flushed")
		for _, m := range s.load.Mounts {
			flush.e.Nodes = append(flush.e.Nodes, m.Name)
		}
		flush.do(func(p place) error { return s.load.Supervisor.Flush(p.dir, "flushed", wait) })
		if time.Duration(flush.e.End-flush.e.Start) >= wait {
			return // The judge holds that against the limits on delay.
		}
		reading := s.step(history.Review, inSnapshot("flushed", "f")).want(promise, "new")
		reading.e.Flushed, reading.e.Since = writer.mount.Name, since
		reading.read()
	})
}

// rollBack goes back to the snapshot "old" under the area's id, and returns the undo snapshot.
func (t step) rollBack(preview []byte) string {
	t.e.ID = t.area.name
	return t.of("old").ask(func(p place) (string, error) { return t.load.Supervisor.RollbackOnce(p.dir, "old", t.e.ID, preview) })
}

// rollBackMapped rolls back under an unconfirmed mapped write, which must not land afterwards.
func rollBackMapped(s *scenario) {
	s.save("f", "old")
	s.snapshot("old")
	s.change(history.Save, "f").want("S38", "", "ESTALE").holding(
		func(p place, meanwhile func() bool) (string, error) { return "", p.overwrite("f", true, meanwhile) },
		func() { s.step(history.Rollback, ".").rollBack(nil) })
	s.step(history.Peek, "f").want("S49", "old").read()
}

// repeatRollback sends one rollback through two mounts at once, and again after a later save.
// If the first attempts fail, a third has to settle what happened.
func repeatRollback(s *scenario) {
	s.save("f", "old")
	s.snapshot("old")
	if s.save("f", "new"); s.failed.Load() {
		return
	}
	var attempts sync.WaitGroup
	var undos [2]string
	for i := range undos {
		attempt := s.step(history.Rollback, ".")
		attempts.Go(func() { undos[i] = attempt.rollBack(nil) })
	}
	attempts.Wait()
	s.failed.Store(false)
	undo := s.step(history.Rollback, ".").rollBack(nil)
	s.step(history.Peek, "f").want("S50", "old").read()
	s.step(history.Review, inSnapshot(undo, "f")).want("S50", "new").read()
	s.save("f", "later")
	for _, earlier := range append(undos[:], undo) {
		if earlier != "" {
			s.step(history.Rollback, ".").want("S50", earlier).rollBack(nil)
		}
	}
	s.step(history.Peek, "f").want("S50", "later").read()
}

// rollBackAsShown saves a file between a rollback's preview and its confirmation.
func rollBackAsShown(s *scenario) {
	var preview []byte
	s.save("f", "old")
	s.snapshot("old")
	s.save("f", "new")
	s.step(history.List, ".").do(func(p place) (err error) { preview, err = s.load.Supervisor.Preview(p.dir, "old"); return err })
	name := pick(s.random, []string{"f", "g"})
	s.save(name, "two")
	s.step(history.Rollback, ".").want("S51", "EREMCHG").rollBack(preview)
	s.step(history.Peek, name).want("S51", "two").read()
}

// renderTwoTakes renders a sequence, and then some of its frames again. A snapshot may hold the first take.
func renderTwoTakes(s *scenario) {
	const frames = 4
	render := func(take, last int) {
		picture, encoded := image.NewGray(image.Rect(0, 0, 8, 8)), new(bytes.Buffer)
		picture.Pix[0] = byte(take)
		_ = png.Encode(encoded, picture) // A buffer takes everything.
		for frame := 1; frame <= last; frame++ {
			s.save(fmt.Sprintf("beauty.%04d.png", frame), encoded.String())
		}
	}
	// Word of the last close takes a moment, and until then the frames are unfinished.
	review := func(snapshot, promise, verdict string) {
		rest(s.ctx, about(s.random, 5*pace))
		s.snapshot(snapshot)
		s.step(history.Review, ".").want(promise, verdict, "unfinished").ask(func(p place) (string, error) {
			return s.load.Supervisor.Verdict(p.dir, snapshot, fmt.Sprint("1-", frames))
		})
	}
	if render(1, frames); s.random.IntN(2) == 0 {
		review("first", "V1", "complete")
	}
	render(2, 1+s.random.IntN(frames-1))
	review("second", "V9", "mixed")
}

// keepCtime compares a file's ctime before and after its close.
func keepCtime(s *scenario) {
	var before unix.Stat_t
	s.change(history.Save, "f").do(func(p place) error {
		return p.withFile(p.at("f"), unix.O_CREAT|unix.O_WRONLY, func(fd int) error {
			return errors.Join(writeAtStart(fd, "new"), again(func() error { return unix.Fstat(fd, &before) }))
		})
	})
	s.step(history.Stat, "f").want("S52", fmt.Sprint(before.Ctim)).stat(func(stat unix.Stat_t) any { return stat.Ctim })
}

// stat answers with some part of the attributes of the step's file.
func (t step) stat(part func(unix.Stat_t) any) string {
	return t.ask(func(p place) (string, error) {
		stat, err := p.stat(p.at(t.e.Path))
		return fmt.Sprint(part(stat)), err
	})
}

// call makes one system call on the step's file.
func (t step) call(call func(path string) error) {
	t.do(func(p place) error { return again(func() error { return call(p.at(t.e.Path)) }) })
}

func (s *scenario) chmod(name string, mode uint32) {
	s.change(history.Chmod, name).call(func(path string) error { return unix.Chmod(path, mode) })
}

// publish saves a file that any user can read.
func (s *scenario) publish(name string) {
	s.save(name, "old")
	s.chmod(name, 0o644)
	s.chmod(".", 0o755)
}

// syncOnWrite takes a snapshot after a synchronous write, and before the close.
func syncOnWrite(s *scenario) {
	flag := pick(s.random, []int{unix.O_SYNC, unix.O_DSYNC})
	s.change(history.Save, "f").holding(func(p place, meanwhile func() bool) (string, error) {
		return "", p.withFile(p.at("f"), unix.O_CREAT|unix.O_WRONLY|flag, func(fd int) error {
			err := writeAtStart(fd, "new")
			if err == nil {
				meanwhile()
			}
			return err
		})
	}, func() {
		s.snapshot("s")
		s.step(history.Review, inSnapshot("s", "f")).want("S1", "new").read()
	})
}

// keepAttributes changes an extended attribute and a symbolic link after a snapshot, and rolls back.
func keepAttributes(s *scenario) {
	const attribute = "user.take"
	set := func(value string) {
		s.change(history.Chmod, "f").call(func(path string) error { return unix.Setxattr(path, attribute, []byte(value), 0) })
		s.step(history.Link, "link").call(func(path string) error { return unix.Symlink(value, path) })
	}
	check := func(promise, dir, value string) {
		get := func(name string, call func(path string, into []byte) (int, error)) {
			s.step(history.Stat, name).want(promise, value).ask(func(p place) (string, error) {
				buffer, n := make([]byte, 16), 0
				err := again(func() (err error) { n, err = call(p.at(name), buffer); return err })
				return string(buffer[:max(n, 0)]), err
			})
		}
		get(dir+"f", func(path string, into []byte) (int, error) { return unix.Getxattr(path, attribute, into) })
		get(dir+"link", unix.Readlink)
	}
	s.save("f", "old")
	set("one")
	check("S2", "", "one")
	s.snapshot("old")
	s.step(history.Unlink, "link").call(unix.Unlink)
	set("two")
	check("S2", "", "two")
	check("S29", inSnapshot("old", ""), "one")
	s.step(history.Unlink, inSnapshot("old", "f")).want("S29", "EROFS").call(unix.Unlink)
	s.step(history.Rollback, ".").rollBack(nil)
	check("S33", "", "one")
}

// hideSnapDir tries the rules for .snap, and for inode numbers in a snapshot.
func hideSnapDir(s *scenario) {
	s.save("f", "old")
	s.change(history.Link, "g").do(func(p place) error { return again(func() error { return unix.Link(p.at("f"), p.at("g")) }) })
	s.snapshot("s")
	s.step(history.Readdir, ".").want("S26", "f g").ask(func(p place) (string, error) {
		names, err := p.readDir(p.dir)
		return strings.Join(names, " "), err
	})
	s.step(history.Mkdir, snapDir).want("S26", "EEXIST").call(func(path string) error { return unix.Mkdir(path, history.DirMode) })
	number := func(stat unix.Stat_t) any { return stat.Ino }
	s.step(history.Stat, inSnapshot("s", snapDir)).want("S26", "ENOENT").stat(number)
	past := s.step(history.Stat, inSnapshot("s", "f")).stat(number)
	s.step(history.Stat, inSnapshot("s", "g")).want("S30", past).stat(number)
	s.step(history.Stat, "f").want("S30", "false").stat(func(stat unix.Stat_t) any { return fmt.Sprint(stat.Ino) == past })
}

// reachLimits makes the longest name and the largest extended attribute, and tries a longer name.
func reachLimits(s *scenario) {
	const attribute, size = "user.large", 64 << 10
	name := strings.Repeat("n", 255)
	s.save(name, "old")
	s.change(history.Chmod, name).call(func(path string) error { return unix.Setxattr(path, attribute, make([]byte, size), 0) })
	s.step(history.Save, name+"n").want("S44", "ENAMETOOLONG").do(func(p place) error { return p.save(name+"n", "") })
	s.snapshot("s")
	s.step(history.Stat, inSnapshot("s", name)).want("S44", fmt.Sprint(size)).ask(func(p place) (string, error) {
		var n int
		err := again(func() (err error) {
			n, err = unix.Getxattr(p.at(inSnapshot("s", name)), attribute, make([]byte, size))
			return err
		})
		return fmt.Sprint(n), err
	})
}

// diffSnapshots makes one change of each kind between two snapshots.
func diffSnapshots(s *scenario) {
	for _, name := range []string{"a", "b", "c", "d"} {
		s.save(name, strings.Repeat(name, 5000))
	}
	s.snapshot("old")
	s.save("a", "new")
	s.change(history.Unlink, "b").call(unix.Unlink)
	s.change(history.Rename, "c").do(func(p place) error { return again(func() error { return unix.Rename(p.at("c"), p.at("e")) }) })
	s.save("f", "new")
	s.snapshot("new")
	s.step(history.Review, ".").want("S40", "added f, changed a, removed b, renamed e").ask(func(p place) (string, error) {
		return s.load.Supervisor.Diff(p.dir, "old", "new")
	})
}

// readRemoved reads an open file after any mount has removed it, or has deleted its snapshot.
func readRemoved(s *scenario) {
	read := func(reader step, remove func()) {
		reader.holding(func(p place, meanwhile func() bool) (data string, err error) {
			err = p.withFile(p.at(reader.e.Path), unix.O_RDONLY, func(fd int) error {
				meanwhile()
				rest(s.ctx, 5*pace)
				all, err := readFrom(fd)
				data = string(all)
				return err
			})
			return data, err
		}, remove)
	}
	s.save("f", "old")
	s.snapshot("s")
	s.save("f", "new")
	read(s.step(history.Peek, "f").want("S17", "new"), func() { s.change(history.Unlink, "f").call(unix.Unlink) })
	read(s.step(history.Review, inSnapshot("s", "f")).want("S32", "old", "ENOENT", "ESTALE"), func() {
		s.step(history.Delete, inSnapshot("s", "")).of("s").call(unix.Rmdir)
	})
}

// restoreMtime rewrites a file and puts its mtime back, under a descriptor that stays open.
func restoreMtime(s *scenario) {
	const tooLate = "the writer was held up"
	stamp := func() {
		s.change(history.Chmod, "f").call(func(path string) error { return unix.Utimes(path, []unix.Timeval{{Sec: 1e9}, {Sec: 1e9}}) })
	}
	s.save("f", "old")
	stamp()
	s.step(history.Peek, "f").want("Y8", "new", tooLate).holding(func(p place, meanwhile func() bool) (string, error) {
		data := []byte(tooLate)
		err := p.withFile(p.at("f"), unix.O_RDONLY, func(fd int) error {
			_, err := readFrom(fd)
			if err == nil && meanwhile() {
				time.Sleep(time.Second) // An open descriptor may lag so long, even if the load is ending.
				data, err = readFrom(fd)
			}
			return err
		})
		return string(data), err
	}, func() { s.save("f", "new"); stamp() })
}

// closeDirectory takes a directory's mode away from a user who is inside it.
func closeDirectory(s *scenario) {
	const tooLate = "the chmod was held up"
	s.publish("f")
	rest(s.ctx, about(s.random, time.Second)) // After a second of quiet, a mount may take a read lease.
	s.step(history.Peek, "f").want("S7", "EACCES", tooLate).holding(func(p place, meanwhile func() bool) (answer string, err error) {
		err = p.withFile(p.dir, unix.O_RDONLY, func(dir int) error {
			try := func() error {
				fd, err := open(dir, "f", unix.O_RDONLY)
				if err != nil {
					return err
				}
				return unix.Close(fd)
			}
			if err := asUser(try); errors.Is(err, unix.EACCES) {
				return errors.New("refused before the chmod")
			} else if err != nil || !meanwhile() {
				answer = tooLate
				return err
			}
			return asUser(try)
		})
		return answer, err
	}, func() { s.chmod(".", 0o700) })
}

// refuseStranger has a user try what only the directory's owner may do, and read what a mode hid.
func refuseStranger(s *scenario) {
	stranger := func(t step, call func(p place, name string) error) {
		t.do(func(p place) error { return asUser(func() error { return call(p, s.area.path(t.e.Path)) }) })
	}
	s.publish("f")
	s.chmod("f", 0o600)
	s.snapshot("old")
	s.chmod("f", 0o644)
	stranger(s.step(history.Review, inSnapshot("old", "f")).want("T10", "EACCES"), func(p place, name string) error {
		_, err := p.readFile(name)
		return err
	})
	stranger(s.step(history.Snapshot, inSnapshot("mine", "")).of("mine").want("V7", "EACCES"), place.mkdir)
	stranger(s.step(history.Delete, inSnapshot("old", "")).of("old").want("V7", "EACCES"), func(p place, name string) error {
		return p.unlink(name, unix.AT_REMOVEDIR)
	})
}

// clearSetuid has a user write to a setuid and setgid program.
func clearSetuid(s *scenario) {
	s.publish("f")
	s.chmod("f", 0o6777)
	s.change(history.Save, "f").do(func(p place) error {
		return asUser(func() error {
			return p.withFile(s.area.path("f"), unix.O_WRONLY, func(fd int) error { return writeAtStart(fd, "new") })
		})
	})
	s.step(history.Stat, "f").want("S45", "777").stat(func(stat unix.Stat_t) any { return fmt.Sprintf("%o", stat.Mode&0o7777) })
}
