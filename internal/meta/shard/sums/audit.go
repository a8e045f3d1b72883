package sums

import (
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// keysPerPart bounds the memory of an audit. It reads the inodes once for each part.
	keysPerPart = 1 << 20
	// maxProblems is how many wrong sums of one part are named.
	maxProblems = 10
)

// Audit compares the stored sums and groups with the inodes. It allows for the work that is still to be done.
func Audit(state pebble.Reader, prefix kv.Key, records Records) (problems []string) {
	keys := uint64(0)
	for range kv.Under(state, prefix) {
		keys++
	}
	a := audit{Table: Load(state, prefix), state: state, seed: maphash.MakeSeed(), parts: keys/keysPerPart + 1}
	a.climber = climber{records: records, add: a.expect}
	for a.part = range a.parts {
		a.dirs, a.groups = map[realm.Ino]Sum{}, map[string]Sum{}
		a.addInodes()
		a.subtractStored()
		problems = append(problems, a.problems()...)
	}
	return problems
}

type audit struct {
	*Table
	climber
	state       pebble.Reader
	seed        maphash.Seed
	part, parts uint64

	// What should be stored, less what is, where that is not zero.
	dirs   map[realm.Ino]Sum
	groups map[string]Sum
}

func note[K comparable](a *audit, differences map[K]Sum, key K, change Sum) {
	if maphash.Comparable(a.seed, key)%a.parts != a.part {
		return
	}
	if differences[key] = differences[key].Plus(change); differences[key] == (Sum{}) {
		delete(differences, key)
	}
}

func (a *audit) expect(dir realm.Ino, change Sum) { note(a, a.dirs, dir, change) }

func (a *audit) addInodes() {
	batch := siblings{post: func(inode *pb.Inode, sum Sum) {
		dirs := dirsOf(inode)
		if a.addAbove(a.newGroup(dirs), sum, 0); len(dirs) > 1 {
			note(a, a.groups, string(a.groupKey(dirs)), sum)
		}
	}}
	for inode := range a.records.InodesFrom(0, a.progress.uncounted) {
		batch.add(inode)
	}
	batch.flush()
}

func (a *audit) subtractStored() {
	for key, value := range kv.Under(a.state, a.dirKeys) {
		a.expect(realm.Ino(key.LastUint()), Sum{}.Minus(decodeSum(value)))
	}
	for key, value := range kv.Under(a.state, a.groupKeys) {
		g := decodeGroup(value)
		g.sum = Sum{}.Minus(g.sum)
		note(a, a.groups, string(key), g.sum)
		if a.progress.passes > 0 {
			a.rejoin(g) // What the pass will add counts as stored.
		}
		a.addAbove(a.newGroup(g.dirs), Sum{}, 1)
	}
}

func (a *audit) problems() (problems []string) {
	for _, dir := range slices.Sorted(maps.Keys(a.dirs))[:min(len(a.dirs), maxProblems)] {
		stored := a.Below(a.state, dir)
		problems = append(problems, fmt.Sprintf("the size of directory %d is stored as %+v, but its inodes add up to %+v", dir, stored, stored.Plus(a.dirs[dir])))
	}
	if len(a.groups) > 0 {
		problems = append(problems, fmt.Sprintf("the sizes of %d groups of hard links differ from their inodes", len(a.groups)))
	}
	return problems
}
