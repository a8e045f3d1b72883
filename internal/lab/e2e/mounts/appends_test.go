package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// It runs alone, since a program that another test starts would wait to close its copy of a file whose write has stalled.
func TestAnAppendStaysInOnePiece(t *testing.T) {
	needProcfs(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	playOn(t, cluster,
		scenario{"beside a stat", testAppendBesideAStat},
		scenario{"if each piece is confirmed", func(t *testing.T, d dirs) { testStalledAppend(t, d, unix.RWF_DSYNC) }},
		scenario{"if a commit cannot wait for it", func(t *testing.T, d dirs) { testStalledAppend(t, d, 0) }},
	)
}

// The stat gives the kernel the true size, which lies beyond the offsets of all the later pieces.
func testAppendBesideAStat(t *testing.T, d dirs) {
	file, theirs := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_SYNC), random(5<<20)
	write(t, d.b+"/log", theirs)
	source, play := stallingWrite(t)
	play(func() error { return appendByFlag(file, source) }, func() error { return syscall.Stat(d.a+"/log", new(syscall.Stat_t)) })
	wantFile(t, d.b+"/log", theirs+string(source))
}

// Neither the kernel's size nor the descriptor's position shows where the append began, so the mount cannot leave it out of a commit.
func testStalledAppend(t *testing.T, d dirs, flags int) {
	write(t, d.a+"/log", "first ")
	file, other := afterAnotherMountsAppend(t, d, os.O_APPEND), open(t, d.b+"/log", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	_, err := file.Seek(1, io.SeekStart)
	check(t, err)
	source, play := stallingWrite(t)
	appended := make(chan error, 1)
	play(func() error {
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{source}, -1, flags)
		return err
	}, func() error {
		go func() {
			_, err := other.WriteString("theirs")
			appended <- err
		}()
		err := os.WriteFile(d.a+"/done", nil, 0o644)
		time.Sleep(500 * time.Millisecond) // This is the other mount's chance.
		return err
	})
	check(t, errors.Join(<-appended, file.Close()))
	if got := read(t, d.b+"/log"); got != "first second "+string(source)+"theirs" {
		t.Errorf("the other mount's record is at %d of %d", strings.Index(got, "theirs"), len(got))
	}
}

func testUntracedAppendAfterZeros(t *testing.T, d dirs) {
	file, zeros := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY), string(make([]byte, 100))
	write(t, d.b+"/log", zeros+"!")
	wantErrno(t, appendByFlag(file, []byte("ours")), syscall.EINTR)
	check(t, errors.Join(appendByFlag(file, []byte("ours")), file.Sync()))
	wantFile(t, d.b+"/log", zeros+"!ours")
}

// Package os would repeat a write after EINTR, as C's stdio does not.
func testWritesOfAdjoiningRanges(t *testing.T, d dirs) {
	fillAdjoiningRanges(t, d, false)
}

// The first write of each range begins where the kernel takes the file to end, and so may be an append.
func testUntracedWritesOfAdjoiningRanges(t *testing.T, d dirs) {
	fillAdjoiningRanges(t, d, true)
}

func fillAdjoiningRanges(t *testing.T, d dirs, refusesFirst bool) {
	for _, size := range []int64{100, 700_000, 3 << 20} {
		name := fmt.Sprint("/ranges of ", size)
		ours, theirs := open(t, d.a+name, os.O_CREATE|os.O_WRONLY), open(t, d.b+name, os.O_WRONLY|os.O_SYNC)
		want := random(int(6 * size))
		for at := int64(0); at < 6*size; at += 2 * size {
			if at == 4*size {
				check(t, theirs.Truncate(7*size))
				want += string(make([]byte, size))
			}
			writeAt(t, theirs, at+size, want[at+size:][:size])
			if refusesFirst {
				_, err := unix.Pwrite(int(ours.Fd()), []byte(want[at:][:size/2]), at)
				wantErrno(t, err, syscall.EINTR)
			}
			for _, from := range []int64{at, at + size/2} {
				if n, err := unix.Pwrite(int(ours.Fd()), []byte(want[from:][:size/2]), from); n != int(size/2) {
					t.Fatalf("at %d of%s: %d bytes, %v", from, name, n, err)
				}
			}
			check(t, errors.Join(ours.Sync(), syscall.Stat(d.a+name, new(syscall.Stat_t))))
		}
		wantFile(t, d.b+name, want)
	}
}

