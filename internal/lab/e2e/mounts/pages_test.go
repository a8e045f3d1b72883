package mounts

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

var pageScenarios = []scenario{
	{"any close confirms a mapping's stores", testTwoMappings},
	{"stores and writes share a page", testStoresBesideWrites},
	{"stores and writes take turns at one byte", testStoresAfterWrites},
	{"a mapped counter under a lock", testMappedCounter},
	{"an open descriptor sees new bytes under an old mtime", testRestoredMtime},
	{"it sees them after its own append too", testRestoredMtimeAfterAppend},
	{"a mapped file is renamed by another client", testRenamedMapping},
	{"times and sizes follow writes beside a mapping", testTimesBesideMapping},
	{"writes are whole", testWholeWritesOfAllKinds},
}

// TestPageCache covers mappings, cached pages and split writes. If root runs it, the
// first mount may not trace its callers.
func TestPageCache(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node.Index == 0 {
			untrace(node, cmd)
		}
	}})
	for _, s := range pageScenarios {
		t.Run(s.name, func(t *testing.T) {
			d := dirs{filepath.Join(cluster.MountPath(0), s.name), filepath.Join(cluster.MountPath(1), s.name)}
			check(t, os.Mkdir(d.a, 0o755))
			s.run(t, d)
		})
	}
	t.Run("a mount that dies while it drops pages frees its callers", func(t *testing.T) { testKillDuringNotify(t, cluster) })
}

const page = 4096

// writerKinds are the ways to open a file for writing that take different paths in the kernel.
var writerKinds = []struct {
	name  string
	flags int
}{{"O_RDWR", os.O_RDWR}, {"O_WRONLY", os.O_WRONLY}, {"O_DSYNC", os.O_WRONLY | syscall.O_DSYNC}}

func mapShared(t *testing.T, file *os.File, size int) []byte {
	t.Helper()
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	t.Cleanup(func() { check(t, unix.Munmap(memory)) })
	return memory
}

// unmap ends a mapping early. It keeps the addresses, or the cleanup could end another test's mapping.
func unmap(memory []byte) error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&memory[0]), uintptr(len(memory)), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_FIXED)
	return err
}

// The kernel writes a page back through whichever mapped descriptor it likes.
func testTwoMappings(t *testing.T, d dirs) {
	for closed := range 3 {
		name := fmt.Sprint("/cache", closed)
		write(t, d.a+name, random(page))
		files := []*os.File{open(t, d.a+name, os.O_RDWR), open(t, d.a+name, os.O_RDWR), open(t, d.a+name, os.O_RDONLY)}
		memories := [][]byte{mapShared(t, files[0], page), mapShared(t, files[1], page)}
		want := random(page)
		copy(memories[closed%2], want)
		check(t, errors.Join(unmap(memories[closed%2]), files[closed].Close()))
		check(t, os.Mkdir(d.b+"/.snap"+name, 0o755))
		wantFile(t, d.b+"/.snap"+name+name, want)
	}
}

