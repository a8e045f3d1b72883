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

func TestAFirstMappedWriteBesideAnUnreachableWriterDelaysNoChange(t *testing.T) {
	known.Bug(t, "change-waits-for-a-mapped-files-writer", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
		top := cluster.MountPath(0)
		write(t, top+"/frame", "..")
		memory := mapShared(t, open(t, top+"/frame", os.O_RDWR), page)
		writeAt(t, open(t, cluster.MountPath(1)+"/frame", os.O_WRONLY), 1, ".")
		check(t, cluster.Pause(secondMount))
		defer cluster.Resume(secondMount)
		select {
		case <-beginStore(t, memory, 'x'):
		case <-time.After(10 * time.Second):
		}
		within(t, 5*time.Second, "a change", func() error { return os.Mkdir(top+"/done", 0o755) })
	})
}

func TestAnUnseenTruncationByPathFollowsMappedWritesToItsOwnFile(t *testing.T) {
	known.RacyBug(t, "mount-mapped-store-missing-before-done", func(t *testing.T) {
		playInContainers(t, scenario{"truncate", testTruncationByPath})
	})
}

const largeMapper = `
import mmap, os, sys
memory = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
memory[::4096] = b"x" * (len(memory) // 4096)
print(flush=True)
input()
`

func TestAMapperCanBeKilledDuringAnOutage(t *testing.T) {
	known.RacyBug(t, "killed-mapper-waits-for-the-servers", func(t *testing.T) {
		labtest.NeedTool(t, "python3")
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
		path := cluster.MountPath(0) + "/cache"
		write(t, path, "")
		check(t, os.Truncate(path, 300<<20))
		mapper := exec.Command("python3", "-c", largeMapper, path)
		_, err := mapper.StdinPipe()
		answers, answersErr := mapper.StdoutPipe()
		check(t, errors.Join(err, answersErr, mapper.Start()))
		_, err = answers.Read(make([]byte, 1))
		check(t, err)
		for _, store := range cluster.Nodes(local.Store) {
			check(t, cluster.Pause(store))
			defer cluster.Resume(store)
		}
		check(t, mapper.Process.Kill())
		within(t, 5*time.Second, "the exit", func() error { _ = mapper.Wait(); return nil })
	})
}

func TestAMountThatCannotReachItselfCutsNoWriteWithoutTheHostsProcfs(t *testing.T) {
	needRoot(t)
	known.RacyBug(t, "unreachable-mount-cuts-a-write", func(t *testing.T) {
		proc := t.TempDir()
		check(t, unix.Mount("/proc", proc, "", unix.MS_BIND, ""))
		defer unix.Unmount(proc, unix.MNT_DETACH)
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
			if node.Kind == local.Mount {
				cmd.SysProcAttr.Cloneflags, cmd.Args = syscall.CLONE_NEWPID, append(cmd.Args, "--host-proc", proc)
			}
		}})
		check(t, unix.Unmount(proc, unix.MNT_DETACH))
		testWriteOnDetachedMount(t, cluster)
	})
}

func TestAnUnseenWriterThatDiesLeavesItsFileUnfinished(t *testing.T) {
	needRoot(t)
	known.RacyBug(t, "unseen-death-leaves-a-finished-file", func(t *testing.T) {
		testEndOfMapper(t, startInContainers(t).MountPath(0), "store(); die()", true)
	})
}

func TestAPauseOfAPlainWriterCostsNoMappedWrite(t *testing.T) {
	known.RacyBug(t, "promise-short-pause-costs-another-mount-its-write", func(t *testing.T) { testStoreBesidePausedWriter(t, os.O_WRONLY) })
}
