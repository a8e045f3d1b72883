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

	"github.com/realmfs/realmfs/internal/lab/known"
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

func testUnseenAppendAfterZeros(t *testing.T, d dirs) {
	file, zeros := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY), string(make([]byte, 100))
	write(t, d.b+"/log", zeros+"!")
	wantErrno(t, appendByFlag(file, []byte("ours")), syscall.EINTR)
	check(t, errors.Join(appendByFlag(file, []byte("ours")), file.Sync()))
	wantFile(t, d.b+"/log", zeros+"!ours")
}

// Package os would repeat a write after EINTR, as C's stdio does not.
func testUnseenWritesOfAdjoiningRanges(t *testing.T, d dirs) {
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
	}, func() error {
		time.Sleep(time.Second) // If the append does not wait by then, the test only shows less.
		reader = open(t, d.a+"/log", os.O_RDONLY)
		wantAt(t, reader, 0, "line line line ")
		return cluster.Resume(secondMount)
	})
	check(t, other.Close()) // It fails if the reader has waited for a fence.
	return reader
}

func TestAReaderWaitsForNoSynchronousAppend(t *testing.T) {
	reader := openBesideAWaitingAppend(t)
	mapShared(t, open(t, reader.Name(), os.O_RDWR), page)[0] = 'L'
	wantAt(t, reader, 0, "Line line line last")
}

func TestThatReadersMappingSeesAStoreAtOnce(t *testing.T) {
	known.RacyBug(t, "second-inode-of-a-reader", func(t *testing.T) {
		reader := openBesideAWaitingAppend(t)
		memory, shown := mapShared(t, open(t, reader.Name(), os.O_RDWR), page), mapToRead(t, reader, page)
		wantLoad(t, memory, 0, 'l')
		wantLoad(t, shown, 0, 'l')
		memory[0] = 'L'
		wantLoad(t, shown, 0, 'L')
	})
}

func TestAnUnseenAppendFollowsAnotherMountsGap(t *testing.T) {
	t.Parallel()
	needRoot(t)
	plain := func(file *os.File, data []byte) error { _, err := file.WriteAt(data, 3); return err }
	playInContainers(t, appendAfterAGap, writeAfterTruncation("no append", 0, 9, plain, "oldnew\x00\x00\x00"))
}

var appendAfterAGap = writeAfterTruncation("append", 0, 9, appendByFlag, "old\x00\x00\x00\x00\x00\x00new")

func TestAMappingShowsNoStalledAppendAtAFormerEnd(t *testing.T) {
	known.RacyBug(t, "stalled-append-shows-at-a-former-end", func(t *testing.T) {
		playAll(t, scenario{"append", func(t *testing.T, d dirs) {
			file := open(t, d.a+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC)
			source, play := stallingWrite(t)
			var shown []byte
			mapped := make(chan struct{})
			beside(t, func() error {
				play(func() error {
					_, err := file.Write(source[len(source)/2:][:page])
					return err
				}, func() error {
					defer close(mapped)
					write(t, d.b+"/log", strings.Repeat("b", page))
					shown = mapToRead(t, open(t, d.a+"/log", os.O_RDONLY), page)
					return nil
				})
				return nil
			}, func() error {
				if <-mapped; shown[0] != 'b' {
					return errors.New("the mapping shows the append in place of the other mount's bytes")
				}
				return nil
			})
		}})
	})
}

func TestAnUnseenAppendFollowsAnotherMountsTruncation(t *testing.T) {
	t.Parallel()
	needRoot(t)
	plain := func(file *os.File, data []byte) error { _, err := file.WriteAt(data, 3); return err }
	playInContainers(t, writeAfterTruncation("append", 0, 0, appendByFlag, "new"),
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

func TestAnUnseenPlainWriteGoesOnAfterAnotherMountsTruncation(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster, proc := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}), t.TempDir()
	check(t, unix.Mount("/proc", proc, "", unix.MS_BIND, ""))
	blind, log := mountInPidNamespace(t, cluster, "--host-proc", proc), cluster.MountPath(0)+"/log"
	check(t, unix.Unmount(proc, unix.MNT_DETACH))
	file := open(t, blind+"/log", os.O_CREATE|os.O_WRONLY)
	writeAt(t, file, 0, "old")
	check(t, errors.Join(file.Sync(), os.Truncate(log, 0)))
	_, err := unix.Pwrite(int(file.Fd()), []byte("new"), 3)
	check(t, errors.Join(err, file.Close()))
	wantFile(t, log, "\x00\x00\x00new")
}
