package sums

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A group stands for all files that have their links in the same two or more directories.
//
// Its files count once in each directory above those. That is the same as adding them from each
// of the directories upwards, and subtracting them again from each junction upwards. A junction
// is where the way up from one of the directories meets the way from an earlier one.
//
// A directory that moves takes along all that was added and subtracted in it. The ways may
// then meet elsewhere, so the sums are wrong until the subtractions have followed. That
// takes no inodes, only the groups. Each is stored as
//
//	| Sum | dir | junction | dir | junction | ...
type group struct {
	sum       Sum
	dirs      []realm.Ino // Ascending.
	junctions []realm.Ino // For each of dirs, as the sums have it. It is 0 if the way meets no earlier one.
}

// dirsOf returns the directories of an inode's links, in order and each once.
func dirsOf(inode *pb.Inode) []realm.Ino {
	dirs := make([]realm.Ino, len(inode.GetParents()))
	for i, dir := range inode.GetParents() {
		dirs[i] = realm.Ino(dir)
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

func (t *Table) groupKey(dirs []realm.Ino) kv.Key {
	list := make([]byte, 0, 8*len(dirs))
	for _, dir := range dirs {
		list = binary.BigEndian.AppendUint64(list, uint64(dir))
	}
	hash := sha256.Sum256(list)
	return t.groupKeys.Bytes(hash[:])
}

func (g *group) encode() []byte {
	out := g.sum.appendTo(nil)
	for i, dir := range g.dirs {
		out = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(out, uint64(dir)), uint64(g.junctions[i]))
	}
	return out
}

func decodeGroup(value []byte) *group {
	g := &group{sum: decodeSum(value)}
	for pair := range slices.Chunk(kv.Key(value[sumSize:]), 16) {
		g.dirs, g.junctions = append(g.dirs, realm.Ino(pair.UintAt(0))), append(g.junctions, realm.Ino(pair.UintAt(8)))
	}
	return g
}

// climber works out which directories a change concerns, and passes each one's share to add.
type climber struct {
	records Records
	add     func(dir realm.Ino, change Sum)
	climbs  int
}

func (c *climber) parent(dir realm.Ino) realm.Ino {
	c.climbs++
	return c.records.Parent(dir, realm.Live)
}

// addUpwards changes a directory and its ancestors, and stops before `end`, which may be 0.
func (c *climber) addUpwards(dir, end realm.Ino, change Sum) {
	for ; dir != end; dir = c.parent(dir) {
		c.add(dir, change)
	}
}

func (c *climber) newGroup(dirs []realm.Ino) *group {
	g, seen := &group{dirs: dirs, junctions: make([]realm.Ino, len(dirs))}, make(map[realm.Ino]bool, len(dirs))
	for i, dir := range dirs {
		for ; dir != 0 && !seen[dir]; dir = c.parent(dir) {
			seen[dir] = true
		}
		g.junctions[i] = dir
	}
	return g
}

// addAbove changes each directory above a group once. It also adds `links` to each of them for
// every directory of the group that is at or below it. The junctions must be up to date.
func (c *climber) addAbove(g *group, change Sum, links int64) {
	joining := map[realm.Ino]int64{}
	for i, dir := range slices.Backward(g.dirs) {
		for change.links = links; dir != g.junctions[i]; dir = c.parent(dir) {
			change.links += joining[dir]
			c.add(dir, change)
		}
		joining[dir] += change.links
	}
}

// rejoin brings a group's junctions up to date, and reports whether any has changed.
func (c *climber) rejoin(g *group) bool {
	was := g.junctions
	if g.junctions = c.newGroup(g.dirs).junctions; slices.Equal(was, g.junctions) {
		return false
	}
	changes := map[realm.Ino]Sum{}
	for i, now := range g.junctions {
		changes[was[i]] = changes[was[i]].Plus(g.sum)
		changes[now] = changes[now].Minus(g.sum)
	}
	for dir, change := range changes {
		if change != (Sum{}) {
			c.addUpwards(dir, 0, change)
		}
	}
	return true
}