// One thread stores to the even words of a file and another writes the odd ones, each
// word once. Others make the kernel write pages back and ask for attributes meanwhile.
func testStoresBesideWrites(t *testing.T, d dirs) {
	const size, word = 2 * page, 8
	for _, kind := range writerKinds {
		t.Run(kind.name, func(t *testing.T) {
			path := d.a + "/" + kind.name
			writer := open(t, path, os.O_CREATE|kind.flags)
			check(t, writer.Truncate(size))
			mapped := open(t, path, os.O_RDWR)
			memory, want := mapShared(t, mapped, size), []byte(random(size))
			var reached atomic.Int64
			meanwhile := func(step func(at int64) error) func() error {
				return func() (err error) {
					for at := reached.Load(); at < size && err == nil; at = reached.Load() {
						err = step(at)
						time.Sleep(20 * time.Microsecond)
					}
					return err
				}
			}
			var stored int64
			store := func(until int64) error {
				for ; stored <= min(until, size-2*word); stored += 2 * word {
					copy(memory[stored:][:word], want[stored:])
				}
				copy(memory[stored-2*word:][:word], want[stored-2*word:]) // It keeps the page dirty.
				return nil
			}
			together(t, func() (err error) {
				defer reached.Store(size)
				for at := int64(0); at < size && err == nil; at += 2 * word {
					reached.Store(at)
					_, err = writer.WriteAt(want[at+word:][:word], at+word)
				}
				return err
			},
				meanwhile(store),
				meanwhile(func(int64) error { return unix.SyncFileRange(int(mapped.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) }),
				meanwhile(func(int64) error { return unix.Fstat(int(mapped.Fd()), new(unix.Stat_t)) }),
				meanwhile(func(int64) error { return unix.Stat(path, new(unix.Stat_t)) }),
			)
			check(t, errors.Join(store(size), mapped.Sync()))
			for view, got := range map[string][]byte{"the mapping": memory, "the other mount": []byte(read(t, d.b+"/"+kind.name))} {
				var lost [2]int
				for at := 0; at < size; at += word {
					if !bytes.Equal(got[at:][:word], want[at:][:word]) {
						lost[at/word%2]++
					}
				}
				if lost != [2]int{} {
					t.Errorf("%s lacks %d stores and %d writes, of %d each", view, lost[0], lost[1], size/word/2)
				}
			}
		})
	}
}

// The later of a store and a write must win, even if it puts an earlier value back.
func testStoresAfterWrites(t *testing.T, d dirs) {
	for _, kind := range writerKinds {
		writer := open(t, d.a+"/"+kind.name, os.O_CREATE|kind.flags)
		check(t, writer.Truncate(page))
		mapped := open(t, d.a+"/"+kind.name, os.O_RDWR)
		memory := mapShared(t, mapped, page)
		for i := range 40 {
			memory[i] = 's'
			writeAt(t, writer, int64(i), "w")
			if memory[i] != 'w' {
				t.Fatalf("%s: the mapping shows %q after a write", kind.name, memory[i])
			}
			if i%2 == 1 {
				memory[i] = 's'
			}
		}
		check(t, mapped.Close())
		wantAt(t, open(t, d.b+"/"+kind.name, os.O_RDONLY), 0, string(bytes.Repeat([]byte("ws"), 20)))
	}
}

func testMappedCounter(t *testing.T, d dirs) {
	const turns = 10
	write(t, d.a+"/counter", string(make([]byte, page)))
	var tasks []func() error
	for _, mount := range []string{d.a, d.b} {
		file := open(t, mount+"/counter", os.O_RDWR)
		memory := mapShared(t, file, page)
		tasks = append(tasks, func() (err error) {
			for i := 0; i < turns && err == nil; i++ {
				err = unix.Flock(int(file.Fd()), unix.LOCK_EX)
				memory[0]++
				err = errors.Join(err, unix.Msync(memory, unix.MS_SYNC), unix.Flock(int(file.Fd()), unix.LOCK_UN))
			}
			return err
		})
	}
	together(t, tasks...)
	wantAt(t, open(t, d.a+"/counter", os.O_RDONLY), 0, string(rune(2*turns)))
}

func testRestoredMtime(t *testing.T, d dirs) {
	moment := time.Unix(1e9, 0)
	rewrite := func(name, text string) {
		file := open(t, d.a+name, os.O_CREATE|os.O_WRONLY)
		writeAt(t, file, 0, text)
		check(t, errors.Join(file.Close(), os.Chtimes(d.a+name, moment, moment)))
	}
	var readers []*os.File
	for _, name := range []string{"/idle", "/looked-up"} {
		rewrite(name, "old")
		readers = append(readers, open(t, d.b+name, os.O_RDONLY))
		wantAt(t, readers[len(readers)-1], 0, "old")
		rewrite(name, "new")
	}
	// Lookups renew the attributes, so that a read need never ask for them.
	check(t, repeat(1100*time.Millisecond, func(int) error {
		time.Sleep(10 * time.Millisecond)
		return unix.Access(d.b+"/looked-up", unix.F_OK)
	})())
	for _, reader := range readers {
		wantAt(t, reader, 0, "new")
	}
}

func testRestoredMtimeAfterAppend(t *testing.T, d dirs) {
	moment := time.Unix(1e9, 0)
	var readers []*os.File
	for _, kind := range writerKinds {
		mine, theirs := d.b+"/"+kind.name, d.a+"/"+kind.name
		write(t, mine, "old"+random(2*page))
		check(t, os.Chtimes(mine, moment, moment))
		reader, writer := open(t, mine, os.O_RDONLY), open(t, mine, kind.flags)
		open(t, mine, os.O_RDWR)
		wantAt(t, reader, 0, "old")
		writeAt(t, writer, 3*page, "more")
		check(t, writer.Sync())
		other := open(t, theirs, os.O_WRONLY)
		writeAt(t, other, 0, "new")
		check(t, errors.Join(other.Close(), os.Chtimes(theirs, moment, moment)))
		readers = append(readers, reader)
	}
	time.Sleep(1100 * time.Millisecond) // So far may an open descriptor lag.
	for _, reader := range readers {
		wantAt(t, reader, 0, "new")
	}
}

// The kernel may get a second inode for a file that it finds under a new name.
func testRenamedMapping(t *testing.T, d dirs) {
	for _, touched := range []bool{false, true} {
		name := fmt.Sprint("/", touched)
		write(t, d.a+"/first", "....")
		first := open(t, d.a+"/first", os.O_RDWR)
		memory := mapShared(t, first, page)
		if touched {
			memory[0] = 'a'
		}
		check(t, os.Rename(d.b+"/first", d.b+name))
		second := open(t, d.a+name, os.O_WRONLY)
		memory[0] = 'a'
		writeAt(t, second, 1, "b")
		memory[2] = 'c'
		if touched {
			mapShared(t, open(t, d.a+name, os.O_RDWR), page)[3] = 'd'
		} else {
			writeAt(t, second, 3, "d")
		}
		check(t, errors.Join(second.Sync(), first.Sync()))
		wantFile(t, d.b+name, "abcd")
	}
}

func testTimesBesideMapping(t *testing.T, d dirs) {
	for _, kind := range writerKinds {
		path := d.a + "/" + kind.name
		writer, mapped := open(t, path, os.O_CREATE|kind.flags), open(t, path, os.O_RDWR)
		for size := int64(1); size < 5; size++ {
			before := time.Now()
			writeAt(t, writer, size-1, "x")
			wantAt(t, mapped, size-1, "x")
			byHandle, err := mapped.Stat()
			byPath, pathErr := os.Stat(path)
			check(t, errors.Join(err, pathErr))
			for _, info := range []os.FileInfo{byHandle, byPath} {
				if info.Size() != size || info.ModTime().Before(before) {
					t.Fatalf("%s: after a write at %v, the size is %d and the mtime %v", kind.name, before, info.Size(), info.ModTime())
				}
			}
		}
	}
}

// Each write() puts its own number in every word of a file. Meanwhile another thread
// forces commits, as well as closing copies of the descriptor as a child process would.
func testWholeWritesOfAllKinds(t *testing.T, d dirs) {
	type shape struct {
		name          string
		flags         int
		size, buffers int
	}
	shapes := []shape{{"writev", os.O_WRONLY, 2 << 20, 256}, {"scattered O_DSYNC", os.O_WRONLY | syscall.O_DSYNC, 256 << 10, 1024}}
	for _, kind := range writerKinds {
		shapes = append(shapes, shape{kind.name, kind.flags, 2<<20 + 1000, 1})
	}
	for _, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			const offset = 1000
			file, other := open(t, d.a+"/"+s.name, os.O_CREATE|s.flags), open(t, d.a+"/other", os.O_CREATE|os.O_WRONLY)
			together(t, repeat(time.Second, func(i int) error {
				data := bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(i)), s.size/8+1)[8:]
				_, err := unix.Pwritev(int(file.Fd()), slices.Collect(slices.Chunk(data, s.size/s.buffers)), offset)
				return err
			}), repeat(time.Second, func(int) error {
				inherited, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
				return errors.Join(err, unix.Close(inherited))
			}), repeat(time.Second, func(int) error {
				_, err := other.WriteAt([]byte("x"), 0)
				return errors.Join(err, other.Sync())
			}), repeat(time.Second, func(i int) error {
				path := fmt.Sprint(d.b, "/.snap/", s.name, i)
				err := os.Mkdir(path, 0o755)
				data, readErr := os.ReadFile(path + "/" + s.name)
				if len(data) > 0 && !bytes.Equal(data[offset:], bytes.Repeat(data[offset:][:8], s.size/8)) {
					return fmt.Errorf("%s holds part of a write", path)
				}
				return errors.Join(err, readErr, os.Remove(path))
			}))
		})
	}
}

