package mounts

import (
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestLargeListingsAreHandedOverAheadAndKeepTheirPlaces(t *testing.T) {
	t.Parallel()
	needProcfs(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	dir := cluster.MountPath(0)
	labtest.Shell(t, dir, `seq 1000 1599 | xargs -P 4 -n 150 mkfifo`)
	var listings []*os.File
	for range 200 {
		listing := open(t, dir, os.O_RDONLY)
		_, err := listing.Readdirnames(0)
		check(t, err)
		listings = append(listings, listing)
	}
	check(t, os.Remove(dir+"/1000"))
	for _, listing := range []*os.File{listings[7], listings[150]} {
		check(t, remount(t, dir))
		labtest.Shell(t, cluster.Dir, `[[ $(ls -l /proc/$(<run/mount.0.pid)/fd) == *realmfs-listings* ]]`)
		_, err := listing.Seek(600, io.SeekStart)
		check(t, err)
		if rest, err := listing.Readdirnames(0); err != nil || !slices.Equal(rest, []string{"1598", "1599"}) {
			t.Fatalf("the listing ends with %q (%v)", rest, err)
		}
	}
}

func TestRemountsInARowDoNotPutOffANewOwner(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	playAll(t, scenario{"directory", func(t *testing.T, d dirs) {
		check(t, os.Mkdir(d.a+"/shot", 0o755))
		held := giveAway(t, d, "/shot")
		labtest.Eventually(t, time.Minute, func() error {
			err := remount(t, d.b)
			inBriefThread(func() { err = errors.Join(err, unix.Setfsuid(newOwner), unix.Fchmod(held, 0o700)) })
			return err
		})
	}})
}
