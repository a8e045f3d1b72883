package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// The second record has some bytes of the first, so a comparison with the page as it was read would miss those.
func TestAMappedWriteReplacesAnotherMountsRecordWhole(t *testing.T) {
	const first, theirs, last = "node=AAAA frame=1", "node=BBBB frame=2", "node=AAAA frame=3"
	byWrite := func(t *testing.T, path string) { writeAt(t, open(t, path, os.O_WRONLY|os.O_SYNC), 0, theirs) }
	byMapping := func(t *testing.T, path string) {
		memory := mapShared(t, open(t, path, os.O_RDWR), page)
		copy(memory, theirs)
		check(t, unix.Msync(memory, unix.MS_SYNC))
	}
	byLoad := func(t *testing.T, _ *os.File, memory []byte) { wantLoad(t, memory, 5, 'A') }
	padding := strings.Repeat(".", page-len(first))
	var scenarios []scenario
	for name, c := range map[string]struct {
		bringIn func(*testing.T, *os.File, []byte)
		change  func(*testing.T, string)
	}{
		"after a load":            {byLoad, byWrite},
		"after another's mapping": {byLoad, byMapping},
		"after a store": {func(t *testing.T, _ *os.File, memory []byte) {
			copy(memory, first)
		}, byWrite},
		"after an msync": {func(t *testing.T, _ *os.File, memory []byte) {
			copy(memory, first)
			check(t, unix.Msync(memory, unix.MS_SYNC))
		}, byWrite},
		"after a reader's load": {func(t *testing.T, file *os.File, _ []byte) {
			byLoad(t, file, mapToRead(t, open(t, file.Name(), os.O_RDONLY), page))
		}, byWrite},
		"after a cached write": {func(t *testing.T, file *os.File, _ []byte) {
			writeAt(t, open(t, file.Name(), os.O_WRONLY|os.O_SYNC), 0, first+padding)
		}, byWrite},
	} {
		scenarios = append(scenarios, scenario{name, func(t *testing.T, d dirs) {
			write(t, d.a+"/record", first+padding)
			file := open(t, d.a+"/record", os.O_RDWR)
			memory := mapShared(t, file, page)
			c.bringIn(t, file, memory)
			c.change(t, d.b+"/record")
			copy(memory, last)
			check(t, unix.Msync(memory, unix.MS_SYNC))
			wantFile(t, d.b+"/record", last+padding)
		}})
	}
	playAll(t, scenarios...)
}

func TestMappedPagesHaveTheirLeaseAfterARemount(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine, theirs := cluster.MountPath(0)+"/record", cluster.MountPath(1)+"/record"
	write(t, mine, "AA1")
	memory, other := mapShared(t, open(t, mine, os.O_RDWR), page), open(t, theirs, os.O_RDWR|os.O_SYNC)
	wantLoad(t, memory, 0, 'A')
	check(t, exec.Command(labtest.Binary(t), "remount", cluster.MountPath(0)).Run())
	wantLoad(t, memory, 0, 'A')
	writeAt(t, other, 0, "BB2")
	copy(memory, "AA3")
	check(t, unix.Msync(memory, unix.MS_SYNC))
	wantFile(t, theirs, "AA3")
}

func TestAPauseCostsNoWriteToAMappingThatIsMadeWritableMeanwhile(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine, theirs := cluster.MountPath(0)+"/record", cluster.MountPath(1)+"/record"
	write(t, mine, "AA1")
	memory, other := mapToRead(t, open(t, mine, os.O_RDWR), page), open(t, theirs, os.O_WRONLY)
	writeAt(t, other, 0, "AA1")                        // It has room at the stores from now on.
	for _, store := range cluster.Nodes(local.Store) { // So that the write is not committed before the pause.
		check(t, cluster.Pause(store))
	}
	writeAt(t, other, 0, "BB2")
	check(t, cluster.Pause(secondMount))
	for _, store := range cluster.Nodes(local.Store) {
		check(t, cluster.Resume(store))
	}
	stored := beginLateStore(t, memory, 'A') // A merge would miss this, since the committed page has that value.
	time.Sleep(5 * time.Second)              // A read would have its bytes by now.
	check(t, errors.Join(cluster.Resume(secondMount), other.Close(), <-stored, unix.Msync(memory, unix.MS_SYNC)))
	wantFile(t, theirs, "AB2")
}