// The append has taken its offset when the stat learns the true size. It then waits for the lease, with its bytes in the kernel's pages.
func TestAReaderSeesNoAppendAtAFormerEnd(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	d, theirs := dirs{cluster.MountPath(0), cluster.MountPath(1)}, random(2*page)
	file, other := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC), open(t, d.b+"/log", os.O_WRONLY|os.O_SYNC)
	reader, copied := open(t, d.a+"/log", os.O_RDONLY), open(t, t.TempDir()+"/copy", os.O_CREATE|os.O_RDWR)
	source, play := stallingWrite(t)
	sent := make(chan error, 1)
	play(func() error {
		_, err := file.Write(source[len(source)/2:][:2*page])
		return err
	}, func() error {
		writeAt(t, other, 0, theirs[:page])
		writeAt(t, other, int64(page), theirs[page:]) // Only the first confirmation gives up the lease.
		go func() {
			_, err := os.Stat(d.a + "/log")
			_, statErr := reader.Stat()
			time.Sleep(time.Second) // If the append does not wait by then, the test only shows less.
			_, sendErr := unix.Sendfile(int(copied.Fd()), int(reader.Fd()), nil, 2*page)
			sent <- errors.Join(err, statErr, sendErr, cluster.Resume(secondMount))
		}()
		err := cluster.Pause(secondMount)
		time.Sleep(300 * time.Millisecond)
		return err
	})
	check(t, <-sent)
	wantAt(t, copied, 0, theirs)
}

// openBesideAWaitingAppend returns a reader. The kernel keeps the last page of such a write locked, so that nobody can bring its inode up to date.
func openBesideAWaitingAppend(t *testing.T) (reader *os.File) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	d := dirs{cluster.MountPath(0), cluster.MountPath(1)}
	file, other := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC), open(t, d.b+"/log", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	for _, writer := range []*os.File{file, other, other} {
		_, err := writer.WriteString("line ")
		check(t, err)
	}
	check(t, cluster.Pause(secondMount))
	together(t, func() error {
		_, err := file.WriteString("last")
		return err
	}, func() (err error) {
		time.Sleep(time.Second) // If the append does not wait by then, the test only shows less.
		reader, err = os.Open(d.a + "/log")
		return err
	}, func() error {
		time.Sleep(4 * time.Second) // The reader would have another inode by now.
		began := time.Now()
		err := errors.Join(os.WriteFile(d.a+"/other", nil, 0o644), os.Mkdir(d.a+"/.snap/during", 0o755))
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("a save and a snapshot took %v", took)
		}
		return errors.Join(err, cluster.Resume(secondMount))
	})
	t.Cleanup(func() { reader.Close() })
	check(t, other.Close()) // It fails if anybody has waited for a fence.
	return reader
}

func TestAReaderThatWaitsForASynchronousAppendSharesItsPages(t *testing.T) {
	reader := openBesideAWaitingAppend(t)
	memory, shown := mapShared(t, open(t, reader.Name(), os.O_RDWR), page), mapToRead(t, reader, page)
	wantLoad(t, memory, 0, 'l')
	wantLoad(t, shown, 0, 'l')
	memory[0] = 'L'
	wantLoad(t, shown, 0, 'L')
	wantAt(t, reader, 0, "Line line line last")
}

func TestAContainersAppendFollowsAnotherMountsGap(t *testing.T) {
	t.Parallel()
	needRoot(t)
	plain := func(file *os.File, data []byte) error { _, err := file.WriteAt(data, 3); return err }
	playInAContainer(t, appendAfterAGap, writeAfterTruncation("no append", 0, 9, plain, "oldnew\x00\x00\x00"))
}

var appendAfterAGap = writeAfterTruncation("append", 0, 9, appendByFlag, "old\x00\x00\x00\x00\x00\x00new")

func TestAContainersAppendFollowsAnotherMountsTruncation(t *testing.T) {
	t.Parallel()
	needRoot(t)
	plain := func(file *os.File, data []byte) error { _, err := file.WriteAt(data, 3); return err }
	playInAContainer(t, writeAfterTruncation("append", 0, 0, appendByFlag, "new"),
		writeAfterTruncation("synchronous", os.O_SYNC, 1, appendByFlag, "onew"),
		writeAfterTruncation("no append", 0, 0, plain, "\x00\x00\x00new"))
}

