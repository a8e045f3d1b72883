// Package lastcluster remembers which cluster each mount point has shown. Without TLS nothing else tells that
// cluster from another that has taken its addresses.
//
// Each mount point has a file of JSON, which survives a crash and a reboot.
package lastcluster

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/process/durable"
)

// rootsDir does not depend on the environment, which a mount from fstab lacks.
const rootsDir = "/var/lib/realmfs-clusters"

type record struct {
	MountPoint string   `json:"mount_point"` // Only for whoever reads the file.
	Metas      []string `json:"metas"`
	Cluster    uint64   `json:"cluster"`
}

// Path returns this user's file for the absolute path of a mount point.
func Path(mountPoint string) (string, error) {
	name := fmt.Sprintf("%.16x", sha256.Sum256([]byte(mountPoint)))
	if os.Geteuid() == 0 {
		return filepath.Join(rootsDir, name), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local/state/realmfs/clusters", name), err
}

// Load returns the cluster that a mount point last showed. It returns 0 if there was none, or if that was
// reached at none of these addresses, since whoever gives new addresses means the cluster that has them.
func Load(mountPoint string, metas []string) (cluster uint64, _ error) {
	path, err := Path(mountPoint)
	if err != nil {
		return 0, err
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var last record
	if err := json.Unmarshal(text, &last); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	if !slices.ContainsFunc(metas, func(address string) bool { return slices.Contains(last.Metas, address) }) {
		return 0, nil
	}
	return last.Cluster, nil
}

// Save replaces what Load finds.
func Save(mountPoint string, metas []string, cluster uint64) error {
	path, err := Path(mountPoint)
	if err != nil {
		return err
	}
	text, err := json.Marshal(record{mountPoint, metas, cluster})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, filepath.Dir(path), filepath.Base(path), text)
}