// A mapped write that waits for the lease in its fault, and not in its write-back, holds up no other change.
func TestEveryMappedWriteWaitsForAnUnreachableWriter(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	store := func(_ *testing.T, _ *os.File, memory []byte) { memory[0] = 'a' }
	lock := func(t *testing.T, file *os.File, _ []byte) {
		check(t, byFlock(unix.LOCK_EX)(open(t, file.Name()+".lock", os.O_CREATE|os.O_RDWR)))
	}
	for name, c := range map[string]struct {
		early, late func(*testing.T, *os.File, []byte)
		begin       func(*testing.T, []byte, byte) <-chan error
	}{
		"after a mapped write":           {early: store, begin: beginStore},
		"after a mapped write, mprotect": {early: store, begin: beginLateStore},
		"under a lock":                   {late: lock, begin: beginStore},
		"under a lock, mprotect":         {late: lock, begin: beginLateStore},
		"the first, mprotect":            {begin: beginLateStore},
	} {
		t.Run(name, func(t *testing.T) {
			mine, theirs := cluster.MountPath(0)+"/"+name, cluster.MountPath(1)+"/"+name
			write(t, mine, "..")
			file := open(t, mine, os.O_RDWR)
			memory := mapShared(t, file, page)
			if c.early != nil {
				c.early(t, file, memory)
			}
			other := open(t, theirs, os.O_WRONLY)
			writeAt(t, other, 1, "b")
			check(t, cluster.Pause(secondMount))
			defer cluster.Resume(secondMount)
			if c.late != nil {
				c.late(t, file, memory)
			}
			stored := c.begin(t, memory, 'c')
			select {
			case <-stored:
				t.Fatal("a mapped write has been accepted without the lease")
			case <-time.After(4 * time.Second): // A reader would have its page by now.
			}
			within(t, 5*time.Second, "a change", func() error { return os.Mkdir(mine+".done", 0o755) })
			check(t, errors.Join(cluster.Resume(secondMount), <-stored, other.Close(), unix.Msync(memory, unix.MS_SYNC)))
			wantFile(t, theirs, "cb")
		})
	}
}

func TestAPageFaultThatWaitsHoldsUpNoReaderAndNoOtherSave(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	dir := cluster.MountPath(0)
	write(t, dir+"/f", "..")
	memory := mapShared(t, open(t, dir+"/f", os.O_RDWR), page)
	memory[0] = 'a'
	other := open(t, cluster.MountPath(1)+"/f", os.O_WRONLY)
	writeAt(t, other, 1, "b")
	check(t, cluster.Pause(secondMount))
	defer cluster.Resume(secondMount)
	stored := beginStore(t, memory, 'c')
	select {
	case <-stored:
		t.Fatal("a mapped write has been accepted without the lease")
	case <-time.After(time.Second):
	}
	within(t, 20*time.Second, "the other calls", func() error {
		_, err := os.ReadFile(dir + "/f")
		return errors.Join(err, os.Chmod(dir+"/f", 0o600), os.Rename(dir+"/f", dir+"/g"), os.WriteFile(dir+"/other", nil, 0o644))
	})
	check(t, errors.Join(cluster.Resume(secondMount), <-stored, other.Close(), unix.Msync(memory, unix.MS_SYNC)))
	wantFile(t, cluster.MountPath(1)+"/g", "cb")
}

