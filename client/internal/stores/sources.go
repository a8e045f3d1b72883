package stores

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A coded version is whole at one store, which its label names. If that fails, or the version has been
// coded since the client learnt of it, any store can serve it from its stripe. The client never decodes.

// stripeHedge is how long the holders may be silent before the stripe is tried. A rebuild costs ten reads.
const stripeHedge = 500 * time.Millisecond

// source is a store to ask for a version.
type source struct {
	store   uint32
	decodes bool // It is to go to the version's stripe, and not to its own disk.
}

// sources lists whom to ask for a version, in order. Clients start at different
// members, so that a hot asset loads all three. Among many stores each keeps to one
// member, so that a group's assets cost it one connection.
func (p *Pool) sources(v *view, version *pb.Version) []source {
	group := v.Group(placement.Stored(version).GetGroup())
	members := group.GetMembers()
	p.mu.Lock()
	defer p.mu.Unlock()
	now, start := time.Now(), p.scatter(version.GetNumber())>>1
	if v.manyStores() {
		start = p.scatter(^uint64(group.GetId())) >> 1
	}
	var working, doubtful []source
	for i := range uint64(len(members)) {
		store := members[(start+i)%uint64(len(members))]
		if failedAsProxy := store == p.formerProxy && now.Sub(p.proxyFailed) < suspectFor; p.working(v, store, now) && !failedAsProxy {
			working = append(working, source{store: store})
		} else {
			doubtful = append(doubtful, source{store: store})
		}
	}
	for _, store := range group.GetFormer() {
		if placement.IsColumn(group.Id) && p.working(v, store, now) {
			working = append(working, source{store: store}) // A column that is moving has no other copy.
		} else {
			doubtful = append(doubtful, source{store: store})
		}
	}
	if group != nil && len(v.Sets) > 0 {
		working = append(working, p.decodersFor(v, version, now)...)
	}
	return slices.Concat(working, doubtful)
}

// decodersFor returns two stores. All clients have the same first one, so that many readers of a version
// cost one rebuild. The second is drawn anew in each round, in case the first cannot be reached.
func (p *Pool) decodersFor(v *view, version *pb.Version, now time.Time) (found []source) {
	count := uint64(len(v.Stores))
	for _, start := range []uint64{(version.GetSession() + version.GetNumber()) % count, rand.Uint64N(count)} {
		at := start
		for at < start+count && !p.working(v, v.Stores[at%count].Id, now) {
			at++
		}
		found = append(found, source{store: v.Stores[at%count].Id, decodes: true})
	}
	return found
}

func storesOf(sources []source) (stores []uint32) {
	for _, s := range sources {
		stores = append(stores, s.store)
	}
	return stores
}

// WasMislabelled reports, once, whether a recent read of this very record has found the version
// only through its stripe. The map that the record came from then has old labels.
func (p *Pool) WasMislabelled(version *pb.Version) bool {
	note := p.mislabelledLike(version)
	return version != nil && note.Load() == version && note.CompareAndSwap(version, nil)
}

func (p *Pool) mislabelledLike(version *pb.Version) *atomic.Pointer[pb.Version] {
	return &p.mislabelled[version.GetNumber()%uint64(len(p.mislabelled))]
}
