package mounts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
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

// It runs alone, since a fault that waits stops this process's collector.
func TestAPageThatIsReadBesideAnUnreachableWriterIsNotMerged(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	mine, theirs := cluster.MountPath(0)+"/record", cluster.MountPath(1)+"/record"
	write(t, mine, "AA1")
	memory, other := mapShared(t, open(t, mine, os.O_RDWR), page), open(t, theirs, os.O_WRONLY)
	writeAt(t, other, 0, "AA1")                        // It has room at the stores from now on.
	for _, store := range cluster.Nodes(local.Store) { // So that the write is not committed before the pause.
		check(t, cluster.Pause(store))
	}
	writeAt(t, other, 0, "BB2")
	check(t, cluster.Pause(secondMount))
	for _, store := range cluster.Nodes(local.Store) {
		check(t, cluster.Resume(store))
	}
	began := time.Now()
	wantLoad(t, memory, 0, 'A')
	if took := time.Since(began); took > 20*time.Second {
		t.Errorf("the load took %v", took)
	}
	copy(memory, "AA3")
	check(t, errors.Join(cluster.Resume(secondMount), other.Close()))
	wantErrno(t, unix.Msync(memory, unix.MS_SYNC), syscall.EIO)
	wantFile(t, theirs, "BB2")
}

// A mapped write that waits for the lease in its fault, and not in its write-back, holds up no other change.
func TestAMappingThatIsKnownToWriteWaitsForAnUnreachableWriter(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	for name, c := range map[string]struct {
		early, late func(*testing.T, *os.File, []byte)
	}{
		"by an earlier mapped write": {early: func(_ *testing.T, _ *os.File, memory []byte) { memory[0] = 'a' }},
		"by a lock": {late: func(t *testing.T, file *os.File, memory []byte) {
			wantLoad(t, memory, 0, '.')
			check(t, byFlock(unix.LOCK_EX)(open(t, file.Name()+".lock", os.O_CREATE|os.O_RDWR)))
		}},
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
			stored := beginStore(t, memory, 'c')
			select {
			case <-stored:
				t.Fatal("a mapped write has been accepted without the lease")
			case <-time.After(4 * time.Second): // A reader would have its page by now.
			}
			within(t, 15*time.Second, "a change", func() error { return os.Mkdir(mine+".done", 0o755) })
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
	t.Run("unseen", func(t *testing.T) {
		cluster := startInContainers(t)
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
