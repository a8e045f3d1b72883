package roster

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// liveFor is how long a report counts: until the next, due in a second, is late.
const liveFor = 1500 * time.Millisecond

// goneAfter is how long a drain waits for a silent node, before it tries to do without that node's data.
const goneAfter = 10 * time.Second

// Health is what the timeline's leader has heard of each meta node, by address.
type Health map[string]Heard

// Heard is a node's last report, if any, and the silence since.
type Heard struct {
	Report *pb.MetaReport
	Silent time.Duration
	Serial uint64 // Of its credential.
}

func (h Heard) live() bool { return h.Report != nil && h.Silent <= liveFor }

// Slow reports whether some node has just said that a group which it leads is slow.
func (h Health) Slow() bool {
	for _, heard := range h {
		if heard.live() && heard.Report.Slow {
			return true
		}
	}
	return false
}

// Unheard reports whether some node has not yet had the time to report.
func (h Health) Unheard(c *pb.Cluster) bool {
	return slices.ContainsFunc(c.Metas, func(address string) bool { return h[address].Report == nil && h[address].Silent <= liveFor })
}

// spares returns the live nodes that can take a seat.
func (h Health) spares(c *pb.Cluster) []string {
	return slices.DeleteFunc(slices.Clone(c.Metas), func(address string) bool {
		return !h[address].live() || Tenure(c, address) != 0 || slices.Contains(c.Draining, address)
	})
}

// unclaimed returns the spares that no drain is waiting for.
func (h Health) unclaimed(c *pb.Cluster) []string {
	spares := h.spares(c)
	for _, address := range c.Draining {
		if Tenure(c, address) != 0 && len(spares) > 0 {
			spares = spares[1:]
		}
	}
	return spares
}

// Leaderless reports whether there is a group that no live node leads.
func (h Health) Leaderless(c *pb.Cluster) bool {
	led := map[uint32]bool{}
	for _, heard := range h {
		if heard.Report != nil && heard.Silent <= 2*liveFor {
			for _, group := range heard.Report.Leads {
				led[group] = true
			}
		}
	}
	for group := range c.Open + 1 {
		if !led[group] {
			return true
		}
	}
	return false
}

func next(c *pb.Cluster) *pb.Cluster {
	c = proto.CloneOf(c)
	c.Version++
	return c
}

// Enlist adds a node as a spare. Like the other changes, it returns nil if
// there is nothing to change.
func Enlist(c *pb.Cluster, address string) (*pb.Cluster, error) {
	if slices.Contains(c.Metas, address) {
		return nil, nil
	}
	if len(c.Metas) >= MaxMetas {
		return nil, fmt.Errorf("a cluster has at most %d meta nodes", MaxMetas)
	}
	c = next(c)
	c.Metas = append(c.Metas, address)
	return c, nil
}

// Drain marks a node, so that Replace gives its seat away and it gets no other.
func Drain(c *pb.Cluster, health Health, address string) (*pb.Cluster, error) {
	switch crew, _ := Seat(c, address); {
	case !slices.Contains(c.Metas, address):
		return nil, fmt.Errorf("%s is not one of the meta nodes", address)
	case slices.Contains(c.Draining, address):
		return nil, nil
	case len(crew.GetSeats()) == 1:
		return nil, fmt.Errorf("%s has the only copy of its groups, which cannot be moved", address)
	case crew != nil && len(health.unclaimed(c)) == 0:
		return nil, fmt.Errorf("no spare is up to take over from %s: start one with 'realmfs meta --join'", address)
	}
	c = next(c)
	c.Draining = append(c.Draining, address)
	return c, nil
}

// Forget takes a node that has no seat off the roster.
func Forget(c *pb.Cluster, address string) (*pb.Cluster, error) {
	if !slices.Contains(c.Metas, address) {
		return nil, nil
	}
	if Tenure(c, address) != 0 {
		return nil, fmt.Errorf("%s still has a seat: drain it first", address)
	}
	if IsSource(c, address) {
		return nil, fmt.Errorf("%s is still handing over its data", address)
	}
	c = next(c)
	same := func(other string) bool { return other == address }
	c.Metas, c.Draining = slices.DeleteFunc(c.Metas, same), slices.DeleteFunc(c.Draining, same)
	c.Removed = append(slices.DeleteFunc(c.Removed, same), address)
	c.Removed = c.Removed[max(len(c.Removed)-maxRemoved, 0):]
	return c, nil
}

