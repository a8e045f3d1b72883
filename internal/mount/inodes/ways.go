package inodes

import (
	"path"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
)

// Way is a path from a directory, which it gives by its inode number.
type Way struct {
	Top  uint64
	Path string
}

// WaysTo returns a Way for each present name of a file that has one of some directories above it.
func (t *Table[N]) WaysTo(file N, tops []uint64) (ways []Way) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, d := range file.inode().names {
		if way, found := wayLocked(d.dir, d.name, tops); found && d.isLatest() {
			ways = append(ways, way)
		}
	}
	return ways
}

// WayTo is WaysTo for one name, which need not exist. The name "." stands for the directory itself.
func (t *Table[N]) WayTo(at Place[N], tops []uint64) (_ Way, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return wayLocked(at.Dir.inode(), at.Name, tops)
}

func wayLocked[N any](dir *Inode[N], name string, tops []uint64) (_ Way, found bool) {
	names := []string{name}
	for ; !slices.Contains(tops, dir.ID.Ino) || dir.ID.SnapDir; dir = dir.names[0].dir {
		if len(dir.names) == 0 || len(names) > realm.MaxDepth { // Old names can form a circle.
			return Way{}, false
		}
		names = append(names, dir.names[0].name)
	}
	slices.Reverse(names)
	return Way{dir.ID.Ino, path.Join(names...)}, true
}
