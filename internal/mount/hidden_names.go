package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// Above its subtrees, a limited credential gets ENOENT for the names that are hidden from it. So there that proves nothing.

// waysLife is how long the mount goes by what it has read of those directories. They change only if a subtree is moved.
const waysLife = 5 * time.Second

// subtreeWays has the directories that are only on the way to the credential's subtrees. The zero value is ready.
type subtreeWays struct {
	mu   sync.Mutex
	dirs map[uint64]bool // It never changes in place.
	read time.Time
}

// mayHideNames is also true if the mount cannot tell.
func (r *request) mayHideNames(dir client.Node) bool {
	if dir.ReadOnly() || !r.client.HasSubtrees() {
		return false
	}
	w := &r.tasks.subtreeWays
	w.mu.Lock()
	dirs, isOld := w.dirs, time.Since(w.read) > waysLife
	w.mu.Unlock()
	if !isOld {
		return dirs[dir.Ino]
	}
	dirs, err := r.readSubtreeWays()
	if err != nil {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dirs, w.read = dirs, time.Now()
	return dirs[dir.Ino]
}

func (r *request) readSubtreeWays() (map[uint64]bool, error) {
	tops, dirs := r.client.Subtrees(), map[uint64]bool{client.Root.Ino: true}
	for _, top := range tops {
		var way []uint64
		for dir := (client.Node{Ino: uint64(top)}); dir.Ino != 0 && !dirs[dir.Ino] && len(way) <= realm.MaxDepth; {
			_, at, err := r.client.StatPlace(r.ctx, dir, client.Recent)
			if err != nil && !isGone(err) {
				return nil, err
			} else if way = append(way, dir.Ino); slices.Contains(tops, realm.Ino(dir.Ino)) { // One subtree may lie in another.
				way = nil
			}
			dir = at.Dir
		}
		for _, ino := range way {
			dirs[ino] = true
		}
	}
	return dirs, nil
}