func writeAfterTruncation(name string, flags int, size int64, put func(*os.File, []byte) error, want string) scenario {
	return scenario{name, func(t *testing.T, d dirs) {
		file := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|flags)
		check(t, errors.Join(appendByFlag(file, []byte("old")), file.Sync(), os.Truncate(d.b+"/log", size)))
		within(t, time.Minute, "the write", func() (err error) {
			for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
				err = put(file, []byte("new"))
			}
			return errors.Join(err, file.Close())
		})
		wantFile(t, d.b+"/log", want)
	}}
}

// The mount cannot tell these plain writes from the appends, so it refuses each once.
func TestAnUntracedAppendFollowsAnotherMountsGapOrTruncation(t *testing.T) {
	t.Parallel()
	needRoot(t)
	plain := func(file *os.File, data []byte) error { _, err := unix.Pwrite(int(file.Fd()), data, 3); return err }
	playUntraced(t, writeAfterTruncation("gap", 0, 9, refusedOnce(appendByFlag), "old\x00\x00\x00\x00\x00\x00new"),
		writeAfterTruncation("truncation", 0, 0, refusedOnce(appendByFlag), "new"),
		writeAfterTruncation("plain write into a gap", 0, 9, refusedOnce(plain), "oldnew\x00\x00\x00"),
		writeAfterTruncation("plain write after a truncation", 0, 0, refusedOnce(plain), "\x00\x00\x00new"),
		writeAfterTruncation("synchronous", os.O_SYNC, 1, appendByFlag, "onew"),
		writeAfterTruncation("synchronous and plain", os.O_SYNC, 1, plain, "o\x00\x00new"),
		scenario{"no other write is refused", testUntracedWritesThatAreNoAppends})
}

// refusedOnce wants EINTR from a write, and repeats it.
func refusedOnce(put func(*os.File, []byte) error) func(*os.File, []byte) error {
	return func(file *os.File, data []byte) error {
		if err := put(file, data); !errors.Is(err, syscall.EINTR) {
			return fmt.Errorf("the first try gave %s", fmt.Sprint(err))
		} else if err := put(file, data); err != nil {
			return fmt.Errorf("the second try gave %s", err.Error())
		}
		return nil
	}
}

func testUntracedWritesThatAreNoAppends(t *testing.T, d dirs) {
	write(t, d.b+"/frame", random(100))
	file := open(t, d.a+"/frame", os.O_WRONLY|os.O_TRUNC)
	put := func(offsets ...int64) {
		t.Helper()
		for _, offset := range offsets {
			_, err := unix.Pwrite(int(file.Fd()), []byte("x"), offset)
			check(t, errors.Join(err, file.Sync()))
		}
	}
	put(50, 100, 0, 51)
	check(t, file.Truncate(10))
	put(101, 10)
	check(t, file.Truncate(200))
	put(102, 300)
	check(t, os.Truncate(d.b+"/frame", 0))
	put(20, 300, 302)
	check(t, os.Truncate(d.b+"/frame", 400))
	put(302, 350)
	_, err := file.Stat()
	check(t, errors.Join(err, os.Truncate(d.b+"/frame", 500), syscall.Stat(d.a+"/frame", new(syscall.Stat_t))))
	put(400)
}

// The append has taken its offset when the size falls.
func TestAnUntracedAppendFollowsATruncationThatItsMountLearnsMeanwhile(t *testing.T) {
	needRoot(t)
	beside := func(name string, lower func(t *testing.T, d dirs) error) scenario {
		return scenario{name, func(t *testing.T, d dirs) {
			write(t, d.a+"/log", "old")
			file := open(t, d.a+"/log", os.O_WRONLY)
			source, play := stallingWrite(t)
			record := source[len(source)/2:][:5]
			play(func() error { return refusedOnce(appendByFlag)(file, record) }, func() error { return lower(t, d) })
			check(t, file.Close())
			wantFile(t, d.b+"/log", string(record))
		}}
	}
	playUntraced(t, beside("by a stat", func(_ *testing.T, d dirs) error {
		return errors.Join(os.Truncate(d.b+"/log", 0), syscall.Stat(d.a+"/log", new(syscall.Stat_t)))
	}), beside("by an open", func(t *testing.T, d dirs) error {
		opened := make(chan error, 1) // The open empties the file, and then waits for the inode's lock.
		go func() { opened <- os.WriteFile(d.a+"/log", nil, 0o644) }()
		t.Cleanup(func() { check(t, <-opened) })
		labtest.Eventually(t, time.Minute, func() error {
			if info, err := os.Stat(d.a + "/log"); err != nil || info.Size() == 0 {
				return err
			}
			return errors.New("the file is not empty")
		})
		return nil
	}))
}

