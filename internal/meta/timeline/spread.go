package timeline

import (
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A directory never changes its shard, so the choice is made before anything is known about it.
// It either stays with its parent, which keeps the work of a shot local, or is spread: it goes to
// the shard whose turn it is. Shots may begin at any depth, so below the top levels the choice
// goes by the shape that the tree has so far. These constants are part of the format.
const (
	// spreadDepth is how many levels below the root are always spread.
	spreadDepth = 3
	// largeTree is how many directories must be below one for its further subdirectories
	// to be spread. That is more than most shots have, and fewer than a sequence. A
	// directory also counts as large if it and its siblings are so on average, since a new
	// show or sequence will grow like the others, and is busiest while it is young.
	largeTree = 256
	// wideDir is how many subdirectories make a directory wide. So that a young tree spreads too,
	// a directory spreads its subdirectories once it has more than each of its ancestors. But none
	// does so below a wide one, since those are typically a shot's departments and versions.
	wideDir = 8
)

// placeUnder chooses the shard of a new directory.
func (u update) placeUnder(parent uint64) realm.Shard {
	if !u.spreads(parent) {
		return realm.Ino(parent).Shard()
	}
	u.totals.Spread++
	return realm.Shard(u.totals.Spread%uint64(u.roster.Open) + 1)
}

// spreads reports whether a directory's next subdirectory goes to the shard whose turn it is.
func (u update) spreads(parent uint64) bool {
	var depth, width, widestAbove uint64
	var large bool
	for ino, dir := range u.upward(parent) {
		switch depth {
		case 0:
			large, width = dir.Descendants >= largeTree, subdirectories(dir)+1
		case 1:
			large = large || dir.Descendants >= largeTree*subdirectories(dir)
		}
		if depth > 0 && realm.Ino(ino) != realm.Root {
			widestAbove = max(widestAbove, subdirectories(dir))
		}
		depth++
	}
	byShape := large || width > widestAbove && widestAbove < wideDir
	return depth <= spreadDepth || byShape && u.level() >= level.Two || u.level().MadeUp()
}

func subdirectories(dir *pb.TimelineDir) (count uint64) {
	for _, branches := range dir.Branches {
		count += branches.Count
	}
	return count
}

// countDescendants tells a directory and its ancestors that directories have come or gone below them.
// Those that were made at level One were never counted, so a count can be too low.
func (u update) countDescendants(parent uint64, change int64) {
	if u.level() < level.Two {
		return
	}
	for ino, dir := range u.upward(parent) {
		dir.Descendants = uint64(max(0, int64(dir.Descendants)+change))
		kv.Put(u.state, dirKeys.Uint(ino), dir)
	}
}