// beginStore has the kernel set a mapping's first byte. A fault in this process's own code would hold up its collector.
func beginStore(t *testing.T, memory []byte, value byte) <-chan error {
	var pipe [2]int
	check(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	_, err := unix.Write(pipe[1], []byte{value})
	check(t, errors.Join(err, unix.Close(pipe[1])))
	stored := make(chan error, 1)
	go func() {
		_, err := unix.Read(pipe[0], memory[:1])
		stored <- errors.Join(err, unix.Close(pipe[0]))
	}()
	return stored
}

// Nothing here opens the file again, takes a lock or asks for its attributes.
func TestPagesFollowAnotherMountsChangesUnasked(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"a mapping", func(t *testing.T, d dirs) {
		write(t, d.b+"/status", "0")
		view, other := mapToRead(t, open(t, d.a+"/status", os.O_RDONLY), page), open(t, d.b+"/status", os.O_WRONLY|os.O_SYNC)
		for _, next := range []string{"1", "2"} {
			wantLoad(t, view, 0, next[0]-1)
			writeAt(t, other, 0, next)
			labtest.Eventually(t, 20*time.Second, func() error {
				if got, err := load(view, 0); err != nil || got != next[0] {
					return errors.Join(err, fmt.Errorf("the mapping shows %q", got))
				}
				return nil
			})
		}
	}})
}

// crossedCopier writes its own file's mapping into the other file, and then stores to a page that it has just read.
const crossedCopier = `
import mmap, os, sys
memory, other = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0), os.open(sys.argv[2], os.O_WRONLY | int(sys.argv[3]))
for turn, _ in enumerate(sys.stdin):
    assert os.pwrite(other, memory, 0) == len(memory)
    memory[-16:] = bytes([turn]) * 16
    memory.flush()
    print(flush=True)
`

func TestMountsCopyFromTheirMappingsIntoEachOthersFiles(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "python3")
	playAll(t, scenario{"direct", func(t *testing.T, d dirs) { testCrossedCopies(t, d, 0) }},
		scenario{"synchronous", func(t *testing.T, d dirs) { testCrossedCopies(t, d, os.O_SYNC) }})
	t.Run("untraced", func(t *testing.T) {
		cluster := startUntraced(t)
		testCrossedCopies(t, dirs{cluster.MountPath(0), cluster.MountPath(1)}, 0)
	})
}

func testCrossedCopies(t *testing.T, d dirs, flags int) {
	const size, stored = 4 << 20, 16
	even, odd := make([]byte, size), make([]byte, size) // The lowest bit tells a byte's origin, and the others its place.
	for i := range size {
		even[i], odd[i] = byte(i%127*2), byte(i%127*2+1)
	}
	write(t, d.a+"/f", string(even))
	write(t, d.b+"/g", string(odd))
	var orders []io.Writer
	var answers []io.Reader
	for _, files := range [][2]string{{d.a + "/f", d.a + "/g"}, {d.b + "/g", d.b + "/f"}} {
		copier := exec.Command("python3", "-c", crossedCopier, files[0], files[1], fmt.Sprint(flags))
		copier.Stderr = os.Stderr
		in, inErr := copier.StdinPipe()
		out, outErr := copier.StdoutPipe()
		check(t, errors.Join(inErr, outErr, copier.Start()))
		defer func() { check(t, errors.Join(in.Close(), copier.Wait())) }()
		orders, answers = append(orders, in), append(answers, out)
	}
	for turn := range 4 {
		within(t, 14*time.Second, "the copies", func() error { // After 15 s the writes would be cut.
			_, err := fmt.Fprintln(io.MultiWriter(orders...))
			for _, out := range answers {
				_, readErr := out.Read(make([]byte, 1))
				err = errors.Join(err, readErr)
			}
			return err
		})
		f, g, store := read(t, d.b+"/f"), read(t, d.a+"/g"), strings.Repeat(string(rune(turn)), stored)
		// The earlier store can be covered by the other copy.
		if len(f) != size || len(g) != size || !strings.HasSuffix(f, store) && !strings.HasSuffix(g, store) {
			t.Fatalf("the files have %d and %d bytes, or neither has the last store", len(f), len(g))
		}
		for i := range size - stored {
			if f[i]|1 != odd[i] || g[i]|1 != odd[i] || turn == 0 && f[i] == even[i] && g[i] == odd[i] {
				t.Fatalf("at %d the files have %d and %d", i, f[i], g[i])
			}
		}
	}
}

func TestAPauseOfAnotherMapperCostsNoMappedWrite(t *testing.T) {
	testStoreBesidePausedWriter(t, os.O_RDWR)
}