// AddShard gives the next shard to a new crew if there are enough spares, and
// otherwise to the crew with the fewest groups.
func AddShard(c *pb.Cluster, health Health, shard uint32) (*pb.Cluster, error) {
	switch {
	case shard <= c.Shards:
		return nil, nil
	case shard > realm.MaxShards:
		return nil, fmt.Errorf("a cluster has at most %d shards", realm.MaxShards)
	case shard != c.Open+1:
		return nil, fmt.Errorf("shard %d must be ready first", c.Open+1)
	}
	c = next(c)
	crew := slices.MinFunc(c.Crews, func(a, b *pb.Crew) int { return len(a.Groups) - len(b.Groups) })
	if spares := health.unclaimed(c); len(spares) >= len(crew.Seats) {
		crew = addCrew(c, spares[:len(crew.Seats)])
	}
	c.Shards++
	crew.Groups = append(crew.Groups, c.Shards)
	return c, nil
}

// Started notes that a shard has its starting state, and is about to serve.
func Started(c *pb.Cluster, shard realm.Shard) *pb.Cluster {
	if uint32(shard) <= c.Open && Founded(c, CrewOf(c, shard)) {
		return nil
	}
	c = next(c)
	c.Open, CrewOf(c, shard).Founded = max(c.Open, uint32(shard)), true
	return c
}

// ToCopy returns the seat whose data a spare should copy, because it is being drained, or nil.
func (h Health) ToCopy(c *pb.Cluster, spare string) *pb.Seat {
	if len(c.Draining) == 0 {
		return nil
	}
	idle, unmatched := h.spares(c), []*pb.Seat(nil)
	for _, address := range c.Draining {
		crew, place := Seat(c, address)
		if crew == nil {
			continue
		}
		seat := crew.Seats[place]
		// One that has begun goes on.
		switch i := slices.IndexFunc(idle, func(other string) bool { return h[other].Report.Copying == seat.Tenure }); {
		case i < 0:
			unmatched = append(unmatched, seat)
		case idle[i] == spare:
			return seat
		default:
			idle = slices.Delete(idle, i, i+1)
		}
	}
	if i := slices.Index(idle, spare); i >= 0 && i < len(unmatched) {
		return unmatched[i]
	}
	return nil
}

// Replace gives a spare the seat of one node that is draining, or has been silent for too long.
// The spare is to get the seat's data from that node, even from a silent one: that may be at work, or wake,
// and acknowledge more than any report has told of. Only Settle lets it start empty. The seat is out of
// action for a while, so it waits until the rest of the crew can make up for that (R15).
//
// A new crew, which is never the timeline's, is founded only when all its members are up, so its rest
// would wait for ever. It has served nobody, and its spare starts empty at once.
func Replace(c *pb.Cluster, health Health, patience time.Duration) (changed *pb.Cluster, from, to string) {
	spares := health.spares(c)
	if len(spares) == 0 {
		return nil, "", ""
	}
	for i, crew := range c.Crews {
		for place, seat := range crew.Seats {
			heard, draining := health[seat.Address], slices.Contains(c.Draining, seat.Address)
			ready := slices.IndexFunc(spares, func(spare string) bool {
				return health[spare].Report.Copied && health[spare].Report.Copying == seat.Tenure
			})
			heir := &pb.Seat{Address: spares[0], Tenure: c.Tenures + 1, Source: seat.Address, Formers: append(slices.Clone(seat.Formers), seat.Tenure)}
			switch gone := heard.Silent > patience || draining && heard.Silent > goneAfter; {
			case gone && i > 0 && !crew.Founded && health.mostFoundersAreUp(crew):
				heir.Source = ""
			case !health.canSpare(crew, place):
				continue
			case gone && health.restHasAll(crew, place):
			case draining && ready >= 0 && len(seat.Formers) == 0 && health.hasHandedOver(c, crew, heard):
				heir.Address = spares[ready]
			default:
				continue
			}
			c = next(c)
			c.Tenures, c.Crews[i].Seats[place] = heir.Tenure, heir
			return c, seat.Address, heir.Address
		}
	}
	return nil, "", ""
}

