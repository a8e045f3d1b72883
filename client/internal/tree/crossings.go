package tree

import (
	"slices"

	"github.com/realmfs/realmfs/client/internal/metacache"
	"github.com/realmfs/realmfs/internal/realm"
)

// A path can lead through several shards. To ask them all side by side, a walk
// guesses that it will cross into those that recent walks from its directory did.

const (
	// crossingLasts is for how many more walks a shard is asked in advance.
	crossingLasts = 4
	// maxOrigins bounds the directories for which that is remembered.
	maxOrigins = 1024
)

type crossing struct {
	into  realm.Shard
	walks int // How many more will ask it.
}

// BeginWalk returns a Walk that begins now, at an inode.
func (t *Tree[I]) BeginWalk(at ID) Walk {
	walk := Walk{since: t.tick(), origin: at}
	var lasting []crossing
	for _, c := range t.crossings[at] {
		if walk.ahead = append(walk.ahead, c.into); c.walks > 1 {
			lasting = append(lasting, crossing{c.into, c.walks - 1})
		}
	}
	if len(walk.ahead) > 0 {
		t.crossings[at] = lasting
	}
	return walk
}

// Branch returns a walk that must be as fresh as this one, and goes its own way.
func (w *Walk) Branch() Walk { return Walk{since: w.since, ahead: slices.Clone(w.ahead)} }

// Expect says that the walk will read some inodes, so that its first renewal goes to all their shards.
func (w *Walk) Expect(inos ...uint64) {
	for _, ino := range inos {
		if shard := realm.Ino(ino).Shard(); !slices.Contains(w.ahead, shard) {
			w.ahead = append(w.ahead, shard)
		}
	}
}

// noteCrossing follows a walk's use of a shard's leases. The walk may be nil.
func (t *Tree[I]) noteCrossing(walk *Walk, shard realm.Shard) {
	if walk == nil || walk.origin.Ino == 0 || shard == metacache.Forever || shard == walk.origin.Shard() || shard == walk.shard {
		return
	}
	if len(t.crossings) >= maxOrigins {
		clear(t.crossings)
	}
	others := slices.DeleteFunc(t.crossings[walk.origin], func(c crossing) bool { return c.into == shard })
	t.crossings[walk.origin] = append(others, crossing{shard, crossingLasts})
}