func TestAPauseOfAPlainWriterCostsNoMappedWrite(t *testing.T) {
	testStoreBesidePausedWriter(t, os.O_WRONLY)
}

func testStoreBesidePausedWriter(t *testing.T, flags int) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine, theirs := cluster.MountPath(0)+"/slots", cluster.MountPath(1)+"/slots"
	write(t, mine, "..")
	memory, other := mapShared(t, open(t, mine, os.O_RDWR), page), open(t, theirs, flags)
	if flags == os.O_RDWR {
		mapShared(t, other, page)[1] = 'b'
	} else {
		writeAt(t, other, 1, "b")
	}
	check(t, cluster.Pause(secondMount))
	stored := beginStore(t, memory, 'a')
	time.Sleep(5 * time.Second) // A reader would have its page by now.
	check(t, errors.Join(cluster.Resume(secondMount), <-stored, other.Close(), unix.Msync(memory, unix.MS_SYNC)))
	wantFile(t, theirs, "ab")
}

func TestAnotherProgramsLoadCostsNoMappedWrite(t *testing.T) {
	labtest.NeedTool(t, "python3")
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine, theirs := cluster.MountPath(0)+"/slots", cluster.MountPath(1)+"/slots"
	write(t, mine, "..")
	memory, other := mapShared(t, open(t, mine, os.O_RDWR), page), open(t, theirs, os.O_WRONLY)
	viewer := exec.Command("python3", "-uc", `import mmap, os, sys
view = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(); sys.stdin.read(); view[0]`, mine)
	order, orderErr := viewer.StdinPipe()
	answer, answerErr := viewer.StdoutPipe()
	check(t, errors.Join(orderErr, answerErr, viewer.Start()))
	_, err := answer.Read(make([]byte, 1))
	writeAt(t, other, 1, "?")
	check(t, errors.Join(err, cluster.Pause(secondMount), order.Close()))
	time.Sleep(5 * time.Second) // The viewer would have its page by now, if it were alone.
	stored := beginStore(t, memory, 'a')
	check(t, cluster.Resume(secondMount))
	writeAt(t, other, 1, "b")
	check(t, errors.Join(<-stored, viewer.Wait(), other.Close(), unix.Msync(memory, unix.MS_SYNC)))
	wantFile(t, theirs, "ab")
}

func TestAFirstMappedWriteBesideAnUnreachableWriterDelaysNoChange(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	top := cluster.MountPath(0)
	write(t, top+"/frame", "..")
	memory := mapShared(t, open(t, top+"/frame", os.O_RDWR), page)
	writeAt(t, open(t, cluster.MountPath(1)+"/frame", os.O_WRONLY), 1, ".")
	check(t, cluster.Pause(secondMount))
	defer cluster.Resume(secondMount)
	stored, ended := beginStore(t, memory, 'x'), make(chan struct{})
	go func() {
		<-stored
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(10 * time.Second):
	}
	within(t, 5*time.Second, "a change", func() error { return os.Mkdir(top+"/done", 0o755) })
	// A store that outlasted its mapping would land in whatever gets that address next.
	check(t, cluster.Resume(secondMount))
	<-ended
}

