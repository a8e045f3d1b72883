//go:build knownbugs

package mounts

import (
	"os"
	"testing"
	"time"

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
