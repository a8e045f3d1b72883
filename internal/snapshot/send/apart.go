package send

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

// CheckApart is copier.CheckApart, and knows two mounts of one cluster for the same file system.
func CheckApart(source, destination string) error {
	return copier.CheckApart(source, destination, clusterOf)
}

// clusterOf is the copier.VolumeOf of realmfs.
func clusterOf(dir string) (uint64, error) {
	if mounted, err := isMounted(dir); !mounted {
		return 0, err
	}
	return control.Cluster(dir)
}

// checkDestination refuses a .snap and all in it, where making and removing directories would take and delete snapshots.
func checkDestination(destination string) error {
	dir, err := filepath.EvalSymlinks(destination)
	if err != nil { // It is yet to be made, or the copier will say what is wrong.
		above, _ := filepath.Split(strings.TrimRight(destination, "/"))
		dir, _ = filepath.EvalSymlinks(above + ".")
	}
	if !filepath.IsAbs(dir) {
		working, err := syscall.Getwd() // Unlike $PWD, it has no links.
		if err != nil {
			return err
		}
		dir = filepath.Join(working, dir)
	}
	live, _, inSnapDir := strings.Cut(dir+"/", "/"+realm.SnapDir+"/")
	if !inSnapDir {
		return nil
	}
	if mounted, err := isMounted(live + "/"); !mounted {
		return err
	}
	return fmt.Errorf("%s is in %s: give a live directory", destination, realm.SnapDir)
}
