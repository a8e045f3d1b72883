// Package roster is the pure logic of which meta node hosts which Raft group.
//
// Meta nodes work in crews. A crew has a fixed number of seats, and whoever sits
// in one holds a replica of each of the crew's groups. A node has at most one
// seat; those without are spares. Crew 0 hosts the timeline.
//
// Only the timeline changes the roster, a pb.Cluster, and each change raises its
// version. So anybody may pass one on, and the higher version is the truth. A
// roster is never changed in place: the functions here return a new one.
//
// Since it reaches every node, and is on each meta node's disk before that listens,
// the roster also lists the credentials that are revoked, and has the format levels.
package roster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// Founding is the version that every founder works out from its flags.
	Founding = 1
	// FoundFile, in the first founder's data directory, is an operator's word that there has been no cluster yet.
	FoundFile = "FOUND"
	// MaxSeats is the size of the largest crew.
	MaxSeats = 7
	// MaxMetas keeps a roster small enough to be sent whole.
	MaxMetas = 4096
	// maxRemoved is how many removed nodes a roster remembers.
	maxRemoved = 256
)

// Found returns a new cluster's roster. With 0 seats, a crew has five if there are
// so many nodes, since one of three stops at a restart beside a dead member.
func Found(metas []string, shards, seats int) (*pb.Cluster, error) {
	if seats == 0 {
		if seats = min(len(metas), 5); seats == 4 {
			seats = 3
		}
	}
	switch {
	case seats%2 != 1 || seats > MaxSeats:
		return nil, fmt.Errorf("a cluster needs crews of 1, 3, 5 or 7 meta nodes, not %d", seats)
	case len(metas) < seats || len(metas) > MaxMetas:
		return nil, fmt.Errorf("the cluster needs %d to %d meta nodes, not %d", seats, MaxMetas, len(metas))
	case shards < 0 || shards > realm.MaxShards:
		return nil, fmt.Errorf("a cluster has at most %d shards, not %d", realm.MaxShards, shards)
	}
	c := &pb.Cluster{Version: Founding, Metas: slices.Clone(metas), Shards: uint32(shards), Open: uint32(shards)}
	for i := range min(len(metas)/seats, shards+1) {
		addCrew(c, metas[i*seats:][:seats])
	}
	for group := range shards + 1 {
		crew := c.Crews[group%len(c.Crews)]
		crew.Groups = append(crew.Groups, uint32(group))
	}
	return c, Check(c)
}

func addCrew(c *pb.Cluster, addresses []string) *pb.Crew {
	crew := &pb.Crew{}
	for _, address := range addresses {
		c.Tenures++
		crew.Seats = append(crew.Seats, &pb.Seat{Address: address, Tenure: c.Tenures})
	}
	c.Crews = append(c.Crews, crew)
	return crew
}

// Check says what is wrong with a roster that has come from elsewhere.
func Check(c *pb.Cluster) error {
	unseated := map[string]bool{}
	for _, address := range c.GetMetas() {
		if unseated[address] {
			return fmt.Errorf("the list of meta nodes names %s twice", address)
		}
		unseated[address] = true
	}
	var groups []uint32
	sound := len(c.GetCrews()) > 0 && c.Version > 0 && c.Shards <= realm.MaxShards && c.Open <= c.Shards
	for _, crew := range c.GetCrews() {
		sound = sound && len(crew.Seats)%2 == 1 && len(crew.Seats) <= MaxSeats
		for _, seat := range crew.Seats {
			sound = sound && unseated[seat.Address] && seat.Tenure != 0 && (seat.Source == "" || len(seat.Formers) > 0)
			delete(unseated, seat.Address)
		}
		groups = append(groups, crew.Groups...)
	}
	slices.Sort(groups)
	for i, group := range groups {
		sound = sound && group == uint32(i)
	}
	if !sound || len(groups) != int(c.Shards)+1 {
		return errors.New("the roster of meta nodes makes no sense")
	}
	return nil
}

// Supersedes reports whether a node that knows one roster should take another.
func Supersedes(news, known *pb.Cluster) bool {
	if news == nil || known.Id != 0 && known.Id != news.Id {
		return false
	}
	// A founder knows all of the first roster but the cluster's id.
	newer := news.Version > known.Version || news.Version == known.Version && news.Id != known.Id
	return newer && Check(news) == nil
}

// CrewOf returns the crew that hosts a group, or nil.
func CrewOf(c *pb.Cluster, group realm.Shard) *pb.Crew {
	for _, crew := range c.GetCrews() {
		if slices.Contains(crew.Groups, uint32(group)) {
			return crew
		}
	}
	return nil
}

// Seat returns a node's crew and its place in it, or nil for a spare.
func Seat(c *pb.Cluster, address string) (crew *pb.Crew, place int) {
	for _, crew := range c.GetCrews() {
		for place, seat := range crew.Seats {
			if seat.Address == address {
				return crew, place
			}
		}
	}
	return nil, 0
}

// Tenure returns that of a node's seat, or 0 for a spare.
func Tenure(c *pb.Cluster, address string) uint64 {
	if crew, place := Seat(c, address); crew != nil {
		return crew.Seats[place].Tenure
	}
	return 0
}

// Needs reports whether the data of a tenure that has ended must still be kept.
func Needs(c *pb.Cluster, tenure uint64) bool {
	return anySeat(c, func(seat *pb.Seat) bool { return slices.Contains(seat.Formers, tenure) })
}

// IsSource reports whether a node that was drained may still be handing over its data.
func IsSource(c *pb.Cluster, address string) bool {
	return anySeat(c, func(seat *pb.Seat) bool { return seat.Source == address })
}

func anySeat(c *pb.Cluster, test func(*pb.Seat) bool) bool {
	return slices.ContainsFunc(c.GetCrews(), func(crew *pb.Crew) bool { return slices.ContainsFunc(crew.Seats, test) })
}

// Addresses returns who sits in a crew, in order.
func Addresses(crew *pb.Crew) (addresses []string) {
	for _, seat := range crew.GetSeats() {
		addresses = append(addresses, seat.Address)
	}
	return addresses
}

// Preferred returns the place in its crew from which a group is best led: the
// seats take turns, and a node that is being drained leads nothing.
func Preferred(c *pb.Cluster, crew *pb.Crew, group realm.Shard) (place int) {
	first := max(0, slices.Index(crew.Groups, uint32(group)))
	for i := range crew.Seats {
		if place = (first + i) % len(crew.Seats); !slices.Contains(c.Draining, crew.Seats[place].Address) {
			break
		}
	}
	return place
}

// Founded reports whether a crew may have served anybody. If it has, and all its
// members are empty, its data is lost, and it must not begin afresh.
func Founded(c *pb.Cluster, crew *pb.Crew) bool {
	return crew.Founded || c.Id != 0 && slices.Contains(crew.Groups, uint32(realm.Timeline))
}
