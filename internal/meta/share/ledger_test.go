package share

import (
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
)

func TestASessionKeepsItsOwnWhenTheCommonStockIsGone(t *testing.T) {
	l := Ledger{Own: 2, Common: 10}
	fill := func(id realm.Session, credential uint64) int {
		for l.HasRoom(id, credential) && l.Held(id) < 100 {
			l.Note(id, credential, l.Held(id)+1)
		}
		return l.Held(id)
	}
	got := [...]int{fill(1, 7), fill(2, 7), fill(3, 8), fill(4, 0)}
	if want := [...]int{12, 2, 12, 100}; got != want {
		t.Errorf("a greedy session, its fellow, a stranger and one without TLS hold %v, want %v", got, want)
	}
	if l.Note(1, 7, 8); fill(2, 7) != 6 {
		t.Errorf("after four were given back, the fellow holds %d", l.Held(2))
	}
	for id := range realm.Session(5) {
		l.Note(id, 0, 0)
	}
	if len(l.accounts)+len(l.drawn) > 0 {
		t.Errorf("an empty ledger has %v and %v", l.accounts, l.drawn)
	}
}

func TestAMapIsRepackedEachTimeThatItHalves(t *testing.T) {
	var peak Peak
	peak.Shrunk(1 << 16)
	room, copied := 1<<16, 0
	for size := room; size >= 0; size-- {
		if peak.Shrunk(size) {
			room, copied = size, copied+size
		}
		if room > max(2*size+1, smallMap) || copied > 1<<16 {
			t.Fatalf("at %d entries, the map has room for %d, and %d have been copied", size, room, copied)
		}
	}
}
