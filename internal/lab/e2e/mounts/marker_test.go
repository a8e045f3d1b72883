package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// It runs alone, since a program that another test starts would wait to close its copy of a file whose write has stalled.
func TestUntracedWrites(t *testing.T) {
	playUntraced(t,
		scenario{"no snapshot has part of a write", testObservedWrites},
		scenario{"nor of an overwrite", testOverwritesAreWhole},
		scenario{"a stat is not taken for the end of a write", testWritesBesideStats},
		scenario{"a stalled write holds up nothing", testStalledWrite},
		scenario{"a splice is no part of the next write", testSpliceBeforeWrite},
		scenario{"a change of an open file waits for no marker", testChangesOfAnOpenFile},
		scenario{"nor does that of a mapped file", testChangesOfAMappedFile},
		scenario{"a write-back waits for a write that is being copied", testWriteBackBesideCachedWrite},
		scenario{"an append that cannot be recognised covers no bytes", testUntracedAppend},
		scenario{"nor in a file that was empty when it was opened", testUntracedAppendToAnEmptyFile},
		scenario{"nor any that are zeros", testUntracedAppendAfterZeros},
		scenario{"nor beside a stat", testUntracedAppendBesideAStat},
	)
}

func TestUntracedWritesThatMayBeAppends(t *testing.T) {
	t.Parallel()
	playUntraced(t,
		scenario{"an append that is repeated at once covers no bytes", testUntracedAppendThatIsRepeated},
		scenario{"a frame can be saved beside another mount's save", testUntracedSaveBesideAnotherSave},
		scenario{"adjoining ranges need one second try each", testUntracedWritesOfAdjoiningRanges},
	)
}

func TestAContainersPlainWritesAreTakenForNoAppends(t *testing.T) {
	t.Parallel()
	playInAContainer(t,
		scenario{"a frame can be saved beside another mount's save", testSaveBesideAnotherSave},
		scenario{"a plain write at the old end is taken for no append", testPlainWriteAtOldEnd},
		scenario{"adjoining ranges need no second try", testWritesOfAdjoiningRanges},
	)
}

func TestWritesOfCallersThatTheMountSees(t *testing.T) {
	needProcfs(t)
	playAll(t,
		scenario{"no snapshot has part of an overwrite", testOverwritesAreWhole},
		scenario{"a stat is not taken for the end of a write", testWritesBesideStats},
		scenario{"a stalled overwrite holds up nothing", testStalledOverwrite},
	)
}

const scanLinesSize = 1000 * 1000

func writeScanLines(file *os.File, value byte, offset int64) error {
	rows := slices.Repeat([][]byte{bytes.Repeat([]byte{value}, 1000)}, 1000)
	if n, err := unix.Pwritev(int(file.Fd()), rows, offset); n != scanLinesSize {
		return fmt.Errorf("%d bytes were written: %w", n, err)
	}
	return nil
}

// besideSnapshots makes calls from one thread, numbered from 1. It gives judge each snapshot's frame, and how many calls had returned before.
func besideSnapshots(t *testing.T, d dirs, call func(number int64) error, judge func(frame []byte, returned int64) error) {
	const calls = 30
	var returned atomic.Int64
	together(t, func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer returned.Store(calls)
		for ; returned.Load() < calls; returned.Add(1) {
			if err := call(returned.Load() + 1); err != nil {
				return err
			}
		}
		return nil
	}, func() error {
		for i, before := 0, returned.Load(); before < calls; i, before = i+1, returned.Load() {
			name := fmt.Sprint("/.snap/", i)
			if err := os.Mkdir(d.a+name, 0o755); err != nil {
				return err
			}
			frame, err := os.ReadFile(d.b + name + "/frame")
			if err = errors.Join(err, judge(frame, before)); err != nil {
				return err
			}
		}
		return nil
	})
}

func testOverwritesAreWhole(t *testing.T, d dirs) {
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
	check(t, writeScanLines(file, 0, 0))
	besideSnapshots(t, d, func(number int64) error { return writeScanLines(file, byte(number), 0) }, func(frame []byte, returned int64) error {
		if len(frame) != scanLinesSize || bytes.Count(frame, frame[:1]) != len(frame) || int64(frame[0]) < returned {
			return fmt.Errorf("after %d calls, a snapshot has %d bytes, of the calls %v", returned, len(frame), slices.Compact(frame))
		}
		return nil
	})
}

// A stat gives the kernel a size in the middle of a call.
func testWritesBesideStats(t *testing.T, d dirs) {
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
	call := func(number int64) error { return writeScanLines(file, 1, (number-1)*scanLinesSize) }
	judge := func(frame []byte, returned int64) error {
		if len(frame)%scanLinesSize != 0 || int64(len(frame)) < returned*scanLinesSize {
			t.Errorf("after %d calls, a snapshot has %d bytes", returned, len(frame))
		}
		return nil
	}
	beside(t, func() error { besideSnapshots(t, d, call, judge); return nil }, func() error { _, err := file.Stat(); return err })
}

