package acl

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// judge is Linux's check, for a user whose groups are all known.
func judge(f File, uid uint32, groups []uint32, want uint32) bool {
	if uid == f.UID {
		return f.Mode>>6&want == want
	}
	list, matched := f.List.WithMode(f.Mode), false
	if list == "" || f.Mode&0o70 == 0 {
		list = OfMode(f.Mode)
	}
	for e := range list.entries() {
		granted := e.Perm&(f.Mode>>3)&want == want
		if e.Tag == User && e.ID == uid {
			return granted
		}
		if e.Tag == OwningGroup && slices.Contains(groups, f.GID) || e.Tag == Group && slices.Contains(groups, e.ID) {
			if matched = true; granted {
				return true
			}
		}
	}
	return !matched && f.Mode&want == want
}

func randomFile(random *rand.Rand) File {
	f := File{Mode: random.Uint32N(0o1000), UID: 1 + random.Uint32N(3), GID: 1 + random.Uint32N(3)}
	if random.IntN(2) == 0 {
		named := func(tag Tag) Entry { return Entry{tag, random.Uint32N(8), 1 + random.Uint32N(3)} }
		f.List = Of(Entry{Tag: Owner}, named(User), named(OwningGroup), named(Group), Entry{Tag: Mask}, Entry{Tag: Others})
	}
	return f
}

func TestBehindAGuardNobodyGetsMoreThanBothAllow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		dir, guard := randomFile(random), randomFile(random)
		both := dir.Behind(guard)
		if _, err := Parse([]byte(both.List.WithMode(both.Mode))); err != nil {
			t.Fatalf("%v behind %v has the invalid list %q", dir, guard, both.List)
		}
		plain := dir.List == "" && guard.List == "" && dir.UID == guard.UID && dir.GID == guard.GID && dir != guard
		for uid := uint32(1); uid <= 4; uid++ {
			for _, groups := range [][]uint32{nil, {1}, {2}, {3}, {1, 2}, {1, 3}, {2, 3}, {1, 2, 3}} {
				for _, want := range []uint32{1, 4, 5} {
					got, allowed := judge(both, uid, groups, want), judge(dir, uid, groups, want) && judge(guard, uid, groups, search)
					if got && !allowed && (dir != guard || want&search != 0) || plain && got != allowed {
						t.Fatalf("%+v behind %+v is %+v, which answers %v to user %d of %v, who wants %d", dir, guard, both, got, uid, groups, want)
					}
				}
			}
		}
	}
}
