//go:build knownbugs

package mounts

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestAMapperCanBeKilledDuringAnOutage(t *testing.T) {
	known.RacyBug(t, "killed-mapper-waits-for-the-servers", func(t *testing.T) {
		testKilledMapper(t, labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2}), local.Store, 300<<20, 5*time.Second)
	})
}

// scatteredMapper leaves a gap after each page, so that each has a write-back of its own.
const scatteredMapper = `
import mmap, os, sys
memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
memory[::8192] = b"x" * (len(memory) // 8192)
memory.flush()
`

func TestAMapperOnAFullClusterHoldsUpNoReaderAndCanBeKilled(t *testing.T) {
	known.RacyBug(t, "killed-mapper-waits-for-the-servers", func(t *testing.T) {
		labtest.NeedTool(t, "python3")
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, StoreCapacity: 32 << 20})
		top, other := cluster.MountPath(1), cluster.MountPath(0)
		write(t, other+"/texture", random(4<<20))
		write(t, other+"/cache", "")
		check(t, errors.Join(os.Truncate(other+"/cache", 96<<20), os.Mkdir(other+"/.snap/s", 0o755)))
		mapper := exec.Command("python3", "-c", scatteredMapper, top+"/cache")
		check(t, mapper.Start())
		time.Sleep(5 * time.Second) // If the stores are not full by then, the test only shows less.
		check(t, mapper.Process.Kill())
		ended := make(chan string, 2)
		go func() { _ = mapper.Wait(); ended <- "the exit" }()
		go func() { _, _ = os.ReadFile(top + "/.snap/s/texture"); ended <- "the read" }()
		if time.Sleep(5 * time.Second); len(ended) < 2 {
			t.Errorf("of the exit and a read of another file, %d have ended", len(ended))
		}
		check(t, cluster.Kill(secondMount))
	})
}

// flagAppender appends by RWF_APPEND, while one child stores to the last byte and another starts write-backs.
const flagAppender = `
import ctypes, multiprocessing, os, random, sys, time
libc, long, end, size = ctypes.CDLL(None), ctypes.c_long, time.time() + 20, multiprocessing.RawValue("l", 5)
libc.mmap.restype = ctypes.c_void_p
def flush(file):
    while time.time() < end: libc.sync_file_range(file, long(0), long(0), 2)
def store(file):
    memory = libc.mmap(None, long(1 << 30), 3, 1, file, long(0))
    while time.time() < end: ctypes.memset(memory + size.value - 1, 77, 1); time.sleep(1e-4)
children = [multiprocessing.get_context("fork").Process(target=job, args=[os.open(sys.argv[1], os.O_RDWR)]) for job in (flush, store)]
for child in children: child.start()
log = os.open(sys.argv[1], os.O_WRONLY | os.O_SYNC)
while time.time() < end: size.value += os.pwritev(log, [b"x" * random.choice([7, 300, 5000])], -1, os.RWF_APPEND)
for child in children: child.join()
sys.exit(any(child.exitcode for child in children))
`

func TestAMappingFollowsItsOwnMountsCachedAppends(t *testing.T) {
	known.RacyBug(t, "mapper-gets-sigbus-beside-its-own-mounts-append", func(t *testing.T) {
		labtest.NeedTool(t, "python3")
		log := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}).MountPath(0) + "/log"
		write(t, log, "first")
		check(t, exec.Command("python3", "-c", flagAppender, log).Run())
	})
}

// The source lies on another mount, so that of the mapping gets no request for the read.
func TestAnUnseenReadIntoAMappingSurvivesTheDropOfItsPages(t *testing.T) {
	known.Bug(t, "mount-read-into-mapping-lost", func(t *testing.T) {
		fill := func(source *os.File, memory []byte) error { _, err := source.Read(memory); return err }
		playAll(t, scenario{"an mmap", func(t *testing.T, d dirs) {
			testStalledReadIntoMapping(t, d, d.b, fill, mapBriefly)
		}}, scenario{"a resize", func(t *testing.T, d dirs) {
			testStalledReadIntoMapping(t, d, d.b, fill, func(target *os.File) error { return target.Truncate(5 * page) })
		}}, scenario{"another mount's change", func(t *testing.T, d dirs) {
			testStalledReadIntoMapping(t, d, d.b, fill, func(*os.File) error {
				_ = os.Truncate(d.b+"/copy", 5*page) // A refusal would lose nothing.
				return nil
			})
		}})
	})
}
