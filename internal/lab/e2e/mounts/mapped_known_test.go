//go:build knownbugs

package mounts

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestAnUntracedReadIntoAMappingSurvivesTheDropOfItsPages(t *testing.T) {
	known.Bug(t, "mount-read-into-mapping-lost", func(t *testing.T) {
		cluster := startInContainers(t)
		testStalledReadIntoMapping(t, dirs{cluster.MountPath(0), cluster.MountPath(1)}, func(source *os.File, memory []byte) error {
			_, err := source.Read(memory)
			return err
		}, mapBriefly)
	})
}

func TestATruncationThatKeepsTheSizeFollowsMappedWritesToItsOwnFile(t *testing.T) {
	known.RacyBug(t, "mount-mapped-store-missing-before-done", func(t *testing.T) {
		playAll(t, scenario{"ftruncate", func(t *testing.T, d dirs) {
			write(t, d.a+"/frame", ".")
			check(t, os.Chtimes(d.a+"/frame", time.Time{}, time.Unix(1, 0)))
			file := open(t, d.a+"/frame", os.O_RDWR)
			mapShared(t, file, page)[0] = 'x'
			check(t, file.Truncate(1))
			labtest.Eventually(t, 10*time.Second, func() error {
				if info, err := os.Stat(d.b + "/frame"); err != nil || info.ModTime().Unix() == 1 {
					return errors.Join(err, errors.New("the mtime is the old one"))
				}
				return nil
			})
			wantFile(t, d.b+"/frame", "x")
		}})
	})
}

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

func TestAMountThatCannotReachItselfCutsNoWriteWithoutTheHostsProcfs(t *testing.T) {
	needRoot(t)
	known.RacyBug(t, "unreachable-mount-cuts-a-write", func(t *testing.T) { testWriteOnDetachedMount(t, startWithoutHostsProcfs(t)) })
}

func TestAnUnseenAppendFollowsAGapWithoutTheHostsProcfs(t *testing.T) {
	needRoot(t)
	known.Bug(t, "unseen-append-after-a-truncation", func(t *testing.T) {
		cluster := startWithoutHostsProcfs(t)
		appendAfterAGap.run(t, dirs{cluster.MountPath(0), cluster.MountPath(1)})
	})
}

func TestAWriterThatDiesAfterItsUnmappingLeavesItsFileFinished(t *testing.T) {
	known.RacyBug(t, "crash-after-munmap-spoils-a-finished-frame", func(t *testing.T) {
		top := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}).MountPath(0)
		for _, shot := range "abcde" {
			check(t, os.Mkdir(top+"/"+string(shot), 0o755))
			testEndOfMapper(t, top+"/"+string(shot), "close(); store(); msync(); unmap(); die()", false)
		}
	})
}

// startWithoutHostsProcfs starts two mounts in containers.
func startWithoutHostsProcfs(t *testing.T) *local.Cluster {
	proc := t.TempDir()
	check(t, unix.Mount("/proc", proc, "", unix.MS_BIND, ""))
	defer unix.Unmount(proc, unix.MNT_DETACH)
	return labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
		if node.Kind == local.Mount {
			cmd.SysProcAttr.Cloneflags, cmd.Args = syscall.CLONE_NEWPID, append(cmd.Args, "--host-proc", proc)
		}
	}})
}

func TestAnUnseenWriterThatDiesLeavesItsFileUnfinished(t *testing.T) {
	needRoot(t)
	known.RacyBug(t, "unseen-death-leaves-a-finished-file", func(t *testing.T) {
		testEndOfMapper(t, startInContainers(t).MountPath(0), "store(); die()", true)
	})
}

func TestAPauseCostsNoWriteToAMappingThatIsMadeWritableMeanwhile(t *testing.T) {
	known.RacyBug(t, "promise-short-pause-costs-another-mount-its-write", func(t *testing.T) {
		memory, _ := storeToAPageThatWasOnlyRead(t)
		check(t, unix.Msync(memory, unix.MS_SYNC))
	})
}

func TestALoadThroughAWritableMappingWaitsForNoUnreachableWriter(t *testing.T) {
	known.Bug(t, "load-waits-for-an-unreachable-writer", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
		write(t, cluster.MountPath(0)+"/f", "..")
		memory := mapShared(t, open(t, cluster.MountPath(0)+"/f", os.O_RDWR), page)
		writeAt(t, open(t, cluster.MountPath(1)+"/f", os.O_WRONLY), 1, "b")
		check(t, cluster.Pause(secondMount))
		defer cluster.Resume(secondMount)
		loaded := beginLoad(t, memory)
		within(t, 5*time.Second, "the load", func() error { return <-loaded })
	})
}

func TestAWriteToAMappingThatIsMadeWritableMeanwhileDelaysNoChange(t *testing.T) {
	known.Bug(t, "change-waits-for-a-mapped-files-writer", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
		top := cluster.MountPath(0)
		write(t, top+"/frame", "..")
		memory := mapToRead(t, open(t, top+"/frame", os.O_RDWR), page)
		writeAt(t, open(t, cluster.MountPath(1)+"/frame", os.O_WRONLY), 1, ".")
		check(t, cluster.Pause(secondMount))
		defer cluster.Resume(secondMount)
		storeWithoutLease(t, memory, 'x')
		within(t, 5*time.Second, "a change", func() error { return os.Mkdir(top+"/done", 0o755) })
	})
}

func TestUnseenWritesThatStallCostNoBystanderItsMappedWrite(t *testing.T) {
	known.RacyBug(t, "check3-plain-writes-cost-a-bystander-its-mapped-write", func(t *testing.T) {
		playInContainers(t, scenario{"stalled", func(t *testing.T, d dirs) { testCrossedPlainWrites(t, d, 2500*time.Millisecond) }})
	})
}
