package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Coded data lives in sets of columns. A column is a group with one member, so stores list, repair,
// scrub and hand over its contents as they do those of a replica group. Its id says where it belongs:
//
//	| 01 | set (26 bits) | index in the set (4) |
const (
	columnBit = 1 << 30
	indexBits = 4
)

const (
	// MinCodingDomains is the fewest failure domains in which data is coded: 3+2, and a spare.
	MinCodingDomains = 6
	// From threeParityDomains on, a stripe survives the loss of three.
	threeParityDomains = 10
	maxDataColumns     = 10

	// DefaultCodeAfter is the age at which data is cold, and MinCodeAfter the least that can be chosen.
	DefaultCodeAfter, MinCodeAfter = 24 * time.Hour, time.Second
)

// Width is the shape of a code: any Data of its Data+Parity pieces give back the rest.
type Width struct{ Data, Parity int }

// Columns returns how many pieces a full stripe has.
func (w Width) Columns() int { return w.Data + w.Parity }

func (w Width) String() string { return fmt.Sprintf("%d+%d", w.Data, w.Parity) }

// WidthOf returns the width of a stripe, or of a cluster's pb.Coding.
func WidthOf(of interface {
	GetDataColumns() uint32
	GetParityColumns() uint32
}) Width {
	return Width{int(of.GetDataColumns()), int(of.GetParityColumns())}
}

// BestWidth returns the widest code that leaves one failure domain spare for repair, and how many
// domains there are. Stores that are down count. The width is zero if there are too few domains.
func (m *Map) BestWidth() (_ Width, domains int) {
	domains, parity := countDomains(slices.DeleteFunc(m.Present(), (*pb.Store).GetDraining)), 2
	if domains < MinCodingDomains {
		return Width{}, domains
	} else if domains >= threeParityDomains {
		parity = 3
	}
	return Width{min(domains-1-parity, maxDataColumns), parity}, domains
}

// SetCoding returns the change that an operator asks for, nil if there is nothing to do, or why it must not be made.
func SetCoding(m *Map, request *pb.SetCodingRequest) (*pb.MapChange, error) {
	after, width := time.Duration(m.Coding.GetAfterNanoseconds()), WidthOf(m.Coding)
	if request.Enabled {
		if after = time.Duration(request.AfterNanoseconds); after < MinCodeAfter {
			return nil, fmt.Errorf("data can be coded after %v at the earliest, not after %v", MinCodeAfter, after)
		}
		var domains int
		if width, domains = m.BestWidth(); domains < MinCodingDomains {
			return nil, fmt.Errorf("erasure coding needs stores in %d failure domains, and the cluster has %d: add stores first", MinCodingDomains, domains)
		}
	} else if !m.Coding.GetEnabled() {
		return nil, nil
	}
	return &pb.MapChange{Coding: &pb.Coding{
		Enabled: request.Enabled, AfterNanoseconds: int64(after), DataColumns: uint32(width.Data), ParityColumns: uint32(width.Parity),
	}}, nil
}

// Set is the columns over which stripes are spread. They should be in different failure domains.
type Set []*pb.Group

// ID returns the set's number, from 1.
func (s Set) ID() uint32 { return SetID(s[0].Id) }

// Width returns the shape of the set's stripes.
func (s Set) Width() Width { return Width{int(s[0].DataColumns), len(s) - int(s[0].DataColumns)} }

// IsColumn tells the id of a column from that of a replica group.
func IsColumn(group uint32) bool { return group >= columnBit }

// SetID returns the number of a column's set.
func SetID(column uint32) uint32 { return (column - columnBit) >> indexBits }

func columnID(set uint32, index int) uint32 { return columnBit | set<<indexBits | uint32(index) }

func columnIndex(column uint32) int { return int(column % (1 << indexBits)) }

// SetOf returns the set of a column, or nil if the map has no such set or the id is a replica group's.
func (m *Map) SetOf(column uint32) Set {
	if !IsColumn(column) || SetID(column) == 0 || int(SetID(column)) > len(m.Sets) {
		return nil
	}
	return m.Sets[SetID(column)-1]
}

// GroupsAndColumns returns all that stores are members of, in the order of the ids.
func (m *Map) GroupsAndColumns() []*pb.Group {
	return append(slices.Clone(m.Groups), slices.Concat(m.Sets...)...)
}

// Kin returns the groups from which a group's data can be had: itself, or all columns of its set.
func (m *Map) Kin(group *pb.Group) []*pb.Group {
	if set := m.SetOf(group.GetId()); set != nil {
		return set
	}
	return []*pb.Group{group}
}

// Sources returns the members and the former members of a group's Kin.
func (m *Map) Sources(group *pb.Group) (stores []uint32) {
	for _, kin := range m.Kin(group) {
		stores = append(stores, Holders(kin)...)
	}
	return stores
}

// QuorumOf returns how many members of a group must hold a version before other copies may go.
func QuorumOf(group uint32) int {
	if IsColumn(group) {
		return 1
	}
	return Quorum
}

// mergeColumns is merge for the columns among the changed groups.
func mergeColumns(sets []Set, changed []*pb.Group) []Set {
	sets = slices.Clone(sets)
	for _, column := range changed {
		if !IsColumn(column.GetId()) {
			continue
		}
		i, index := int(SetID(column.Id))-1, columnIndex(column.Id)
		if i == len(sets) && index == 0 {
			sets = append(sets, nil)
		}
		if i >= 0 && i < len(sets) && index <= len(sets[i]) {
			sets[i] = slices.Concat(sets[i][:index], Set{column}, sets[i][min(index+1, len(sets[i])):])
		}
	}
	return sets
}
