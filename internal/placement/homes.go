package placement

import (
	"math/rand/v2"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ManyStores is the number from which a client cannot keep a connection to each, and reads what is hot through one proxy.
const ManyStores = 10

// maxHomes bounds the stores that are homes, since every proxy needs a connection to each.
const maxHomes = 64

// Home returns the one store that fetches a blob from its shard, or nil if none is usable. It is found by rendezvous
// hashing, so a store that comes or goes moves only its own share. Nothing but speed depends on agreeing about it.
func (m *Map) Home(name uint64, usable func(store uint32) bool) (home *pb.Store) {
	var best uint64
	for _, store := range m.Stores {
		if rank := rand.NewPCG(uint64(store.Id), name%maxHomes).Uint64(); rank >= best && !store.Down && !store.Out && !store.Removed && usable(store.Id) {
			home, best = store, rank
		}
	}
	return home
}
