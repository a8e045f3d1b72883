package timeline

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A directory never changes its shard, so the choice is made before anything is known
// about it. It either stays with its parent, which keeps the work of a shot local, or is
// dealt out: it goes to the shard whose turn it is. Shots may begin at any depth, so below
// the top levels the choice goes by the shape that the tree has so far.
const (
	// spreadDepth is how many levels below the root are always dealt out.
	spreadDepth = 3
	// largeTree is how many directories must be below one for its further subdirectories
	// to be dealt out. That is more than most shots have, and fewer than a sequence. A
	// directory also counts as large if it and its siblings are so on average, since a new
	// show or sequence will grow like the others, and is busiest while it is young.
	largeTree = 256
	// wideDir is how many subdirectories make a directory wide. The first wide one on a
	// path deals out its further subdirectories, so that a young tree spreads too. Wide ones
	// below it do not, since those are typically a shot's departments and versions.
	wideDir = 8
)

// placeUnder chooses the shard of a new directory.
func (u update) placeUnder(parent uint64) realm.Shard {
	if !u.dealsOut(parent) {
		return realm.Ino(parent).Shard()
	}
	u.totals.Spread++
	return realm.Shard(u.totals.Spread%uint64(u.roster.Open) + 1)
}

// dealsOut reports whether a directory's next subdirectory is dealt out.
func (u update) dealsOut(parent uint64) bool {
	depth, firstWide := 0, uint64(0)
	for ino, dir := range u.upward(parent) {
		large := depth == 0 && dir.Descendants >= largeTree
		amongLarge := depth == 1 && dir.Descendants >= largeTree*subdirectories(dir)
		if large || amongLarge {
			return true
		}
		if realm.Ino(ino) != realm.Root && subdirectories(dir) >= wideDir {
			firstWide = ino
		}
		depth++
	}
	return depth <= spreadDepth || firstWide == parent
}

func subdirectories(dir *pb.TimelineDir) (count uint64) {
	for _, branches := range dir.Branches {
		count += branches.Count
	}
	return count
}
