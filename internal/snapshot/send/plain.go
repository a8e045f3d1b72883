package send

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

var errEmptySource = errors.New("the source is empty, and the destination is not; is the source mounted?")

// copyPlainly is for all but a snapshot that goes into realmfs. Nobody is kept out of the destination, so a snapshot
// keeps what that had before the first change, and what others save after that is left alone.
func (s *Send) copyPlainly(ctx context.Context) (result Result, err error) {
	occupied, err := s.checkSource()
	if err != nil {
		return result, err
	}
	var mu sync.Mutex
	var undos []*undo
	name := KeptBySync + client.TimeName(time.Now())
	s.WasEmpty = s.wasMissing || !occupied && !mayHaveXattrs(s.destination)
	s.UndoFor = func(dir, place string) (copier.Undo, error) {
		if mounted, err := isMounted(dir); !mounted {
			return nil, err
		}
		mu.Lock()
		defer mu.Unlock()
		undos = append(undos, &undo{dir: dir, name: name, onKept: func() {
			mu.Lock()
			defer mu.Unlock()
			result.Kept, result.KeptIn = name, append(result.KeptIn, filepath.Join(s.destination, place))
		}})
		return undos[len(undos)-1], nil
	}
	err = s.Copy(ctx)
	for _, u := range undos {
		u.close()
	}
	slices.Sort(result.KeptIn)
	return result, err
}

// checkSource refuses what looks like a mount point with nothing on it. It reports whether the destination has any name.
func (s *Send) checkSource() (occupied bool, _ error) {
	vacant, err := isEmpty(s.destination)
	if vacant || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	empty, otherErr := isEmpty(s.source)
	if empty && !s.isOfSnapshot() {
		return true, errEmptySource
	}
	return true, cmp.Or(err, otherErr)
}

// isOfSnapshot reports whether the source is the top of a snapshot, on which nothing can be waiting to be mounted.
func (s *Send) isOfSnapshot() bool {
	source, err := workdir.Resolve(s.source)
	return err == nil && s.fromRealmfs && filepath.Base(filepath.Dir(source)) == realm.SnapDir
}

// mayHaveXattrs tells a directory that has been given an ACL or a range from one that was only made.
func mayHaveXattrs(dir string) bool {
	size, err := unix.Listxattr(dir, nil)
	return size > 0 || err != nil
}

func isEmpty(dir string) (bool, error) {
	file, err := os.Open(dir)
	if err != nil {
		return false, err
	}
	defer file.Close()
	_, err = file.Readdirnames(1)
	if errors.Is(err, io.EOF) {
		return true, nil
	}
	return false, err
}