// The kernel's size does not move, so only procfs shows where the stalled call began.
func testStalledOverwrite(t *testing.T, d dirs) {
	source, play := stallingWrite(t)
	file, first := open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY), bytes.Repeat([]byte("1"), page)
	check(t, file.Truncate(int64(2*len(source))))
	play(func() error {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_, firstErr := file.Write(first)
		_, err := file.Write(source)
		return errors.Join(firstErr, err)
	}, func() error { return os.Mkdir(d.a+"/.snap/during", 0o755) })
	if got := bytes.TrimRight([]byte(read(t, d.b+"/.snap/during/frame")), "\x00"); !bytes.Equal(got, first) {
		t.Errorf("the snapshot holds %d new bytes", len(got))
	}
}

// Each change has the file locked while it waits for a commit. If that waited for a marker, the change would always take three seconds.
func testChangesOfAnOpenFile(t *testing.T, d dirs) {
	wantQuickChangesAfter(t, d, func(path string) { writeAt(t, open(t, path, os.O_WRONLY), 0, random(page)) })
}

// The change has the page written back, while the kernel keeps the inode locked.
func testChangesOfAMappedFile(t *testing.T, d dirs) {
	wantQuickChangesAfter(t, d, func(path string) { mapShared(t, open(t, path, os.O_RDWR|os.O_SYNC), page)[0]++ })
}

func wantQuickChangesAfter(t *testing.T, d dirs, use func(path string)) {
	for what, change := range map[string]func(path string) error{
		"chmod":    func(path string) error { return os.Chmod(path, 0o600) },
		"setxattr": func(path string) error { return unix.Setxattr(path, "user.take", []byte("2"), 0) },
		"link":     func(path string) error { return os.Link(path, path+".link") },
		"rename":   func(path string) error { return syscall.Rename(path, path+".done") },
		"replace":  func(path string) error { return syscall.Rename(path+".next", path) },
		"remove":   syscall.Unlink,
	} {
		took := time.Hour
		for try := 0; try < 5 && took > 2*time.Second; try++ { // On a slow machine, one can take that long anyway.
			path := fmt.Sprint(d.a, "/", what, try)
			write(t, path+".next", "")
			write(t, path, random(2*page))
			use(path)
			began := time.Now()
			check(t, change(path))
			took = time.Since(began)
		}
		if took > 2*time.Second {
			t.Errorf("%s took %v", what, took)
		}
	}
}

func testUntracedAppend(t *testing.T, d dirs) {
	write(t, d.a+"/log", "first ")
	file := afterAnotherMountsAppend(t, d, 0)
	third := func() error { return appendByFlag(file, []byte("third")) }
	wantErrno(t, third(), syscall.EINTR)
	check(t, errors.Join(third(), file.Sync()))
	wantFile(t, d.b+"/log", "first second third")

	writeAt(t, open(t, d.b+"/log", os.O_WRONLY|os.O_SYNC), 26, "fifth")
	writeAt(t, file, 18, " fourth ") // It is at the old end too, but fills a gap.
	check(t, file.Close())
	wantFile(t, d.b+"/log", "first second third fourth fifth")
}

func appendByFlag(file *os.File, data []byte) error {
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{data}, -1, unix.RWF_APPEND)
	return err
}

func testUntracedAppendToAnEmptyFile(t *testing.T, d dirs) {
	file, want := open(t, d.a+"/log", os.O_CREATE|os.O_TRUNC|os.O_WRONLY), ""
	for range 2 { // The first is at offset 0.
		writeAt(t, open(t, d.b+"/log", os.O_WRONLY|os.O_SYNC), int64(len(want)), "theirs ")
		wantErrno(t, appendByFlag(file, []byte("ours ")), syscall.EINTR)
		check(t, errors.Join(appendByFlag(file, []byte("ours ")), file.Sync()))
		want += "theirs ours "
		wantFile(t, d.b+"/log", want)
	}
}

// The append has taken its offset, and stalls before its first request. The stat then tells the kernel the true size.
func testUntracedAppendBesideAStat(t *testing.T, d dirs) {
	write(t, d.a+"/log", "first ")
	file := afterAnotherMountsAppend(t, d, 0)
	source, play := stallingWrite(t)
	play(func() error {
		if err := appendByFlag(file, source[len(source)/2:][:5]); !errors.Is(err, syscall.EINTR) {
			return err
		}
		return nil
	}, func() error { return syscall.Stat(d.a+"/log", new(syscall.Stat_t)) })
	check(t, file.Sync())
	if got := read(t, d.b+"/log"); !strings.HasPrefix(got, "first second ") {
		t.Fatalf("the log has %q", got)
	}
}

