package placement

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// survives tries every loss of so many of the places 0 to 15.
func survives(m *Map, group *pb.Group, losses int, placeOf func(store uint32) uint32) bool {
	var places uint32
	for _, id := range m.Sources(group) {
		places |= 1 << placeOf(id)
	}
	for lost := places; ; lost = (lost - 1) & places {
		left := slices.DeleteFunc(m.Sources(group), func(id uint32) bool { return lost&(1<<placeOf(id)) != 0 })
		if bits.OnesCount32(lost) <= losses && len(left) < max(int(group.DataColumns), 1) {
			return false
		} else if lost == 0 {
			return true
		}
	}
}

func TestMarginsAgreeWithTryingEveryLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		f, domains := newFarm(t), 1+random.IntN(12)
		for range 12 {
			f.join(1, string(rune('a'+random.IntN(domains))))
		}
		change := &pb.MapChange{Groups: []*pb.Group{{Id: 1}}}
		for _, i := range random.Perm(12)[:Replicas] {
			change.Groups[0].Members = append(change.Groups[0].Members, uint32(i+1))
		}
		width := Width{1 + random.IntN(6), 2 + random.IntN(2)}
		for i := range width.Columns() {
			change.Groups = append(change.Groups, &pb.Group{Id: columnID(1, i), Members: []uint32{1 + random.Uint32N(12)}, DataColumns: uint32(width.Data)})
		}
		f.apply(change)
		some := func(id uint32) bool { return id%4 != 0 }
		if left := f.Margin(f.Groups[0], func(_ *pb.Group, id uint32) bool { return some(id) }); f.Quorate(f.Groups[0], some) != left.Covers(f.LeastMargin()) {
			t.Fatalf("a quorum and the margin %+v disagree, of %v on %v", left, f.Groups[0], f.Stores)
		}
		itself := func(id uint32) uint32 { return id }
		domainOf := func(id uint32) uint32 { return uint32(f.Store(id).Domain[0] - 'a') }
		for group, promised := range map[*pb.Group]int{f.Groups[0]: 2, f.Sets[0][0]: width.Parity} {
			margin := f.Margin(group, func(*pb.Group, uint32) bool { return true })
			exact := survives(f.Map, group, margin.Stores, itself) && !survives(f.Map, group, margin.Stores+1, itself) &&
				survives(f.Map, group, margin.Domains, domainOf) && !survives(f.Map, group, margin.Domains+1, domainOf)
			safe := survives(f.Map, group, promised, itself) && survives(f.Map, group, min(promised, countDomains(f.Stores)-1), domainOf)
			if !exact || f.Exposed(group) == safe {
				t.Fatalf("the margin is %+v, and exposed is %v, of %v on %v", margin, f.Exposed(group), f.Kin(group), f.Stores)
			}
		}
	}
}

func TestSetsThatKeepThePromiseAreFormedWhileDomainsDie(t *testing.T) {
	f := newFarm(t)
	for host := range 10 {
		f.join(3, fmt.Sprint("host", host))
	}
	if err := f.enableCoding(); err != nil {
		t.Fatal(err)
	}
	var widths []string
	for last := uint32(30); last > 3; last -= 3 {
		f.settle()
		for id := last - 2; id <= last; id++ {
			if f.silent[id] = last > 9; !f.silent[id] { // The last three domains cannot be removed, but they can be renamed.
				f.apply(&pb.MapChange{Stores: []*pb.Store{{Id: id, Domain: "host0", Capacity: 1 << 40}}})
			}
		}
		if f.settle(); last > 9 {
			f.arrange("", drain, last, last-1, last-2)
		}
		f.settle()
		widths = append(widths, f.CodeWidth().String())
		sets := slices.DeleteFunc(slices.Clone(f.Sets), func(set Set) bool { return set.Width() != f.CodeWidth() })
		if len(sets) == 0 || slices.ContainsFunc(sets, func(set Set) bool { return f.Exposed(set[0]) }) {
			t.Fatalf("with %d stores, the sets of the width %v are %v", last-3, f.CodeWidth(), sets)
		}
	}
	if got, want := fmt.Sprint(widths), "[6+3 5+3 4+3 3+3 2+3 1+3 1+2 1+2 1+2]"; got != want {
		t.Errorf("9 down to 1 domains get %s, not %s", got, want)
	}
}

func TestADrainThatIsAcceptedEnds(t *testing.T) {
	accepted, refused := 0, 0
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := &depot{farm: newFarm(t), bytes: map[uint32]uint64{}, change: func(uint32, *pb.StoreStatus) {}}
		for domain := range []int{3, 4, 6}[seed%3] {
			d.joinSized(1, fmt.Sprint("rack", domain), 1<<40)
		}
		_ = d.enableCoding() // If there are enough domains.
		d.settle()
		each := uint64(600<<30) / uint64(d.Duties()[1])
		for _, group := range d.GroupsAndColumns() {
			d.bytes[group.Id] = each
		}
		d.joinSized(1, "rack0", (1+random.Uint64N(10))*100<<30)
		d.settle()
		change, err := Arrange(d.Map, d.health(), &pb.ArrangeStoresRequest{What: drain, Stores: []uint32{1}, MapPosition: uint64(d.Position)}, d.policy)
		if err != nil {
			refused++
			continue
		}
		accepted++
		d.apply(change)
		if d.settle(); d.Duties()[1] > 0 {
			t.Fatalf("seed %d: the drain was accepted, and %d groups cannot move", seed, d.Duties()[1])
		}
	}
	if accepted < 10 || refused < 10 {
		t.Errorf("%d drains were accepted, and %d refused", accepted, refused)
	}
}

func TestADrainDoesNotWaitForBackupsToReleaseWiderStripes(t *testing.T) {
	f := newRacks(t, 7, 1)
	for _, leaver := range []uint32{7, 6} {
		if err := f.enableCoding(); err != nil {
			t.Fatal(err)
		}
		f.settle()
		if f.policy.Backups = true; leaver == 6 {
			f.arrange("the earlier 4+2 code", drain, leaver)
			f.policy.Backups = false
		}
		f.arrange("", drain, leaver)
		f.settle()
	}
}