// A read that waits for the stores keeps its page locked. An open then makes the mount
// drop the file's pages, which waits for that lock. Only in recent kernels does a signal
// end that wait, so this test shows most under scripts/old-kernel.
func testKillDuringNotify(t *testing.T, cluster *local.Cluster) {
	mine, theirs := cluster.MountPath(0)+"/notify", cluster.MountPath(1)+"/notify"
	write(t, mine, random(3*page))
	for _, store := range cluster.Nodes(local.Store) {
		check(t, cluster.Pause(store))
		defer func() { check(t, cluster.Resume(store)) }()
	}
	ended := make(chan error, 2)
	start := func() {
		go func() { ended <- exec.Command("cat", theirs).Run() }()
		time.Sleep(time.Second) // If it has not got far enough by then, the test only shows less.
	}
	start()
	// The contents are new, and the attributes are what they were.
	info, err := os.Stat(mine)
	check(t, errors.Join(err, os.Truncate(mine, 2*page), os.Truncate(mine, 3*page)))
	check(t, os.Chtimes(mine, info.ModTime(), info.ModTime()))
	start()
	pid, _ := cluster.Process(local.Node{Kind: local.Mount, Index: 1})
	check(t, syscall.Kill(pid, syscall.SIGKILL))
	for range cap(ended) {
		select {
		case <-ended:
		case <-time.After(10 * time.Second):
			_ = unix.Unmount(cluster.MountPath(1), unix.MNT_FORCE)
			t.Fatal("a caller still waits for the dead mount")
		}
	}
}
