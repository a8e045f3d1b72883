package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"image"
	"image/png"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

func loseAllData(t *testing.T, cluster *local.Cluster) {
	stores := cluster.Nodes(local.Store)
	for _, store := range stores {
		check(t, cluster.Kill(store))
		check(t, os.RemoveAll(cluster.DataDir(store)))
	}
	for _, store := range stores {
		check(t, cluster.Start(store))
	}
	labtest.Eventually(t, patience, func() error {
		if status := succeeds(t, "status", "--dir", cluster.Dir); !strings.Contains(status, "--give-up") || strings.Contains(status, "not answer") {
			return fmt.Errorf("status says: %s", status)
		}
		return nil
	})
}

func giveUpAllData(t *testing.T, cluster *local.Cluster) {
	loseAllData(t, cluster)
	giveUp(t, cluster)
}

func giveUp(t *testing.T, cluster *local.Cluster) {
	succeeds(t, "fsck", "--dir", cluster.Dir, "--patience", "1s", "--give-up", "--yes")
}

// The mount has cached all that the check reads of the frame, and all that it knows of the snapshot.
func TestAGivenUpFrameIsNotSafeToReview(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 2, Stores: 3, Mounts: 1})
	shot := cluster.MountPath(0) + "/shot"
	picture := image.NewGray(image.Rect(0, 0, 2000, 1500))
	rand.Read(picture.Pix)
	var frame bytes.Buffer
	check(t, png.Encode(&frame, picture))
	check(t, os.Mkdir(shot, 0o755))
	check(t, os.WriteFile(shot+"/beauty.1001.png", frame.Bytes(), 0o644))
	judged := func(snapshot client.Snapshot, want frames.Verdict) error {
		wanted, err := frames.ParseSet("1001")
		check(t, err)
		report, err := control.Survey(shot, snapshot, frames.Options{Range: wanted})
		if err == nil && report.Verdict != want {
			return fmt.Errorf("want the verdict %s, but got %+v", want, report)
		}
		return err
	}
	// Nobody waits for word of the last close.
	labtest.Eventually(t, patience, func() error { return judged(client.Snapshot{}, frames.Complete) })
	snapshot, err := control.CreateSnapshot(shot, "review", 0)
	check(t, err)
	check(t, judged(snapshot, frames.Complete))

	// Until the data is given up, the check waits for it as a reader would.
	loseAllData(t, cluster)
	early := make(chan error, 1)
	go func() { early <- judged(snapshot, frames.Complete) }()
	giveUp(t, cluster)
	if <-early == nil {
		t.Error("a frame that no store has is complete")
	}
	check(t, judged(snapshot, frames.Unfinished))
	check(t, judged(client.Snapshot{}, frames.Unfinished))
}

// The kernel has copied the write over the store before the mount can refuse it.
func TestAWriteIntoGivenUpBytesLosesNoStoreInSilence(t *testing.T) {
	t.Parallel()
	const last = realm.ObjectSize - 1 // Of a hole, which the lost bytes follow.
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	name, page := cluster.MountPath(0)+"/frame", os.Getpagesize()
	file, err := os.Create(name)
	check(t, err)
	_, err = file.WriteAt(make([]byte, 2*page), last+1)
	check(t, errors.Join(err, file.Close()))
	giveUpAllData(t, cluster)

	file, err = os.OpenFile(name, os.O_RDWR|os.O_SYNC, 0)
	check(t, err)
	memory, err := unix.Mmap(int(file.Fd()), 0, last+1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	check(t, unix.Madvise(memory, unix.MADV_RANDOM)) // Read-ahead would wait for the lost bytes.
	memory[last] = 1
	if _, err := file.WriteAt(bytes.Repeat([]byte{'w'}, 1+page), last); !errors.Is(err, unix.EIO) {
		t.Errorf("the write gave %v, want EIO", err)
	}
	told := errors.Join(unix.Munmap(memory), file.Close())

	file, err = os.Open(name)
	check(t, err)
	defer file.Close()
	saved := make([]byte, 1)
	_, err = file.ReadAt(saved, last)
	if check(t, err); saved[0] == 0 && !errors.Is(told, unix.EIO) {
		t.Errorf("the file has neither the store nor the write, and close gave %v", told)
	}
}

// The write covers a store in the same way, but it is refused for its end.
func TestAWriteBeyondTheLargestSizeLosesNoStore(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	name, page := cluster.MountPath(0)+"/sparse", os.Getpagesize()
	file, err := os.OpenFile(name, os.O_CREATE|os.O_RDWR|os.O_SYNC, 0o644)
	check(t, err)
	check(t, file.Truncate(realm.MaxFileSize))
	memory, err := unix.Mmap(int(file.Fd()), realm.MaxFileSize-int64(page), page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	memory[page-1] = 1
	if _, err := file.WriteAt(bytes.Repeat([]byte{'w'}, 1+page), realm.MaxFileSize-1); !errors.Is(err, unix.EFBIG) {
		t.Errorf("the write gave %v, want EFBIG", err)
	}
	told := errors.Join(unix.Munmap(memory), file.Close())

	file, err = os.Open(name)
	check(t, err)
	defer file.Close()
	saved := make([]byte, 1)
	_, err = file.ReadAt(saved, realm.MaxFileSize-1)
	if check(t, err); saved[0] == 0 && !errors.Is(told, unix.EIO) {
		t.Errorf("the file has neither the store nor the write, and close gave %v", told)
	}
}
