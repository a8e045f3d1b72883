//go:build heavy || knownbugs

package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func withoutZeros(readAll func(string) ([]byte, error), path string) func() error {
	return func() error {
		data, err := readAll(path)
		if zeros := bytes.Count(data, []byte{0}); zeros > 0 {
			return fmt.Errorf("%d of %d bytes are zeros", zeros, len(data))
		}
		return err
	}
}

func testReadsBesideSaves(t *testing.T, d dirs, readAll func(string) ([]byte, error)) {
	write(t, d.a+"/texture", "x")
	piece := bytes.Repeat([]byte("x"), 300_000)
	beside(t, repeat(3*time.Second, func(int) error {
		file, err := os.Create(d.a + "/texture")
		for i := 0; i < 4 && err == nil; i++ {
			_, err = file.Write(piece)
			err = errors.Join(err, file.Sync())
		}
		return errors.Join(err, file.Close())
	}), slices.Repeat([]func() error{withoutZeros(readAll, d.b+"/texture")}, 24)...)
}

func testReadsBesideTruncations(t *testing.T, d dirs, readAll func(string) ([]byte, error)) {
	path, contents := d.a+"/log", bytes.Repeat([]byte("x"), 1<<20)
	file := open(t, path, os.O_CREATE|os.O_WRONLY)
	beside(t, repeat(2*time.Second, func(int) error {
		_, err := file.WriteAt(contents, 0)
		return errors.Join(err, file.Sync(), os.Truncate(path, 0))
	}), withoutZeros(readAll, path), func() error {
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}

func mapOnce(mode int) func(path string) error {
	return func(path string) error {
		file, err := os.OpenFile(path, mode, 0)
		if err != nil {
			return err
		}
		return errors.Join(mapBriefly(file), file.Close())
	}
}

// testReadIntoMapping copies a file by direct reads, which pin the pages that they fill.
func testReadIntoMapping(t *testing.T, d dirs, meanwhile func(path string) error) {
	const size, piece = 64 << 20, 1 << 20
	contents := strings.Repeat("x", size)
	write(t, d.a+"/source", contents)
	source, target := open(t, d.a+"/source", os.O_RDWR), open(t, d.a+"/copy", os.O_CREATE|os.O_RDWR)
	check(t, target.Truncate(size))
	memory := mapShared(t, target, size)
	wantLoad(t, memory, 0, 0)
	beside(t, func() (err error) {
		for at := 0; at < size && err == nil; at += piece {
			_, err = source.ReadAt(memory[at:][:piece], int64(at))
			err = errors.Join(err, unix.Msync(memory[at:][:piece], unix.MS_SYNC))
		}
		return err
	}, func() error {
		time.Sleep(3 * time.Millisecond) // So that it comes during a read, and not just before.
		return meanwhile(d.a + "/copy")
	})
	if lost := size - strings.Count(read(t, d.b+"/copy"), "x"); lost > 0 {
		t.Fatalf("%d bytes of the copy are lost", lost)
	}
}

// Each step makes the kernel discard what else it hears of the size.
func testLastPageOfAShrunkFile(t *testing.T, d dirs, step func(*os.File) error) {
	write(t, d.a+"/cache", strings.Repeat("x", 5*page))
	file := open(t, d.a+"/cache", os.O_RDWR)
	memory := mapShared(t, file, 5*page)
	wantLoad(t, memory, 0, 'x')
	check(t, errors.Join(os.Truncate(d.b+"/cache", page+100), unix.Flock(int(file.Fd()), unix.LOCK_EX)))
	giveUp := time.Now().Add(30 * time.Second) // Then the steps stop, which ends a hang.
	beside(t, func() error {
		time.Sleep(30 * time.Millisecond) // So that the steps have begun, as a rule.
		last, err := load(memory, page+99)
		if err == nil && last != 'x' {
			err = fmt.Errorf("the last byte is %q", last)
		}
		return err
	}, func() error {
		if time.Now().After(giveUp) {
			return errors.New("the load has not ended")
		}
		return step(file)
	})
	if sent, err := send(file); err != nil || string(sent) != strings.Repeat("x", page+100) {
		t.Fatalf("sendfile then gave %d bytes, of which %d are zeros, and %v", len(sent), bytes.Count(sent, []byte{0}), err)
	}
}

func writeFirstByte(file *os.File) error {
	_, err := file.WriteAt([]byte("x"), 0)
	return err
}
