// Package placement owns the cluster map: which stores exist, how they are
// doing, which three form each replica group, and which hold the columns of coded data. It also
// plans changes to the map. It does no I/O; the timeline keeps the map, and everyone else a copy.
package placement

import (
	"cmp"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// Replicas is the size of a group.
	Replicas = 3
	// Quorum is how many members must hold a version before it is committed.
	Quorum = 2
)

// Map is the cluster map at one position. It never changes, nor do the records
// in it, so it can be shared freely. The zero value is the empty map.
type Map struct {
	Position realm.Position
	Stores   []*pb.Store // Ids count from 1, without gaps.
	Groups   []*pb.Group // Likewise. These are only the replica groups.
	Sets     []Set       // Likewise.
	Coding   *pb.Coding  // Nil until erasure coding is first enabled.
}

// With returns the map after a change. One that is not newer is ignored.
func (m *Map) With(change *pb.MapChange) *Map {
	if realm.Position(change.GetPosition()) <= m.Position {
		return m
	}
	return &Map{
		Position: realm.Position(change.Position),
		Stores:   merge(m.Stores, change.Stores),
		Groups:   merge(m.Groups, change.Groups),
		Sets:     mergeColumns(m.Sets, change.Groups),
		Coding:   cmp.Or(change.Coding, m.Coding),
	}
}

// merge relies on new records coming in the order of their ids.
func merge[R interface{ GetId() uint32 }](records, changed []R) []R {
	records = slices.Clone(records)
	for _, record := range changed {
		if i := int(record.GetId()) - 1; i == len(records) {
			records = append(records, record)
		} else if i >= 0 && i < len(records) {
			records[i] = record
		}
	}
	return records
}

// Since returns what the holder of an older map lacks.
func (m *Map) Since(known realm.Position) *pb.MapChange {
	change := &pb.MapChange{Position: uint64(m.Position)}
	if known >= m.Position {
		return change
	}
	for _, store := range m.Stores {
		if realm.Position(store.Changed) > known {
			change.Stores = append(change.Stores, store)
		}
	}
	if realm.Position(m.Coding.GetChanged()) > known {
		change.Coding = m.Coding
	}
	for _, group := range m.GroupsAndColumns() {
		if realm.Position(group.Changed) > known {
			change.Groups = append(change.Groups, group)
		}
	}
	return change
}

// Store returns a store, or nil if the map has none with that id.
func (m *Map) Store(id uint32) *pb.Store {
	if id == 0 || int(id) > len(m.Stores) {
		return nil
	}
	return m.Stores[id-1]
}

// Group returns a replica group or a column, or nil if the map has none with that id.
func (m *Map) Group(id uint32) *pb.Group {
	if set := m.SetOf(id); columnIndex(id) < len(set) {
		return set[columnIndex(id)]
	}
	if id == 0 || int(id) > len(m.Groups) {
		return nil
	}
	return m.Groups[id-1]
}

// Durable reports whether enough of a staged version's holders still count: they
// are members of its group, and have not restarted since they acknowledged it.
func (m *Map) Durable(staged *pb.Staged) bool {
	return m.countHolders(staged.GetObject().GetVersion().GetGroup(), staged.GetHolders()) >= Quorum
}

// Dispersed is Durable, but those holders must also be in enough failure domains.
func (m *Map) Dispersed(staged *pb.Staged) bool {
	return m.Quorate(m.Group(staged.GetObject().GetVersion().GetGroup()), func(member uint32) bool { return m.vouches(member, staged.GetHolders()) })
}

func (m *Map) countHolders(group uint32, holders []*pb.Staged_Holder) (count int) {
	for _, member := range m.Group(group).GetMembers() {
		if m.vouches(member, holders) {
			count++
		}
	}
	return count
}

func (m *Map) vouches(member uint32, holders []*pb.Staged_Holder) bool {
	return slices.ContainsFunc(holders, func(h *pb.Staged_Holder) bool {
		return h.GetStore() == member && h.GetIncarnation() == m.Store(member).GetIncarnation()
	})
}

// Holders returns the stores that may have versions of a group: its members, and then its former ones.
func Holders(group *pb.Group) []uint32 { return slices.Concat(group.GetMembers(), group.GetFormer()) }

// Up returns how many members of a group are not down.
func (m *Map) Up(group *pb.Group) int {
	count := 0
	for _, member := range group.GetMembers() {
		if !m.Store(member).GetDown() {
			count++
		}
	}
	return count
}

// Writable reports whether enough members of a group are up to confirm a write.
func (m *Map) Writable(group *pb.Group) bool {
	return m.Quorate(group, func(member uint32) bool { return !m.Store(member).GetDown() })
}

// HasRoom reports whether a group takes new objects, as far as the map knows which stores are full.
func (m *Map) HasRoom(group *pb.Group) bool {
	return !m.LacksRoom(group, func(id uint32) bool { return m.Store(id).GetFull() })
}

// LacksRoom reports whether a full store keeps new objects from a group. That is one of its members or,
// since a confined group needs a member in another failure domain, a store that might otherwise become that.
func (m *Map) LacksRoom(group *pb.Group, full func(store uint32) bool) bool {
	return slices.ContainsFunc(group.GetMembers(), full) || m.Confined(group) && slices.ContainsFunc(m.Elsewhere(group), full)
}

// Degraded reports whether a store on which a group relies is down.
func (m *Map) Degraded(group *pb.Group) bool {
	return m.Up(group) < len(group.GetMembers()) || slices.ContainsFunc(group.GetFormer(), func(id uint32) bool { return m.Store(id).GetDown() })
}
