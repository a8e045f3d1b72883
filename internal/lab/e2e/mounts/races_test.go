//go:build heavy

package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRacesWithTheKernelsCache(t *testing.T) {
	playAll(t,
		scenario{"a file that is saved again has no zeros", func(t *testing.T, d dirs) {
			needDirectReads(t)
			testReadsBesideSaves(t, d, cat)
		}},
		scenario{"nor has one that is truncated", func(t *testing.T, d dirs) {
			needDirectReads(t)
			testReadsBesideTruncations(t, d, cat)
		}},
		scenario{"a file can be mapped as far as fstat says", testMappingAGrowingFile},
		scenario{"names that are exchanged can be opened", testOpensBesideExchanges},
		scenario{"writes under O_DSYNC stay beside new mappings", testSyncWritesBesideNewMappings},
		scenario{"a read into a mapping stays beside a stat", func(t *testing.T, d dirs) {
			testReadIntoMapping(t, d, func(path string) error { return unix.Stat(path, new(unix.Stat_t)) })
		}},
		scenario{"and beside a reader's mmap", func(t *testing.T, d dirs) { testReadIntoMapping(t, d, mapOnce(os.O_RDONLY)) }},
		scenario{"and beside a later writer's", func(t *testing.T, d dirs) { testReadIntoMapping(t, d, mapOnce(os.O_RDWR)) }},
		scenario{"a shrunk file's last page can be loaded beside stats", func(t *testing.T, d dirs) {
			testLastPageOfAShrunkFile(t, d, func(file *os.File) error { return unix.Fstat(int(file.Fd()), new(unix.Stat_t)) })
		}},
		scenario{"and beside writes", func(t *testing.T, d dirs) {
			testLastPageOfAShrunkFile(t, d, writeFirstByte)
		}},
		scenario{"two mounts share pages", testTwoMountsSharePages},
		scenario{"pages that they do not share are saved whole", testSavingBesideAnotherMount},
		scenario{"O_TRUNC is not undone", testTruncatingOpenBesideWriteBacks},
		scenario{"a large mapping shares its pages too", testStoresToALargeMapping},
	)
}

func TestAShrunkFilesLastPageBesideUntracedWrites(t *testing.T) {
	cluster := startUntraced(t)
	testLastPageOfAShrunkFile(t, dirs{cluster.MountPath(0), cluster.MountPath(1)}, writeFirstByte)
}

// cat reads a file to its end, and does not ask for its size.
func cat(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, 2<<20)
	n, err := io.ReadFull(file, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return data[:n], err
}

func testMappingAGrowingFile(t *testing.T, d dirs) {
	write(t, d.a+"/cache", "x")
	writer, piece := open(t, d.a+"/cache", os.O_WRONLY|os.O_APPEND|os.O_SYNC), bytes.Repeat([]byte("x"), 2500)
	loadLast := func() error {
		file, err := os.Open(d.b + "/cache")
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		memory, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		last, err := load(memory, len(memory)-1)
		if err == nil && last != 'x' {
			err = fmt.Errorf("the last of %d bytes is %q", len(memory), last)
		}
		return errors.Join(err, unix.Munmap(memory))
	}
	beside(t, repeat(3*time.Second, func(int) error {
		_, err := writer.Write(piece)
		return err
	}), slices.Repeat([]func() error{loadLast}, 8)...)
}

func testOpensBesideExchanges(t *testing.T, d dirs) {
	var opens []func() error
	for _, name := range []string{"/current", "/next"} {
		write(t, d.a+name, "x")
		wantLoad(t, mapShared(t, open(t, d.b+name, os.O_RDWR), page), 0, 'x')
		for _, mode := range []int{os.O_RDONLY, os.O_RDWR} {
			opens = append(opens, func() error {
				file, err := os.OpenFile(d.b+name, mode, 0)
				if err != nil {
					return err
				}
				return file.Close()
			})
		}
	}
	beside(t, repeat(2*time.Second, func(int) error {
		return unix.Renameat2(unix.AT_FDCWD, d.a+"/current", unix.AT_FDCWD, d.a+"/next", unix.RENAME_EXCHANGE)
	}), opens...)
}

