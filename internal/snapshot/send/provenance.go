package send

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// provenanceWorkers is how many messages about one directory are under way at a time.
const provenanceWorkers = 8

// keepProvenance carries the stamps and the acceptances of takes, so that a take is as safe in a copy as in its original.
// Other files keep the stamp of whoever has copied them, which spares each a commit.
func (k *keeping) keepProvenance() {
	const record = "records of takes"
	from, originals, err := listFiles(k.source)
	if err != nil {
		k.Lose("", record, err)
		return
	}
	defer from.Close()
	to, copies, err := listFiles(k.destination)
	if err != nil {
		k.Lose("", record, err)
		return
	}
	defer to.Close()
	byName := map[string]control.File{}
	for _, original := range originals {
		byName[original.Name] = original
	}
	var setting errgroup.Group
	setting.SetLimit(provenanceWorkers)
	lacking := slices.DeleteFunc(copies, func(c control.File) bool { return !k.lacksProvenance(c, byName[c.Name]) && !k.needsCopiedStamp(c) })
	for some := range slices.Chunk(lacking, control.MaxSeen) {
		setting.Go(func() error {
			var wanted []control.Seen
			for _, copied := range some {
				if provenance, err := k.provenanceFor(copied, byName[copied.Name]); err != nil {
					k.Lose(copied.Name, record, err)
				} else {
					wanted = append(wanted, copied.With(provenance))
				}
			}
			return control.SetProvenance(to, wanted)
		})
	}
	if err := setting.Wait(); err != nil {
		k.Lose("", record, err)
	}
}

// needsCopiedStamp is true of a file whose mark has been carried over. Its stamp is how the next run knows: see findUnfinishedCopies.
func (k *keeping) needsCopiedStamp(copied control.File) bool {
	return k.marked[copied.Name] && !k.exact && !copied.Stamp.Copied && copied.Ino == k.copies[copied.Name].Ino
}

func (k *keeping) provenanceFor(copied, original control.File) (client.Provenance, error) {
	if !k.lacksProvenance(copied, original) {
		return copied.Provenance, nil
	}
	// Equal sizes and times are enough to skip a file, and not enough to call it safe.
	if !k.Outcomes[copied.Name].Written && (original.Stamp.Take == 0 || copied.Stamp.TakeTask != original.Stamp.TakeTask) {
		if err := checkEqual(k.source, k.destination, copied.Name); err != nil {
			return client.Provenance{}, err
		}
	}
	return original.Provenance, k.Allow(copied.Name)
}

func listFiles(path string) (*os.File, []control.File, error) {
	dir, err := control.OpenDir(unix.AT_FDCWD, path)
	if err != nil {
		return nil, nil, err
	}
	files, err := control.AllFiles(dir)
	if err != nil {
		dir.Close()
		return nil, nil, err
	}
	return dir, files, nil
}

func isOfTake(f control.File) bool { return f.Stamp.Take != 0 || f.Acceptance.Receipt != 0 }

func (k *keeping) lacksProvenance(copied, original control.File) bool {
	if !k.isCopy(copied.Name) || !copied.IsRegular || !original.IsRegular || original.Dirty || copied.Size != original.Size || copied.Mtime != original.Mtime {
		return false
	}
	// A file that a take has written here is no copy. What is synced back over it was copied by other means, or before it was accepted.
	if !k.exact && !k.Outcomes[copied.Name].Written && !copied.Stamp.Copied && isOfTake(copied) && original.Acceptance.Receipt == 0 {
		return false
	}
	copied.Stamp.Copied = original.Stamp.Copied
	return (isOfTake(copied) || isOfTake(original)) && copied.Provenance != original.Provenance
}

func checkEqual(source, destination, name string) error {
	original, err := digestOf(filepath.Join(source, name))
	copied, otherErr := digestOf(filepath.Join(destination, name))
	if err = errors.Join(err, otherErr); err == nil && original != copied {
		return errors.New("it has its original's size and time, and other contents: remove it, and copy again")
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
