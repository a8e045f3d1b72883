package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Renewed returns the change that begins an era. It has every record, and once it is
// stamped no earlier acknowledgement counts, and every store must join again.
func (m *Map) Renewed() *pb.MapChange {
	change := proto.CloneOf(m.Since(0))
	for _, store := range change.Stores {
		store.Incarnation = 0
	}
	for _, group := range change.Groups {
		group.Since = 0
	}
	return change
}

// WithFormer returns those of the given groups that do not list a store, each with it as
// a former member. After a recovery the map may be older than a move, and the store may
// have the only copies. A former member keeps and serves them until the members have theirs.
func (m *Map) WithFormer(store uint32, held []uint32) (changed []*pb.Group) {
	for _, id := range held {
		group := m.Group(id)
		if group != nil && !slices.Contains(group.Members, store) && !slices.Contains(group.Former, store) {
			group = proto.CloneOf(group)
			group.Former = append(group.Former, store)
			changed = append(changed, group)
		}
	}
	return changed
}