// The kernel drops all of a file's pages at each mmap of a direct handle.
func testSyncWritesBesideNewMappings(t *testing.T, d dirs) {
	writer, mapped := open(t, d.a+"/index", os.O_CREATE|os.O_RDWR|syscall.O_DSYNC), open(t, d.a+"/index", os.O_RDWR)
	check(t, writer.Truncate(page))
	const writes = 400
	beside(t, func() (err error) {
		for at := int64(1); at <= writes && err == nil; at++ {
			_, err = writer.WriteAt([]byte("x"), at)
		}
		return err
	}, func() error {
		memory, err := unix.Mmap(int(mapped.Fd()), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		memory[0]++
		return unix.Munmap(memory)
	})
	check(t, mapped.Close())
	if kept := strings.Count(read(t, d.b+"/index")[1:], "x"); kept != writes {
		t.Fatalf("%d of %d writes are gone", writes-kept, writes)
	}
}

func testTruncatingOpenBesideWriteBacks(t *testing.T, d dirs) {
	path := d.a + "/frame"
	mapped := open(t, path, os.O_CREATE|os.O_RDWR)
	memory := mapShared(t, mapped, page)
	beside(t, repeat(2*time.Second, func(int) error {
		if err := mapped.Truncate(page); err != nil {
			return err
		}
		memory[1], memory[4000] = 'o', 'o'
		err := os.WriteFile(path, []byte("new"), 0o644)
		data, readErr := os.ReadFile(d.b + "/frame")
		if string(data) != "new" {
			err = errors.Join(err, fmt.Errorf("the file has %d bytes, %.10q", len(data), data))
		}
		return errors.Join(err, readErr)
	}), func() error {
		time.Sleep(50 * time.Microsecond)
		return unix.SyncFileRange(int(mapped.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	})
}

// Every other byte differs from the original, as in an image. Saving each by itself would take over a minute.
func testSavingBesideAnotherMount(t *testing.T, d dirs) {
	const size = 32 << 20
	file := open(t, d.a+"/image", os.O_CREATE|os.O_RDWR)
	check(t, errors.Join(file.Truncate(size+1), file.Sync()))
	memory, other := mapShared(t, file, size), open(t, d.b+"/image", os.O_WRONLY|os.O_SYNC)
	save := func(pixel string, meanwhile func()) time.Duration {
		copy(memory, strings.Repeat(pixel, size/len(pixel)))
		meanwhile()
		began := time.Now()
		check(t, unix.Msync(memory, unix.MS_SYNC))
		return time.Since(began)
	}
	alone := save("a.", func() {})
	if shared := save("b.", func() { writeAt(t, other, size, "!") }); shared > 20*time.Second+20*alone {
		t.Errorf("saving took %v after another mount's write, and %v without", shared, alone)
	}
	wantFile(t, d.b+"/image", strings.Repeat("b.", size/2)+"!")
}

func testStoresToALargeMapping(t *testing.T, d dirs) {
	const size, last = 260 << 20, 260<<20 - page
	write(t, d.a+"/image", strings.Repeat(".", size))
	other := open(t, d.b+"/image", os.O_WRONLY|os.O_SYNC)
	memory := mapShared(t, open(t, d.a+"/image", os.O_RDWR), size)
	if n := bytes.Count(memory, []byte(".")); n != size {
		t.Fatalf("the mapping has %d of %d bytes", n, size)
	}
	writeAt(t, other, 1, "b")
	memory[0], memory[last] = 'M', 'M'
	check(t, unix.Msync(memory, unix.MS_SYNC))

	writeAt(t, other, last+1, "b")
	memory[last+2] = 'M'
	check(t, unix.Msync(memory, unix.MS_SYNC))
	saved := open(t, d.b+"/image", os.O_RDONLY)
	wantAt(t, saved, 0, "Mb.")
	wantAt(t, saved, last, "MbM")
}

// Four threads on two mounts own every fourth byte each. They store to those and write them, append
// to the file, and do whatever makes the kernel drop pages or write them back.
func testTwoMountsSharePages(t *testing.T, d dirs) {
	const threads, size = 4, 2*page + 1000
	want := make([]byte, size)
	write(t, d.a+"/tiles", string(want))
	var tasks []func() error
	var files []*os.File
	for thread := range threads {
		path := []string{d.a, d.b}[thread%2] + "/tiles"
		file, log := open(t, path, os.O_RDWR|thread/2*syscall.O_DSYNC), open(t, path, os.O_WRONLY|os.O_APPEND)
		memory := mapShared(t, file, size)
		files = append(files, file, log)
		tasks = append(tasks, repeat(4*time.Second, func(int) (err error) {
			switch at := rand.IntN(size/threads)*threads + thread; rand.IntN(8) {
			case 0:
				err = unix.Msync(memory, unix.MS_SYNC)
			case 1:
				_, err = os.ReadFile(path)
			case 2:
				_, err = log.WriteString("appended")
			case 3, 4:
				want[at]++
				_, err = file.WriteAt(want[at:at+1], int64(at))
			default:
				want[at]++
				memory[at] = want[at]
			}
			return err
		}))
	}
	together(t, tasks...)
	for _, file := range files {
		check(t, file.Sync())
	}
	if got := read(t, d.a+"/tiles"); got[:size] != string(want) || strings.ReplaceAll(got[size:], "appended", "") != "" {
		t.Fatal("a store, a write or an append has been undone")
	}
}