// mostFoundersAreUp reports whether a majority of a crew is live, and has had its seats from the start. If the
// crew has formed before the roster says so, those meet every majority that there was, as R15 needs.
func (h Health) mostFoundersAreUp(crew *pb.Crew) bool {
	up := 0
	for _, seat := range crew.Seats {
		if heard := h[seat.Address]; heard.live() && heard.Report.Tenure == seat.Tenure && len(seat.Formers) == 0 {
			up++
		}
	}
	return up > len(crew.Seats)/2
}

// hasHandedOver reports whether a draining member leads nothing that another could take. That spares an election.
func (h Health) hasHandedOver(c *pb.Cluster, crew *pb.Crew, member Heard) bool {
	return member.live() && (len(member.Report.Leads) == 0 || !slices.ContainsFunc(crew.Seats, func(seat *pb.Seat) bool {
		return h[seat.Address].live() && !slices.Contains(c.Draining, seat.Address)
	}))
}

// Settle notes that a seat's new occupant has caught up, so that the former ones may drop
// their data, or else that it must do without a source that has died or that it cannot reach.
func Settle(c *pb.Cluster, health Health) *pb.Cluster {
	for i, crew := range c.Crews {
		for place, seat := range crew.Seats {
			settled := &pb.Seat{Address: seat.Address, Tenure: seat.Tenure}
			heard := health[seat.Address]
			outOfReach := seat.Source != "" && (health[seat.Source].Silent > goneAfter || heard.Report.GetStranded())
			switch {
			case len(seat.Formers) > 0 && heard.live() && heard.Report.Tenure == seat.Tenure && !heard.Report.Recovering:
			case outOfReach && health.restKnows(c, crew, place) && health.seated(crew).canSpare(crew, place) && health.restHasAll(crew, place):
				settled.Formers = seat.Formers
			default:
				continue
			}
			c = next(c)
			c.Crews[i].Seats[place] = settled
			return c
		}
	}
	return nil
}

// seated leaves out the heirs that still wait for their data. To the crew they are members that
// are down, and two whose sources are dead must not wait for each other.
func (h Health) seated(crew *pb.Crew) Health {
	seated := Health{}
	for _, seat := range crew.Seats {
		if heard := h[seat.Address]; seat.Source == "" || heard.Report.GetTenure() == seat.Tenure {
			seated[seat.Address] = heard
		}
	}
	return seated
}

// canSpare reports whether a majority of a crew has recovered without one seat,
// and no other seat is in the middle of doing so.
func (h Health) canSpare(crew *pb.Crew, place int) bool {
	whole := 0
	for i, seat := range crew.Seats {
		switch heard := h[seat.Address]; {
		case i == place || !heard.live():
		case heard.Report.Tenure != seat.Tenure || heard.Report.Recovering:
			return false
		default:
			whole++
		}
	}
	return whole > len(crew.Seats)/2
}

// restKnows reports whether the live members of a crew, but for one seat, made their reports under this
// roster. That seat's former occupants counted for nothing by then.
func (h Health) restKnows(c *pb.Cluster, crew *pb.Crew, place int) bool {
	return !slices.ContainsFunc(crew.Seats, func(seat *pb.Seat) bool {
		return seat != crew.Seats[place] && h[seat.Address].live() && h[seat.Address].Report.RosterVersion < c.Version
	})
}

// restHasAll reports whether a majority of a crew has, without one seat, all that its groups have
// committed as of the reports.
func (h Health) restHasAll(crew *pb.Crew, place int) bool {
	var led []uint32
	abreast := (uint64(1)<<len(crew.Seats) - 1) &^ (1 << place)
	for i, seat := range crew.Seats {
		if heard := h[seat.Address]; i != place && heard.live() {
			led, abreast = append(led, heard.Report.Leads...), abreast&^heard.Report.Behind
		}
	}
	unled := slices.ContainsFunc(crew.Groups, func(group uint32) bool { return !slices.Contains(led, group) })
	return !unled && bits.OnesCount64(abreast) > len(crew.Seats)/2
}
