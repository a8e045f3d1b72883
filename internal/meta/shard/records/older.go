package records

import (
	"bytes"
	"slices"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// RecountGivenUp counts the marks of level.Disk6, which kept no count. It reads the key of every data version, and writes one.
func (w *Writer) RecountGivenUp() {
	for _, count := range kv.Under(w.state, w.prefix.Byte(versionKeys)) {
		if kv.Key(count).UintAt(0)&givenUp != 0 {
			w.countGivenUp(true)
		}
	}
}

// HasMoved reports whether a command of level.Disk5 has reached a place by a path that no longer exists.
func (r Reader) HasMoved(place *pb.Place) bool {
	return slices.ContainsFunc(kv.Retired[pb.OlderPlace](place).Trail, func(edge *pb.OlderPlace_Edge) bool {
		l := r.link(realm.Ino(edge.Dir))
		return l.TreeLink == nil || l.Parent != edge.Parent || !bytes.Equal(l.Name, edge.Name)
	})
}
