package records

import (
	"hash/maphash"

	"github.com/realmfs/realmfs/internal/realm"
)

// youngNames bounds each of the two generations of young directories, to about a MiB. A directory counts as dirNames.
const (
	youngNames = 1 << 16
	dirNames   = 16
)

var nameSeed = maphash.MakeSeed()

// young knows every name that some directories have ever had, by a hash. Those are the ones that this process has seen made,
// for as long as they keep getting names. Most new files go there, and for each of them Pebble would search all its
// levels for an entry that is absent. Only a Writer changes it, so readers need no lock.
type young struct {
	newer, older map[realm.Ino]nameSet
	names        int // In newer.
}

type nameSet map[uint32]struct{}

func hashOf(name []byte) uint32 { return uint32(maphash.Bytes(nameSeed, name)) }

// lacks reports whether a directory is known not to have a name.
func (y *young) lacks(dir realm.Ino, name []byte) bool {
	names := y.newer[dir]
	if names == nil {
		if names = y.older[dir]; names == nil {
			return false
		}
	}
	_, has := names[hashOf(name)]
	return !has
}

func (y *young) keep(dir realm.Ino, names nameSet) {
	if y.newer == nil || y.names > youngNames {
		y.older, y.newer, y.names = y.newer, map[realm.Ino]nameSet{}, 0
	}
	y.newer[dir] = names
	y.names += dirNames + len(names)
}

// add must be told of every name that is stored.
func (y *young) add(dir realm.Ino, name []byte) {
	names := y.newer[dir]
	if names == nil || y.names > youngNames {
		if names == nil {
			names = y.older[dir]
		}
		delete(y.newer, dir)
		if delete(y.older, dir); names == nil || len(names) > youngNames/2 {
			return
		}
		y.keep(dir, names)
	}
	names[hashOf(name)] = struct{}{}
	y.names++
}
