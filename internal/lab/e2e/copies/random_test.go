//go:build heavy

package copies

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestRandomChangesArriveWhole(t *testing.T) {
	t.Parallel()
	here, there := labtest.Start(t, local.Options{Mounts: 1}), labtest.Start(t, local.Options{Mounts: 1})
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			base, second := fmt.Sprint(here.MountPath(0), "/", seed), fmt.Sprint(there.MountPath(0), "/", seed)
			a := artist{t, rand.New(rand.NewPCG(seed, 1)), base + "/top", base + "/outside"}
			exported := labtest.Dir(t) + "/exported"
			check(t, os.MkdirAll(a.top, 0o755), os.Mkdir(a.outside, 0o755))
			for round, previous := 0, ""; round < 12; round++ {
				for range 5 + a.random.IntN(30) {
					a.change()
				}
				check(t, filepath.WalkDir(a.top, func(path string, entry fs.DirEntry, err error) error {
					if err == nil && entry.Type().IsRegular() {
						awaitFinished(t, path)
					}
					return err
				}))
				name := fmt.Sprint("round", round)
				snapshot := a.top + "/.snap/" + name
				check(t, os.Mkdir(snapshot, 0o755))
				if r := syncEqual(t, snapshot, second); r.Since != previous || r.Snapshot != name {
					t.Fatalf("%s was sent as %q, as the changes since %q", name, r.Snapshot, r.Since)
				}
				labtest.WantEqualTrees(t, snapshot, second+"/.snap/"+name)
				syncEqual(t, snapshot, exported, "--delete")
				previous = name
			}
		})
	}
}

func TestMirrorsThatAreKilledOftenEndEqual(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) { killWhileCopying(t, seed+1, 20) })
	}
}