// Under O_SYNC the kernel learns the true size only after the refusal, so the next try can have the old offset too.
func testUntracedAppendThatIsRepeated(t *testing.T, d dirs) {
	file, want := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_SYNC), ""
	for range 5 {
		writeAt(t, open(t, d.b+"/log", os.O_WRONLY|os.O_SYNC), int64(len(want)), "theirs ")
		err := appendByFlag(file, []byte("ours "))
		for errors.Is(err, syscall.EINTR) {
			err = appendByFlag(file, []byte("ours "))
		}
		check(t, err)
		want += "theirs ours "
		wantFile(t, d.b+"/log", want)
	}
}

func testSaveBesideAnotherSave(t *testing.T, d dirs) {
	write(t, d.a+"/source", "SENT")
	file := open(t, d.a+"/frame", os.O_CREATE|os.O_TRUNC|os.O_WRONLY)
	write(t, d.b+"/frame", "....")
	_, err := file.WriteString("OURS")
	check(t, errors.Join(err, file.Sync()))
	writeAt(t, open(t, d.b+"/frame", os.O_WRONLY|os.O_SYNC), 4, "....")
	_, err = unix.Sendfile(int(file.Fd()), int(open(t, d.a+"/source", os.O_RDONLY).Fd()), nil, 4)
	check(t, errors.Join(err, file.Close()))
	wantFile(t, d.b+"/frame", "OURSSENT")
}

// The mount cannot tell these writes from appends. Go repeats a write after EINTR, as most languages' libraries do.
func testUntracedSaveBesideAnotherSave(t *testing.T, d dirs) {
	for name, flags := range map[string]int{"/direct": 0, "/cached": os.O_SYNC} {
		file := open(t, d.a+name, os.O_CREATE|os.O_TRUNC|os.O_WRONLY|flags)
		for offset := range int64(3) {
			writeAt(t, open(t, d.b+name, os.O_WRONLY|os.O_SYNC), 4*offset, "....")
			_, err := file.WriteString("OURS")
			check(t, errors.Join(err, file.Sync()))
		}
		wantFile(t, d.b+name, "OURSOURSOURS")
	}
}

func testPlainWriteAtOldEnd(t *testing.T, d dirs) {
	write(t, d.a+"/log", "first ")
	file := afterAnotherMountsAppend(t, d, 0)
	writeAt(t, file, 6, "SECOND")
	check(t, file.Close())
	wantFile(t, d.b+"/log", "first SECOND ")
}

// The write stalls when the kernel has copied its first page, and has sent no request yet. The snapshot has that page written back.
func testWriteBackBesideCachedWrite(t *testing.T, d dirs) {
	check(t, os.WriteFile(d.a+"/mapped", make([]byte, 2*page), 0o644))
	file := open(t, d.a+"/mapped", os.O_RDWR|os.O_SYNC)
	memory := mapShared(t, file, 2*page)
	memory[0], memory[page] = '1', '1'
	source, play := stallingWrite(t)
	taken, began := make(chan error, 1), time.Now()
	play(func() error {
		_, err := file.WriteAt(source[len(source)/2-page:][:2*page], 0)
		return err
	}, func() error {
		go func() { taken <- os.Mkdir(d.a+"/.snap/during", 0o755) }()
		time.Sleep(300 * time.Millisecond) // This is the stall.
		return nil
	})
	took := time.Since(began)
	check(t, <-taken)
	if got := read(t, d.b+"/.snap/during/mapped"); (got[0] == 'x') != (got[page] == 0) && took < 3*time.Second { // A longer stall may be cut.
		t.Errorf("the snapshot's pages begin with %q and %q", got[0], got[page])
	}
}

func TestAStalledWritevTakesNoFinishedWriteAlong(t *testing.T) {
	playAll(t, scenario{"overwrite", func(t *testing.T, d dirs) {
		write(t, d.a+"/frame", strings.Repeat(".", 100*page))
		file, done := open(t, d.a+"/frame", os.O_WRONLY), open(t, d.a+"/done", os.O_CREATE|os.O_WRONLY)
		source, err := unix.Mmap(-1, 0, page, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		check(t, err)
		awaitStall, resume := stallAt(t, source)
		written := make(chan error)
		go func() {
			runtime.LockOSThread()
			_, first := unix.Pwrite(int(file.Fd()), []byte(strings.Repeat("x", page)), 0)
			_, second := unix.Pwritev(int(file.Fd()), slices.Repeat([][]byte{source}, 100), 0)
			written <- errors.Join(first, second)
		}()
		awaitStall()
		writeAt(t, done, 0, "done")
		err = errors.Join(done.Sync(), os.Mkdir(d.b+"/.snap/done", 0o755))
		resume()
		check(t, errors.Join(err, <-written))
		wantAt(t, open(t, d.b+"/.snap/done/frame", os.O_RDONLY), 0, "x")
	}})
}
