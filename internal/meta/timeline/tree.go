package timeline

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The timeline's copy of the directory tree.
//
// A directory's depth is how many ancestors it has, and its height is how many levels
// of directories are below it. A rename must keep the sum of the two within
// realm.MaxDepth. Each directory counts its subdirectories by their heights. So its own
// height is known without looking below it, and a change touches only its ancestors.

// none stands for the height of a subdirectory that is not there.
const none = -1

func readDir(state pebble.Reader, ino uint64) *pb.TimelineDir {
	dir := kv.Get[pb.TimelineDir](state, dirKeys.Uint(ino))
	if dir == nil && realm.Ino(ino) == realm.Root {
		return &pb.TimelineDir{Shards: []uint32{uint32(realm.Root.Shard())}}
	}
	return dir
}

// upward yields a directory and then its ancestors.
func (u update) upward(ino uint64) iter.Seq2[uint64, *pb.TimelineDir] {
	return func(yield func(uint64, *pb.TimelineDir) bool) {
		for ino != 0 {
			dir := readDir(u.state, ino)
			if dir == nil || !yield(ino, dir) {
				return
			}
			ino = dir.Parent
		}
	}
}

// distance returns how far a directory is below another, if it is at or below it.
func (u update) distance(dir, ancestor uint64) (levels int, below bool) {
	for ino := range u.upward(dir) {
		if ino == ancestor {
			return levels, true
		}
		levels++
	}
	return 0, false
}

// under reports whether a directory is at or below another.
func (u update) under(dir, ancestor uint64) bool {
	_, below := u.distance(dir, ancestor)
	return below
}

// height takes nil for a directory that has yet to be made.
func height(dir *pb.TimelineDir) int {
	branches := dir.GetBranches()
	if len(branches) == 0 {
		return 0
	}
	return int(branches[len(branches)-1].Height) + 1
}

// levelsBelow is a directory's height, with what the restores that are switching may add to it.
func (u update) levelsBelow(ino uint64) int {
	levels := height(readDir(u.state, ino))
	for _, job := range u.restores {
		if job.Levels == 0 {
			continue
		}
		if distance, below := u.distance(job.Target.Dir, ino); below {
			levels = max(levels, distance+int(job.Levels))
		}
	}
	return levels
}

// placeDir stores a new or a moved directory. With the parent 0 it is out of sight.
func (u update) placeDir(ino uint64, dir *pb.TimelineDir, parent uint64, name []byte) {
	from := dir.Parent
	if from != 0 && parent != 0 && parent != from {
		dir.Moved = u.describeMove(ino, parent)
	}
	dir.Parent, dir.Name = parent, name
	kv.Put(u.state, dirKeys.Uint(ino), dir)
	if parent != from {
		if u.isCounted(ino) {
			u.changeBranch(parent, none, height(dir))
			u.changeBranch(from, height(dir), none)
		}
		u.countDescendants(from, -int64(dir.Descendants)-1)
		u.countDescendants(parent, int64(dir.Descendants)+1)
		u.extend(parent, dir.Shards)
		for _, restore := range dir.Linked {
			u.markLinked(parent, restore)
		}
	}
}

func (u update) removeDir(ino uint64) {
	dir := readDir(u.state, ino)
	kv.Delete(u.state, dirKeys.Uint(ino))
	if u.isCounted(ino) {
		u.changeBranch(dir.GetParent(), height(dir), none)
	}
	u.countDescendants(dir.GetParent(), -int64(dir.GetDescendants())-1)
	u.dropQuota(ino)
}

// changeBranch tells a directory that one of its subdirectories has changed its height.
// The news goes up for as long as it changes heights.
func (u update) changeBranch(parent uint64, was, now int) {
	for ino, dir := range u.upward(parent) {
		before := height(dir)
		countBranch(dir, was, -1)
		countBranch(dir, now, +1)
		kv.Put(u.state, dirKeys.Uint(ino), dir)
		was, now = before, height(dir)
		if was == now || !u.isCounted(ino) {
			return
		}
	}
}

func countBranch(dir *pb.TimelineDir, height, change int) {
	if height == none {
		return
	}
	i, found := slices.BinarySearchFunc(dir.Branches, uint32(height), func(b *pb.TimelineDir_Branches, height uint32) int {
		return cmp.Compare(b.Height, height)
	})
	if !found {
		dir.Branches = slices.Insert(dir.Branches, i, &pb.TimelineDir_Branches{Height: uint32(height)})
	}
	count := int64(dir.Branches[i].Count) + int64(change)
	dir.Branches[i].Count = uint64(count)
	if count <= 0 {
		dir.Branches = slices.Delete(dir.Branches, i, i+1)
	}
}

// extend notes that these shards hold something under a directory, so that its
// snapshots, and its ancestors', wait for them (R2).
func (u update) extend(under uint64, shards []uint32) {
	for ino, dir := range u.upward(under) {
		wider := union(dir.Shards, shards)
		if len(wider) == len(dir.Shards) {
			break // An ancestor's shards include its children's.
		}
		dir.Shards = wider
		kv.Put(u.state, dirKeys.Uint(ino), dir)
	}
	for ino, dir := range u.upward(under) { // A shard can have left an ancestor, and not yet the child.
		if left := without(dir.Left, shards); len(left) < len(dir.Left) {
			dir.Left = left
			kv.Put(u.state, dirKeys.Uint(ino), dir)
		}
	}
}

// markLinked makes the snapshots of a directory, and its ancestors', wait for a rollback's switch.
func (u update) markLinked(under, restore uint64) {
	isOver := func(number uint64) bool { return u.restores[number] == nil }
	if isOver(restore) {
		return
	}
	for ino, dir := range u.upward(under) {
		if slices.Contains(dir.Linked, restore) {
			return // So have its ancestors.
		}
		dir.Linked = append(slices.DeleteFunc(dir.Linked, isOver), restore)
		kv.Put(u.state, dirKeys.Uint(ino), dir)
	}
}
