package send

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
)

// maxRestoreDiffs is how many earlier snapshots one send compares with its own.
const maxRestoreDiffs = 8

// findRestored returns a copier.Options.Nearby for the files that rollbacks have brought back.
// The destination usually has them already, in an earlier snapshot. Sizes and times suggest
// which one, and the source's diff from that snapshot proves that the data is the same.
func (s *Send) findRestored(ctx context.Context, changes []client.Change, earlier []Pair) map[string]string {
	if os.Geteuid() != 0 {
		return nil // The diffs of other users silently leave out what they may not list.
	}
	nearby, wanted, diffs := map[string]string{}, s.restoredFiles(changes), 0
	for _, pair := range slices.Backward(earlier) {
		if len(wanted) == 0 || diffs == maxRestoreDiffs || ctx.Err() != nil {
			break
		}
		top := filepath.Join(s.destination, realm.SnapDir, pair.Destination.Name)
		candidates := lookAlikes(top, wanted)
		if len(candidates) == 0 {
			continue
		}
		diffs++
		since, err := control.Subject{Dir: s.liveDir}.Diff(pair.Source.Sequence, s.snapshot.Sequence, nil)
		if err != nil {
			continue // That snapshot may just have expired. The source still has the files.
		}
		for _, path := range slices.DeleteFunc(candidates, suspectsOf(since).has) {
			nearby[path] = top
			delete(wanted, path)
		}
	}
	return nearby
}

func (s *Send) restoredFiles(changes []client.Change) map[string]os.FileInfo {
	files := map[string]os.FileInfo{}
	for _, change := range changes {
		if change.Detail == nil || !change.Detail.Restored {
			continue
		}
		if file, err := os.Lstat(filepath.Join(s.source, change.Path)); err == nil && file.Size() > 0 {
			files[change.Path] = file
		}
	}
	return files
}

// lookAlikes returns the paths at which a tree has a file of the wanted size and time.
func lookAlikes(top string, wanted map[string]os.FileInfo) (paths []string) {
	for path, file := range wanted {
		if old, err := os.Lstat(filepath.Join(top, path)); err == nil && old.Size() == file.Size() && old.ModTime().Equal(file.ModTime()) {
			paths = append(paths, path)
		}
	}
	return paths
}