func TestAnUntracedWriteIsNotRefusedForEverOnAMountThatCannotReachItself(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := startUntraced(t)
	top, log := open(t, cluster.MountPath(1), unix.O_PATH), cluster.MountPath(0)+"/log"
	detachSecondMount(t, cluster)
	file := open(t, from(top, "/log"), os.O_CREATE|os.O_WRONLY)
	writeAt(t, file, 0, "old")
	check(t, errors.Join(file.Sync(), os.Truncate(log, 0)))
	_, err := file.WriteAt([]byte("new"), 3)
	wantErrno(t, err, syscall.ESTALE)
	check(t, syscall.Stat(from(top, "/log"), new(syscall.Stat_t)))
	writeAt(t, file, 3, "new")
	check(t, file.Close())
	wantFile(t, log, "\x00\x00\x00new")
}

// The append stalls before it has copied its bytes. If it goes through the kernel's pages, the open waits for it.
func TestAMappingShowsNoStalledAppendAtAFormerEnd(t *testing.T) {
	needProcfs(t)
	playAll(t, scenario{"O_APPEND", func(t *testing.T, d dirs) { testMappingBesideAStalledAppend(t, d, os.O_APPEND, 0, 0) }},
		scenario{"fcntl", func(t *testing.T, d dirs) { testMappingBesideAStalledAppend(t, d, 0, os.O_APPEND, 0) }},
		scenario{"RWF_APPEND", func(t *testing.T, d dirs) { testMappingBesideAStalledAppend(t, d, 0, 0, unix.RWF_APPEND) }})
}

func testMappingBesideAStalledAppend(t *testing.T, d dirs, flags, laterFlags, callFlags int) {
	file := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_SYNC|flags)
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|laterFlags)
	check(t, err)
	source, play := stallingWrite(t)
	var shown []byte
	mapped := make(chan struct{})
	beside(t, func() error {
		play(func() error {
			return appendAgainAfterEINTR(file, source[len(source)/2:][:page], callFlags)
		}, func() error {
			write(t, d.b+"/log", strings.Repeat("b", page))
			go func() {
				defer close(mapped)
				shown = mapToRead(t, open(t, d.a+"/log", os.O_RDONLY), page)
			}()
			select {
			case <-mapped:
				if flags&os.O_APPEND != 0 { // It is direct.
					return nil
				}
				return errors.New("the size has risen over an append that is yet to be copied")
			case <-time.After(3 * time.Second):
				return nil
			}
		})
		<-mapped
		return nil
	}, func() error {
		if <-mapped; shown[0] != 'b' {
			return errors.New("the mapping shows the append in place of the other mount's bytes")
		}
		return nil
	})
	wantLoad(t, shown, 0, 'b')
}

// The seek has the inode's lock while the size rises, and the appends that queue for it must not be waited for.
func TestASeekBesideSynchronousAppendsFollowsAnotherMountsAppend(t *testing.T) {
	playAll(t, scenario{"seek", func(t *testing.T, d dirs) {
		file := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC)
		seeker, other := open(t, d.a+"/log", os.O_WRONLY|os.O_SYNC), open(t, d.b+"/log", os.O_WRONLY|os.O_APPEND|os.O_SYNC)
		line := func(log *os.File) func() error {
			return func() error { _, err := log.WriteString("line"); return err }
		}
		within(t, time.Minute, "the seeks", func() error {
			beside(t, repeat(2*time.Second, func(int) error { _, err := seeker.Seek(0, io.SeekEnd); return err }), line(file), line(other))
			return nil
		})
	}})
}
