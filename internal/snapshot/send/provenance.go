package send

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// provenanceWorkers is how many messages about one directory are under way at a time.
const provenanceWorkers = 8

// KeepProvenance carries the stamps and the acceptances of takes, so that a take is as safe in a copy as in its original.
// Other files keep the stamp of whoever has copied them, which spares each a commit.
func (mountMarks) KeepProvenance(source, destination string, written func(name string) bool) error {
	from, originals, err := listFiles(source)
	if err != nil || from == nil {
		return err
	}
	defer from.Close()
	to, copies, err := listFiles(destination)
	if err != nil || to == nil {
		return err
	}
	defer to.Close()
	byName := map[string]control.File{}
	for _, original := range originals {
		byName[original.Name] = original
	}
	var setting errgroup.Group
	setting.SetLimit(provenanceWorkers)
	lacking := slices.DeleteFunc(copies, func(c control.File) bool { return !lacksProvenance(c, byName[c.Name]) })
	for some := range slices.Chunk(lacking, control.MaxSeen) {
		setting.Go(func() (failures error) {
			var equal []control.Seen
			for _, copied := range some {
				original := byName[copied.Name]
				// Equal sizes and times are enough to skip a file, and not enough to call it safe.
				if !written(copied.Name) && (original.Stamp.Take == 0 || copied.Stamp.TakeTask != original.Stamp.TakeTask) {
					if err := checkEqual(source, destination, copied.Name); err != nil {
						failures = errors.Join(failures, err)
						continue
					}
				}
				equal = append(equal, copied.With(original.Provenance))
			}
			return errors.Join(failures, control.SetProvenance(to, equal))
		})
	}
	return setting.Wait()
}

// listFiles returns nil if another file system is mounted there.
func listFiles(path string) (*os.File, []control.File, error) {
	dir, err := control.OpenDir(unix.AT_FDCWD, path)
	var files []control.File
	if err == nil {
		if files, err = control.AllFiles(dir); err == nil {
			return dir, files, nil
		}
		dir.Close()
	}
	if errors.Is(err, control.ErrNotMounted) {
		return nil, nil, nil
	}
	return nil, nil, err
}

func isOfTake(f control.File) bool { return f.Stamp.Take != 0 || f.Acceptance.Receipt != 0 }

func lacksProvenance(copied, original control.File) bool {
	if !copied.IsRegular || !original.IsRegular || original.Dirty || copied.Size != original.Size || copied.Mtime != original.Mtime {
		return false
	}
	copied.Stamp.Copied = original.Stamp.Copied
	return (isOfTake(copied) || isOfTake(original)) && copied.Provenance != original.Provenance
}

func checkEqual(source, destination, name string) error {
	original, err := digestOf(filepath.Join(source, name))
	copied, otherErr := digestOf(filepath.Join(destination, name))
	if err = errors.Join(err, otherErr); err == nil && original != copied {
		return fmt.Errorf("%q has its original's size and time, and other contents: remove it, and copy again", name)
	}
	return err
}

func digestOf(path string) (string, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return string(hash.Sum(nil)), err
}