func TestANewReaderOfAMappedFileWaitsForNoUnreachableWriter(t *testing.T) {
	needDirectReads(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine := cluster.MountPath(0) + "/f"
	write(t, mine, "..")
	mapShared(t, open(t, mine, os.O_RDWR), page)[0] = 'a'
	writeAt(t, open(t, cluster.MountPath(1)+"/f", os.O_WRONLY), 1, "b")
	check(t, cluster.Pause(secondMount))
	defer cluster.Resume(secondMount)
	within(t, 20*time.Second, "the read", func() error { _, err := os.ReadFile(mine); return err })
}

func needDirectReads(t *testing.T) {
	if readsThroughPages(t) {
		t.Skip("this kernel reads through its cache, as TestCachedReadsOfShrinkingFiles does")
	}
}

// Each mount's write keeps the lease that a page fault on the other awaits, but neither write needs that page.
func TestCrossedPlainWritesCostNoBystanderItsMappedWrite(t *testing.T) {
	needProcfs(t)
	playAll(t, scenario{"stalled", func(t *testing.T, d dirs) { testCrossedPlainWrites(t, d, time.Second) }},
		scenario{"for long, with many mappings", func(t *testing.T, d dirs) {
			for range 10000 {
				memory, err := unix.Mmap(-1, 0, page, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
				check(t, err)
				defer unix.Munmap(memory)
			}
			testCrossedPlainWrites(t, d, 2500*time.Millisecond)
		}})
}

func TestUnseenWritesThatStallCostNoBystanderItsMappedWrite(t *testing.T) {
	playUntraced(t, scenario{"stalled", func(t *testing.T, d dirs) { testCrossedPlainWrites(t, d, 2500*time.Millisecond) }})
}

func testCrossedPlainWrites(t *testing.T, d dirs, stall time.Duration) {
	write(t, d.a+"/f", "..")
	write(t, d.b+"/g", "..")
	f, g := mapShared(t, open(t, d.a+"/f", os.O_RDWR), page), mapShared(t, open(t, d.b+"/g", os.O_RDWR), page)
	duringAWrite := func(path string, meanwhile func()) {
		file := open(t, path, os.O_WRONLY)
		source, play := stallingWrite(t)
		play(func() error { _, err := file.WriteAt(source, 1); return err }, func() error { meanwhile(); return nil })
	}
	var first, second <-chan error
	duringAWrite(d.a+"/g", func() {
		duringAWrite(d.b+"/f", func() {
			first, second = beginStore(t, f, 'a'), beginStore(t, g, 'b')
			time.Sleep(stall) // A ring would have been found by now.
		})
	})
	check(t, errors.Join(<-first, <-second, unix.Msync(f, unix.MS_SYNC), unix.Msync(g, unix.MS_SYNC)))
	wantAt(t, open(t, d.b+"/f", os.O_RDONLY), 0, "ax")
	wantAt(t, open(t, d.a+"/g", os.O_RDONLY), 0, "bx")
}

// besideAPausedWriter returns the top of a mount, whose file "cache" has 128 MiB.
func besideAPausedWriter(t *testing.T) (top string, resume func()) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	theirs := cluster.MountPath(1) + "/cache"
	write(t, theirs, "")
	check(t, os.Truncate(theirs, 128<<20))
	writeAt(t, open(t, theirs, os.O_WRONLY), 0, "b")
	check(t, cluster.Pause(secondMount))
	return cluster.MountPath(0), func() { check(t, cluster.Resume(secondMount)) }
}

func TestAPrefetchThatWaitsForAnUnreachableWriterHoldsUpNoOtherFile(t *testing.T) {
	top, resume := besideAPausedWriter(t)
	defer resume()
	write(t, top+"/other", ".")
	cache, other := open(t, top+"/cache", os.O_RDWR), mapShared(t, open(t, top+"/other", os.O_RDWR), page)
	mapShared(t, cache, page)
	other[0] = 'x'
	within(t, 20*time.Second, "a prefetch and another file's msync", func() (err error) {
		for at := int64(0); at < 128<<20 && err == nil; at += 256 << 10 {
			err = unix.Fadvise(int(cache.Fd()), at, 4*page, unix.FADV_WILLNEED)
		}
		return errors.Join(err, unix.Msync(other, unix.MS_SYNC))
	})
}

// beginLoad is beginStore's counterpart.
func beginLoad(t *testing.T, memory []byte) <-chan error {
	sink, loaded := open(t, t.TempDir()+"/sink", os.O_CREATE|os.O_WRONLY), make(chan error, 1)
	go func() {
		_, err := sink.Write(memory[:1])
		loaded <- err
	}()
	return loaded
}

// beginLateStore is beginStore for a mapping that is writable only once its page has come in.
func beginLateStore(t *testing.T, memory []byte, value byte) <-chan error {
	check(t, unix.Mprotect(memory, unix.PROT_READ))
	loaded, stored := beginLoad(t, memory), make(chan error, 1)
	go func() {
		err := errors.Join(<-loaded, unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE))
		stored <- errors.Join(err, <-beginStore(t, memory, value))
	}()
	return stored
}

// Each mount copies its mapping into the other's file. The first copy stalls once for the second to begin, and once for a store.
func TestCrossedCopiesCostNoOtherThreadItsMappedWrite(t *testing.T) {
	const half = 1 << 20
	copies := scenario{"copies", func(t *testing.T, d dirs) {
		write(t, d.a+"/f", strings.Repeat("f", 2*half))
		write(t, d.b+"/g", strings.Repeat("g", 2*half))
		f, g := mapShared(t, open(t, d.a+"/f", os.O_RDWR), 2*half), mapShared(t, open(t, d.b+"/g", os.O_RDWR), 2*half)
		toF, toG := open(t, d.b+"/f", os.O_WRONLY), open(t, d.a+"/g", os.O_WRONLY)
		wantLoad(t, f, 0, 'f')
		wantLoad(t, g, 0, 'g')
		copied := make(chan error, 2)
		beginCopy := func(file *os.File, buffers ...[]byte) {
			go func() {
				n, err := unix.Pwritev(int(file.Fd()), buffers, 0)
				if n < 2*half {
					err = errors.Join(err, io.ErrShortWrite)
				}
				copied <- errors.Join(err, file.Sync())
			}()
		}
		first, awaitFirst, resumeFirst := stallingPage(t)
		second, awaitSecond, resumeSecond := stallingPage(t)
		theirs, _, resumeTheirs := stallingPage(t)
		beginCopy(toG, make([]byte, half), first, f[half:][:page], second, f[half+page:])
		awaitFirst()
		beginCopy(toF, make([]byte, half), theirs, g[half:])
		time.Sleep(time.Second) // If the second copy has not got as far as it can by then, the test only shows less.
		resumeFirst()
		resumeTheirs()
		awaitSecond()
		err := <-beginStore(t, f[half:], 'S')
		resumeSecond()
		check(t, errors.Join(err, <-copied, <-copied, unix.Msync(f, unix.MS_SYNC), unix.Msync(g, unix.MS_SYNC)))
	}}
	playAll(t, copies)
	t.Run("untraced", func(t *testing.T) { playUntraced(t, copies) })
}

// stallingPage returns memory at which a call stalls.
func stallingPage(t *testing.T) (memory []byte, awaitStall, resume func()) {
	memory, err := unix.Mmap(-1, 0, page, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	awaitStall, resume = stallAt(t, memory)
	return memory, awaitStall, resume
}

// Neither mapping has a page when the copies begin, so they do not take its lease first.
func TestARingOfCopiesThatHasFormedEndsWithATrueCount(t *testing.T) {
	needProcfs(t)
	const half = 1 << 20
	playAll(t, scenario{"ring", func(t *testing.T, d dirs) {
		old, head := strings.Repeat(".", 3*half), strings.Repeat("x", half)
		write(t, d.a+"/f", old)
		write(t, d.b+"/g", old)
		var counts [2]int
		var resumes []func()
		copied := make(chan error, 2)
		for i, files := range [][2]string{{d.a + "/f", d.a + "/g"}, {d.b + "/g", d.b + "/f"}} {
			source, target := mapShared(t, open(t, files[0], os.O_RDWR), 3*half), open(t, files[1], os.O_WRONLY)
			stall, awaitStall, resume := stallingPage(t)
			go func() {
				var err error
				counts[i], err = unix.Pwritev(int(target.Fd()), [][]byte{[]byte(head), stall, source[2*half:]}, 0)
				copied <- errors.Join(err, target.Sync())
			}()
			awaitStall()
			resumes = append(resumes, resume)
		}
		for _, resume := range resumes {
			resume()
		}
		within(t, 14*time.Second, "the copies", func() error { return errors.Join(<-copied, <-copied) }) // After 15 s they would be cut.
		whole := head + string(make([]byte, page)) + old[:half]
		if min(counts[0], counts[1]) == len(whole) {
			t.Error("neither copy was ended early")
		}
		wantFile(t, d.b+"/g", whole[:counts[0]]+old[counts[0]:])
		wantFile(t, d.a+"/f", whole[:counts[1]]+old[counts[1]:])
	}})
}
